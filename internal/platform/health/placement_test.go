package health

import (
	"strings"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
)

func TestReplicasOnOneMachineAreAProblem(t *testing.T) {
	for machines, wantProblem := range map[string]bool{"a a b c": false, "a a a a": false, "a a b B.": true} {
		s := &survey{activity: &protocol.ActivityReply{}, replies: map[string]*protocol.HealthReply{}}
		for i, n := range (cluster.Shape{Sequencers: 1, Gateways: 1, Groups: 1, Replicas: 2}).Nodes() {
			n.Addr = strings.Fields(machines)[i] + ":1"
			s.members, s.replies[n.Name] = append(s.members, &peers.Member{Node: n}), &protocol.HealthReply{Leads: i == 0}
		}
		var said strings.Builder
		s.report().Print(&said, 4)
		if strings.Contains(said.String(), "host-0-0 and host-0-1 are replicas of the same data") != wantProblem {
			t.Errorf("on the machines %s, status says:\n%s", machines, &said)
		}
	}
}
