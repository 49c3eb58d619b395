package division

import (
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/detector"
	"weft.dev/weft/internal/platform/step"
	"weft.dev/weft/lab/known"
)

// A network is some Members. It stands in for their loops, the gateways and the sequencers.
type network struct {
	clock    step.Clock
	nodes    []*testNode
	division *protocol.Division
	senders  uint16
	moves    int

	lacksForerunners bool
	early            uint64 // by how many nonces each call is
}

var named = protocol.Lane{Node: "lane-0", Term: 1}

type testNode struct {
	*Member
	n     *network
	tally Tally
	loops []protocol.LoopReport
	loose map[byte]bool
	lost  detector.Loss
}

func start(nodes, loops int) *network {
	n := &network{division: &protocol.Division{Version: 1}}
	for i := range nodes {
		d, name := &testNode{n: n, loops: make([]protocol.LoopReport, loops), loose: map[byte]bool{}}, fmt.Sprint("lane-", i)
		d.Member = NewMember(Config{Name: name, Loops: loops, Tally: &d.tally}, &n.clock, d)
		n.nodes, n.division.Lanes = append(n.nodes, d), append(n.division.Lanes, name)
	}
	n.step()
	return n
}

func (d *testNode) Loops() []protocol.LoopReport {
	for i := range d.loops {
		d.loops[i].Division = d.n.division.Version
	}
	return d.loops
}

func (d *testNode) Send(_ string, census *protocol.Census) { d.n.nodes[0].Hear(census) }

func (d *testNode) HasForerunners() bool { return !d.n.lacksForerunners }

func (d *testNode) Lost() detector.Loss { return d.lost }

func (d *testNode) Propose(proposed *protocol.Division) {
	if proposed.IsMoving() {
		d.n.moves++
	}
	d.n.division = &protocol.Division{Version: proposed.Version + 1, Lanes: d.n.division.Lanes, Shares: proposed.Shares}
}

func (n *network) step() {
	n.clock.Advance(n.clock.Now() + censusEvery)
	for _, d := range n.nodes {
		d.Flush(named, n.division)
	}
}

func (n *network) shareOf(family protocol.Family) protocol.LaneShare {
	return n.division.ShareOf(family, named)
}

func (n *network) nodeOf(family protocol.Family) *testNode {
	return n.nodes[n.shareOf(family).Seat.Node[len("lane-")]-'0']
}

func (n *network) areApart(a, b protocol.Family) bool { return n.shareOf(a).Seat != n.shareOf(b).Seat }

// call offers one that writes some contracts. With the sender 0, it is a new sender's.
func (n *network) call(sender byte, family protocol.Family, contracts ...byte) {
	o := &protocol.Offered{Run: protocol.RunSummary{Succeeded: true}}
	if o.Sender[19] = sender; sender == 0 {
		n.senders++
		o.Sender[17], o.Sender[18] = byte(n.senders>>8), byte(n.senders)
	}
	for _, contract := range contracts {
		o.Keys = append(o.Keys, entry.Claim{Key: entry.Key{Address: common.Address{19: contract}}, Write: true})
	}
	d := n.nodeOf(family)
	d.tally.Note(o, n.early, family, func(a common.Address) bool { return d.loose[a[19]] })
}

// run has 500 rounds of traffic between two plans.
func (n *network) run(plans int, traffic func(round int)) {
	for range plans {
		for round := range 500 {
			if traffic(round); round%20 == 19 {
				n.step()
			}
		}
	}
}

// onEachLevel runs a test on two nodes, and on one node whose first loop is strained.
func onEachLevel(t *testing.T, test func(*testing.T, *network)) {
	t.Run("nodes", func(t *testing.T) { test(t, start(2, 1)) })
	t.Run("loops", func(t *testing.T) {
		n := start(1, 2)
		n.nodes[0].loops[0].Strain = 1
		test(t, n)
	})
}

func TestOnlyCallsThatDoNotMeetAreDivided(t *testing.T) {
	for name, c := range map[string]struct {
		isDivided      bool
		sender, second byte // the second family's contract
		bridgeEvery    int
	}{
		"unrelated":                 {true, 0, 2, 0},
		"on one contract":           {false, 0, 1, 0},
		"of one sender":             {false, 7, 2, 0},
		"a rare call uses both":     {true, 0, 2, 200},
		"a frequent call uses both": {false, 0, 2, 2},
	} {
		onEachLevel(t, func(t *testing.T, n *network) {
			n.run(20, func(round int) {
				n.call(c.sender, 1, 1)
				n.call(c.sender, 2, c.second)
				if c.bridgeEvery > 0 && round%c.bridgeEvery == 0 {
					n.call(0, 3, 1, 2)
				}
			})
			if isDivided := n.areApart(1, 2); isDivided != c.isDivided {
				t.Errorf("%s: divided is %v", name, isDivided)
			}
		})
	}
}

