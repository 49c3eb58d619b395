package txpool_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/limits"
)

// startSlowCall saves a call that takes 0.4 s to run, and follows five links from the value of a counter that is kept busy.
func startSlowCall(t *testing.T) (*network, *submission) {
	counter, slow, links := addressIn(0, "counter"), addressIn(1, "slow"), map[common.Hash]common.Hash{}
	for i := range 100_000 {
		links[word(i)] = word(i + 20_000)
	}
	counts := program.New().Op(vm.PUSH0, vm.SLOAD, vm.CALLDATASIZE, vm.ADD, vm.DUP1, vm.PUSH0, vm.SSTORE, vm.PUSH0, vm.MSTORE).Return(0, 32)
	code := burn(program.New().Call(nil, counter, 0, 0, 0, 0, 32)).Op(vm.PUSH0, vm.MLOAD, vm.SLOAD, vm.SLOAD, vm.SLOAD, vm.SLOAD, vm.SLOAD)
	n := start(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{hot: {Code: mint().Bytes()}, counter: {Code: counts.Bytes()}, slow: {Code: code.Bytes(), Storage: links}}})
	n.perGas, n.noPages, n.fetchesLeaveLate, n.farBy[1] = 400*ms/burnt, true, true, 2*ms
	stop := n.stream(20*ms, counter, []byte{1})
	t.Cleanup(func() { stop() })
	n.pass(time.Second)
	tx := n.newAccount().call(0, slow, nil)
	n.makeVoids(tx, 1)
	return n, n.gateways[0].take(tx)
}

func TestALaneDoesNotTakeItsOwnSlowRunForAGroupsSilence(t *testing.T) {
	n, call := startSlowCall(t)
	if call.runs(45 * time.Second); n.lane.Counts.Holds == 0 {
		t.Error("the lane did not run the call")
	}
}

func TestASavedCallKeepsItsHoldsWhenItsGroupKeepsPausing(t *testing.T) {
	n, call := startSlowCall(t)
	for !call.answered && n.now < 2*time.Minute {
		n.pass(4 * time.Second)
		n.down[1] = true
		n.pass(2500 * ms)
		n.down[1] = false
	}
	call.runs(0)
}

func TestASlowCallInTheLaneHoldsUpNoOtherBusyContract(t *testing.T) {
	n, call := startSlowCall(t)
	stop := n.stream(20*ms, hot, nil)
	call.runs(45 * time.Second)
	_, longest := stop()
	atMost(n, "a stranger's wait", longest, 250*ms)
}

// The call takes 0.12 s, and its slot follows a tally that steady calls write. So does a stranger's pool, which the call does not read.
func TestASlowCallStopsOnlyItsOwnKeysSteadyWriters(t *testing.T) {
	for name, voids := range map[string]int{"after one void": 1, "exact": limits.Voids} {
		t.Run(name, func(t *testing.T) {
			tally, slow := addressIn(0, "tally"), addressIn(0, "slow")
			n := startWithHot(t, map[common.Address][]byte{tally: tallyCode(), slow: chaser(tally, vm.PUSH0, 1), nearPool: counting()})
			stopWriters, stopStrangers := n.stream(ms, tally, []byte{1}), n.stream(ms, nearPool, nil)
			n.until("both are loose", 10*time.Second, func() bool { return n.skipped() > 1200 })
			n.perGas = 10 * time.Nanosecond
			call := n.save("slow", n.newAccount().withGas(limits.TxGas, &slow, []byte{1}), voids)
			call.runs(10 * time.Second)
			if t.Logf("%v %+v", call.took, n.lane.Counts); n.lane.Counts.Holds == 0 {
				t.Error("the lane did not run the call")
			}
			atMost(n, "voids in the lane", n.lane.Counts.Voids, 1)
			atMost(n, "reservations", n.lane.Counts.Reservations, 0)
			stopWriters()
			_, longest := stopStrangers()
			atMost(n, "a stranger's wait", longest, promptly)
		})
	}
}
