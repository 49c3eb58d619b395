package roles_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/deploy"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/peers"
)

// The first machine's disks go back, and it still has its first cluster file. Nobody that knows better runs.
func TestAFirstMachineOnOldDisksWaitsForTheAddedSequencers(t *testing.T) {
	if clocktest.Run(t, TestAFirstMachineOnOldDisksWaitsForTheAddedSequencers) {
		return
	}
	l, first, old := grown(t)
	whole, want := l.File, l.save().Position+1
	l.stop(l.sequencers...)
	l.File, l.Unattended = first, true
	l.putBack(old)
	l.staysClosed("sequencer-0", "weft confirm")
	l.File = whole
	l.start(l.sequencers[1:]...)
	l.says("", l.sequencers...)
	l.asksNothing()
	if got := l.save().Position; got != want {
		t.Errorf("the log went on at position %d, not %d", got, want)
	}
}

// The folder of its cluster file goes back too, so the machine is just as if the network had never grown.
func TestAFirstMachineThatGoesBackWholeLeadsNoSecondLog(t *testing.T) {
	if clocktest.Run(t, TestAFirstMachineThatGoesBackWholeLeadsNoSecondLog) {
		return
	}
	l, first, old := grown(t)
	l.stop(l.sequencers...)
	l.File, l.Unattended = first, true
	l.must(os.Remove(cluster.HomeNote(filepath.Dir(l.Path), "sequencer-0")))
	l.putBack(old)
	if head, err := l.try(time.Minute); err == nil {
		t.Errorf("position %d was given out a second time", head.Position)
	}
	l.question(protocol.TopicLone)
}

// The operator's copy of a machine's files keeps its token, and may be copied to the machine again.
func TestATokenThatIsCopiedAgainFoundsNoSecondLog(t *testing.T) {
	if clocktest.Run(t, TestATokenThatIsCopiedAgainFoundsNoSecondLog) {
		return
	}
	const name = "sequencer-0"
	l := newLineage(t, cluster.Shape{})
	l.store(name)
	l.must(os.WriteFile(cluster.FoundingToken(filepath.Dir(l.Path), name), nil, 0o600))
	l.putBack(map[string]vfs.FS{name: vfs.NewCrashableMem()})
	l.staysClosed(name, "may not found one")
}

// A recovery makes a new authority, and its files are copied over those that a machine has.
func TestATokenOfAnotherAuthorityFoundsNoLog(t *testing.T) {
	if clocktest.Run(t, TestATokenOfAnotherAuthorityFoundsNoLog) {
		return
	}
	const name = "sequencer-0"
	l, earlier := newLineage(t, cluster.Shape{}), t.TempDir()
	l.must(deploy.Write(earlier, l.File))
	left := cluster.FoundingToken(filepath.Join(earlier, "machines", l.File.Nodes[0].Machine()), name)
	l.must(os.Rename(left, cluster.FoundingToken(filepath.Dir(l.Path), name)))
	l.start(name)
	l.staysClosed(name, "may not found one")
}

// Between the removal's two records, the voters have changed and the list of nodes has not.
func TestANetworksFirstChangeMayRemoveASequencer(t *testing.T) {
	if clocktest.Run(t, TestANetworksFirstChangeMayRemoveASequencer) {
		return
	}
	l := newLineage(t, cluster.Shape{Sequencers: 3})
	l.store(l.sequencers...)
	l.until("it is removed", func() bool { // which is refused while another seems to lag
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, _, err := peers.AskLeader(ctx, l.operator, protocol.ChangeNodes, &protocol.ChangeRequest{Remove: "sequencer-2"})
		if t.Failed() {
			t.FailNow()
		}
		return err == nil
	})
	l.putBack(l.stop(l.sequencers[:2]...))
	l.save()
}
