package backup_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/platform/clocktest"
)

// damageOnlyCopy changes one of the backup's files, and removes its spare, which no earlier release wrote. It returns what the file held.
func damageOnlyCopy(t *testing.T, b *backup.Backup, name string, change func([]byte)) []byte {
	mustSucceed(t, b.FS.RemoveAll(b.Dir+"/"+name+".spare"))
	return damageFile(t, b.FS, b.Dir+"/"+name, change)
}

func damageFile(t *testing.T, disk vfs.FS, path string, change func([]byte)) []byte {
	file, err := disk.Open(path)
	mustSucceed(t, err)
	whole, err := io.ReadAll(file)
	mustSucceed(t, errors.Join(err, file.Close()))
	data := bytes.Clone(whole)
	change(data)
	file, err = disk.Create(path, vfs.WriteCategoryUnspecified)
	mustSucceed(t, err)
	_, err = file.Write(data)
	mustSucceed(t, errors.Join(err, file.Sync(), file.Close()))
	return whole
}

func flipMiddle(data []byte) { data[len(data)/2] ^= 4 }

func zero(data []byte) { clear(data) }

// recoverTeams damages a backup of some teams, and checks that a recovery from it alone brings them back.
func recoverTeams(t *testing.T, r *hosttest.Rig, b *backup.Backup, change func([]byte), names ...string) {
	stolen, kept := protocol.KeyDigest("stolen"), protocol.KeyDigest("kept")
	changeTeams(t, r,
		protocol.TeamChange{Name: "a", Add: true, NewKeys: []common.Hash{stolen, kept}, Sponsor: []common.Address{{1}}},
		protocol.TeamChange{Name: "a", RevokedKeys: []common.Hash{stolen}, GasPerSecond: new(int64(1e6))})
	want := teamsOf(t, r)
	backUp(t, r, b)
	wipeAll(r)
	for _, name := range names {
		damageOnlyCopy(t, b, name, change)
	}
	result, err := recovery.FromStores(t.Context(), b, nil)
	mustSucceed(t, err)
	r.File.History.DroppedBeforeBlock = b.Cluster.History.DroppedBeforeBlock
	bringBack(t, r, b)
	checkSums(t, r, result.Position)
	if got := teamsOf(t, r); fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("the teams are\n%v, want\n%v", got, want)
	}
}

func TestAFlippedBitInAnOnlyCopyIsMendedByItsChecksum(t *testing.T) {
	if clocktest.Run(t, TestAFlippedBitInAnOnlyCopyIsMendedByItsChecksum) {
		return
	}
	r, b := afterADrop(t)
	recoverTeams(t, r, b, flipMiddle, "teams", "network")
}

func TestLostTeamsAreMadeAgainFromAllOfHistory(t *testing.T) {
	if clocktest.Run(t, TestLostTeamsAreMadeAgainFromAllOfHistory) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	r.Run(10)
	recoverTeams(t, r, newBackup(t, r), zero, "teams")
}

// History has the team with its first keys, but nothing shows that it has every revocation.
func TestAnEarlierReleasesBackupOutlivesLostTeamsAfterADrop(t *testing.T) {
	if clocktest.Run(t, TestAnEarlierReleasesBackupOutlivesLostTeamsAfterADrop) {
		return
	}
	r, b := afterADrop(t)
	changeTeams(t, r, protocol.TeamChange{Name: "a", Add: true, NewKeys: []common.Hash{protocol.KeyDigest("a")}, GasPerSecond: new(int64(1e6))})
	want := teamsOf(t, r)
	backUp(t, r, b)
	wipeAll(r)
	damageOnlyCopy(t, b, "teams", zero)
	var result *recovery.Result
	for range 2 { // a repeated recovery must not take the teams without keys for the whole
		_, err := recovery.FromStores(t.Context(), b, nil)
		mustAsk(t, err, "--without-teams")
		result, err = recovery.Run(t.Context(), b, recovery.Options{WithoutTeams: true})
		mustSucceed(t, err)
	}
	r.File.History.DroppedBeforeBlock = b.Cluster.History.DroppedBeforeBlock
	bringBack(t, r, b)
	checkSums(t, r, result.Position)
	for i := range want {
		want[i].Keys = nil
	}
	if got := teamsOf(t, r); !result.Keyless || fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("the teams are\n%v, want\n%v", got, want)
	}
}

