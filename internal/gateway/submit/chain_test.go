package submit_test

import (
	"cmp"
	"slices"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/clocktest"
)

// A hot key's transactions pass between the loops of the pool, the lane and its finisher, and the workers of each.
// One that is lost on the way holds up all that are chained to it.
func TestEveryTransactionOnAHotKeyComesBackFromTheLane(t *testing.T) {
	if clocktest.Run(t, TestEveryTransactionOnAHotKeyComesBackFromTheLane) {
		return
	}
	const senders, each, every, end = 100, 20, 50, 50
	// It counts its calls, and logs the count. Every so often it uses more gas than a chain's run may, which breaks the chain.
	code := program.New().Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.DUP1, vm.PUSH0, vm.SSTORE, vm.DUP1, vm.PUSH0, vm.MSTORE).Push(32).Op(vm.PUSH0, vm.LOG0)
	code.Push(every).Op(vm.SWAP1, vm.MOD).Push(end).Op(vm.JUMPI).Push(1_400_000).Op(vm.MLOAD)
	code.Append(make([]byte, end-code.Size())).Op(vm.JUMPDEST)
	counter := addressIn(0)
	ctx, c, p := start(t, map[common.Address]cluster.Account{counter: {Code: code.Bytes()}})
	c.Start("host-1-0", host.Run)

	var results [senders * each]txpool.Result
	var all sync.WaitGroup
	for sender := range senders {
		all.Go(func() {
			for i := sender; i < len(results) && ctx.Err() == nil; i += senders {
				var err error
				if results[i], err = p.Send(ctx, call(counter, nil)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	if all.Wait(); t.Failed() || ctx.Err() != nil {
		status, _ := p.Status()
		t.Fatalf("not all have ended: %+v", status)
	}
	if _, counts := p.Status(); counts.Offers == 0 {
		t.Error("nothing was offered to the lane")
	}
	slices.SortFunc(results[:], func(a, b txpool.Result) int { return cmp.Compare(a.Place.Position, b.Place.Position) })
	for i, r := range results {
		if count := common.BytesToHash(r.Outcome.Logs[0].Data).Big(); count.Int64() != int64(i+1) {
			t.Fatalf("call %d, at position %d, counted %v", i+1, r.Place.Position, count)
		}
	}
}
