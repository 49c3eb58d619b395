package history

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

const (
	// A share is what one core takes at a time: this many entries, or fewer if they use this much gas.
	shareEntries = 32
	shareGas     = 10_000_000
	farBehind    = 0.75
	// Another node has this many shares open at once. One that fails or is this slow gets none for a while.
	sharesPerNode = 4
	shareTimeout  = 2 * time.Second
	shunTime      = 10 * time.Second
)

// A job is an entry whose inputs are all known.
type job struct {
	*entry.Work
	gas     uint64
	outcome *entry.Outcome
}

// A pool runs independent entries on this machine's cores and, when the writer is far behind,
// on the other history nodes too. So more nodes can keep up with more gas than one machine could run.
type pool struct {
	chainID uint64
	library *Library
	network *peers.Network
	metrics *metrics
	runners []*Runner
	shunned sync.Map // of *peers.Member, until when
}

func (p *pool) runner(i int) *Runner {
	for len(p.runners) <= i {
		p.runners = append(p.runners, NewRunner(p.chainID, p.library))
	}
	return p.runners[i]
}

func sharesOf(jobs []*job) chan []*job {
	shares := make(chan []*job, len(jobs))
	for len(jobs) > 0 {
		n, gas := 0, uint64(0)
		for ; n < min(len(jobs), shareEntries) && gas < shareGas; n++ {
			gas += jobs[n].gas
		}
		shares <- jobs[:n]
		jobs = jobs[n:]
	}
	close(shares)
	return shares
}

// run gives every job its outcome. behind, from 0 to 1, says how much to call on. While the
// writer keeps up it takes one core, which disturbs a shared machine least.
func (p *pool) run(ctx context.Context, jobs []*job, behind float64) error {
	shares := sharesOf(jobs)
	group, running := errgroup.WithContext(ctx)
	if behind > farBehind { // the others get the first shares, as they take longest over one
		for _, m := range slices.Repeat(p.helpers(), sharesPerNode) {
			first := <-shares
			group.Go(func() error { p.delegate(running, m, first, shares); return nil })
		}
	}
	for i := range min(1+int(behind*behind*float64(runtime.GOMAXPROCS(0)-1)), len(shares)) {
		runner := p.runner(i)
		group.Go(func() error {
			for share := range shares {
				if err := runAll(running, runner, share); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if left := slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool { return j.outcome != nil }); len(left) > 0 {
		return p.run(ctx, left, min(behind, farBehind))
	}
	return nil
}

func runAll(ctx context.Context, runner *Runner, jobs []*job) (err error) {
	for i := 0; i < len(jobs) && err == nil; i++ {
		jobs[i].outcome, err = runner.Run(ctx, jobs[i].Work)
	}
	return err
}

func (p *pool) helpers() []*peers.Member {
	return slices.DeleteFunc(p.network.Others(p.network.History()), func(m *peers.Member) bool {
		until, shunned := p.shunned.Load(m)
		return shunned && time.Now().Before(until.(time.Time))
	})
}

// delegate has another node run a share, and then more. It may leave some jobs without an outcome.
func (p *pool) delegate(ctx context.Context, m *peers.Member, share []*job, more <-chan []*job) {
	for ; share != nil; share = <-more {
		request := &protocol.RunRequest{}
		for _, j := range share {
			request.Runs = append(request.Runs, protocol.Run{Entry: j.Entry, Inputs: j.Inputs, Doomed: j.Doomed})
		}
		call, cancel := context.WithTimeout(ctx, shareTimeout)
		reply, err := protocol.RunEntries.Call(call, m.Peer, request)
		if cancel(); err != nil {
			p.shunned.Store(m, time.Now().Add(shunTime))
			return
		}
		for i, outcome := range reply.Outcomes {
			share[i].outcome = outcome
		}
		p.metrics.delegated.Add(float64(len(reply.Outcomes)))
	}
}

// helper returns the handler of RunEntries.
func helper(chainID uint64, library *Library) handler[protocol.RunRequest, protocol.RunReply] {
	runners := sync.Pool{New: func() any { return NewRunner(chainID, library) }}
	return func(ctx context.Context, request *protocol.RunRequest) (*protocol.RunReply, error) {
		runner := runners.Get().(*Runner)
		defer runners.Put(runner)
		reply, size := &protocol.RunReply{}, 0
		for _, run := range request.Runs {
			if run.Entry == nil || len(run.Inputs) != len(run.Entry.Claims) {
				return nil, rpc.Errorf(rpc.Invalid, "an entry needs an input for each claim")
			}
			outcome, err := runner.Run(ctx, &entry.Work{Entry: run.Entry, Inputs: run.Inputs, Doomed: run.Doomed})
			if err != nil {
				return nil, err
			}
			outcome.Inputs, outcome.Outputs = nil, nil
			if reply.Outcomes, size = append(reply.Outcomes, outcome), size+outcome.Msgsize(); size > limits.PageBytes {
				break
			}
		}
		return reply, nil
	}
}
