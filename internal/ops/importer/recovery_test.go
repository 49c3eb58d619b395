package importer_test

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/genesis"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/historyadmin"
	"weft.dev/weft/internal/ops/importer"
	"weft.dev/weft/internal/ops/membership"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/ops/restore"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/objects"
)

func (n *network) newBackup() *backup.Backup {
	return &backup.Backup{FS: vfs.NewMem(), Dir: "/backup", Cluster: n.File, Sockets: n.Sockets, Log: slog.New(slog.NewTextHandler(n.t.Output(), nil))}
}

// leave empties every disk, and returns the old folders of some nodes.
func (n *network) leave(names ...string) (left recovery.Options) {
	for _, name := range names {
		left.Logs = append(left.Logs, backup.NodeFolder{FS: n.FS(name), Dir: nodetest.Dir})
	}
	n.wipe(n.File.Nodes...)
	return left
}

// bringBack restores the first node of each kind, and starts all.
func (n *network) bringBack(b *backup.Backup) {
	for _, self := range n.File.Nodes {
		if strings.HasSuffix(self.Name, "-0") {
			must(restore.Node(n.t.Context(), b, self, n.FS(self.Name), nodetest.Dir))
		}
	}
	n.start(n.File.Nodes...)
}

func TestAnImportedNetworkComesBackFromOneSequencerWithoutABackup(t *testing.T) {
	if clocktest.Run(t, TestAnImportedNetworkComesBackFromOneSequencerWithoutABackup) {
		return
	}
	n := newNetwork(t, 600)
	n.round()
	b, left := n.newBackup(), n.leave("sequencer-0")
	part := genesis.Beside(n.File).Path(genesis.GroupPart(1))
	check(os.Rename(part, part+".away"))
	if _, err := recovery.Run(t.Context(), b, left); err == nil || !strings.Contains(err.Error(), "group 1 has no snapshot") || len(must(b.FS.List(b.Dir))) > 1 {
		t.Fatalf("without a group's part, the recovery gave %v, and left %v", err, must(b.FS.List(b.Dir)))
	}
	check(os.Rename(part+".away", part))
	must(recovery.Run(t.Context(), b, left))
	undo := n.hideImport()
	n.bringBack(b)
	n.round()
	n.checkBlocks()
	undo()
	n.verify()
}

func TestARecoveryFromAStoreAloneTakesNoOtherImport(t *testing.T) {
	if clocktest.Run(t, TestARecoveryFromAStoreAloneTakesNoOtherImport) {
		return
	}
	n := newNetwork(t, 2)
	n.round()
	n.awaitPruned()
	store := objects.Folder(n.FS("history-0"), filepath.Join(nodetest.Dir, history.OwnStore))
	left := n.leave()
	left.Stores = []objects.Store{store}
	for name, edit := range map[string]func(*cluster.File){
		"first block": func(f *cluster.File) { f.GenesisBlock-- },
		"import": func(f *cluster.File) { // a whole one, so that only the store can tell
			path := filepath.Join(t.TempDir(), cluster.FileName)
			dump, folder := gethState(sample()).Dump(nil), genesis.In(vfs.Default, filepath.Dir(path), f)
			f.Import = must(importer.Import(t.Context(), bytes.NewReader(dump), folder, importer.Options{Defaults: cluster.DevGenesis(), RunBytes: 1 << 20})).Hash
			check(f.Save(path))
			*f = *must(cluster.Load(path))
		},
	} {
		b := n.newBackup()
		b.Cluster = new(*n.File)
		edit(b.Cluster)
		if _, err := recovery.Run(t.Context(), b, left); err == nil || !strings.Contains(err.Error(), "another chain id, genesis") {
			t.Errorf("with another %s, the recovery gave %v", name, err)
		}
	}
	b := n.newBackup()
	must(recovery.Run(t.Context(), b, left))
	n.bringBack(b)
	n.round()
	n.verify()
}

// Only the sequencer knows who has delegated, and that the third group has been given a contract.
func TestAnImportedNetworkComesBackFromASequencerAndHostsWithoutHistory(t *testing.T) {
	if clocktest.Run(t, TestAnImportedNetworkComesBackFromASequencerAndHostsWithoutHistory) {
		return
	}
	n := newNetwork(t, 2)
	n.move(counter, 2)
	n.round()
	time.Sleep(time.Minute) // for the Raft log to be cut too
	n.awaitPruned()
	for _, name := range genesis.Parts(n.File.Groups)[:2] { // as on a sequencer's machine
		check(os.Remove(genesis.Beside(n.File).Path(name)))
	}
	b := n.newBackup()
	result := must(recovery.Run(t.Context(), b, n.leave("sequencer-0", "host-0-1", "host-1-1", "host-2-1")))
	n.File.History.DroppedBeforeBlock = result.Gaps[0].Last + 1 // as the command advises
	n.hasGap = true
	n.hideImport()
	n.bringBack(b)
	n.round()
}

