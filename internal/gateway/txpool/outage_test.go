package txpool_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
)

// These tests are of P5: a group that is down delays only the transactions that touch it.

func TestATransactionWhoseNonceIsTakenWhileItWaitsHoldsUpNoLaterOne(t *testing.T) {
	n := start(t, setup{gateways: 2})
	n.down[1] = true
	g, other, a := n.gateways[0], n.gateways[1], n.newAccount()
	loser := g.take(a.into(1, 0))
	g.awaitWaiting(1, 1)
	n.pass(time.Minute)
	other.take(a.into(0, 0)).runs(promptly)
	g.take(a.into(0, 1)).runs(250 * ms)
	loser.isRefused(promptly, "nonce too low")
	g.awaitWaiting(1, 0)
}

func TestARivalThatAvoidsAGroupDoesNotWaitForIt(t *testing.T) {
	n := start(t, setup{})
	n.down[1] = true
	g, a := n.gateways[0], n.newAccount()
	losers := []*submission{g.take(a.into(1, 0)), g.take(a.into(1, 0))}
	g.take(a.into(0, 0)).runs(promptly)
	for _, loser := range losers {
		loser.isRefused(time.Second, "nonce too low")
	}
}

func TestTheNonceAfterOneThatLostIsNotTurnedAway(t *testing.T) {
	n := start(t, setup{gateways: 2, waiting: 1})
	n.down[1] = true
	full, other, a := n.gateways[0], n.gateways[1], n.newAccount()
	loser := full.take(a.into(1, 0))
	full.fill()
	next := a.into(0, 1)
	full.take(next).isRefused(shedWithin, "group 1", "try again")
	other.take(a.into(0, 0)).runs(promptly)
	full.take(next).runs(250 * ms)
	loser.isRefused(promptly, "nonce too low")
}

func TestWhatWaitsForAGroupCannotFillTheGateway(t *testing.T) {
	both := addressIn(0, "both")
	code := program.New().Call(nil, hot, 0, 0, 0, 0, 0).Call(nil, addressIn(1, "absent"), 0, 0, 0, 0, 0)
	n := startHot(t, setup{waiting: 1, contracts: map[common.Address]cluster.Account{both: {Code: code.Bytes()}}})
	n.down[1] = true
	g, delayed := n.gateways[0], n.newAccount()
	kept := g.take(delayed.into(1, 0))
	g.fill()
	held := g.Status().Jobs

	g.take(delayed.into(1, 1)).isRefused(shedWithin, "group 1", "try again")
	g.take(delayed.into(1, 0)).isRefused(shedWithin, "group 1", "try again") // a rival
	g.take(n.newAccount().into(0, 1)).isRefused(shedWithin, "try again")     // after a gap
	// What is for the lane counts too, and does not wait there.
	g.take(n.newAccount().call(0, both, nil)).isRefused(shedWithin, "group 1", "try again")
	if status := n.lane.Status(); status.Queued+status.SetAside+status.Unfinished > 0 {
		t.Errorf("the lane holds %+v", status)
	}
	if now := g.Status().Jobs; now != held {
		t.Errorf("the gateway holds %d transactions, and had room for %d", now, held)
	}

	g.take(n.newAccount().into(0, 0)).runs(promptly)
	n.down[1] = false
	kept.runs(promptly)
	n.isLeftEmpty()
}

func TestAGroupThatIsOnlySlowIsNoReasonToRefuse(t *testing.T) {
	n := start(t, setup{waiting: 1})
	n.down[1] = true
	g := n.gateways[0]
	g.fill()
	s := g.take(n.newAccount().into(1, 0))
	n.pass(800 * ms)
	n.down[1] = false
	s.runs(promptly)
}

