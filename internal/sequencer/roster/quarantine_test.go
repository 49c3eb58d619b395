package roster

import (
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
)

func TestWhichObjectionsStopANode(t *testing.T) {
	run := func(host, suspect string) protocol.Objection {
		return protocol.Objection{Host: host, Suspect: suspect, WrongRun: true}
	}
	inputs := func(host, suspect string) protocol.Objection { return protocol.Objection{Host: host, Suspect: suspect} }
	type list = []protocol.Objection
	for name, test := range map[string]struct {
		replicas   int
		stopped    string // already
		gap        time.Duration
		objections list
		stops      bool
	}{
		"one replica, again and again":    {3, "", 0, list{run("host-0-0", "gateway-0"), inputs("host-0-0", "gateway-0"), run("host-0-0", "gateway-0")}, false},
		"two replicas":                    {3, "", 0, list{run("host-0-0", "gateway-0"), run("host-0-1", "gateway-0")}, true},
		"two, of different nodes":         {3, "", 0, list{run("host-0-0", "gateway-0"), run("host-0-1", "gateway-1")}, false},
		"two, of different positions":     {3, "", 0, list{run("host-0-2", "gateway-0"), {Host: "host-1-2", Suspect: "gateway-0", Position: 13, WrongRun: true}}, false},
		"two, far apart":                  {3, "", 2 * objectionLife, list{run("host-0-0", "gateway-0"), run("host-0-1", "gateway-0")}, false},
		"a group's only host":             {1, "", 0, list{run("host-0-0", "gateway-0")}, true},
		"wrong inputs":                    {3, "", 0, list{inputs("host-0-0", "gateway-0"), inputs("host-0-1", "gateway-0")}, true},
		"wrong inputs of the last":        {3, "gateway-1", 0, list{inputs("host-0-0", "gateway-0"), inputs("host-0-1", "gateway-0")}, false},
		"a wrong run of the last":         {3, "gateway-1", 0, list{run("host-0-0", "gateway-0"), run("host-0-1", "gateway-0")}, true},
		"a wrong answer of a replica":     {3, "", 0, list{run("host-0-1", "host-0-0"), run("host-0-2", "host-0-0")}, true},
		"a wrong answer of the only host": {1, "", 0, list{run("host-1-0", "host-0-0")}, false},
	} {
		t.Run(name, func(t *testing.T) {
			roster := &protocol.Roster{Nodes: cluster.Shape{Gateways: 2, Groups: 2, Replicas: test.replicas}.Nodes()}
			roster.Quarantines = roster.Quarantines.With(protocol.Quarantine{Node: test.stopped})
			heard, now, why := objections{}, time.Unix(0, 0), ""
			for _, o := range test.objections {
				now = now.Add(test.gap)
				why += heard.judge(roster, &o, now)
			}
			if stops := why != ""; stops != test.stops {
				t.Errorf("stops: %v, want %v", stops, test.stops)
			}
		})
	}
}
