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

func TestAZoneThatTheNetworkNeedsIsAProblem(t *testing.T) {
	// A zone for each of five sequencers, two gateways, two hosts and three history nodes. A dash is none.
	for _, c := range []struct {
		sequencers, gateways, hosts, history string
		isShared                             bool
		want                                 string
	}{
		{"aabbc", "ab", "ab", "abc", false, ""},
		{"aaaaa", "aa", "aa", "aaa", false, ""},
		{"-----", "--", "--", "---", false, ""},
		{"---bc", "ab", "ab", "abc", false, ""},
		{"aaabc", "ab", "ab", "abc", false, "zone a would stop the log (it has 3 of 5 sequencers):"},
		{"aabbc", "ab", "ab", "acc", false, "zone c would stop the sealing of history (it has 2 of 3 history nodes):"},
		{"aabbc", "ab", "ab", "acc", true, ""},
		{"aabbc", "ab", "ab", "ccc", true, "zone c would stop the sealing of history (it has 3 of 3 history nodes):"},
		{"aabbc", "bb", "bb", "abc", false, "zone b would stop all clients (it has 2 of 2 gateways), and 1 of 1 groups (it has every host of group 0):"},
	} {
		zones := map[cluster.Role]string{cluster.Sequencer: c.sequencers, cluster.Gateway: c.gateways, cluster.Host: c.hosts, cluster.History: c.history}
		s := &survey{activity: &protocol.ActivityReply{}, replies: map[string]*protocol.HealthReply{}, historyStoreIsShared: c.isShared}
		for i, n := range (cluster.Shape{Sequencers: 5, Gateways: 2, Groups: 1, Replicas: 2, History: 3}).Nodes() {
			n.Zone, zones[n.Role] = strings.Trim(zones[n.Role][:1], "-"), zones[n.Role][1:]
			s.members, s.replies[n.Name] = append(s.members, &peers.Member{Node: n}), &protocol.HealthReply{Leads: i == 0}
		}
		var said strings.Builder
		s.report().Print(&said, 4)
		if strings.Count(said.String(), "loss of zone") != min(len(c.want), 1) || !strings.Contains(said.String(), c.want) {
			t.Errorf("with %+v, status says:\n%s", c, &said)
		}
	}
}