// There are more of them than the pool has under way at once.
func TestACrowdThatWaitsForAGroupHoldsUpNobodyElse(t *testing.T) {
	n := start(t, setup{})
	n.down[1] = true
	g := n.gateways[0]
	var crowd []*submission
	for range 5000 {
		crowd = append(crowd, g.take(n.newAccount().into(1, 0)))
	}
	for range 100 {
		g.take(n.newAccount().into(0, 0)).runs(promptly)
		n.pass(10 * ms)
	}
	n.down[1] = false
	for _, s := range crowd {
		s.runs(time.Second)
	}
	n.isLeftEmpty()
}

func TestThoseWhoWaitForAGroupGoOnOnceTheStateLeadsElsewhere(t *testing.T) {
	// With calldata it stores that. Without, it calls what is stored.
	router, absent, present := addressIn(0, "router"), addressIn(1, "absent"), addressIn(0, "present")
	code := program.New().Op(vm.CALLDATASIZE).Push(14).Op(vm.JUMPI)
	code.Op(vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.SLOAD, vm.GAS, vm.CALL, vm.STOP)
	code.Op(vm.JUMPDEST, vm.PUSH0, vm.CALLDATALOAD, vm.PUSH0, vm.SSTORE)
	n := start(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{
		router: {Code: code.Bytes(), Storage: map[common.Hash]common.Hash{{}: common.BytesToHash(absent[:])}},
	}})
	n.down[1] = true
	g := n.gateways[0]
	var crowd []*submission
	for range 20 {
		crowd = append(crowd, g.take(n.newAccount().call(0, router, nil)))
	}
	g.take(n.newAccount().call(0, absent, nil)) // it has no other way
	g.awaitWaiting(1, len(crowd)+1)
	n.pass(time.Second)

	n.gateways[1].take(n.newAccount().call(0, router, common.LeftPadBytes(present[:], 32))).runs(promptly)
	for _, s := range crowd {
		s.runs(time.Second)
	}
	g.awaitWaiting(1, 1)
}

func TestAContractThatHasMovedDoesNotWaitForItsOldGroup(t *testing.T) {
	counter := addressIn(1, "counter")
	n := start(t, setup{contracts: map[common.Address]cluster.Account{counter: {Code: mint().Bytes()}}})
	g := n.gateways[0]
	stop := n.stream(10*ms, counter, nil)
	n.pass(time.Second)
	stop()
	g.take(n.newAccount().into(1, 0)).runs(promptly)

	n.moved[counter], n.down[1] = 0, true
	g.take(n.newAccount().into(1, 0))
	g.awaitWaiting(1, 1)
	g.take(n.newAccount().call(0, counter, nil)).runs(promptly)
}

// The hosts and the sequencers are far away, or short of cores for reasons of their own. Sparing them would not make them quicker.
func TestABacklogDrainsAlthoughEveryAttemptIsSlow(t *testing.T) {
	n := start(t, setup{logTakes: 150 * ms})
	n.down[1], n.hostsTake = true, 150*ms
	n.perGas = 25 * time.Nanosecond
	g := n.gateways[0]
	var crowd []*submission
	for range 4000 {
		crowd = append(crowd, g.take(n.newAccount().into(1, 0)))
	}
	n.pass(time.Second)
	n.down[1] = false
	for _, s := range crowd {
		s.runs(7*time.Second - n.now)
	}
}

// The client's other calls take three quarters of the cores, which is more than an equal share with the backlog.
func TestABacklogLeavesItsClientsLoadTheCoresThatItNeeds(t *testing.T) {
	n := start(t, setup{})
	n.perGas, n.down[1] = 12*time.Nanosecond, true
	var backlog []*submission
	for range 2000 {
		backlog = append(backlog, n.gateways[0].take(n.newAccount().into(1, 0)))
	}
	n.gateways[0].awaitWaiting(1, len(backlog))
	n.down[1] = false
	load := n.load("client", 12_000, 900*ms, idle, firstGateway)
	atMost(n, "left of the backlog", unanswered(backlog), len(backlog)*3/4)
	atMost(n, "a new call's wait", longestOf(load), promptly)
	longestOf(backlog)
}
