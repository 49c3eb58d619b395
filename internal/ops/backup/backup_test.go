package backup_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/restore"
	"weft.dev/weft/internal/ops/roles"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/objects/objectstest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/roster"
)

const retentionSeconds = 2

var (
	replicas = []string{"host-0-0", "host-0-1", "host-0-2"}
	once     = backup.Schedule{Groups: []entry.Group{0, 1}}
)

func newBackup(t *testing.T, r *hosttest.Rig) *backup.Backup {
	return &backup.Backup{FS: vfs.NewCrashableMem(), Dir: "/backup", Cluster: r.File, Sockets: r.Sockets, Log: slog.New(slog.NewTextHandler(t.Output(), nil))}
}

// keep runs a backup until the test ends, and waits for its first snapshots.
func keep(t *testing.T, r *hosttest.Rig, b *backup.Backup, every time.Duration) {
	ctx, stop := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- b.Keep(ctx, r.Operator, backup.Schedule{Groups: once.Groups, Every: every}) }()
	t.Cleanup(func() {
		stop()
		if err := <-done; !errors.Is(err, context.Canceled) {
			t.Error(err)
		}
	})
	r.Until("there are snapshots", func() bool {
		names, _ := b.FS.List(b.Dir)
		return slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "group-1-") })
	})
}

func hostsOf(r *hosttest.Rig, g entry.Group) (names []string) {
	for _, m := range r.Operator.Hosts(g) {
		names = append(names, m.Name)
	}
	return names
}

// loseGroup takes all of a group's disks, lets the retention pass, and starts its hosts again.
// History refuses to replay for them, so that only the backup can bring the group back.
func loseGroup(r *hosttest.Rig, g entry.Group) {
	r.RefuseReplays()
	for _, name := range hostsOf(r, g) {
		r.Stop(name)
		r.SetFS(name, vfs.NewCrashableMem())
	}
	r.Outlast()
	for _, name := range hostsOf(r, g) {
		r.StartHost(name)
	}
	for _, name := range hostsOf(r, g) {
		r.Until(name+" says that it is down", func() bool { return strings.HasPrefix(r.Env(name).NotReady(), "down") })
	}
}

func restoreGroup(t *testing.T, r *hosttest.Rig, b *backup.Backup, g entry.Group) {
	t.Helper()
	first := hostsOf(r, g)[0]
	r.Stop(first)
	if _, err := restore.Group(t.Context(), b, g, r.FS(first), nodetest.Dir); err != nil {
		t.Fatal(err)
	}
	r.SetFS(first, r.CopyDisk(first))
	r.StartHost(first)
	r.Run(100)
	r.Check()
}

func TestAGroupComesBackWithNothingLost(t *testing.T) {
	if clocktest.Run(t, TestAGroupComesBackWithNothingLost) {
		return
	}
	for name, every := range map[string]time.Duration{"from an old snapshot": time.Hour, "while snapshots go on": time.Second} {
		t.Run(name, func(t *testing.T) {
			r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
			b := newBackup(t, r)
			r.Run(100)
			r.Pruned(0, 0)
			keep(t, r, b, every)
			r.Pruned(0, r.Last()+100) // so only history has what followed the first snapshot
			loseGroup(r, 0)
			restoreGroup(t, r, b, 0)
		})
	}
}

func TestAGroupComesBackFromOneSnapshotAndABucket(t *testing.T) {
	if clocktest.Run(t, TestAGroupComesBackFromOneSnapshotAndABucket) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds, objectstest.Bucket(t))
	b := newBackup(t, r)
	r.Ready("history-0")
	r.Run(100)
	if err := b.Keep(t.Context(), r.Operator, once); err != nil {
		t.Fatal(err)
	}
	if names, _ := b.FS.List(b.Dir); slices.Contains(names, "history") {
		t.Error("the backup has a copy of the bucket")
	}
	r.Pruned(0, r.Last()+100)
	loseGroup(r, 0)
	restoreGroup(t, r, b, 0)
}

