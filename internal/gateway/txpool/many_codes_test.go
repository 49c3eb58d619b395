package txpool_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
)

var tour = addressIn(0, "tour")

// withTour has a contract that calls so many others in turn. As Solidity does, it fails at once if one returns nothing.
func withTour(codes int, look vm.OpCode) setup {
	contracts, caller := map[common.Address]cluster.Account{}, program.New()
	for i := range codes {
		address := common.Address{17: 1, 18: byte(i >> 8), 19: byte(i)}
		contracts[address] = cluster.Account{Code: program.New().Push(i).Op(look).Return(0, 32).Bytes()}
		caller.StaticCall(nil, address, 0, 0, 0, 0).Op(vm.POP).Push(32).Op(vm.PUSH0, vm.PUSH0, vm.RETURNDATACOPY)
	}
	contracts[tour] = cluster.Account{Code: caller.Bytes()}
	return setup{contracts: contracts}
}

func TestASendDoesNotRunAgainForEachCodeThatItLacks(t *testing.T) {
	const codes = 600
	for _, look := range []vm.OpCode{vm.CALLDATALOAD, vm.SLOAD} {
		t.Run(fmt.Sprint(look), func(t *testing.T) {
			n := start(t, withTour(codes, look))
			g := n.gateways[0]
			g.take(n.newAccount().call(0, tour, nil)).runs(5 * time.Minute)
			if runs := g.Counts().Runs; runs > codes/10 {
				t.Errorf("it ran %d times", runs)
			}
			n.isLeftEmpty()
		})
	}
}

func TestASendThatLacksManyCodesDoesNotWaitForItsDryRun(t *testing.T) {
	n := start(t, withTour(100, vm.SLOAD))
	g := n.gateways[0]
	g.holdAnswers[dryRuns] = true
	g.take(n.newAccount().call(0, tour, nil)).runs(time.Minute)
	g.holdAnswers[dryRuns] = false
	n.isLeftEmpty()
}

func TestASendThatLacksManyCodesWaitsForAGroupThatFailsMeanwhile(t *testing.T) {
	n := start(t, withTour(100, vm.SLOAD))
	g := n.gateways[0]
	g.holdAnswers[dryRuns] = true
	s := g.take(n.newAccount().call(0, tour, nil))
	n.until("it has asked for a dry run", time.Minute, func() bool { return g.Counts().Runs > 50 })
	n.down[1], g.holdAnswers[dryRuns] = true, false
	g.awaitWaiting(1, 1)
	n.down[1] = false
	s.runs(time.Minute)
	n.isLeftEmpty()
}