func TestCallsThatShareALooseContractHaveOneNodeWhileForerunnersAreAway(t *testing.T) {
	for _, shareLoose := range []bool{false, true} {
		n := start(2, 1)
		n.nodes[0].loose[9] = shareLoose
		traffic := func(int) {
			for family := range byte(2) {
				if shareLoose {
					n.call(0, protocol.Family(1+family), 1+family, 9)
				} else {
					n.call(0, protocol.Family(1+family), 1+family)
				}
			}
		}
		n.nodes[1].loose = n.nodes[0].loose
		for _, step := range []struct {
			lacksForerunners bool
			plans            int
		}{{false, 8}, {true, 4}, {false, 20}} {
			n.lacksForerunners = step.lacksForerunners
			n.run(step.plans, traffic)
			if areApart := n.areApart(1, 2); areApart == (shareLoose && step.lacksForerunners) {
				t.Errorf("with a loose contract: %v, and %+v, apart is %v", shareLoose, step, areApart)
			}
		}
	}
}

func TestALoopThatIsNotStrainedAndANodeThatIsNotBusyKeepTheirCalls(t *testing.T) {
	for every, n := range map[int]*network{1: start(1, 2), 25: start(2, 1)} {
		n.run(20, func(round int) {
			if round%every == 0 {
				n.call(0, 1, 1)
				n.call(0, 2, 2)
			}
		})
		if n.division.Version != 1 {
			t.Errorf("%d nodes have the division %+v", len(n.nodes), n.division)
		}
	}
}

func TestNodesShareByLoadAndThenFamiliesStay(t *testing.T) {
	n := start(3, 1)
	weights := []int{1: 6, 2: 5, 3: 2, 4: 2, 5: 1, 6: 1, 7: 1}
	traffic := func(round int) {
		for family, weight := range weights {
			if isBurst := family == 3+int(n.clock.Now()/time.Second)%5; isBurst && round < 100 {
				weight *= 2
			}
			for range weight {
				n.call(0, protocol.Family(family), byte(family))
			}
		}
	}
	n.run(12, traffic)
	loads := map[*testNode]int{}
	for family, weight := range weights {
		loads[n.nodeOf(protocol.Family(family))] += weight
	}
	for _, d := range n.nodes {
		if loads[d] < 5 || loads[d] > 7 {
			t.Errorf("%s has %d parts in 18", d.config.Name, loads[d])
		}
	}
	before := n.moves
	if n.run(100, traffic); n.moves != before {
		t.Errorf("a steady load has had %d further moves", n.moves-before)
	}
}

func TestAVeryBusySenderNeverWaitsToChangeSeats(t *testing.T) {
	onEachLevel(t, func(t *testing.T, n *network) {
		n.run(20, func(round int) {
			n.call(7, 1, 1)
			if n.call(0, 2, 2); round == 400 {
				n.call(7, 2, 2)
			}
		})
		if n.areApart(1, 2) {
			t.Error("its calls are in two seats")
		}
	})
}

// The second and third nodes have yet to learn that the token is loose.
func TestATokenThatAnyLaneFindsLooseJoinsNoFamilies(t *testing.T) {
	const token, transfer = 9, 3
	n := start(3, 1)
	n.nodes[0].loose[token] = true
	n.run(20, func(int) { n.call(0, 1, 1, token); n.call(0, 2, 2, token); n.call(0, transfer, token) })
	if !n.areApart(1, 2) || !n.shareOf(transfer).IsLight || n.shareOf(1).IsLight || n.moves != 1 {
		t.Errorf("after %d moves the division is %+v", n.moves, n.division)
	}
}

