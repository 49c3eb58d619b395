package dryrun

import (
	"context"
	"errors"
	"math/big"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/lab/hostile"
)

// zeros is a source whose keys are all zero. It counts the fetches.
type zeros struct {
	Source
	fetches int
}

func (s *zeros) Read(_ context.Context, _ entry.Position, keys []entry.Key) ([]Answer, error) {
	s.fetches++
	return slices.Repeat([]Answer{{Found: true}}, len(keys)), nil
}

func running(message *evm.Message) Run {
	return func(m *evm.Machine, env evm.Env, state evm.State) *evm.Result { return m.Run(env, message, state) }
}

func TestTheMostKeysThatGasCanBuyTakeFewFetches(t *testing.T) {
	source, message := new(zeros), &evm.Message{Gas: evm.MaxTxGas, Data: hostile.ReadAccounts(6300)}
	result, err := On(source, 1).At(1).Do(t.Context(), evm.Env{}, running(message))
	if err != nil || result.Err != nil || len(result.Accesses) < 3*6300 || source.fetches > guessingRounds {
		t.Errorf("%d keys took %d fetches: %v, %v", len(result.Accesses), source.fetches, err, result.Err)
	}
}

func TestACallsStateCountsTowardsItsMemory(t *testing.T) {
	ctx := share.WithReply(t.Context(), &share.Reply{Budget: &share.Budget{Pool: share.NewPool(1 << 20), Bytes: 64 << 20}})
	message := &evm.Message{Gas: evm.MaxTxGas, Data: hostile.ReadAccounts(6300)}
	_, err := On(new(zeros), 1).At(1).Do(ctx, evm.Env{}, running(message))
	if !errors.Is(err, share.LimitError{}) {
		t.Errorf("got %v", err)
	}
}

// chain is a source in which each slot holds the number of the next. The last answers only once it is released.
type chain struct {
	Source
	last     int64
	released chan struct{}
}

func (s chain) Read(_ context.Context, _ entry.Position, keys []entry.Key) (answers []Answer, _ error) {
	for _, k := range keys {
		var next common.Hash
		if n := k.Slot.Big().Int64(); n == s.last {
			<-s.released
		} else if k.Kind == entry.Storage {
			next = common.BigToHash(big.NewInt(n + 1))
		}
		answers = append(answers, Answer{next, true})
	}
	return answers, nil
}

func TestFewRunsKeepTheirMemoryWhileTheyWait(t *testing.T) {
	walk, start := program.New().Push(1).Jumpdest()
	walk.Op(vm.SLOAD, vm.DUP1).Push(start).Op(vm.JUMPI)
	synctest.Test(t, func(t *testing.T) {
		source := chain{last: 3 * guessingRounds, released: make(chan struct{})}
		runner := On(source, 1)
		var running atomic.Int64
		var calls sync.WaitGroup
		for i := range 3 * waitingRuns {
			calls.Go(func() {
				message := &evm.Message{From: common.Address{byte(i)}, Gas: 1_000_000, Data: walk.Bytes(), Call: true}
				result, err := runner.At(1).Do(t.Context(), evm.Env{}, func(m *evm.Machine, env evm.Env, state evm.State) *evm.Result {
					running.Add(1)
					defer running.Add(-1)
					return m.Run(env, message, state)
				})
				if err != nil || result.Err != nil || len(result.Accesses) < int(source.last) {
					t.Errorf("a walk ended with %v, %+v", err, result)
				}
			})
		}
		if synctest.Wait(); running.Load() == 0 || running.Load() > waitingRuns {
			t.Errorf("%d runs wait", running.Load())
		}
		close(source.released)
		calls.Wait()
	})
}
