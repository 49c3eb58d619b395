package txpool_test

import (
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
)

// counted reverts unless the call's first argument is the number of its calls so far. It then reads the balance of the address in the second argument.
func counted() []byte {
	const valid = 16
	code := program.New().Op(vm.PUSH0, vm.SLOAD, vm.DUP1).Push(4).Op(vm.CALLDATALOAD, vm.EQ).Push(valid).Op(vm.JUMPI, vm.PUSH0, vm.PUSH0, vm.REVERT)
	code.Append(make([]byte, valid-code.Size())).Op(vm.JUMPDEST).Push(1).Op(vm.ADD, vm.PUSH0, vm.SSTORE)
	return code.Push(36).Op(vm.CALLDATALOAD, vm.BALANCE).Bytes()
}

func countedCall(count int, address common.Address) []byte {
	return slices.Concat(make([]byte, 4), common.BigToHash(big.NewInt(int64(count))).Bytes(), common.BytesToHash(address[:]).Bytes())
}

func TestAGatewayFindsTheKeysBehindACounterThatEarlierCallsWillRaise(t *testing.T) {
	n := startWithHot(t, map[common.Address][]byte{nearPool: counted()})
	n.farBy[1] = 5 * ms
	bundler := n.newAccount()
	var all []*submission
	for i := range 500 {
		all = append(all, n.gateways[i%2].take(bundler.call(uint64(i), nearPool, countedCall(i, addressIn(1, i)))))
		n.pass(ms)
	}
	atMost(n, "the longest wait", longestOf(all), promptly)
	atMost(n, "the lane's guesses", n.lane.Counts.Guesses, 0)
	atMost(n, "voids", n.voids(), 0)
	n.isLeftEmpty()
}

func TestACallWhoseCountIsTooHighClaimsAndNeedsNothingBehindTheCounter(t *testing.T) {
	n := start(t, setup{contracts: map[common.Address]cluster.Account{nearPool: {Code: counted()}}})
	try := func() {
		s := n.gateways[0].take(n.newAccount().call(0, nearPool, countedCall(5, addressIn(1, n.newName()))))
		if s.await(2 * time.Second); s.err != nil || s.result.Outcome.Verdict != entry.Reverted {
			t.Fatalf("the call gives %+v, %v", s.result.Outcome, s.err)
		}
		if slices.ContainsFunc(s.attempts()[0].Claims, func(c entry.Claim) bool { return c.Kind == entry.Balance }) {
			t.Error("it claims what it could not reach")
		}
	}
	try()
	n.heat(entry.Key{Address: nearPool})
	try()
	n.down[1] = true
	try()
	try()
}
