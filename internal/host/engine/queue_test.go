package engine

import (
	"container/heap"
	"context"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
)

// The first entry lacks an input for a while, so nothing can be stored. Those after it are small, and have large outcomes.
func TestABacklogOfLargeOutcomesTakesBoundedMemory(t *testing.T) {
	if clocktest.Run(t, TestABacklogOfLargeOutcomesTakesBoundedMemory) {
		return
	}
	const entries, outcomeBytes = 1500, 400_000
	for name, c := range map[string]struct {
		code *program.Program
		gas  uint64
	}{
		"reverts":      {program.New().Push(outcomeBytes).Op(vm.PUSH0, vm.REVERT), 480_000},
		"heavy events": {program.New().Push(outcomeBytes).Op(vm.PUSH0, vm.LOG0), 4_000_000},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			e := idleEngine(ctx, t, nodetest.New(t, cluster.Shape{}))
			e.loops.Go(e.storeResults)
			defer e.loops.Wait()
			defer cancel()

			app, hash := common.Address{1}, crypto.Keccak256Hash(c.code.Bytes())
			e.code.Add(hash, c.code.Bytes())
			key, _ := crypto.GenerateKey()
			signer := types.LatestSignerForChainID(new(big.Int).SetUint64(e.env.Cluster.ChainID))
			attempt := entry.Attempt{Sender: crypto.PubkeyToAddress(key.PublicKey), Nonce: 1, LogClaim: entry.ClaimLogs([]entry.Log{{Data: make([]byte, outcomeBytes)}}), Claims: entry.Claims{
				{Key: entry.Key{Address: app, Kind: entry.Code}, Witness: entry.Witness{Value: hash}},
				{Key: entry.Key{Address: app, Kind: entry.Logs}},
			}}
			attempt.Raw, _ = types.MustSignNewTx(key, signer, &types.LegacyTx{Nonce: 1, To: &app, Gas: c.gas}).MarshalBinary()
			first := link(2, 1, 0)
			e.change(func() {
				e.graph.Hold(first, message(first))
				for p := entry.Position(3); p <= entries; p++ {
					en := &entry.Entry{Place: entry.Place{Position: p, Block: 1, Ancestry: entry.Ancestry("").Next(1, [32]byte{1}), Rules: compat.Rules.Newest, Groups: []entry.Group{0}}, Attempt: attempt}
					e.graph.Hold(en, message(en))
					note := execute.New(e.env.Cluster.ChainID).Run(&entry.Work{Entry: en, Inputs: []common.Hash{hash, {}}}, message(en), e.library).Settlement(en.Sender, en.Nonce)
					note.Second = 1
					e.graph.Settle(&note)
				}
			})
			inMemory := func() (bytes int, busy bool) {
				e.mu.Lock()
				defer e.mu.Unlock()
				for p := range entry.Position(entries + 1) {
					if task := e.graph.Task(p); task != nil && task.Outcome != nil && p > first.Position {
						if task.Outcome.Verdict == entry.Void {
							t.Fatal("the test is wrong: an entry is void")
						}
						bytes += outcomeBytes
					}
				}
				return bytes, len(e.lightRuns.running)+len(e.heavyRuns.running) > 0
			}
			check := func() (busy bool) {
				bytes, busy := inMemory()
				if bytes > 2*schedule.MaxOutcomeBytes || ctx.Err() != nil {
					t.Fatalf("the host holds %d MiB of outcomes: %v", bytes>>20, ctx.Err())
				}
				time.Sleep(time.Millisecond)
				return busy
			}
			for check() {
			}
			e.change(func() {
				e.graph.Settle(&entry.Settlement{Position: first.Position, Inputs: first.PackInputs([]common.Hash{{}})})
			})
			for stored := entry.Position(0); stored < entries; stored, _ = e.store.Position() {
				check()
			}
		})
	}
}

// No link of a chain ever waits for a core, since each is ready only once the one before has ended.
func TestProgressStopsAtTheLinkOfAChainThatIsRunning(t *testing.T) {
	if clocktest.Run(t, TestProgressStopsAtTheLinkOfAChainThatIsRunning) {
		return
	}
	e := idleEngine(t.Context(), t, nodetest.New(t, cluster.Shape{}))
	e.graph.Advance(1000)
	running := &schedule.Task{Position: 5}
	heap.Push(&e.lightRuns.waiting, running)
	e.lightRuns.take(nil, lightAtOnce, entry.Forever)
	if got := e.progress().Light; got != 4 {
		t.Errorf("while it runs position 5, the host says that it has reached %d", got)
	}
	e.lightRuns.end(running)
	if got := e.progress().Light; got != 1000 {
		t.Errorf("with nothing that it could run, the host says that it has reached %d", got)
	}
}

// Gateways brake a group whose hosts lack the log, and hosts rest the longer the fewer entries they get.
func TestAHostThatRestsWithNothingToDoDoesNotSeemToLag(t *testing.T) {
	if clocktest.Run(t, TestAHostThatRestsWithNothingToDoDoesNotSeemToLag) {
		return
	}
	e := idleEngine(t.Context(), t, nodetest.New(t, cluster.Shape{}))
	e.follower.current.Store(int64(time.Since(started)) + 1)
	e.graph.Advance(100)
	go e.rest(longestRest)
	time.Sleep(longestRest / 2)
	if got := e.progress().Taken; got != entry.Forever {
		t.Errorf("while it rests, it says that it has the log only up to %d", got)
	}
	time.Sleep(2 * quietCycle)
	if got := e.progress().Taken; got != 100 {
		t.Errorf("it has the log up to 100 and wants more, and says %d", got)
	}
}