func TestCallsThatBeginToMeetComeTogetherOnceTheOldSeatIsDoneWithThem(t *testing.T) {
	for name, c := range map[string]struct {
		endsEvery   int // steps between the ends of the old seat's five attempts
		least, most time.Duration
	}{
		"they end at once": {1, 5 * censusEvery, 7 * censusEvery},
		"they end slowly":  {15, 75 * censusEvery, 77 * censusEvery},
		"they never end":   {1 << 20, longestMove, longestMove + 2*censusEvery},
	} {
		onEachLevel(t, func(t *testing.T, n *network) {
			n.run(10, func(int) { n.call(0, 1, 1); n.call(0, 1, 1); n.call(0, 2, 2) })
			if !n.areApart(1, 2) {
				t.Fatal("they were never apart")
			}
			old := &n.nodeOf(2).loops[n.shareOf(2).Seat.Loop]
			old.Leaving = 5
			for steps := 0; !n.shareOf(2).IsMoving; steps++ {
				for range 20 {
					n.call(0, 1, 1)
					n.call(0, 2, 1)
				}
				if n.step(); steps == 100 {
					t.Fatal("they are still apart")
				}
			}
			began := n.clock.Now()
			for steps := 1; n.division.IsMoving() && steps < 100; steps++ {
				if steps%c.endsEvery == 0 {
					old.Leaving = max(old.Leaving-1, 0)
				}
				n.step()
			}
			if took := n.clock.Now() - began; took < c.least || took > c.most || n.areApart(1, 2) {
				t.Errorf("%s: the move took %v, and gave %+v", name, took, n.division)
			}
		})
	}
}

func TestANewPlannerEndsAMoveAndKeepsTheSharesThatAreInUse(t *testing.T) {
	n := start(2, 1)
	away := protocol.Seat{Node: "lane-1"}
	n.division.Shares = []protocol.LaneShare{{Family: 1, Seat: away, IsMoving: true}, {Family: 2, Seat: away}}
	n.run(40, func(int) { n.call(0, 1, 1) })
	if shares := n.division.Shares; len(shares) != 1 || shares[0] != (protocol.LaneShare{Family: 1, Seat: away}) {
		t.Errorf("the shares are %+v", shares)
	}
}

func TestOneSenderDoesNotKeepUnrelatedCallsInOneLoop(t *testing.T) {
	known.Bug(t, 371).FailsWith("they are in one loop")
	n := start(1, 2)
	n.nodes[0].loops[0].Strain = 1
	n.run(20, func(round int) {
		n.call(0, 1, 1)
		n.call(0, 2, 2)
		if round%25 == 0 { // the same selectors, on a contract of its own
			n.call(7, 1, 3)
			n.call(7, 2, 3)
		}
	})
	if !n.areApart(1, 2) {
		t.Error("they are in one loop")
	}
}

// hurry is the traffic of a hundred senders, each of which makes eight calls a second, and changes family at each.
func (n *network) hurry(round int) {
	if round%5 == 0 {
		n.call(byte(1+round/5), 1, 1)
		n.call(byte(1+round/5), 2, 2)
	}
}

func TestFamiliesStayTogetherOnlyIfTheirSendersWouldWaitForEachChange(t *testing.T) {
	n := start(2, 1)
	for _, phase := range []struct {
		early    uint64
		plans    int
		areApart bool
	}{{0, 10, true}, {1, 2, false}, {0, tiePlans, false}, {0, 40, true}} {
		n.early = phase.early
		if n.run(phase.plans, n.hurry); n.areApart(1, 2) != phase.areApart {
			t.Fatalf("after %+v the division is %+v", phase, n.division)
		}
	}
}

func TestAStrainedSeatUndoesItsTiesUnlessTheLanesThenCarryLess(t *testing.T) {
	for _, carriesLess := range []bool{false, true} {
		n := start(2, 1)
		n.early, n.nodes[0].loops[0].Strain = 1, 1
		const plans = 100
		apart := 0
		for range plans {
			n.run(1, func(round int) {
				if n.hurry(round); !carriesLess || !n.areApart(1, 2) {
					n.call(0, protocol.Family(1+round%2), byte(1+round%2))
				}
			})
			if n.areApart(1, 2) {
				apart++
			}
		}
		if isMostlyApart := apart > plans/2; apart == 0 || isMostlyApart == carriesLess || n.moves > 8 {
			t.Errorf("carrying less is %v: they were apart in %d plans, and moved %d times", carriesLess, apart, n.moves)
		}
	}
}

func TestCallsDoNotGoRoundAmongMachinesThatLoseTimeOnlyWhileTheyHaveThem(t *testing.T) {
	n := start(3, 1)
	n.run(int(lossLasts/planEvery), func(int) {
		n.call(0, 1, 1)
		for _, d := range n.nodes {
			d.lost = 0
		}
		n.nodeOf(1).lost = 40
	})
	if n.moves != len(n.nodes)-1 {
		t.Errorf("they have moved %d times", n.moves)
	}
}
