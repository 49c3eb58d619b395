package verify

import (
	"math"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
)

func TestTheCriticalPathIsTheLongestChainOfChanges(t *testing.T) {
	const n = 400
	// It adds its call's second word to the slot that the first names.
	adder := program.New().Push(0).Op(vm.CALLDATALOAD, vm.DUP1, vm.SLOAD).Push(32).Op(vm.CALLDATALOAD, vm.ADD, vm.SWAP1, vm.SSTORE)
	for name, c := range map[string]struct {
		slots, add int
		want       float64
	}{
		"one counter":           {1, 1, 1},
		"four counters":         {4, 1, 0.25},
		"a slot each":           {200, 1, 2.0 / n},
		"one slot, never moved": {1, 0, 1.0 / n}, // nor do the sender's nonces make a chain
	} {
		o, old := New(7), map[common.Hash]common.Hash{}
		for i := range c.slots {
			old[common.Hash{31: byte(i + 1)}] = common.Hash{31: 1} // without these, the second run would use other gas
		}
		o.Load(types.GenesisAlloc{contract: {Nonce: 1, Code: adder.Bytes(), Storage: old}})
		trace, pipeline := o.StartTrace(), o.Pipeline(4)
		for i := range n {
			data := make([]byte, 64)
			data[31], data[63] = byte(i%c.slots+1), byte(c.add)
			msg := core.Message{From: bob, Nonce: uint64(i), To: &contract, GasLimit: 1e5, Data: data}
			pipeline.Add(Step{Message: msg, Call: true, Done: func(*Result) {}})
			pipeline.Add(Step{Message: msg, Done: func(*Result) {}})
		}
		pipeline.Close()
		got, err := trace.Measure()
		if err != nil || got.Transactions != n || got.Rate <= 0 || math.Abs(got.CriticalPath-c.want) > 1e-9 {
			t.Errorf("%s: got %+v, %v; want a critical path of %v", name, got, err, c.want)
		}
	}
}
