package quota

import (
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
)

// docs/teams.md: --gas bounds "gas a second, over all gateways, with a burst of two seconds' worth", and its example of
// lowering that from 2G to 20M stops the team "for up to 15 s". The team has taken only what it was allowed.
func TestALoweredQuotaTurnsNoAllowedGasIntoALongDebt(t *testing.T) {
	n := newNetwork(2, cluster.NoQuota)
	n.change(t, protocol.TeamChange{Name: "busy", Add: true, GasPerSecond: new(int64(2_000_000_000))})
	for range 3000 {
		for n.runs("busy", nil, use{gas: 1_000_000}) {
		}
		n.tick()
	}
	n.change(t, protocol.TeamChange{Name: "busy", GasPerSecond: new(int64(20_000_000))})
	lowered := n.ms
	for !n.runs("busy", nil, use{gas: 21_000}) {
		n.tick()
	}
	if stopped := (n.ms - lowered) / 1000; stopped > 15 {
		t.Errorf("with a quota of 20M gas a second, the team could send nothing for %d s", stopped)
	}
}
