package bench

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/core"

	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/lab/workload"
)

// check replays the loads in turn, and compares the digests and the state that the last one left.
// If the network no longer answers, as after an overload, the receipts of the loads that it carried are still compared.
func (b *bench) check(ctx context.Context, plan *workload.Plan, loads []offered) error {
	last := loads[len(loads)-1]
	state, err := b.askBeforeReplay(ctx, loads)
	if err != nil {
		return errors.Join(err, b.replayWhole(ctx, plan, loads))
	}
	began := time.Now()
	if err := b.replayEach(ctx, plan, loads); err != nil {
		return err
	}
	if state == nil {
		if state, err = b.readState(ctx, last.replay, nil, time.Since(began) > time.Minute); err != nil {
			return err
		}
	}
	checked := &last.report.Checked
	checked.Values, checked.OfValues = b.oracle.Compare(state, &b.found), b.oracle.Values()
	return nil
}

// askBeforeReplay compares the digests and fetches the missing receipts. With Release it also reads the state.
func (b *bench) askBeforeReplay(ctx context.Context, loads []offered) (state *verify.Sample, err error) {
	last := loads[len(loads)-1]
	// Digests come first: a host gives one only when it has run everything up to the position,
	// so afterwards a transaction without a receipt is known to have no place before it.
	if checked := &last.report.Checked; b.node.weft {
		if checked.Digests, checked.NoDigest, err = verify.CheckDigests(ctx, b.node, last.courier.position, &b.found); err != nil {
			return nil, err
		}
	}
	for _, l := range loads {
		if err := l.courier.settle(ctx); err != nil {
			return nil, err
		}
	}
	if b.Release {
		if state, err = b.readState(ctx, last.replay, b.coming.shuffled(), false); err != nil {
			return nil, err
		}
		b.sayf("the network is no longer needed")
	}
	return state, nil
}

// replayWhole is for a run that has failed. It replays the loads that have all their receipts, which only the last may lack.
func (b *bench) replayWhole(ctx context.Context, plan *workload.Plan, loads []offered) error {
	if !loads[len(loads)-1].courier.deliveredAll() {
		loads = loads[:len(loads)-1]
	}
	if len(loads) == 0 || !b.node.sync || ctx.Err() != nil {
		return nil
	}
	b.sayf("the state can't be checked, only the receipts; the network is no longer needed")
	return b.replayEach(ctx, plan, loads)
}

func (b *bench) replayEach(ctx context.Context, plan *workload.Plan, loads []offered) error {
	stream := plan.Stream()
	for i, l := range loads {
		if i > 0 {
			for loads[i-1].next() != nil { // until its drawing has ended
			}
			stream.Continue(l.report.Load.Rate)
			l.block = loads[i-1].block
		}
		if !b.CheckLive {
			l.next = drawAhead(ctx, stream.Next)
		}
		if err := b.replayRest(ctx, l.replay, &l.report.Checked); err != nil {
			return err
		}
	}
	return nil
}

// replayRest compares the receipts and calls of one load.
func (b *bench) replayRest(ctx context.Context, r *replay, checked *Checked) error {
	began, live, all := time.Now(), int(r.checked.Load()), len(r.courier.records)
	b.sayf("checking the last %d of %d transactions", all-live, all)
	replaying, done := context.WithCancel(ctx)
	var progress sync.WaitGroup
	progress.Go(func() {
		for wait.For(replaying, 10*time.Second) {
			b.sayf("%d checked, of which %d wrong", r.checked.Load(), r.wrong.Load())
		}
	})
	err := r.finish(ctx)
	done()
	if progress.Wait(); err != nil {
		return err
	}
	checked.Receipts, checked.Live, checked.RanTwice = int(r.checked.Load()), live, r.repeated
	checked.ReplayRate = float64(checked.Receipts-live) / time.Since(began).Seconds()
	if r.reads != nil {
		checked.Calls = r.reads.compare(&b.found)
	}
	_, checked.MemoryMiB = ownUsage()
	return nil
}

func (b *bench) readState(ctx context.Context, r *replay, coming []core.Message, late bool) (*verify.Sample, error) {
	// Nobody else uses this load's accounts, so the latest state will do where the last position may be
	// gone: after a long replay, or on a node that keeps no past.
	check := verify.StateCheck{At: b.node.stateAt(r.courier.position), Limit: b.StateChecks, SkipBalances: b.Load.PaysForGas()}
	if !b.node.weft || late && len(r.courier.flying) == 0 {
		check.At = "latest"
	}
	state := b.oracle.Sample(check, coming, r.block)
	return state, state.Read(ctx, b.node)
}
