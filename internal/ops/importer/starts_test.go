package importer_test

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/genesis"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/historyadmin"
	"weft.dev/weft/internal/ops/membership"
	"weft.dev/weft/internal/ops/recovery"
	"weft.dev/weft/internal/ops/restore"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/objects/objectstest"
)

// These tests are about what a group is restored from. They need idle, removed and imported groups, which this package's network has.

// outlastMargin lets more blocks pass than a drop keeps before those that are needed.
func outlastMargin() { time.Sleep(8 * time.Second) }

func (n *network) backUp(b *backup.Backup, groups ...entry.Group) {
	check(b.Keep(n.t.Context(), n.Dial(certs.Operator), backup.Schedule{Groups: groups}))
}

// dropAll drops all that some backups can do without, and returns the first block that is kept.
func (n *network) dropAll(backups ...*backup.Backup) uint64 {
	operator := n.Dial(certs.Operator)
	before := must(operator.Latest(n.t.Context())).Block
	n.awaitPruned()
	return must(historyadmin.Drop(n.t.Context(), operator, before, backups, n.t.Output()))
}

func (n *network) removeGroup(g, heir entry.Group) {
	editor := must(membership.OpenOver(n.t.Context(), n.Sockets, n.Path, n.t.Output()))
	defer editor.Close()
	check(editor.RemoveGroups(n.t.Context(), []entry.Group{g}, &heir, false))
}

// useSavedFile has a backup go by its own cluster file, as the commands do.
func (n *network) useSavedFile(b *backup.Backup) {
	saved := b.FS.PathJoin(b.Dir, cluster.FileName)
	b.Cluster = must(cluster.Decode(n.Path, must(io.ReadAll(must(b.FS.Open(saved))))))
}

// recoverAndStart does without the groups' parts of the import.
func (n *network) recoverAndStart(b *backup.Backup, options recovery.Options) *recovery.Result {
	for g := range entry.Group(n.File.Groups) {
		check(os.Remove(genesis.Beside(n.File).Path(genesis.GroupPart(g))))
	}
	result := must(recovery.Run(n.t.Context(), b, options))
	n.useSavedFile(b)
	n.File, n.hasGap = b.Cluster, true
	n.bringBack(b)
	return result
}

// Bugs 600 and 611.
func TestAGroupThatWasIdleInDroppedBlocksComesBackFromItsOldSnapshot(t *testing.T) {
	if clocktest.Run(t, TestAGroupThatWasIdleInDroppedBlocksComesBackFromItsOldSnapshot) {
		return
	}
	n := newNetwork(t, 2, objectstest.Bucket(t))
	b := n.newBackup()
	n.move(large, 2)
	time.Sleep(time.Second) // for the hosts to store the move's end
	n.backUp(b)
	n.round()
	idle := must(n.Dial(certs.Operator).Latest(t.Context()))
	outlastMargin()
	n.backUp(b, 0, 1) // as a running backup does while group 2 is idle
	if kept := n.dropAll(b); kept <= idle.Block {
		t.Fatalf("the drop keeps the blocks from %d on, and so block %d", kept, idle.Block)
	}
	verify := func() {
		b.Network = n.Dial(certs.Operator)
		if audit := must(restore.Verify(t.Context(), b, 2, backup.Folder{FS: vfs.NewMem(), Path: "/scratch"})); audit.Err() != nil || audit.Hosts != 2 {
			t.Errorf("the group's audit is %v", audit)
		}
		b.Network = nil
	}
	verify()

	n.move(counter, 2)
	n.round()
	n.backUp(b, 0, 1) // whose ledger has that group's new entries
	verify()
	must(restore.Group(t.Context(), b, 2, vfs.NewMem(), nodetest.Dir))
	n.recoverAndStart(b, n.leave())
	n.round()
}

// A group that did have entries in the dropped blocks must not pass for idle.
func TestAGroupThatWasBusyInDroppedBlocksIsNotRestoredFromItsOldSnapshot(t *testing.T) {
	if clocktest.Run(t, TestAGroupThatWasBusyInDroppedBlocksIsNotRestoredFromItsOldSnapshot) {
		return
	}
	n := newNetwork(t, 2, objectstest.Bucket(t))
	b := n.newBackup()
	n.move(counter, 2)
	n.backUp(b)
	n.round()
	outlastMargin()
	n.backUp(b, 0, 1)
	n.dropAll()
	if _, err := restore.Group(t.Context(), b, 2, vfs.NewMem(), nodetest.Dir); err == nil || !strings.Contains(err.Error(), "history lacks positions") {
		t.Errorf("the restore gave %v", err)
	}
}