func TestAGroupComesBackAcrossMoves(t *testing.T) {
	if clocktest.Run(t, TestAGroupComesBackAcrossMoves) {
		return
	}
	type move struct {
		counter int
		to      entry.Group
	}
	for name, c := range map[string]struct {
		moves []move
		lost  entry.Group
	}{
		"in":                          {[]move{{1, 0}}, 0},
		"out":                         {[]move{{0, 1}}, 0},
		"out and back":                {[]move{{0, 1}, {0, 0}}, 0},
		"to a group with no snapshot": {[]move{{0, 2}}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			r := hosttest.NewWithHistory(t, 2, 1, retentionSeconds)
			b := newBackup(t, r)
			r.Run(100)
			keep(t, r, b, time.Hour)
			before := r.Last()
			for _, m := range c.moves {
				r.Move(m.counter, m.to)
				r.Run(100)
			}
			r.Outlast() // so only history has the moves
			r.Pruned(c.lost, before)
			loseGroup(r, c.lost)
			restoreGroup(t, r, b, c.lost)
			if c.moves[len(c.moves)-1].to == c.lost {
				return
			}
			scan, err := protocol.Scan.Call(t.Context(), r.Operator.Hosts(c.lost)[0].Peer, &protocol.ScanRequest{At: r.Last()})
			if err != nil || slices.ContainsFunc(scan.Keys, func(k entry.Key) bool { return k.Address == r.Counters[0].Address }) {
				t.Errorf("what was moved out is back: %v, %v", scan, err)
			}
		})
	}
}

func TestAGroupThatWasAddedMeanwhileIsKept(t *testing.T) {
	if clocktest.Run(t, TestAGroupThatWasAddedMeanwhileIsKept) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 1, 600)
	r.Move(0, 2)
	old := r.Dial(certs.Operator)
	old.SetNodes(slices.DeleteFunc(slices.Clone(r.File.Nodes), func(n cluster.Node) bool { return n.Group == 2 }))
	b := newBackup(t, r)
	if err := b.Keep(t.Context(), old, backup.Schedule{}); err != nil {
		t.Fatal(err)
	}
	names, _ := b.FS.List(b.Dir)
	if !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "group-2-") }) {
		t.Errorf("the backup has only %v", names)
	}
}

func TestABackupFollowsChangesOfNodesBetweenItsSnapshots(t *testing.T) {
	if clocktest.Run(t, TestABackupFollowsChangesOfNodesBetweenItsSnapshots) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
	b := newBackup(t, r)
	keep(t, r, b, time.Hour)
	change := &protocol.ChangeRequest{Add: []cluster.Node{{Name: "spare", Role: cluster.Lane, Addr: "127.0.0.1:1", Ops: "127.0.0.1:2"}}}
	if _, _, err := peers.AskLeader(t.Context(), r.Operator, protocol.ChangeNodes, change); err != nil {
		t.Fatal(err)
	}
	// To the backup, this is as if that change had replaced all but the hosts by nodes that it has never heard of.
	r.Operator.SetNodes(r.File.WithRole(cluster.Host))
	r.Run(100)
	last, copied := r.Last(), catalog.New(objects.Folder(b.FS, "/backup/history"), r.File)
	r.Until("the backup copies history again", func() bool {
		return copied.Refresh(t.Context(), true) == nil && copied.End().Last >= last
	})
}

func TestABackupThatStoppedLongAgoCatchesUpAfterTheLoss(t *testing.T) {
	if clocktest.Run(t, TestABackupThatStoppedLongAgoCatchesUpAfterTheLoss) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
	b := newBackup(t, r)
	r.Run(100)
	if err := b.Keep(t.Context(), r.Operator, once); err != nil {
		t.Fatal(err)
	}
	r.Pruned(0, r.Last()+100)
	loseGroup(r, 0)
	if err := b.Keep(t.Context(), r.Operator, once); err == nil || !strings.Contains(err.Error(), "group 0") {
		t.Errorf("a backup without group 0 gave %v", err)
	}
	restoreGroup(t, r, b, 0)
}

