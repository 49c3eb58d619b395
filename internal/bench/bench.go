// Package bench loads any Ethereum JSON-RPC endpoint, times it, and checks every answer.
//
// The load is open: a transaction is sent when it is due, whatever became of the others, and its wait
// runs from then until its receipt. One that is refused or never answered is infinitely slow. Afterwards,
// or alongside, the transactions are replayed on the oracle in position order; receipts are compared, then
// the state that they wrote, then the replicas' digests. docs/bench.md is the guide.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/bench/pipe"
	"weft.dev/weft/internal/cluster"
	"weft.dev/weft/internal/verify"
	"weft.dev/weft/internal/workload"
)

// Config describes a run. Start from Defaults.
type Config struct {
	Load      workload.Config
	RPC       []string
	Sockets   int    // to each endpoint
	Sync      bool   // use eth_sendRawTransactionSync even on a node that is not Weft
	FunderKey string // in hex; empty for the last dev account

	Calls    float64       // eth_calls a second
	Window   int           // if not zero, the loop is closed: keep this many in flight and ignore the schedule
	StartAt  time.Time     // zero for as soon as the setup is done
	Patience time.Duration // how long to go on waiting when no receipt comes

	Split string // cold, busiest, token, fee, pool, SplitPoolOnly or a group's number; empty for none
	Event Event
	Watch Watch

	CheckLive   bool // replay during the load, which takes a core
	StateChecks int  // at most about this many values are read back

	Nodes    []cluster.Node // whose metrics to report
	Progress io.Writer
}

// Defaults returns a short and light run.
func Defaults() Config {
	return Config{
		Load:    workload.Config{Workload: "steady", Rate: 1000, Duration: 10 * time.Second, Senders: 100_000, Contracts: 1000},
		Sockets: 4, Patience: time.Minute, StateChecks: 100_000, Progress: io.Discard,
	}
}

type bench struct {
	Config
	node     *endpoint
	oracle   *verify.Oracle
	found    verify.Mismatches
	position uint64 // the last of the setup
}

func (b *bench) sayf(format string, args ...any) { fmt.Fprintf(b.Progress, format+"\n", args...) }

// Run sets a load up, offers it and checks it. Mismatches are in the report, and are no error.
// If the load ran but the check could not finish, there is both a report and an error.
func Run(ctx context.Context, config Config) (*Report, error) {
	if err := config.Load.Check(); err != nil {
		return nil, err
	}
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	node, err := dial(ctx, &config)
	if err != nil {
		return nil, err
	}
	if config.CheckLive && !node.weft {
		return nil, errors.New("only a Weft network's receipts can be checked during the load")
	}
	b := &bench{Config: config, node: node, oracle: verify.New(node.chainID)}

	began := time.Now()
	plan, err := b.plan(ctx)
	if err != nil {
		return nil, err
	}
	b.sayf("setting up %s with seed %d: %d contracts, %d senders", plan.Workload, plan.Seed, plan.Contracts, plan.Senders)
	for _, stage := range plan.Setup {
		if err := b.deploy(ctx, stage); err != nil {
			return nil, fmt.Errorf("setup: %w", err)
		}
	}
	b.sayf("set up in %.1f s", time.Since(began).Seconds())

	report := &Report{Load: plan.Config}
	var by *split
	if b.Split != "" {
		if by, err = b.chooseSplit(ctx, plan); err != nil {
			return nil, err
		}
		report.Split = &Split{By: b.Split, Group: by.group}
		b.sayf("splitting by %s: group %d", b.Split, by.group)
	}
	replay, err := b.load(ctx, plan, by, report)
	if err != nil {
		return nil, err
	}
	err = b.check(ctx, replay, report)
	report.measure(replay.courier.records, b.Event.At+b.Event.For)
	report.Mismatches = b.found
	if report.Watched != nil {
		report.Mismatches.Add(report.Watched.Mismatches)
		err = errors.Join(err, report.Watched.Err())
	}
	return report, err
}