func TestAFlippedBitInTheOnlyClusterFileIsReadPast(t *testing.T) {
	if clocktest.Run(t, TestAFlippedBitInTheOnlyClusterFileIsReadPast) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	b.FS, b.Dir = vfs.Default, t.TempDir()
	r.Run(10)
	mustSucceed(t, b.Keep(t.Context(), r.Operator, once))
	want, err := backup.Open(b.Dir, b.Log)
	mustSucceed(t, err)
	for _, c := range []struct {
		after  string
		bits   byte
		isRead bool
	}{{`"nodes"`, 1, true}, {`"chainId": `, 2, true}, {`"nod`, 8, true}, {`"nod`, 9, false}} {
		whole := damageOnlyCopy(t, b, cluster.FileName, func(data []byte) { data[bytes.Index(data, []byte(c.after))+len(c.after)] ^= c.bits })
		if got, err := backup.Open(b.Dir, b.Log); (err == nil) != c.isRead || c.isRead && !reflect.DeepEqual(got.Cluster, want.Cluster) {
			t.Errorf("with the bits %#x flipped after %s: %v", c.bits, c.after, err)
		}
		damageOnlyCopy(t, b, cluster.FileName, func(data []byte) { copy(data, whole) })
	}
}

// Several bits make that file valid, and no checksum says which.
func TestAFlippedBitInAPortOfTheOnlyClusterFileTakesAnotherCopy(t *testing.T) {
	if clocktest.Run(t, TestAFlippedBitInAPortOfTheOnlyClusterFileTakesAnotherCopy) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	b.FS, b.Dir = vfs.Default, t.TempDir()
	r.Run(10)
	mustSucceed(t, b.Keep(t.Context(), r.Operator, once))
	r.Check()
	want, err := backup.Open(b.Dir, b.Log)
	mustSucceed(t, err)
	for i := range want.Cluster.Nodes {
		n := &want.Cluster.Nodes[i]
		n.Addr, n.Ops = fmt.Sprint("127.0.0.9:", 23000+2*i), fmt.Sprint("127.0.0.9:", 23001+2*i)
	}
	laidOut, err := json.Marshal(want.Cluster)
	mustSucceed(t, errors.Join(err, os.WriteFile(want.ClusterFile, laidOut, 0o600)))
	damageOnlyCopy(t, b, cluster.FileName, func(data []byte) { data[bytes.Index(data, []byte(`:23000"`))+5] ^= 1 })
	_, err = backup.Open(b.Dir, b.Log)
	mustFail(t, err, "127.0.0.9:23001")
	copied := t.TempDir() + "/" + cluster.FileName
	mustSucceed(t, os.WriteFile(copied, laidOut, 0o600))
	wipeAll(r)
	given, err := backup.OpenWith(b.Dir, copied, b.Log)
	mustSucceed(t, err)
	given.Sockets = b.Sockets
	_, err = recovery.FromStores(t.Context(), given, nil)
	mustSucceed(t, err)
	got, err := backup.Open(b.Dir, b.Log)
	if mustSucceed(t, err); !reflect.DeepEqual(got.Cluster.Nodes, want.Cluster.Nodes) {
		t.Errorf("the nodes are %v", got.Cluster.Nodes)
	}
}

func TestAFlippedBitInTheOnlyLedgerIsMendedByItsChecksum(t *testing.T) {
	if clocktest.Run(t, TestAFlippedBitInTheOnlyLedgerIsMendedByItsChecksum) {
		return
	}
	r, b := afterADrop(t)
	recoverTeams(t, r, b, flipMiddle, "ledger")
}

func TestAFlippedBitInASnapshotWithoutParityIsMendedByItsChecksum(t *testing.T) {
	if clocktest.Run(t, TestAFlippedBitInASnapshotWithoutParityIsMendedByItsChecksum) {
		return
	}
	r, b := afterADrop(t)
	backUp(t, r, b)
	wipeAll(r)
	for group, file := range map[string]string{"/group-0-": ".sst", "/group-1-": "/MANIFEST"} {
		snapshot := pathWith(t, b, b.Dir, group)
		mustSucceed(t, b.FS.RemoveAll(snapshot+"/parity")) // which no earlier release wrote
		damageFile(t, b.FS, pathWith(t, b, snapshot, file), flipMiddle)
	}
	result, err := recovery.FromStores(t.Context(), b, nil)
	mustSucceed(t, err)
	r.File.History.DroppedBeforeBlock = b.Cluster.History.DroppedBeforeBlock
	bringBack(t, r, b)
	checkSums(t, r, result.Position)
}