// damageChunks makes a node's snapshots look as if its disk had flipped a bit in every table.
func damageChunks(r *hosttest.Rig, name string) {
	env := r.Env(name)
	protocol.ReadSnapshot.Handle(env.Server, func(_ context.Context, request *protocol.ChunkRequest) (*protocol.Chunk, error) {
		file, err := env.FS.Open(fmt.Sprintf("%s/snapshots/%016x/%s", env.Dir, request.ID, request.Name))
		if err != nil {
			return nil, err
		}
		defer file.Close()
		data := make([]byte, request.Bytes)
		_, err = file.ReadAt(data, request.Offset)
		if strings.HasSuffix(request.Name, ".blob") || strings.HasSuffix(request.Name, ".sst") {
			data[0] ^= 1
		}
		return &protocol.Chunk{Data: data, Sum: xxhash.Sum64(data)}, err
	})
}

func TestDamageThatASourceHasNotNoticedStaysOut(t *testing.T) {
	if clocktest.Run(t, TestDamageThatASourceHasNotNoticedStaysOut) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	r.Run(100)
	damageChunks(r, replicas[0])
	damageChunks(r, replicas[1])
	if err := newBackup(t, r).Keep(t.Context(), r.Operator, once); err != nil {
		t.Errorf("with one whole replica: %v", err)
	}
	damageChunks(r, replicas[2])
	if err := newBackup(t, r).Keep(t.Context(), r.Operator, once); err == nil || !strings.Contains(err.Error(), "group 0") {
		t.Errorf("with only damaged replicas: %v", err)
	}
	protocol.ListSegments.Handle(r.Env("history-0").Server, func(context.Context, *protocol.SegmentsRequest) (*protocol.SegmentsReply, error) {
		return &protocol.SegmentsReply{Segments: []protocol.SnapshotFile{{Name: segment.Ref{FirstBlock: 1, LastBlock: 1}.Name(), Bytes: 1}}}, nil
	})
	protocol.ReadSegment.Handle(r.Env("history-0").Server, func(context.Context, *protocol.ChunkRequest) (*protocol.Chunk, error) {
		return &protocol.Chunk{Data: []byte{1}}, nil
	})
	if err := newBackup(t, r).Keep(t.Context(), r.Operator, backup.Schedule{Groups: []entry.Group{1}}); !errors.Is(err, segment.ErrDamaged) {
		t.Errorf("with only a damaged segment: %v", err)
	}
}

func TestRestoreRefusesToDoHarm(t *testing.T) {
	if clocktest.Run(t, TestRestoreRefusesToDoHarm) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	b := newBackup(t, r)
	r.Run(100)
	if err := b.Keep(t.Context(), r.Operator, backup.Schedule{Groups: []entry.Group{0}}); err != nil {
		t.Fatal(err)
	}
	r.Run(200)
	refused := func(b *backup.Backup, g entry.Group, why string) {
		t.Helper()
		if _, err := restore.Group(t.Context(), b, g, r.FS(replicas[0]), nodetest.Dir); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("got %v, want %q", err, why)
		}
	}
	refused(b, 0, "stop the host")
	r.Stop(replicas[0])
	refused(b, 0, "already has position")
	refused(b, 1, "holds group 0")
	foreign, file := *b, *r.File
	file.ChainID++
	foreign.Cluster = &file
	refused(&foreign, 0, "another network")
	r.StartHost(replicas[0])
	r.Check()
}

func awaitSealed(t *testing.T, r *hosttest.Rig, p entry.Position) {
	t.Helper()
	r.Until("history has the position", func() bool {
		sealed, err := protocol.Sealed.Call(t.Context(), r.Operator.History()[0].Peer, &protocol.None{})
		return err == nil && sealed.Position >= p
	})
}

// sealedBeyond runs the backup once history has a position.
func sealedBeyond(t *testing.T, r *hosttest.Rig, b *backup.Backup, p entry.Position) {
	t.Helper()
	awaitSealed(t, r, p)
	if err := b.Keep(t.Context(), r.Operator, backup.Schedule{Groups: []entry.Group{1}}); err != nil {
		t.Fatal(err)
	}
}

