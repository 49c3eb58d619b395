//go:build slow

package operator_test

import (
	"testing"
	"time"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// After the backup, one team's key is revoked and another team is added. No sequencer's disk survives.
func TestARecoveryRevivesNoKey(t *testing.T) {
	for name, c := range map[string]struct{ fromRelay, isGap bool }{
		"from history": {}, "from a relay": {fromRelay: true}, "from a relay beyond a gap": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Relays: 1, Groups: 1, Replicas: 1}, Retention: 4 * time.Second})
			revoked := n.addTeam("old")
			backup, counter := n.backUpACall()
			var flags []string
			lost := n.count(counter)
			if c.isGap {
				n.awaitPruned(lost)
				flags = []string{"--until-gap"}
			}
			if c.fromRelay {
				n.Do(launch.Kill, "history-0")
				flags = append(flags, "--log", launch.NodeFolder(n.Dir, "relay-0"))
			}
			n.Operate("team", "revoke", "old")
			valid := n.addTeam("new")
			if last := n.count(counter); c.fromRelay {
				n.Until("the relay has the changes", func() bool {
					return n.Metric("relay-0", "weft_relay_position") >= float64(testnet.Quantity(last.Get("position")))
				})
			} else {
				n.awaitSealed(last)
			}
			store := n.store()
			if n.Stop(); c.isGap {
				n.removeSegments(store, func(ref segment.Ref) bool { return ref.LastBlock >= blockOf(lost) })
			}
			out := t.TempDir()
			t.Log(n.Weft(append([]string{"recover", "--from", backup, "--out", out}, flags...)...))
			n.restoreAndStart(backup, out)
			n.expectKeys(valid, revoked)
			if isKept := n.differs(lost) == ""; isKept == c.isGap {
				t.Errorf("the transaction after the backup is kept: %v", isKept)
			}
		})
	}
}
