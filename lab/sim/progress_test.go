package sim

import (
	"fmt"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/entry"
)

// The seeds demand that all ends once the load has. These tests demand it while the load goes on.

// callKnot appends a call of the first knot, which leaves a word of its answer at the start of memory.
func callKnot(p *program.Program, method string, args ...any) *program.Program {
	data := theCast().knot.Call(method, args...)
	return p.Mstore(data, 0).Call(nil, theCast().knots[0], 0, 0, len(data), 0, 32).Op(vm.POP)
}

// creation runs code as a constructor, which deploys nothing.
func creation(p *program.Program) kind {
	return func(tx *types.LegacyTx) { tx.To, tx.Data, tx.Gas = nil, p.Bytes(), 16_000_000 }
}

// planDemand sends a new sender's transaction, and demands its receipt within a time.
func (c *clients) planDemand(at, within time.Duration, client string, call kind) {
	s := c.newSender(client)
	s.patience = within
	tx := c.mix.sign(s.account, 0, call)
	c.at(at, func() {
		if sub := c.submit(s, tx); sub == nil || sub.outcome == nil || sub.outcome.Verdict == entry.Void {
			failf("%v of %s has no receipt after %v, while the load goes on", tx.Hash, client, within)
		}
	})
}

// planMints has another client mint on the second knot, often enough to make that hot. Each mint must have its receipt within a second.
func (c *clients) planMints(until time.Duration) {
	mint := func(tx *types.LegacyTx) { tx.To, tx.Data = &theCast().knots[1], theCast().knot.Call("stamp") }
	for at := time.Duration(0); at < until; at += 250 * ms {
		c.planDemand(at, time.Second, "minter", mint)
		c.planDemand(at, time.Second, "minter", mint)
	}
}

// Heavy calls that are never void keep changing a digest. One long call reads a balance that follows that, and the block.
func TestSavedTransactionEndsWhileHeavyCallsMoveItsKeys(t *testing.T) {
	t.Parallel()
	const lasts = 12 * time.Second
	reservations := 0
	for seed := uint64(1); seed <= 3; seed++ {
		w := scripted(seed, healthy)
		w.shards, w.cores, w.gasTime, w.waiting = 1, 4, 5*time.Nanosecond, 100_000
		w.script = func() {
			stir := callKnot(callKnot(program.New(), "toil", big.NewInt(1_600_000), false), "stir", big.NewInt(1))
			chase := callKnot(callKnot(program.New(), "toil", big.NewInt(12_000_000), false), "digest").Op(vm.PUSH0, vm.MLOAD, vm.NUMBER, vm.ADD, vm.BALANCE)
			w.clients.planSteady(0, lasts, 30*ms, creation(stir))
			w.clients.planDemand(time.Second, lasts-time.Second, "chaser", creation(chase))
			w.clients.planMints(lasts)
		}
		report := w.run()
		if report.Err != nil {
			t.Errorf("seed %d: %v", seed, report.Err)
		}
		reservations += report.Marks["lane reserves a transaction's keys"]
	}
	if reservations == 0 {
		t.Error("no seed reached a reservation")
	}
}

// A burst of calls that read the block's number, beside a trickle of them. The lighter ones go to the lane, and those that outlast a block do not.
func TestBurstThatReadsTheBlockEndsWhileTheLoadGoesOn(t *testing.T) {
	t.Parallel()
	const lasts = 15 * time.Second
	for name, c := range map[string]struct {
		calls int
		gas   int64
		hot   bool
	}{"in the lane": {150, 1_300_000, true}, "at the gateways": {30, 7_000_000, false}} {
		for seed := uint64(1); seed <= 2; seed++ {
			t.Run(fmt.Sprint(name, ", seed ", seed), func(t *testing.T) {
				t.Parallel()
				w := scripted(seed, healthy)
				w.shards, w.cores, w.gasTime, w.waiting = 1, 6, 20*time.Nanosecond, 100_000
				w.script = func() {
					code := callKnot(program.New(), "toil", big.NewInt(c.gas), false).Op(vm.NUMBER)
					if c.hot {
						callKnot(code, "stir", big.NewInt(1))
					}
					w.clients.planSteady(0, lasts, 500*ms, creation(code))
					for i := range c.calls {
						w.clients.planDemand(time.Second, lasts-time.Second, fmt.Sprint("burst-", i%4), creation(code))
					}
					w.clients.planMints(lasts)
				}
				if err := w.run().Err; err != nil {
					t.Fatal(err)
				}
			})
		}
	}
}

// Steady calls change a digest in all four loops, and a hold stops only one of those. One call reads a balance that follows the digest.
func TestSavedTransactionEndsWhileOtherLoopsMoveItsKeys(t *testing.T) {
	t.Parallel()
	const lasts = 4 * time.Second
	marks := map[string]int{"lane reserves a transaction's keys": 0, "pool skips the lane": 0}
	for seed := uint64(1); seed <= 2; seed++ {
		w := scripted(seed, healthy)
		w.shards, w.cores, w.gasTime, w.waiting, w.laneLoops, w.penalty = 1, 4, 5*time.Nanosecond, 100_000, 4, 4
		w.script = func() {
			chase := callKnot(callKnot(program.New(), "toil", big.NewInt(8_000_000), false), "digest").Op(vm.PUSH0, vm.MLOAD, vm.BALANCE)
			w.clients.planSteady(0, lasts, 2*ms, func(tx *types.LegacyTx) {
				tx.To, tx.Data = &theCast().knots[0], theCast().knot.Call("stir", big.NewInt(1))
			})
			w.clients.planDemand(300*ms, lasts-300*ms, "chaser", creation(chase))
		}
		report := w.run()
		if report.Err != nil {
			t.Errorf("seed %d: %v", seed, report.Err)
		}
		for mark := range marks {
			marks[mark] += report.Marks[mark]
		}
	}
	for mark, count := range marks {
		if count == 0 {
			t.Errorf("in no seed the %s", mark)
		}
	}
}