func TestRestoreFailsAcrossAGapEvenIfThatWasDropped(t *testing.T) {
	if clocktest.Run(t, TestRestoreFailsAcrossAGapEvenIfThatWasDropped) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
	b := newBackup(t, r)
	r.Run(100)
	if err := b.Keep(t.Context(), r.Operator, once); err != nil {
		t.Fatal(err)
	}
	// So that the segment with this position is neither the first after the snapshot, nor the last.
	sealedBeyond(t, r, b, r.Last()+100)
	lost := r.Last() + 100
	sealedBeyond(t, r, b, lost)
	sealedBeyond(t, r, b, r.Last()+100)

	file := *r.File
	b.Cluster = &file
	names, _ := b.FS.List("/backup/history/segments")
	for _, name := range names {
		if ref, _ := segment.ParseRef("segments/"+name, 0); ref.First <= lost && lost <= ref.Last {
			file.History.DroppedBeforeBlock = ref.LastBlock + 1
			if err := b.FS.Remove("/backup/history/" + ref.Name()); err != nil {
				t.Fatal(err)
			}
		}
	}
	disk := vfs.NewMem()
	if position, err := restore.Group(t.Context(), b, 0, disk, nodetest.Dir); err == nil || !strings.Contains(err.Error(), "history lacks positions") {
		t.Errorf("without position %d, a restore named position %d, and gave %v", lost, position, err)
	}
	if _, err := disk.Stat(nodetest.Dir + "/" + host.StateFolder); err == nil {
		t.Error("the failed restore left a state behind")
	}
}

func TestABackupBelongsToOneLog(t *testing.T) {
	if clocktest.Run(t, TestABackupBelongsToOneLog) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds)
	b := newBackup(t, r)
	r.Run(100)
	if err := b.Keep(t.Context(), r.Operator, once); err != nil {
		t.Fatal(err)
	}
	r.Check()

	// Every disk is lost, and with a new token the sequencer begins another log with the same cluster file.
	for _, n := range r.File.Nodes {
		r.Stop(n.Name)
		r.SetFS(n.Name, vfs.NewCrashableMem())
	}
	if _, err := restore.Group(t.Context(), b, 0, r.FS(replicas[0]), nodetest.Dir); err != nil {
		t.Fatal(err)
	}
	if err := cluster.AllowFounding(filepath.Dir(r.Path), r.File.Nodes); err != nil {
		t.Fatal(err)
	}
	envs := map[string]*node.Env{"sequencer-0": r.Start("sequencer-0", roles.Run)}
	r.Until("the sequencer has begun its log", func() bool { return envs["sequencer-0"].NotReady() == "" })
	for _, name := range []string{"history-0", replicas[0], replicas[1]} {
		envs[name] = r.Start(name, roles.Run)
	}
	r.Until("the restored host refuses the new log", func() bool { return envs[replicas[0]].NotReady() == roster.ErrOtherLog.Error() })

	r.Until("an empty host follows the new log", func() bool { return envs[replicas[1]].NotReady() == "" })
	r.Stop(replicas[1])
	if _, err := restore.Group(t.Context(), b, 0, r.FS(replicas[1]), nodetest.Dir); err == nil || !strings.Contains(err.Error(), "another log") {
		t.Errorf("restoring a host of the new log gave %v", err)
	}
	if err := b.Keep(t.Context(), r.Dial(certs.Operator), once); err == nil || !strings.Contains(err.Error(), "is the backup of log") {
		t.Errorf("adding the new log to the backup gave %v", err)
	}
}

func TestRestoreRefusesTheBucketOfAnotherLog(t *testing.T) {
	if clocktest.Run(t, TestRestoreRefusesTheBucketOfAnotherLog) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, retentionSeconds, objectstest.Bucket(t))
	b := newBackup(t, r)
	r.Ready("history-0")
	if err := b.Keep(t.Context(), r.Operator, once); err != nil {
		t.Fatal(err)
	}
	file := *r.File
	file.History.Store, b.Cluster = objectstest.Bucket(t), &file
	other, err := objects.OpenOver(r.Sockets, file.History.Store)
	if err == nil {
		err = errors.Join(other.Create(t.Context()), history.AddLabel(t.Context(), other, 2))
	}
	if err != nil {
		t.Fatal(err)
	}
	if _, err := restore.Group(t.Context(), b, 0, vfs.NewMem(), nodetest.Dir); err == nil || !strings.Contains(err.Error(), "does not hold log") {
		t.Errorf("got %v", err)
	}
}
