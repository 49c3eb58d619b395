package health

import (
	"strings"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
)

func TestAGroupIsAsGoodAsItsBestHost(t *testing.T) {
	s := &survey{
		activity: &protocol.ActivityReply{Rate: 100, VoidRate: 10},
		replies: map[string]*protocol.HealthReply{
			"sequencer-0": {Leads: true, Block: 100},
			"history-0":   {Block: 100},
			"gateway-0":   {Waiting: []protocol.GroupCount{{Group: 3, Count: 5}}},
			"gateway-1":   {Waiting: []protocol.GroupCount{{Group: 3, Count: 2}}},
			"host-0-0":    {}, "host-0-1": {},
			"host-1-0": {}, "host-1-1": {},
			"host-2-0": {},
			"host-3-1": {NotReady: "copying", Progress: 0.5},
		},
		next: map[string]uint64{"host-0-0": 99, "host-0-1": 101, "host-1-1": 80, "host-2-0": 90},
	}
	for _, n := range (cluster.Shape{Sequencers: 1, Gateways: 2, Groups: 4, Replicas: 2, History: 1}).Nodes() {
		s.members = append(s.members, &peers.Member{Node: n})
	}
	r := s.report()
	for g, want := range []State{OK, Degraded, Lagging, Down} {
		if r.Groups[g].State != want {
			t.Errorf("group %d is %s, want %s", g, r.Groups[g].State, want)
		}
	}
	var text strings.Builder
	r.Print(&text, 4)
	want := `90 tx/s, 10 void/s, 0 in flight (0 for over a second)

!! Group 2 is at least 900 ms behind: 0 transactions wait for it
!! Group 3 is down: 7 transactions wait for it
 ! host-1-1 is lagging: at least 1900 ms behind
 ! host-3-1 is rebuilding: copying
`
	if !strings.Contains(text.String(), want) {
		t.Errorf("got\n%s\nwant\n%s", &text, want)
	}
}

func TestLanesAndWaitsAreShown(t *testing.T) {
	s := &survey{
		activity: new(protocol.ActivityReply),
		replies: map[string]*protocol.HealthReply{
			"gateway-0": {InFlight: 30, Backlog: 4, States: map[string]int{"credit": 20, "lane": 7, "log": 3, "core": 0}, Lane: &protocol.LaneHealth{}},
			"gateway-1": {InFlight: 12, Backlog: 1, States: map[string]int{"credit": 10, "novel": 2}, Lane: &protocol.LaneHealth{Unfinished: 1}},
			"lane-0":    {Lane: &protocol.LaneHealth{Named: true, Term: 3, BusyPermille: 870, Queued: 5, QueuedMs: 2, SetAside: 1, Unfinished: 9}},
			"lane-1":    {Lane: &protocol.LaneHealth{}},
		},
	}
	for _, n := range (cluster.Shape{Gateways: 2, Lanes: 3}).Nodes() {
		s.members = append(s.members, &peers.Member{Node: n})
	}
	r := s.report()
	var text strings.Builder
	r.Print(&text, 4)
	for _, want := range []string{"42 in flight (5 for over a second)", "lane-2 is down", `
LANE       STATE          BUSY  QUEUED    SET ASIDE  UNFINISHED
gateway-1  standby        0%    0 (0 ms)  0          1
lane-0     named, term 3  87%   5 (2 ms)  1          9
lane-1     standby        0%    0 (0 ms)  0          0

WAITING FOR            TRANSACTIONS
credit from a lane     30
a lane's answer        7
a position in the log  3
novel                  2
`} {
		if !strings.Contains(text.String(), want) {
			t.Errorf("got\n%s\nwant\n%s", &text, want)
		}
	}
	s.replies["lane-1"].Lane.Families = 4
	var shared strings.Builder
	if (&Report{Lanes: s.lanes()}).printLanes(&shared); !strings.Contains(shared.String(), "lane-1\tshares 4 of the functions") {
		t.Errorf("a lane with a share is shown as:\n%s", &shared)
	}
	if r.ForLanes != 37 {
		t.Errorf("%d wait for lanes, want 37", r.ForLanes)
	}
}

func TestLatencyMergesGatewaysAndSkipsOneThatRestarted(t *testing.T) {
	waits := func(uptimeMs int64, fast, slow uint64) *protocol.HealthReply {
		return &protocol.HealthReply{UptimeMs: uptimeMs, Waits: []protocol.Bucket{{UpToMs: 10, Count: fast}, {UpToMs: 20, Count: slow}}}
	}
	before := &survey{replies: map[string]*protocol.HealthReply{"a": waits(1, 7, 1000), "b": waits(1, 0, 0), "c": waits(9, 0, 0)}}
	after := &survey{replies: map[string]*protocol.HealthReply{"a": waits(2, 57, 1000), "b": waits(2, 0, 50), "c": waits(2, 0, 999)}}
	if got := latency(before, after); got == nil || *got != (Latency{P50Ms: 10, P99Ms: 19.8}) {
		t.Errorf("got %+v", got)
	}
	if got := latency(after, after); got != nil {
		t.Errorf("with no receipts, got %+v", got)
	}
}

func TestASlowNodeIsNamed(t *testing.T) {
	s := &survey{activity: new(protocol.ActivityReply), replies: map[string]*protocol.HealthReply{
		"sequencer-0": {Leads: true, WaitedMs: 3}, "sequencer-1": {WaitedMs: 380}, "gateway-0": {}, "history-0": {},
	}}
	for name, role := range map[string]cluster.Role{"sequencer-0": cluster.Sequencer, "sequencer-1": cluster.Sequencer, "gateway-0": cluster.Gateway, "history-0": cluster.History} {
		s.members = append(s.members, &peers.Member{Node: cluster.Node{Name: name, Role: role}})
	}
	if problems := s.report().Problems; len(problems) != 1 || !strings.HasPrefix(problems[0].Text, "sequencer-1 is slow: its work waits 380 ms") {
		t.Errorf("the problems are %v", problems)
	}
}

func TestMachinesThatDifferAreShown(t *testing.T) {
	s := &survey{
		activity: new(protocol.ActivityReply), members: []*peers.Member{{Node: cluster.Node{Name: "gateway-0", Role: cluster.Gateway}}},
		replies: map[string]*protocol.HealthReply{"gateway-0": {Standoff: "gateway-0 and relay-1 differ at position 7"}},
	}
	var text strings.Builder
	if s.report().Print(&text, 4); !strings.Contains(text.String(), "!! gateway-0 waits for a third machine, because gateway-0 and relay-1 differ at position 7") {
		t.Errorf("got\n%s", &text)
	}
}