// load offers the load and waits for its answers. It returns the replay, which has yet to finish.
func (b *bench) load(ctx context.Context, plan *workload.Plan, by *split, report *Report) (*replay, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ahead := b.signAhead(ctx, plan.Stream().Next)
	ahead.awaitFull(ctx)
	if !b.StartAt.IsZero() && time.Now().After(b.StartAt) {
		return nil, fmt.Errorf("the setup ended %v after the time to start", time.Since(b.StartAt).Round(time.Millisecond))
	}
	pipe.Sleep(ctx, time.Until(b.StartAt.Add(-time.Second)))
	before := scrapeAll(ctx, b.Nodes)

	watching, err := b.watch(ctx, by)
	if err != nil {
		return nil, err
	}
	defer func() { report.Watched = watching() }()

	expected := plan.Rate*plan.Duration.Seconds() + plan.Attack.Rate*plan.Attack.For.Seconds()
	tasks, taskCtx := errgroup.WithContext(ctx)
	start := time.Now().Add(max(time.Until(b.StartAt), 0)) // on the monotonic clock
	c, err := newCourier(taskCtx, b.node, int(expected+10*math.Sqrt(expected))+100, start)
	if err != nil {
		return nil, err
	}
	defer c.stop()
	c.position = b.position
	report.StartUnix = float64(c.start.UnixMilli()) / 1000
	b.sayf("the load starts at %.3f", report.StartUnix)

	r := b.newReplay(c, plan.Stream().Next)
	r.split = by
	if b.Calls > 0 {
		r.reads = &reads{plan: plan, courier: c}
	}
	if b.CheckLive {
		tasks.Go(r.follow)
	}
	if b.Event.Fault != nil {
		tasks.Go(func() error { return b.stage(taskCtx, c.start, by) })
	}
	tasks.Go(func() error { return b.showProgress(c) })
	tasks.Go(func() error {
		defer c.stop()
		report.Lag = b.offer(c, ahead, r.reads)
		if txs := len(c.records); txs > 0 {
			report.Usage = usageByRole(b.Nodes, before, scrapeAll(ctx, b.Nodes), txs, time.Since(c.start))
		}
		return nil
	})
	err = cmp.Or(tasks.Wait(), ctx.Err())
	report.FellBehind = report.Lag.P99 > lagLimit
	return r, err
}

// offer sends everything, waits for the answers, and returns how late it sent.
func (b *bench) offer(c *courier, ahead *signed, calls *reads) Waits {
	var readers errgroup.Group
	if calls != nil {
		readers.Go(func() error {
			calls.run(b.Calls)
			calls.await(b.Patience)
			return nil
		})
	}
	var lag sample
	for f := range ahead.all() {
		if b.Window > 0 {
			if !c.awaitFewer(b.Window, b.Patience) {
				break
			}
			f.at = time.Since(c.start)
		}
		if !pipe.Sleep(c.ctx, f.at-time.Since(c.start)) || len(c.records) == cap(c.records) {
			break
		}
		lag.add(uint32((time.Since(c.start) - f.at).Microseconds()), false)
		c.send(f)
	}
	c.awaitFewer(1, b.Patience)
	readers.Wait()
	return lag.summary()
}

func (b *bench) showProgress(c *courier) error {
	for second := 1; pipe.Sleep(c.ctx, time.Until(c.start.Add(time.Duration(second)*time.Second))); second++ {
		c.mu.Lock()
		sent, flying, recent := len(c.records), len(c.flying), sample{micros: c.recent}
		c.recent = nil
		c.mu.Unlock()
		waits := recent.summary()
		b.sayf("%4d s  %8d sent  %6d in flight  %6d receipts  p50 %v ms  p99 %v ms", second, sent, flying, waits.Count, waits.P50, waits.P99)
	}
	return nil
}

func (b *bench) check(ctx context.Context, r *replay, report *Report) (err error) {
	c, checked := r.courier, &report.Checked
	b.sayf("checking %d transactions", len(c.records))
	c.mu.Lock()
	report.Resends, report.Errors = c.resends, c.reasons
	c.mu.Unlock()
	// Digests come first: a host gives one only when it has run everything up to the position,
	// so afterwards a transaction without a receipt is known to have no place before it.
	if b.node.weft {
		if checked.Digests, checked.NoDigest, err = verify.CheckDigests(ctx, b.node, c.position, &b.found); err != nil {
			return err
		}
	}
	if err := c.settle(ctx); err != nil {
		return err
	}
	began := time.Now()
	if err := r.finish(ctx); err != nil {
		return err
	}
	if checked.Receipts = r.checked; !b.CheckLive {
		checked.ReplayRate = float64(r.checked) / time.Since(began).Seconds()
	}
	if r.reads != nil {
		waits, failure := r.reads.finish(&b.found)
		if report.Calls = &waits; failure != nil {
			report.Errors["eth_call: "+failure.Error()] = waits.Failed
		}
	}
	// Nobody else uses this load's accounts, so the latest state will do where the last position may be
	// gone: after a long replay, or on a node that keeps no past.
	state := verify.StateCheck{At: b.node.stateAt(r.last), Limit: b.StateChecks, SkipBalances: b.Load.PaysForGas()}
	if !b.node.weft || time.Since(began) > time.Minute && len(c.flying) == 0 {
		state.At = "latest"
	}
	checked.Values, checked.OfValues, err = b.oracle.CheckState(ctx, b.node, state, &b.found)
	return err
}
