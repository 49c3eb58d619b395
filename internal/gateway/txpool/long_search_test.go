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

// A longSearch is a list of slots, each named by the one before. Each link takes a run of about 0.1 s.
type longSearch struct {
	links        int
	followsTally bool      // its first link does
	follows      vm.OpCode // and what this gives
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
	n.noPages, n.perGas = true, 20*time.Nanosecond
	n.heat(entry.Key{Address: tally})
	stop := n.stream(250*ms, tally, []byte{1})
	n.pass(time.Second)
	return n, n.save("searcher", n.newAccount().call(0, walker, nil), 2), stop
}

func TestALongSearchThatOnlyReadsABusyKeyDoesNotStopItsWriters(t *testing.T) {
	for _, op := range []vm.OpCode{vm.NUMBER, vm.TIMESTAMP} {
		t.Run(fmt.Sprint(op), func(t *testing.T) {
			n, search, stop := longSearch{links: 60, follows: op}.start(t)
			search.runs(2 * time.Minute)
			t.Log(search.took)
			_, longest := stop()
			atMost(n, "a writer's wait", longest, 3*time.Second)
		})
	}
}

func TestALongSearchThatFollowsABusyKeyEnds(t *testing.T) {
	for _, op := range []vm.OpCode{vm.CHAINID, vm.NUMBER} {
		t.Run(fmt.Sprint(op), func(t *testing.T) {
			_, search, stop := longSearch{links: 60, followsTally: true, follows: op}.start(t)
			search.runs(3 * time.Minute)
			t.Log(search.took)
			t.Log(stop())
		})
	}
}

// This search can never end, since it can't aim far enough ahead.
var hopeless = longSearch{links: 500, followsTally: true, follows: vm.NUMBER}

func TestASearchThatStopsOthersForLongDoesSoEverMoreSeldom(t *testing.T) {
	n, _, stop := hopeless.start(t)
	n.pass(5 * time.Minute)
	_, longest := stop()
	atMost(n, "a writer's wait in the first five minutes", longest, 25*time.Second)
}

func TestNoSearchStopsABusyKeysWritersForLong(t *testing.T) {
	known.Bug(t, 59)
	n, _, stop := hopeless.start(t)
	n.pass(2 * time.Minute)
	_, longest := stop()
	atMost(n, "a writer's wait", longest, 5*time.Second)
}

func TestASearchThatFollowsTheBlockForOverHalfAMinuteEnds(t *testing.T) {
	known.Bug(t, 59)
	_, search, _ := longSearch{links: hopeless.links, follows: vm.NUMBER}.start(t)
	search.runs(8 * time.Minute)
}

// The second gateway uses its own lane, which has to heed the other's reservation.
func TestASearchEndsWhileAGatewayIsCutOffFromTheLane(t *testing.T) {
	n, search, stop := longSearch{links: 60, followsTally: true, follows: vm.CHAINID}.start(t)
	n.gateways[1].holdQuestions[offers] = true
	search.runs(time.Minute)
	_, longest := stop()
	atMost(n, "a writer's wait", longest, 10*time.Second)
}
