//go:build slow

package log_test

import (
	"fmt"
	"testing"
	"time"

	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/known"
)

// README.md: with "a minority of the sequencers" lost, "the network carries on". In each case here a majority
// runs, and no disk has forgotten anything.
func TestAMajorityWithIntactDisksCarriesOn(t *testing.T) {
	for _, c := range []struct{ sequencers, dead, restarted int }{
		{3, 1, 0}, // the control
		{3, 1, 1},
		{4, 1, 1},
		{5, 1, 1},
		{5, 1, 2},
		{5, 2, 1},
		{6, 1, 2},
		{6, 2, 1},
		{5, 1, 4}, // only their processes: for a loss of power, see TestGivingUpASequencerAfterALossOfPower
	} {
		t.Run(fmt.Sprintf("of %d, %d dead, %d restarted", c.sequencers, c.dead, c.restarted), func(t *testing.T) {
			if c.dead+c.restarted == c.sequencers { // none kept running, to vouch for the others
				known.Bug(t, 49).FailsWith("no receipt in")
			}
			shape := small
			shape.Sequencers, shape.Replicas = c.sequencers, 1
			n, saved := startWithCalls(t, devnet.Config{Shape: shape})
			leader, followers := n.roles()
			all := append(followers, leader)
			n.Do(launch.Kill, all[:c.dead]...)
			saved.bump(n, 2)
			if restarted := all[c.dead : c.dead+c.restarted]; len(restarted) > 0 {
				n.Do(launch.Kill, restarted...)
				time.Sleep(time.Second)
				n.Do(launch.Start, restarted...)
			}
			if _, err := n.sendUntil(0, 20*time.Second, counterCall(1, 0)); err != nil {
				t.Errorf("no receipt in 20 s, with %d of %d sequencers up: %v", c.sequencers-c.dead, c.sequencers, err)
			}
		})
	}
}
