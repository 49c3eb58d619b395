package history

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/history/segment"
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
	// A core runs about this many entries in half the time of a block.
	entriesPerCore = 2000
	// Another node has this many shares open at once. One that fails or is this slow gets none for a while.
	sharesPerNode = 4
	shareTimeout  = 2 * time.Second
	shunTime      = 10 * time.Second
)

// A job is an entry whose inputs are all known.
type job struct {
	*entry.Work
	index   int // in its block
	gas     uint64
	outcome *entry.Outcome // without its Output
	record  *segment.Record
}

// end keeps no more of a revert's reason than the record does, since a block's jobs are all in memory together.
func (j *job) end(o *entry.Outcome) {
	j.outcome, j.record = o, segment.RecordOf(j.Work, o)
	o.Output = nil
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

// coresFor returns how many cores a block gets. behind, from 0 to 1, says how much to call on. While
// the writer keeps up it takes no more than the block needs, which disturbs a shared machine least.
func coresFor(entries int, behind float64) int {
	others := runtime.GOMAXPROCS(0) - 1
	return 1 + min(entries/entriesPerCore+int(behind*behind*float64(others)), others)
}

// inParallel calls a function with each index below n, on some cores. It returns the error of the lowest index.
func inParallel(cores, n int, each func(i int) error) error {
	failures := make([]error, cores)
	part := func(core int) {
		for i := n * core / cores; i < n*(core+1)/cores && failures[core] == nil; i++ {
			if err := each(i); err != nil {
				failures[core] = err
			}
		}
	}
	var others sync.WaitGroup
	for core := 1; core < cores; core++ {
		others.Go(func() { part(core) })
	}
	part(0)
	others.Wait()
	return cmp.Or(failures...)
}

// run gives every job its outcome, and then calls ended with it. behind is as for coresFor.
// Calls with the same core never overlap.
func (p *pool) run(ctx context.Context, jobs []*job, behind float64, ended func(core int, j *job)) error {
	shares := sharesOf(jobs)
	delegated := make(chan []*job, len(shares))
	var helpers sync.WaitGroup
	if behind > farBehind { // the others get the first shares, as they take longest over one
		for _, m := range slices.Repeat(p.helpers(), sharesPerNode) {
			first := <-shares
			helpers.Go(func() { p.delegate(ctx, m, first, shares, delegated) })
		}
	}
	cores := coresFor(len(jobs), behind)
	err := p.runHere(ctx, shares, cores, ended)
	for range shares { // which are left only after an error
	}
	helpers.Wait()
	if close(delegated); err != nil {
		return err
	}
	return p.runHere(ctx, delegated, cores, ended)
}

// runHere runs the jobs that have no outcome yet, and ends them all.
func (p *pool) runHere(ctx context.Context, shares chan []*job, cores int, ended func(core int, j *job)) error {
	group, ctx := errgroup.WithContext(ctx)
	for core := range min(cores, len(shares)) {
		runner := p.runner(core)
		group.Go(func() error {
			for share := range shares {
				for _, j := range share {
					if j.outcome == nil {
						outcome, err := runner.Run(ctx, j.Work)
						if err != nil {
							return err
						}
						j.end(outcome)
					}
					ended(core, j)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (p *pool) helpers() []*peers.Member {
	return slices.DeleteFunc(p.network.Others(p.network.History()), func(m *peers.Member) bool {
		until, shunned := p.shunned.Load(m)
		return shunned && time.Now().Before(until.(time.Time))
	})
}

// delegate has another node run a share, and then more. It passes on each share that it takes, though some jobs may get no outcome.
func (p *pool) delegate(ctx context.Context, m *peers.Member, share []*job, more <-chan []*job, taken chan<- []*job) {
	for ; share != nil; share = <-more {
		taken <- share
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
			share[i].end(outcome)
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
