package txpool_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// Each of these mints, and is called with a selector of its own. Two lanes that predicted one of them would void each other's attempts.
var drops = []common.Address{addressIn(0, "first drop"), addressIn(1, "second drop"), addressIn(0, "third drop")}

func selectorOf(drop int) []byte { return []byte{byte(drop + 1), 0, 0, 0} }

// A sharing is a network with three lane nodes, and 200 mints a second of each drop.
type sharing struct {
	*network
	stops []func() (median, longest time.Duration)
}

func startDrops(t *testing.T) *sharing {
	contracts := map[common.Address]cluster.Account{}
	for _, drop := range drops {
		contracts[drop] = cluster.Account{Code: mint().Bytes()}
	}
	n := &sharing{network: start(t, setup{gateways: 3, moreLanes: 2, contracts: contracts})}
	for _, drop := range drops {
		for _, g := range n.gateways {
			g.take(n.newAccount().call(0, drop, nil)).runs(promptly)
		}
		n.heat(entry.Key{Address: drop})
	}
	for i, drop := range drops {
		n.stops = append(n.stops, n.stream(5*ms, drop, selectorOf(i)))
	}
	return n
}

func startSharing(t *testing.T) *sharing {
	n := startDrops(t)
	n.until("each drop has a lane", 3*time.Second, n.isDivided)
	n.pass(200 * ms)
	return n
}

func (n *sharing) shareOf(drop int) protocol.LaneShare {
	reply := n.apply(&protocol.SubmitRequest{})[0]
	return reply.Division.ShareOf(protocol.FamilyOf(selectorOf(drop)), reply.Lane)
}

func (n *sharing) laneOf(drop int) *lane { return n.laneNamed(n.shareOf(drop).Seat.Node) }

func (n *sharing) isDivided() bool {
	lanes := map[string]bool{}
	for drop := range drops {
		if share := n.shareOf(drop); !share.IsMoving {
			lanes[share.Seat.Node] = true
		}
	}
	return len(lanes) == len(drops)
}

// dropOf returns the one that a lane has.
func (n *sharing) dropOf(l *lane) (drop int) {
	for n.laneOf(drop) != l {
		drop++
	}
	return drop
}

func TestThreeLanesShareThreeDropsWithoutAVoid(t *testing.T) {
	n := startSharing(t)
	before := map[*lane]uint64{}
	for _, l := range n.lanes {
		before[l] = l.Counts.Finished
	}
	n.pass(2 * time.Second)
	for drop, stop := range n.stops {
		_, longest := stop()
		atMost(n.network, "the longest wait", longest, 100*ms)
		if l := n.laneOf(drop); l.Counts.Finished-before[l] < 390 {
			t.Errorf("%s has finished only %d", l.name, l.Counts.Finished-before[l])
		}
	}
	atMost(n.network, "voids", n.voids(), 0)
	n.isLeftEmpty()
}

// The named lane's attempts take long to reach the log, so it has many when the drops leave it (bug 376).
func TestAFamilyMovesOnlyOnceItsAttemptsHaveEnded(t *testing.T) {
	n := startDrops(t)
	n.logTakes = 40 * ms
	n.until("each drop has a lane", 3*time.Second, n.isDivided)
	n.pass(time.Second)
	for _, stop := range n.stops {
		stop()
	}
	atMost(n.network, "voids", n.voids(), 0)
}

func TestALaneThatFailsLosesItsShareAndDelaysNoOther(t *testing.T) {
	faults := map[string]struct {
		set     func(l *lane, is bool)
		longest time.Duration
	}{
		"is killed":     {func(l *lane, is bool) { l.killed = is }, 500 * ms},
		"is paused":     {func(l *lane, is bool) { l.paused = is }, 500 * ms},
		"hears no host": {func(l *lane, is bool) { l.holdQuestions[others] = is }, time.Second},
	}
	for what, fault := range faults {
		for _, name := range []string{"lane", "lane-1"} {
			t.Run(name+" "+what, func(t *testing.T) {
				n := startSharing(t)
				l := n.laneNamed(name)
				its := n.dropOf(l)
				fault.set(l, true)
				n.pass(3 * time.Second)
				if n.laneOf(its) == l {
					t.Error("it still has its share")
				}
				fault.set(l, false)
				n.until("it has a share again", 12*time.Second, n.isDivided)
				for drop, stop := range n.stops {
					limit := 150 * ms
					if drop == its {
						limit = fault.longest
					}
					_, longest := stop()
					atMost(n.network, "the longest wait", longest, limit)
				}
				atMost(n.network, "voids", n.voids(), 100)
				n.isLeftEmpty()
			})
		}
	}
}

// It has yet to fetch the drop's code, so it needs no witness.
func TestALaneThatHearsNoHostLosesItsFirstShare(t *testing.T) {
	n := startDrops(t)
	n.laneNamed("lane-1").holdQuestions[others] = true
	n.until("each drop has a lane", 3*time.Second, n.isDivided)
	n.pass(3 * time.Second)
	for _, stop := range n.stops {
		_, longest := stop()
		atMost(n.network, "the longest wait", longest, time.Second)
	}
}

func TestALightCallFollowsItsSendersNonceBeforeToAnotherLane(t *testing.T) {
	n := startSharing(t)
	for _, stop := range n.stops {
		stop()
	}
	away := n.laneNamed("lane-1")
	drop, d := n.dropOf(away), n.apply(&protocol.SubmitRequest{})[0].Division
	light := protocol.LaneShare{Family: protocol.FamilyOf(selectorOf(9)), Seat: protocol.Seat{Node: n.lane.name}, IsLight: true}
	n.apply(&protocol.SubmitRequest{Gateway: n.lane.name, LaneOnly: true, Proposed: &protocol.Division{Version: d.Version, Shares: append(d.Shares[:len(d.Shares):len(d.Shares)], light)}})
	n.lane.holdQuestions[submissions] = true // so it proposes nothing, and can finish nothing
	n.pass(110 * ms)
	a, g, before := n.newAccount(), n.gateways[0], away.Counts.Finished
	first, second := g.take(a.call(0, drops[drop], selectorOf(drop))), g.take(a.call(1, drops[drop], selectorOf(9)))
	first.runs(promptly)
	if second.runs(promptly); away.Counts.Finished != before+2 {
		t.Errorf("the first nonce's lane has finished %d", away.Counts.Finished-before)
	}
}

// Its stops are too short for the sequencers to find it slow.
func TestALaneThatLosesAThirdOfItsTimeLosesItsShareForGood(t *testing.T) {
	for _, name := range []string{"lane", "lane-1"} {
		t.Run(name, func(t *testing.T) {
			n := startSharing(t)
			l := n.laneNamed(name)
			limp := func(d time.Duration) {
				for end := n.now + d; n.now < end; n.step() {
					l.paused = n.now%(42*ms) < 17*ms
				}
				l.paused = false
			}
			limp(2 * time.Second)
			offers, division := l.Counts.Offers, n.apply(&protocol.SubmitRequest{})[0].Division
			n.pass(2 * time.Second)
			if limp(time.Second); l.Counts.Offers != offers {
				t.Errorf("it has had %d more offers", l.Counts.Offers-offers)
			}
			if later := n.apply(&protocol.SubmitRequest{})[0].Division; later.Version != division.Version {
				t.Errorf("the division has gone from %+v to %+v", division, later)
			}
			for _, stop := range n.stops {
				_, longest := stop()
				atMost(n.network, "the longest wait", longest, 300*ms)
			}
		})
	}
}
