package dryrun

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"weak"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/entry"
)

// A pausedSource has only empty keys, and says so once it is resumed.
type pausedSource struct {
	Source
	resumed chan struct{}
}

func (s pausedSource) Read(_ context.Context, _ entry.Position, keys []entry.Key) (answers []Answer, _ error) {
	<-s.resumed
	for range keys {
		answers = append(answers, Answer{Found: true})
	}
	return answers, nil
}

func TestCallsThatWaitKeepOnlyTheResultsThatAreCounted(t *testing.T) {
	const calls, output, room = 40, 400_000, 4 << 20
	synctest.Test(t, func(t *testing.T) {
		source, pool := pausedSource{resumed: make(chan struct{})}, share.NewPool(room)
		runner, ctx := On(source, 1), share.WithMemory(identity.With(t.Context(), "client"), pool, "client")
		message := &evm.Message{Gas: evm.MaxTxGas, Data: program.New().Op(vm.PUSH0, vm.SLOAD).Push(output).Op(vm.PUSH0, vm.REVERT).Bytes(), Call: true}
		var mu sync.Mutex
		var results []weak.Pointer[evm.Result]
		var running sync.WaitGroup
		for range calls {
			running.Go(func() {
				result, err := runner.At(1).Do(ctx, evm.Env{}, func(m *evm.Machine, env evm.Env, state evm.State) *evm.Result {
					result := m.Run(env, message, state)
					mu.Lock()
					defer mu.Unlock()
					results = append(results, weak.Make(result))
					return result
				})
				if err != nil || len(result.Output) != output {
					t.Errorf("a call has no whole result: %v", err)
				}
			})
		}
		synctest.Wait()
		runtime.GC()
		kept := 0
		mu.Lock()
		for _, result := range results {
			if result.Value() != nil {
				kept += output
			}
		}
		if counted := room - pool.Free(); len(results) != calls || kept > counted || counted > room/2 {
			t.Errorf("after %d runs they keep %d bytes, and %d are counted", len(results), kept, counted)
		}
		mu.Unlock()
		close(source.resumed)
		if running.Wait(); pool.Free() != room {
			t.Errorf("%d bytes are still held", room-pool.Free())
		}
	})
}

// Bug 683. The call calls itself until its gas is gone, and then waits for a key.
func TestACallThatWaitsKeepsNoDeepStack(t *testing.T) {
	const calls, mostBytes = 50, 64 << 10
	synctest.Test(t, func(t *testing.T) {
		source := pausedSource{resumed: make(chan struct{})}
		runner, self := On(source, 1), common.Address{7}
		code := program.New().Op(vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.PUSH0, vm.ADDRESS, vm.GAS, vm.CALL, vm.PUSH0, vm.SLOAD).Bytes()
		hash := crypto.Keccak256Hash(code)
		runner.code.Add(hash, code)
		runner.memory.witnessed(entry.Key{Address: self, Kind: entry.Code}, entry.Witness{Value: hash})
		var before, waiting runtime.MemStats
		runtime.ReadMemStats(&before)
		var running sync.WaitGroup
		for range calls {
			running.Go(func() {
				_, err := runner.At(1).DoTraced(t.Context(), evm.Env{}, func(m *evm.Machine, env evm.Env, state evm.State) *evm.Result {
					return m.Trace(env, &evm.Message{To: &self, Gas: evm.MaxTxGas, Call: true}, state, nil)
				})
				if err != nil {
					t.Error(err)
				}
			})
		}
		synctest.Wait()
		runtime.GC()
		if runtime.ReadMemStats(&waiting); waiting.StackInuse > before.StackInuse+calls*mostBytes {
			t.Errorf("each call keeps %d bytes of stack", (waiting.StackInuse-before.StackInuse)/calls)
		}
		close(source.resumed)
		running.Wait()
	})
}
