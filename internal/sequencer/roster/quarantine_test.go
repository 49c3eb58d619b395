package roster

import (
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
)

func TestWhichObjectionsStopANode(t *testing.T) {
	for name, test := range map[string]struct {
		suspect, stopped, unready  string // the second already
		wrongRun, isSettled, stops bool
	}{
		"a gateway's run":                   {suspect: "gateway-0", wrongRun: true, stops: true},
		"a gateway's inputs":                {suspect: "gateway-0", stops: true},
		"the last gateway's run":            {suspect: "gateway-0", stopped: "gateway-1", wrongRun: true},
		"the last gateway's settled run":    {suspect: "gateway-0", stopped: "gateway-1", wrongRun: true, isSettled: true, stops: true},
		"the last gateway's inputs":         {suspect: "gateway-0", stopped: "gateway-1"},
		"the last ready gateway's run":      {suspect: "gateway-0", unready: "gateway-1", wrongRun: true},
		"a replica's run":                   {suspect: "host-0-0", stopped: "host-1-1", wrongRun: true, stops: true},
		"a group's last host's run":         {suspect: "host-0-0", stopped: "host-0-1", wrongRun: true},
		"a group's last ready host's run":   {suspect: "host-0-0", unready: "host-0-1", wrongRun: true},
		"a history node's run":              {suspect: "history-0", wrongRun: true, stops: true},
		"the last ready history node's run": {suspect: "history-0", unready: "history-1", wrongRun: true},
		"the last forerunner's run":         {suspect: "forerunner-0", wrongRun: true, stops: true},
		"a sequencer's run":                 {suspect: "sequencer-0", wrongRun: true},
	} {
		roster := &protocol.Roster{Nodes: cluster.Shape{Sequencers: 3, Gateways: 2, Groups: 2, Replicas: 2, History: 2, Forerunners: 1}.Nodes()}
		roster.Quarantines = roster.Quarantines.With(protocol.Quarantine{Node: test.stopped})
		var ready []string
		for _, n := range roster.Nodes {
			if n.Name != test.unready {
				ready = append(ready, n.Name)
			}
		}
		if stops := judge(roster, &protocol.Objection{Suspect: test.suspect, WrongRun: test.wrongRun, IsSettled: test.isSettled}, ready) != ""; stops != test.stops {
			t.Errorf("%s: stops: %v, want %v", name, stops, test.stops)
		}
	}
}
