package roster

import (
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
)

func TestWhichObjectionsStopANode(t *testing.T) {
	for name, test := range map[string]struct {
		suspect, stopped string // the latter already
		wrongRun, stops  bool
	}{
		"a gateway's run":           {"gateway-0", "", true, true},
		"a gateway's inputs":        {"gateway-0", "", false, true},
		"the last gateway's run":    {"gateway-0", "gateway-1", true, true},
		"the last gateway's inputs": {"gateway-0", "gateway-1", false, false},
		"a replica's run":           {"host-0-0", "host-1-1", true, true},
		"a group's last host's run": {"host-0-0", "host-0-1", true, false},
		"a sequencer's run":         {"sequencer-0", "", true, false},
	} {
		roster := &protocol.Roster{Nodes: cluster.Shape{Sequencers: 3, Gateways: 2, Groups: 2, Replicas: 2}.Nodes()}
		roster.Quarantines = roster.Quarantines.With(protocol.Quarantine{Node: test.stopped})
		if stops := judge(roster, &protocol.Objection{Suspect: test.suspect, WrongRun: test.wrongRun}) != ""; stops != test.stops {
			t.Errorf("%s: stops: %v, want %v", name, stops, test.stops)
		}
	}
}
