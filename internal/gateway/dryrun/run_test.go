package dryrun

import (
	"context"
	"fmt"
	"math/big"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/fair"
	"weft.dev/weft/lab/hostile"
)

// A pagedList is a source and a guide. Each slot below the last holds the number of the next, and each Load adds a page of guesses.
type pagedList struct {
	Source
	last, page, loaded int64
	wrong              bool // its guesses are
	fetches            int
}

func (l *pagedList) value(k entry.Key) (next common.Hash) {
	if n := k.Slot.Big().Int64(); k.Kind == entry.Storage && n < l.last {
		next = common.BigToHash(big.NewInt(n + 1))
	}
	return next
}

func (l *pagedList) Read(_ context.Context, _ entry.Position, keys []entry.Key) (answers []Answer, _ error) {
	l.fetches++
	for _, k := range keys {
		answers = append(answers, Answer{l.value(k), true})
	}
	return answers, nil
}

func (l *pagedList) Guess(k entry.Key) (common.Hash, bool) {
	switch {
	case k.Kind != entry.Storage || k.Slot.Big().Int64() >= l.loaded:
		return common.Hash{}, false
	case l.wrong:
		return common.Hash{31: 1}, true
	}
	return l.value(k), true
}

func (l *pagedList) Load(string, common.Address) { l.loaded += l.page }

func TestAWalkGainsFromItsGuideButNeverTrustsIt(t *testing.T) {
	walk, start := program.New().Push(1).Jumpdest()
	walk.Op(vm.DUP1).Push(0).Op(vm.MSTORE, vm.SLOAD, vm.DUP1).Push(start).Op(vm.JUMPI).Return(0, 32)
	for _, c := range []struct {
		list              pagedList
		fetches, restarts int
	}{
		{pagedList{last: 7000, page: 4096}, 12, 12},
		{pagedList{last: 7000, page: 256}, 100, 20},
		{pagedList{last: 7000}, 7010, 20},
		{pagedList{last: 300, page: 4096, wrong: true}, 310, 20},
	} {
		runner, runs := On(&c.list, 1), 0
		runner.Follow(&c.list)
		message := &evm.Message{Gas: evm.MaxTxGas, Data: walk.Bytes(), Call: true}
		result, err := runner.At(1).Do(t.Context(), evm.Env{}, func(m *evm.Machine, env evm.Env, state evm.State) *evm.Result {
			runs++
			return m.Run(env, message, state)
		})
		if err != nil || result.Err != nil || new(big.Int).SetBytes(result.Output).Int64() != c.list.last {
			t.Fatalf("%+v: the walk ended with %v, %v, %x", c.list, err, result.Err, result.Output)
		}
		if c.list.fetches > c.fetches || runs > c.restarts {
			t.Errorf("%+v: %d runs", c.list, runs)
		}
	}
}

// takes returns a run that uses so much gas, and takes as long as the slowest code would, on the test's clock.
func takes(gas uint64, busy *atomic.Int64) Run {
	return func(_ *evm.Machine, env evm.Env, _ evm.State) *evm.Result {
		result := &evm.Result{PeakGas: gas}
		if env.Budget > 0 && gas > env.Budget {
			result = &evm.Result{PeakGas: env.Budget, OverBudget: true}
		}
		took := time.Duration(result.PeakGas) * 16
		time.Sleep(took)
		busy.Add(int64(took))
		return result
	}
}

func TestAFloodOfHeavyCallsLeavesOthersTheirCores(t *testing.T) {
	for _, gas := range []uint64{fair.GasBudget - 1, 48_000_000} {
		for _, machine := range []int{1, 4, 32} {
			t.Run(fmt.Sprint(gas, " gas on ", machine), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { flood(t, gas, machine) })
			})
		}
	}
}

func flood(t *testing.T, gas uint64, machine int) {
	const lasts = 20 * time.Second
	runner := On(new(zeros), 1)
	runner.cores = newCores(machine)
	ctx, cancel := context.WithTimeout(t.Context(), lasts)
	defer cancel()
	var flooders sync.WaitGroup
	var flooded, other atomic.Int64
	for range 128 {
		flooders.Go(func() {
			for ctx := identity.With(ctx, "greedy"); ctx.Err() == nil; {
				_, _ = runner.At(1).Do(ctx, evm.Env{}, takes(gas, &flooded))
			}
		})
	}
	oneBudget := fair.GasBudget * 16 * time.Nanosecond
	for i := 0; ctx.Err() == nil; i++ {
		time.Sleep(10 * time.Millisecond)
		own := uint64(50_000)
		if i%100 == 99 {
			own = 2 * fair.GasBudget
		}
		began, before := time.Now(), other.Load()
		if _, err := runner.At(1).Do(identity.With(t.Context(), "other"), evm.Env{}, takes(own, &other)); err != nil {
			t.Fatal(err)
		}
		// After a heavy call of its own it has a rest to sit out.
		if waited := time.Since(began) - time.Duration(other.Load()-before); waited > oneBudget && i%100 > 10 {
			t.Fatalf("call %d waited for %v", i, waited)
		}
	}
	flooders.Wait()
	if got := time.Duration(flooded.Load()); got < lasts*2/5 || got > lasts*3/5 {
		t.Errorf("the flood had a core for %v of %v", got, lasts)
	}
	time.Sleep(lasts)
	runner.cores.mu.Lock()
	defer runner.cores.mu.Unlock()
	if c, idle := runner.cores, newCores(machine); len(c.clients) > 0 || c.fastFree != idle.fastFree || c.slowFree != idle.slowFree {
		t.Errorf("left behind: %d clients, %d and %d free cores", len(c.clients), c.fastFree, c.slowFree)
	}
}

// slowZeros takes a millisecond over any number of keys, and counts them.
type slowZeros struct {
	Source
	keys atomic.Int64
}

func (s *slowZeros) Read(ctx context.Context, at entry.Position, keys []entry.Key) ([]Answer, error) {
	time.Sleep(time.Millisecond)
	s.keys.Add(int64(len(keys)))
	return new(zeros).Read(ctx, at, keys)
}

func TestCallsPayForWhatTheyMakeHostsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lasts, readers = 200 * time.Millisecond, 16
		source, message := new(slowZeros), &evm.Message{Gas: evm.MaxTxGas, Data: hostile.ReadSlots(650), Call: true}
		runner := On(source, 1)
		ctx, cancel := context.WithTimeout(t.Context(), lasts)
		defer cancel()
		var flood sync.WaitGroup
		for range readers {
			flood.Go(func() {
				for ctx.Err() == nil {
					_, _ = runner.At(1).Do(ctx, evm.Env{}, running(message))
				}
			})
		}
		flood.Wait()
		if keys := source.keys.Load(); keys > 2*int64(lasts/keyCost) {
			t.Errorf("hosts read %d keys in %v", keys, lasts)
		}
	})
}
