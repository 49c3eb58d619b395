//go:build slow

package log_test

import (
	"fmt"
	"testing"

	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
)

func TestSequencersRebootInTurnWhileAMinorityIsDead(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			n, saved := startWithCalls(t, devnet.Config{Shape: tinyWith(size)})
			leader, followers := n.roles()
			all := append([]string{leader}, followers...)
			n.powerOff(all[:size/2]...)
			for _, name := range all[size/2:] {
				saved.bump(n, 2)
				n.Until(name+" has pledged", func() bool { return n.Metric(name, "weft_sequencer_pledged") == 1 })
				saved.bump(n, 5)
				n.powerOff(name)
				n.Do(launch.Start, name)
			}
			saved.bump(n, 2)
			n.Do(launch.Start, all[:size/2]...)
			saved.goOn(n)
		})
	}
}
