package calls

import (
	"context"
	"runtime"
	"slices"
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

// A halfDownSource has only empty keys. It tells of one account's only once its group is back.
type halfDownSource struct {
	dryrun.Source
	far  common.Address
	back chan struct{}
}

func (s halfDownSource) Read(ctx context.Context, at entry.Position, keys []entry.Key) ([]dryrun.Answer, error) {
	if slices.ContainsFunc(keys, func(k entry.Key) bool { return k.Address == s.far }) {
		select {
		case <-s.back:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return distantSource{}.Read(ctx, at, keys)
}

// Bug 750. Each call logs whether it has much gas, and reads an account's balance only with a middling amount, which is tried during its turn.
func TestEstimatesThatWaitForAGroupHoldUpNoOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, near, to := halfDownSource{far: common.Address{0xf1}, back: make(chan struct{})}, common.Address{0xf2}, common.Address{7}
		pool := share.NewPool(64 << 20)
		ctx := share.WithMemory(identity.With(t.Context(), "client"), pool, "client")
		engine := Engine{&ethapi.Backend{Runner: dryrun.On(source, 1), Work: share.NewWork(4)}}
		estimate := func(reads common.Address) uint64 {
			p := program.New().Push(8_000_000).Op(vm.GAS, vm.LT, vm.DUP1, vm.PUSH0, vm.MSTORE).Push(32).Op(vm.PUSH0, vm.LOG0)
			p.Push(1_000_000).Op(vm.GAS, vm.GT, vm.AND).Push(reads).Op(vm.MUL, vm.BALANCE)
			s := &Simulation{Engine: engine, View: engine.Runner.At(1), Message: evm.Message{To: &to, Call: true}, Overrides: StateOverrides{to: {Code: NewHashedCode(p.Bytes())}}}
			gas, failed, err := s.leastGas(ctx, 0, evm.MaxTxGas)
			if err != nil || failed != nil {
				t.Errorf("an estimate gives %v, %v", failed, err)
			}
			return gas
		}
		want, waited := estimate(near), make(chan uint64, 12)
		for range cap(waited) {
			go func() { waited <- estimate(source.far) }()
		}
		time.Sleep(time.Second)
		if len(waited) != 0 || pool.Held("client") > 1<<20 {
			t.Errorf("%d estimates have not waited, and the others hold %d bytes", len(waited), pool.Held("client"))
		}
		began := time.Now()
		time.AfterFunc(10*time.Second, func() { close(source.back) })
		if estimate(near); time.Since(began) > time.Second {
			t.Errorf("an estimate that does not need the group took %v", time.Since(began))
		}
		for range cap(waited) {
			if got := <-waited; got != want {
				t.Errorf("after its wait an estimate gives %d, and not %d", got, want)
			}
		}
	})
}