// The cluster file is from before the groups were changed. Those that are left have numbers up to their count, and not below it.
func TestSplitAndRemovedGroupsComeBackFromSurvivorsWithoutHistory(t *testing.T) {
	if clocktest.Run(t, TestSplitAndRemovedGroupsComeBackFromSurvivorsWithoutHistory) {
		return
	}
	t.Run("without a backup", func(t *testing.T) { recoverRegrouped(t, false) })
	t.Run("with a backup that ends before the gap", func(t *testing.T) { recoverRegrouped(t, true) })
}

func recoverRegrouped(t *testing.T, hasBackup bool) {
	n := newNetwork(t, 2)
	n.round()
	editor := must(membership.OpenOver(t.Context(), n.Sockets, n.Path, t.Output()))
	check(editor.SplitGroup(t.Context(), 1, new(entry.Group(2)), false))
	check(editor.RemoveGroups(t.Context(), []entry.Group{0}, new(entry.Group(2)), false))
	editor.Close()
	b := n.newBackup()
	if hasBackup {
		check(b.Keep(t.Context(), n.Dial(certs.Operator), backup.Schedule{}))
	}
	n.round()
	time.Sleep(time.Minute)
	n.awaitPruned()
	if !hasBackup { // a group without hosts must not hold a drop up
		if kept := must(historyadmin.Drop(t.Context(), n.Dial(certs.Operator), dumpedBlock+200, nil, io.Discard)); kept != dumpedBlock+200 {
			t.Errorf("a drop keeps the blocks from %d on", kept)
		}
	}
	n.Stop("host-2-1") // so its restore has entries to replay
	n.round()
	time.Sleep(time.Second) // and the sequencer's ledger has passed them
	left := n.leave("sequencer-0", "host-1-1", "host-2-1")
	if _, err := recovery.Run(t.Context(), b, recovery.Options{Logs: left.Logs[:2]}); err == nil || !strings.Contains(err.Error(), "the state of group 2") {
		t.Fatalf("without a host of group 2, the recovery gave %v", err)
	}
	result := must(recovery.Run(t.Context(), b, left))
	if len(result.NewGroups) > 0 || !slices.Equal(result.RemovedGroups, []entry.Group{0}) {
		t.Fatalf("the recovery is %+v", result)
	}
	saved := b.FS.PathJoin(b.Dir, cluster.FileName)
	b.Cluster = must(cluster.Decode(n.Path, must(io.ReadAll(must(b.FS.Open(saved))))))
	n.File, n.hasGap = b.Cluster, true
	n.File.History.DroppedBeforeBlock = result.Gaps[0].Last + 1
	n.bringBack(b)
	n.round()
}

func TestParityMendsTheLastCopyOfAnImport(t *testing.T) {
	if clocktest.Run(t, TestParityMendsTheLastCopyOfAnImport) {
		return
	}
	n := newNetwork(t, 600)
	n.round()
	b, operator := n.newBackup(), n.Dial(certs.Operator)
	check(b.Keep(t.Context(), operator, backup.Schedule{}))
	undo, kept := n.hideImport(), genesis.In(b.FS, b.Dir, n.File)
	damage := func(name string) {
		file := must(b.FS.OpenReadWrite(kept.Path(name), vfs.WriteCategoryUnspecified))
		defer file.Close()
		must(file.WriteAt([]byte("a bad sector"), 10))
	}
	damage(genesis.GroupPart(0))
	check(b.Keep(t.Context(), operator, backup.Schedule{}))
	check(kept.Check(t.Context(), genesis.GroupPart(0)))

	damage(genesis.SharedPart)
	must(recovery.Run(t.Context(), b, n.leave()))
	check(kept.Check(t.Context(), genesis.SharedPart))

	damage(genesis.Manifest) // a restore only reads the backup
	n.bringBack(b)
	n.round()
	undo()
	n.verify()
}

func TestAnImportedNetworkDropsItsFirstBlocksAndComesBack(t *testing.T) {
	if clocktest.Run(t, TestAnImportedNetworkDropsItsFirstBlocksAndComesBack) {
		return
	}
	n := newNetwork(t, 2)
	b, operator := n.newBackup(), n.Dial(certs.Operator)
	hasDropped := func() bool {
		return must(protocol.Sealed.Call(t.Context(), operator.History()[0].Peer, &protocol.None{})).Dropped
	}
	n.round()
	n.awaitPruned()
	if kept := must(historyadmin.Drop(t.Context(), operator, 1000, nil, io.Discard)); kept != dumpedBlock+1 || hasDropped() {
		t.Fatalf("a drop of the old chain's blocks keeps those from %d on", kept)
	}
	time.Sleep(time.Minute)
	n.round()
	before := must(operator.Latest(t.Context())).Block
	time.Sleep(time.Minute)
	check(b.Keep(t.Context(), operator, backup.Schedule{}))
	kept := must(historyadmin.Drop(t.Context(), operator, before, []*backup.Backup{b}, io.Discard))
	if kept <= dumpedBlock+100 || !hasDropped() {
		t.Fatalf("a drop before block %d keeps those from %d on", before, kept)
	}
	n.round()
	must(recovery.Run(t.Context(), b, n.leave("sequencer-0", "history-0")))
	n.File.History = b.Cluster.History // as the command writes it
	n.bringBack(b)
	n.round()
}
