package txpool_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/lab/known"
)

// In these tests a saved transaction reads a tally that other clients keep writing, and takes many seconds to find its keys.

// A longSearch is a list of slots, each named by the one before. Its run takes about 0.1 s.
type longSearch struct {
	links        int
	followsTally bool          // its first link does
	follows      vm.OpCode     // and what this gives
	trip         time.Duration // for a witness of the list, beyond the usual
}

// With a far trip, each link takes about as long as a run.
const far = 80 * ms

// nearAndFar runs a test with each kind of trip.
func nearAndFar(t *testing.T, name any, test func(t *testing.T, trip time.Duration)) {
	for _, trip := range []time.Duration{0, far} {
		t.Run(fmt.Sprint(name, " ", trip), func(t *testing.T) { test(t, trip) })
	}
}

// start returns the search, and a function that stops the tally's writers.
func (s longSearch) start(t *testing.T) (*network, *submission, func() (median, longest time.Duration)) {
	const tableSize = 1 << 15
	tally, walker := addressIn(0, "tally"), addressIn(1, "walker")
	table := map[common.Hash]common.Hash{}
	for i := range tableSize {
		table[word(i)] = word(i + 1)
	}
	code := program.New().Push(1_500_000).Op(vm.MLOAD).StaticCall(nil, tally, 0, 0, 0, 32).Op(vm.POP, s.follows)
	if s.followsTally {
		code.Op(vm.PUSH0, vm.MLOAD).Push(32).Op(vm.SHL, vm.ADD)
	}
	code.Op(vm.PUSH0, vm.MSTORE).Push(s.links)
	_, walk := code.Jumpdest() // it stops at a wrong guess, which would otherwise fetch the whole table by and by
	code.Push(32).Op(vm.PUSH0, vm.KECCAK256, vm.DUP1, vm.PUSH0, vm.MSTORE).Push(tableSize-1).Op(vm.AND, vm.DUP1, vm.SLOAD, vm.SUB).Push(1).Op(vm.EQ, vm.MUL)
	code.Push(1).Op(vm.SWAP1, vm.SUB).Push(0).Op(vm.DUP2, vm.SGT).Push(walk).Op(vm.JUMPI)
	n := start(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{tally: {Code: tallyCode()}, walker: {Code: code.Bytes(), Storage: table}}})
	n.noPages, n.perGas, n.farBy[1] = true, 20*time.Nanosecond, s.trip
	n.heat(entry.Key{Address: tally})
	stop := n.stream(250*ms, tally, []byte{1})
	n.pass(time.Second)
	return n, n.save("searcher", n.newAccount().call(0, walker, nil), 2), stop
}

func TestALongSearchThatOnlyReadsABusyKeyDoesNotStopItsWriters(t *testing.T) {
	for _, op := range []vm.OpCode{vm.NUMBER, vm.TIMESTAMP} {
		nearAndFar(t, op, func(t *testing.T, trip time.Duration) {
			n, search, stop := longSearch{links: 60, follows: op, trip: trip}.start(t)
			search.runs(2 * time.Minute)
			t.Log(search.took)
			_, longest := stop()
			atMost(n, "a writer's wait", longest, 3*time.Second)
		})
	}
}

func TestALongSearchThatFollowsABusyKeyEnds(t *testing.T) {
	for _, op := range []vm.OpCode{vm.CHAINID, vm.NUMBER} {
		nearAndFar(t, op, func(t *testing.T, trip time.Duration) {
			_, search, stop := longSearch{links: 60, followsTally: true, follows: op, trip: trip}.start(t)
			search.runs(3 * time.Minute)
			t.Log(search.took)
			t.Log(stop())
		})
	}
}

var deep = longSearch{links: 500, followsTally: true, follows: vm.NUMBER}

func (s longSearch) farAway() longSearch {
	s.trip = far
	return s
}

func TestASearchThatStopsOthersForLongDoesSoEverMoreSeldom(t *testing.T) {
	n, _, stop := deep.farAway().start(t)
	n.pass(5 * time.Minute)
	_, longest := stop()
	atMost(n, "a writer's wait in the first five minutes", longest, 25*time.Second)
}

func TestASearchStopsABusyKeysWritersForARoundTripEachLinkAndNotARun(t *testing.T) {
	n, search, stop := deep.start(t)
	n.pass(2 * time.Minute)
	_, longest := stop()
	atMost(n, "a writer's wait", longest, 5*time.Second)
	search.runs(0)
}

// The key must stand still for as many round trips as the search has links, and here those take 40 s.
func TestNoSearchStopsABusyKeysWritersForLong(t *testing.T) {
	known.Bug(t, 59).FailsWith("that is more than")
	n, _, stop := deep.farAway().start(t)
	n.pass(4 * time.Minute)
	_, longest := stop()
	atMost(n, "a writer's wait", longest, 5*time.Second)
}

// The lane returns it once, when it has found all its keys, since the log lacks its code.
func TestASearchThatFollowsTheBlockForOverHalfAMinuteEnds(t *testing.T) {
	for trip, within := range map[time.Duration]time.Duration{0: 8 * time.Minute, far: 17 * time.Minute} {
		t.Run(fmt.Sprint(trip), func(t *testing.T) {
			_, search, _ := longSearch{links: deep.links, follows: vm.NUMBER, trip: trip}.start(t)
			search.runs(within)
			t.Log(search.took)
		})
	}
}

// With fewer than two voids, a heavy transaction begins at its gateway.
func TestASearchThatIsTooLongForItsGatewayIsAnswered(t *testing.T) {
	n, saved, _ := longSearch{links: deep.links, follows: vm.NUMBER, trip: far / 8}.start(t)
	unsaved := n.gateways[1].takeFrom("another", n.newAccount().call(0, addressIn(1, "walker"), nil))
	saved.runs(10 * time.Minute)
	unsaved.await(10*time.Minute - n.now)
	t.Log(saved.took, unsaved.took, unsaved.err)
}

// Each stall puts off the number that the search has aimed at.
func TestASearchThatFollowsTheBlockEndsThoughTheLeaderKeepsStalling(t *testing.T) {
	n, search, _ := longSearch{links: 100, follows: vm.NUMBER, trip: far}.start(t)
	n.repeat(3*time.Second, func() {
		n.stalled = true
		n.send(220*ms, nil, func() { n.stalled = false })
	})
	search.runs(8 * time.Minute)
	t.Log(search.took)
}

// The second gateway uses its own lane, which has to heed the other's reservation.
func TestASearchEndsWhileAGatewayIsCutOffFromTheLane(t *testing.T) {
	for trip, within := range map[time.Duration]time.Duration{0: time.Minute, far / 2: 2 * time.Minute} {
		t.Run(fmt.Sprint(trip), func(t *testing.T) {
			n, search, stop := longSearch{links: 60, followsTally: true, follows: vm.CHAINID, trip: trip}.start(t)
			n.gateways[1].holdQuestions[offers] = true
			search.runs(within)
			_, longest := stop()
			atMost(n, "a writer's wait", longest, 10*time.Second)
		})
	}
}
