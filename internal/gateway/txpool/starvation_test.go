package txpool_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
)

// ratchetCode is a contract with two functions, both heavy. With calldata it adds one to slot 0, for 1.6M gas.
// Without, it reads 200 slots that follow slot 0, and uses 13M gas.
func ratchetCode() []byte {
	bump := program.New().Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.PUSH0, vm.SSTORE).Push(900_000).Op(vm.MLOAD, vm.STOP)
	p := program.New().Op(vm.CALLDATASIZE, vm.ISZERO).Push(5 + bump.Size()).Op(vm.JUMPI).Append(bump.Bytes()).Op(vm.JUMPDEST)
	p.Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD).Push(32).Op(vm.SHL).Push(200)
	_, read := p.Jumpdest()
	p.Op(vm.DUP2, vm.DUP2, vm.ADD, vm.SLOAD, vm.POP).Push(1).Op(vm.SWAP1, vm.SUB, vm.DUP1).Push(read).Op(vm.JUMPI)
	return p.Push(2_500_000).Op(vm.MLOAD).Bytes()
}

// repeatEvery calls a function at a steady rate, until the test ends.
func repeatEvery(n *network, every time.Duration, do func()) {
	do()
	n.send(every, nil, func() { repeatEvery(n, every, do) })
}

// bumpAndChase has one client add to the ratchet 33 times a second, and call its other function once.
func bumpAndChase(t *testing.T) (n *network, chase *submission) {
	ratchet := addressIn(1, "ratchet")
	n = startHot(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{ratchet: {Code: ratchetCode()}}})
	repeatEvery(n, 30*ms, func() { n.gateways[1].takeFrom("owner", n.newAccount().call(0, ratchet, []byte{1})) })
	n.pass(time.Second)
	return n, n.gateways[0].takeFrom("owner", n.newAccount().call(0, ratchet, nil))
}

// No node fails. The lane holds for the one call again and again, each time for longer, and nothing stops the heavy calls that move its keys.
func TestAHoldForOneTransactionDoesNotStopOtherHotContracts(t *testing.T) {
	n, _ := bumpAndChase(t)
	var mints []*submission
	repeatEvery(n, 100*ms, func() { mints = append(mints, n.gateways[0].takeFrom("others", n.newAccount().call(0, hot, nil))) })
	n.pass(110 * time.Second) // the key is hot for two minutes
	var longest time.Duration
	for _, s := range mints {
		if longest = max(longest, s.took); !s.answered {
			longest = max(longest, n.now-s.sentAt)
		}
	}
	if longest > 2*time.Second {
		t.Errorf("another client's mint, on another contract, waited for %v", longest)
	}
}

// "Saved" promises that the transaction will run. Until it has, its sender can't use the nonce for anything else.
func TestASavedTransactionRunsThoughHeavyOnesKeepMovingItsKeys(t *testing.T) {
	n, chase := bumpAndChase(t)
	if n.pass(2 * time.Minute); !chase.answered {
		t.Errorf("two minutes after it was saved it has not run: %d attempts, and %d holds of the lane", len(chase.attempts()), n.lane.Counts.Holds)
	}
}

// The log comes to take 400 ms for a submission, as when a quorum now needs a sequencer with a slow disk. It goes on answering.
func TestTransactionsGoOnWhenTheLogBecomesSlower(t *testing.T) {
	n := start(t, setup{})
	g := n.gateways[0]
	g.take(n.newAccount().into(0, 0)).runs(promptly)
	n.logTakes = 400 * ms
	n.pass(time.Second)
	s := g.take(n.newAccount().into(0, 0))
	if s.runs(5 * time.Minute); s.took > 10*time.Second {
		t.Errorf("the gateway's only transaction took %v, though each of its requests to the log was answered in %v", s.took, n.logTakes)
	}
}

// A sender points a router away from a group that is down, and calls it with its next nonce. That call never touches the group.
// But it is first run on the state before the change, and is parked with all the others.
func rerouteBehindACrowd(t *testing.T, waiting, crowd int) (n *network, call *submission) {
	router, absent, present := addressIn(0, "router"), addressIn(1, "absent"), addressIn(0, "present")
	code := program.New().Op(vm.CALLDATASIZE).Push(14).Op(vm.JUMPI)
	code.Op(vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.SLOAD, vm.GAS, vm.CALL, vm.STOP)
	code.Op(vm.JUMPDEST, vm.PUSH0, vm.CALLDATALOAD, vm.PUSH0, vm.SSTORE)
	n = start(t, setup{waiting: waiting, contracts: map[common.Address]cluster.Account{
		router: {Code: code.Bytes(), Storage: map[common.Hash]common.Hash{{}: common.BytesToHash(absent[:])}},
	}})
	n.down[1] = true
	g := n.gateways[0]
	for range crowd {
		g.take(n.newAccount().into(1, 0))
	}
	n.pass(3 * time.Second)
	a := n.newAccount()
	change := g.take(a.call(0, router, common.LeftPadBytes(present[:], 32)))
	call = g.take(a.call(1, router, nil))
	change.runs(promptly)
	call.await(time.Minute)
	return n, call
}

func TestACallThatFollowsItsSendersChangeOfRouteDoesNotWaitForTheGroup(t *testing.T) {
	t.Run("with room", func(t *testing.T) {
		if _, call := rerouteBehindACrowd(t, 100_000, 15_000); call.err != nil || call.took > 2*time.Second {
			t.Errorf("a transaction that does not touch the group was answered after %v (error: %v)", call.took, call.err)
		}
	})
	t.Run("without", func(t *testing.T) {
		if _, call := rerouteBehindACrowd(t, 8_000, 15_000); call.err != nil || call.took > 2*time.Second {
			t.Errorf("a transaction that does not touch the group was answered after %v (error: %v)", call.took, call.err)
		}
	})
}

// A relayer has raised the price of a transaction that waits for the group, as they do, and at last cancels it with one that touches nothing there.
func TestRivalsThatWaitForAGroupDoNotKeepOutOneThatAvoidsIt(t *testing.T) {
	n := start(t, setup{})
	n.down[1] = true
	g, a := n.gateways[0], n.newAccount()
	for range 16 {
		g.take(a.into(1, 0))
		n.pass(time.Second)
	}
	cancel := g.take(a.into(0, 0))
	if cancel.await(2 * time.Second); cancel.err != nil {
		t.Errorf("a transaction that does not touch the group gets: %v", cancel.err)
	}
}

// A submission takes 250 ms to be answered, and nothing else is wrong. A light transaction that reads block.number must run as others do.
//
// A node's first estimate of when its submissions reach the leader is a whole round trip too early, and each reply adds only 20 µs to it.
// So for minutes every attempt names a block that has passed, and is turned down.
func TestATransactionThatReadsTheBlockNumberRunsWhenTheLogIsFarAway(t *testing.T) {
	for name, op := range map[string]vm.OpCode{"control": vm.CHAINID, "block.number": vm.NUMBER} {
		t.Run(name, func(t *testing.T) {
			diary := addressIn(0, "diary")
			n := start(t, setup{logTakes: 250 * ms, contracts: map[common.Address]cluster.Account{diary: {Code: program.New().Op(op, vm.CALLER, vm.SSTORE).Bytes()}}})
			n.pass(5 * time.Second)
			s := n.gateways[0].take(n.newAccount().call(0, diary, nil))
			if s.runs(30 * time.Minute); s.took > 20*time.Second {
				t.Errorf("it took %v, and missed its block %d times", s.took, n.gateways[0].Counts().Late)
			}
		})
	}
}
