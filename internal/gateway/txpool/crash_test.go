package txpool_test

import (
	"testing"
	"time"
	_ "unsafe" // for go:linkname

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/lab/known"
)

// No input is known that makes the EVM panic, so these tests plant one in a precompile.
//
//go:linkname precompiles weft.dev/weft/internal/evm.precompiles
var precompiles vm.PrecompiledContracts

var ripemd = common.Address{19: 3}

const fatalBytes = 777

type fragile struct{ vm.PrecompiledContract }

func (p fragile) Run(input []byte) ([]byte, error) {
	if len(input) == fatalBytes {
		panic("planted")
	}
	return p.PrecompiledContract.Run(input)
}

func init() { precompiles[ripemd] = fragile{precompiles[ripemd]} }

func TestATransactionThatCrashesTheEVMIsRefused(t *testing.T) {
	n := start(t, setup{})
	g, a := n.gateways[0], n.newAccount()
	g.take(a.call(0, ripemd, make([]byte, fatalBytes))).isRefused(time.Second, "crashed")
	g.take(a.call(0, ripemd, nil)).runs(time.Second)
	n.isLeftEmpty()
}

// startFragileCounter has a contract whose third call crashes, and makes its first call.
func startFragileCounter(t *testing.T) (*network, common.Address) {
	counter := addressIn(0, "counter")
	code := program.New().Op(vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.DUP1, vm.PUSH0, vm.SSTORE)
	code.Push(fatalBytes-3).Op(vm.ADD, vm.PUSH0).Push(ripemd).Op(vm.GAS, vm.STATICCALL)
	n := start(t, setup{gateways: 2, contracts: map[common.Address]cluster.Account{counter: {Code: code.Bytes()}}})
	n.gateways[0].take(n.newAccount().call(0, counter, nil)).runs(time.Second)
	return n, counter
}

// Both calls are predicted as the second, so the lane is the first to meet the third.
func TestALaneReturnsATransactionThatCrashesTheEVM(t *testing.T) {
	n, counter := startFragileCounter(t)
	n.heat(entry.Key{Address: counter})

	g := n.gateways[0]
	both := []*submission{g.take(n.newAccount().call(0, counter, nil)), g.take(n.newAccount().call(0, counter, nil))}
	both[0].runs(time.Second)
	both[1].isRefused(5*time.Second, "crashed")
	if n.lane.Counts.Returned == 0 || len(both[1].attempts()) > 0 {
		t.Errorf("it has %d attempts, and the lane's counts are %+v", len(both[1].attempts()), n.lane.Counts)
	}
	n.isLeftEmpty()
}

// saveFatalCall has a call predicted as the second, and ordered as the third.
func saveFatalCall(t *testing.T) *submission {
	n, counter := startFragileCounter(t)
	n.pass(promptly)
	g := n.gateways[0]
	fatal := g.take(n.newAccount().call(0, counter, nil))
	g.holdsAttempts = true
	n.until("it is submitted", time.Second, func() bool { return g.Status().InState["log"] == 1 })
	n.gateways[1].take(n.newAccount().call(0, counter, nil)).runs(time.Second)
	n.pass(promptly) // until that is settled, the log would turn this one down
	defer func() {
		if crash := recover(); crash != nil {
			t.Fatalf("a saved entry's run panics: %v", crash)
		}
	}()
	g.holdsAttempts = false
	if n.pass(time.Second); len(fatal.attempts()) == 0 {
		t.Fatal("the test is wrong: the call is not saved")
	}
	return fatal
}

func TestACrashThatNoPredictionForesawEndsNoNode(t *testing.T) {
	if saveFatalCall(t).answered {
		t.Error("somebody has invented an outcome")
	}
}

func TestASavedTransactionThatCrashesTheEVMEnds(t *testing.T) {
	known.Bug(t, 75).FailsWith("it has no outcome")
	if !saveFatalCall(t).answered {
		t.Error("it has no outcome")
	}
}
