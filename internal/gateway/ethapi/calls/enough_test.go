package calls

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/dryrun"
	"weft.dev/weft/internal/gateway/ethapi"
	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/entry"
)

// A distantSource has only empty keys, and takes a millisecond to say so.
type distantSource struct{ dryrun.Source }

func (distantSource) Read(_ context.Context, _ entry.Position, keys []entry.Key) (answers []dryrun.Answer, _ error) {
	time.Sleep(time.Millisecond)
	for range keys {
		answers = append(answers, dryrun.Answer{Found: true})
	}
	return answers, nil
}

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// Bug 623. The call logs its gas. It also reads the slot of that number, so each run waits, and the estimates keep in step.
func TestEstimatesThatWaitHoldOnlyWhatIsCounted(t *testing.T) {
	const estimates, ownBytes = 100, 16 << 10 // a view, a message and their like
	synctest.Test(t, func(t *testing.T) {
		pool, to := share.NewPool(64<<20), common.Address{7}
		ctx := share.WithMemory(identity.With(t.Context(), "client"), pool, "client")
		engine := Engine{&ethapi.Backend{Runner: dryrun.On(distantSource{}, 1), Work: share.NewWork(4)}}
		code := NewHashedCode(program.New().Op(vm.GAS, vm.SLOAD, vm.GAS, vm.PUSH0, vm.MSTORE).Push(100_000).Op(vm.PUSH0, vm.LOG0).Bytes())
		before := liveBytes()
		var running sync.WaitGroup
		for range estimates {
			running.Go(func() {
				s := &Simulation{Engine: engine, View: engine.Runner.At(1), Message: evm.Message{To: &to, Call: true}, Overrides: StateOverrides{to: {Code: code}}}
				if gas, failed, err := s.leastGas(ctx, 0, evm.MaxTxGas); err != nil || failed != nil || gas > 900_000 {
					t.Errorf("an estimate gives %d, %v, %v", gas, failed, err)
				}
			})
		}
		for range 8 {
			time.Sleep(time.Millisecond)
			synctest.Wait()
			if live, counted := liveBytes()-before, pool.Held("client"); live > counted+estimates*ownBytes {
				t.Errorf("the estimates hold %d bytes, and %d are counted", live, counted)
			}
		}
		if running.Wait(); pool.Held("client") != 0 {
			t.Errorf("%d bytes are still counted", pool.Held("client"))
		}
	})
}