// Bug 601. Version 4 dropped what follows the removed group's snapshot, and its backups must still recover.
func TestABackupOutlivesTheRemovalOfAGroupAndADrop(t *testing.T) {
	if clocktest.Run(t, TestABackupOutlivesTheRemovalOfAGroupAndADrop) {
		return
	}
	for name, dropsTooMuch := range map[string]bool{"a drop keeps what the group needs": false, "after version 4's drop": true} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 2, objectstest.Bucket(t))
			b, g := n.newBackup(), placement.ByHash(counter, 2)
			n.backUp(b)
			n.round()
			needed := must(n.Dial(certs.Operator).Latest(t.Context())).Block
			outlastMargin()
			operator := n.Dial(certs.Operator)
			n.backUp(b, 1-g, 2)
			n.removeGroup(g, 2)
			if !dropsTooMuch {
				if kept := n.dropAll(b); kept > needed {
					t.Fatalf("the drop keeps the blocks from %d on, and not block %d", kept, needed)
				}
				return
			}
			if kept := must(historyadmin.Drop(t.Context(), operator, needed+20, nil, io.Discard)); kept != needed+20 {
				t.Fatalf("the drop keeps the blocks from %d on", kept)
			}
			left := n.leave()
			b.Cluster = new(*n.File)
			b.Cluster.Nodes = append(slices.Clone(n.File.Nodes), cluster.Node{Name: "archive", Role: cluster.Host, Group: g, Archive: true})
			if _, err := recovery.Run(t.Context(), b, left); err == nil || !strings.Contains(err.Error(), "history lacks positions") {
				t.Fatalf("with an archive host in the empty group, the recovery gave %v", err)
			}
			b.Cluster = n.File
			must(recovery.Run(t.Context(), b, left)) // it may be repeated
			if result := n.recoverAndStart(b, left); !slices.Equal(result.RemovedGroups, []entry.Group{g}) {
				t.Errorf("the recovery is %+v", result)
			}
			n.round()
			n.backUp(b)
		})
	}
}

// Bug 609.
func TestARepeatedRecoveryGoesBackToBeforeAGroupsRemoval(t *testing.T) {
	if clocktest.Run(t, TestARepeatedRecoveryGoesBackToBeforeAGroupsRemoval) {
		return
	}
	for name, byVersion4 := range map[string]bool{"after this version's": false, "after version 4's": true} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 2, objectstest.Bucket(t))
			b, g := n.newBackup(), placement.ByHash(counter, 2)
			n.round()
			outlastMargin()
			check(b.Keep(t.Context(), n.Dial(certs.Operator), backup.Schedule{Upload: t.TempDir()}))
			n.dropAll(b)
			before := time.Now()
			time.Sleep(time.Second)
			n.removeGroup(g, 2)
			n.backUp(b)
			left := n.leave()
			n.useSavedFile(b)
			must(recovery.Run(t.Context(), b, left))
			first := must(b.Manifests(must(b.Identity())))[0]
			if lacking := b.Lacking(first); lacking != nil {
				t.Fatalf("the first manifest has lost the groups %v", lacking)
			}
			if byVersion4 {
				check(b.Root().SetAside(g, first.Snapshots[g], backup.LostPrefix))
			}
			left.Until.Time = before
			if result := must(recovery.Run(t.Context(), b, left)); len(result.RemovedGroups) > 0 || len(result.Replayed) > 0 {
				t.Errorf("the recovery is %+v", result)
			}
			must(restore.Group(t.Context(), b, g, vfs.NewMem(), nodetest.Dir))
		})
	}
}

// Bug 603.
func TestAnImportComesBackFromItsStateBeforeAnyTransaction(t *testing.T) {
	if clocktest.Run(t, TestAnImportComesBackFromItsStateBeforeAnyTransaction) {
		return
	}
	for name, laterRounds := range map[string]int{"its first upload": 0, "with a second upload": 1} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 600)
			b := n.newBackup()
			check(b.Keep(t.Context(), n.Dial(certs.Operator), backup.Schedule{Upload: t.TempDir()}))
			for range laterRounds {
				n.round()
				n.backUp(b)
			}
			n.recoverAndStart(b, n.leave())
			n.round()
			out := genesis.In(vfs.Default, t.TempDir(), n.File)
			if err := b.CopyImport(t.Context(), filepath.Dir(out.Dir)); err == nil || out.Check(t.Context(), genesis.SharedPart) != nil {
				t.Errorf("only the shared part can be copied, and that gave %v", err)
			}
		})
	}
	t.Run("its hosts' stores", func(t *testing.T) {
		n := newNetwork(t, 600)
		time.Sleep(time.Second) // for some blocks
		n.recoverAndStart(n.newBackup(), n.leave("sequencer-0", "host-0-0", "host-1-0"))
		n.round()
	})
}

// Bug 608. Until lost blocks are given up, history is not ready, and nothing is pruned.
func TestAManifestWhoseHistoryIsGoneHoldsNoDropUp(t *testing.T) {
	if clocktest.Run(t, TestAManifestWhoseHistoryIsGoneHoldsNoDropUp) {
		return
	}
	n := newNetwork(t, 2, objectstest.Bucket(t))
	b := n.newBackup()
	check(b.Keep(t.Context(), n.Dial(certs.Operator), backup.Schedule{Keep: time.Hour}))
	n.round()
	outlastMargin()
	gone := n.dropAll()
	outlastMargin()
	n.round()
	n.backUp(b)
	second := must(b.Manifests(must(b.Identity())))[1]
	outlastMargin()
	n.backUp(b)
	if kept := n.dropAll(b); kept < gone || kept > second.Block {
		t.Errorf("history begins at block %d, the second manifest is of block %d, and a drop keeps the blocks from %d on", gone, second.Block, kept)
	}
}
