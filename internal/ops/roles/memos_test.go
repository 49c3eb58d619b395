package roles_test

import (
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/memo"
)

// withKeepersMemo runs a sequencer and one other node, whose machine never restarts.
func withKeepersMemo(t *testing.T, keeper string) *lineage {
	l := newLineage(t, cluster.Shape{Relays: 1, History: 1})
	l.File.RetentionSeconds = 4 // so that history seals soon
	l.Memos = true
	l.start(l.sequencers...)
	l.meet(keeper)
	if _, err := os.Stat(l.memoPath("sequencer-0")); err != nil {
		t.Skipf("this machine has no place for a memo: %v", err)
	}
	return l
}

// awaitTestimony returns once a node gives one that suits.
func (l *lineage) awaitTestimony(name string, suits func(*protocol.Testimony) bool) {
	l.t.Helper()
	peer := l.Dial("sequencer-0").Member(name).Peer
	l.until(name+" testifies", func() bool {
		said, err := protocol.AskProof.Call(l.t.Context(), peer, &protocol.Testimony{})
		return err == nil && suits(said)
	})
}

func TestAnotherRolesMachineStopsALogThatHasGoneBack(t *testing.T) {
	if clocktest.Run(t, TestAnotherRolesMachineStopsALogThatHasGoneBack) {
		return
	}
	for _, keeper := range []string{"host-0-0", "relay-0", "history-0"} {
		t.Run(keeper, func(t *testing.T) {
			l := withKeepersMemo(t, keeper)
			l.save()
			old := l.stop("sequencer-0", keeper)
			l.start("sequencer-0", keeper)
			l.show(keeper)
			newer := l.stop("sequencer-0", keeper)
			l.rebootSequencerWith(old)
			l.mustBeStopped()
			l.says("the machine of "+keeper, l.sequencers...)

			l.rebootSequencerWith(newer)
			l.save()
		})
	}
}

func (l *lineage) rebootSequencerWith(disks map[string]vfs.FS) {
	l.Stop("sequencer-0")
	l.must(memo.Drop(l.memoPath("sequencer-0")))
	l.putBack(disks)
}

func TestAnotherRolesMachineMeasuresAnOutage(t *testing.T) {
	if clocktest.Run(t, TestAnotherRolesMachineMeasuresAnOutage) {
		return
	}
	for _, keeper := range []string{"host-0-0", "relay-0", "history-0"} {
		t.Run(keeper, func(t *testing.T) {
			l := withKeepersMemo(t, keeper)
			disk := l.stop("sequencer-0")
			stopped := time.Now()
			l.awaitTestimony(keeper, func(said *protocol.Testimony) bool { return said.ReckonedMs > stopped.UnixMilli() }) // however late it heard the time
			l.putBack(l.stop(keeper))
			l.ClockError = func(string) time.Duration { return 30 * time.Minute }
			l.rebootSequencerWith(disk)
			if ahead := time.Until(time.Unix(int64(l.save().Time), 0)); ahead.Abs() > 5*time.Minute {
				t.Fatalf("the log's time is %v ahead", ahead)
			}
		})
	}
}
