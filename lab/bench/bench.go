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
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/internal/platform/sockets"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/lab/bench/pipe"
	"weft.dev/weft/lab/workload"
)

// Config describes a run. Start from Defaults.
type Config struct {
	Load    workload.Config
	RPC     []string
	Sockets int // to each endpoint
	// Balance chooses each transaction's gateway. The default is the hardest for the network: a slow gateway keeps its share, and each sender's nonces are spread over all.
	Balance pipe.Balance
	// Network, if set, carries those sockets in place of TCP. Other generators can't share it.
	Network sockets.Network
	// Sync uses eth_sendRawTransactionSync even on a node that is not Weft, and so times the receipt itself. The difference was not measured.
	// It is off because not every node has the method. Turn it on to compare waits with one that has. The journal has no entry on it.
	Sync bool
	// BlockReceipts fetches another node's receipts a block at a time, after the load. A check of go-ethereum's large blocks is then several
	// times quicker. It is off because anvil is much slower that way. Turn it on for go-ethereum. See journal/checking-sixty-million.md.
	BlockReceipts bool
	FunderKey     string // in hex; empty for the last dev account

	AfterSetup func(context.Context) error // if set, it runs between the setup and the load

	Calls    float64       // eth_calls a second
	Window   int           // if not zero, the loop is closed: keep this many in flight and ignore the schedule
	StartAt  time.Time     // zero for as soon as the setup is done
	Patience time.Duration // how long to go on waiting when no receipt comes
	// ResendRate, if not zero, slows the resends of refused transactions to about so many a second in all.
	ResendRate int
	// ResendAfter, if not zero, is the clients' time-out: a request with no answer by then is given up, and sent again.
	// It shows what impatient clients do to an overload. It is off because resends add load that the rate does not name: up to 280,000 a second
	// at 50,000 tx/s. Set it to measure an overload. See journal/measuring-overload.md.
	ResendAfter time.Duration
	// GiveUpPast, if not zero, ends the load early once its p99 is sure to be longer. What was sent is still checked.
	GiveUpPast time.Duration
	// LastRatePast, if not zero, leaves out the further rates once a load's median wait has been longer.
	LastRatePast time.Duration
	Generators   Generators

	Subscribers Subscribers

	Split  string  // cold, busiest, one of the plan's Landmarks, SplitPoolOnly or a group's number; empty for none
	Events []Event // in order of time
	Watch  Watch

	// CheckLive replays during the load, on half the cores, so that the verdict comes sooner; how much was not measured. It is off because it
	// disturbs the load: even with the replay at idle priority, the generator sent late by 7 and 33 ms at p99, against 3 to 4.
	// Use it with cores to spare. See journal/load-generator.md.
	CheckLive bool
	// Release is done with the network before the replay, which ran at 20,000 to 71,000 tx/s, so that machines can be given back that much sooner.
	// It is off because the run then ends without weft verify. Use it on rented machines. See journal/load-generator.md.
	Release     bool
	MeasureR    bool // which takes a few seconds
	StateChecks int  // at most about this many values are read back

	Nodes    []cluster.Node // whose metrics to report
	Progress io.Writer
	Loaded   func(*Report) // if set, it gets what is known before the check: all but Split, Checked and Mismatches
}

func (c *Config) network() sockets.Network { return cmp.Or(c.Network, sockets.TCP) }

// Defaults returns a short and light run.
func Defaults() Config {
	return Config{
		Load:    workload.Config{Workload: "steady", Rate: 1000, Duration: 10 * time.Second, Senders: 100_000, Contracts: 1000, OldSlots: 1_000_000},
		Sockets: 4, Balance: pipe.InTurn, Patience: time.Minute, StateChecks: 100_000, MeasureR: true, Progress: io.Discard,
		Subscribers: Subscribers{Matching: 0.1, PerSocket: 10},
	}
}

// leastSleep lets what is due at a high rate leave in a few writes. The waits include it.
const leastSleep = 300 * time.Microsecond

// sleepFor returns how long to sleep for something that is due in so long.
func sleepFor(early time.Duration) time.Duration {
	if early <= 0 {
		return 0
	}
	return max(early, leastSleep)
}

// mostAtOnce bounds the transactions that a generator which is behind hands to its courier together.
const mostAtOnce = 256

type bench struct {
	Config
	node     *endpoint
	oracle   *verify.Oracle
	guesser  *workload.Guesser
	found    verify.Mismatches
	position uint64  // the last before the present load
	coming   sampler // some of the loads' transactions, if the state is to be read before they are replayed
}

func (b *bench) sayf(format string, args ...any) { fmt.Fprintf(b.Progress, format+"\n", args...) }

// validate says what is wrong with a configuration that is to be run at these rates, if anything.
func (c *Config) validate(rates []float64) error {
	s := c.Subscribers
	hasEvent := c.Split != "" || len(c.Events) > 0 || c.Load.Attack.Kind != "" || c.Watch.Host != "" || !c.StartAt.IsZero()
	switch {
	case len(rates) == 0 || slices.Min(rates) <= 0:
		return errors.New("rates must be above zero")
	case len(rates) > 1 && (hasEvent || c.Load.ThenFor > 0 || c.CheckLive):
		return errors.New("several rates do not go with a split, an event, a watch, a time to start, a second phase or a live check")
	case s.Count < 0 || s.Count > 0 && (s.Matching < 0 || s.Matching > 1 || s.PerSocket < 1):
		return errors.New("subscribers need a count that is not negative, a matching share from 0 to 1, and at least one to a socket")
	case !slices.Contains([]pipe.Balance{"", pipe.InTurn, pipe.LeastOutstanding, pipe.BySender}, c.Balance):
		return fmt.Errorf("the balance must be %s, %s or %s", pipe.InTurn, pipe.LeastOutstanding, pipe.BySender)
	case c.ResendAfter != 0 && c.ResendAfter < time.Millisecond:
		return errors.New("the time after which to resend must be at least a millisecond")
	case c.Window > 0 && c.Load.ThenFor > 0:
		return errors.New("a closed loop ignores the schedule, so its rate can't change")
	case c.Release && c.Split != "" && c.Split != SplitPoolOnly:
		return errors.New("a split by group asks the network during the replay, so it cannot be released")
	case c.Generators.Count > 1 && (c.Split != "" || c.CheckLive || c.Window > 0):
		return errors.New("a split, a live check and a closed loop each need the whole load in one generator")
	}
	return nil
}

// Run sets a load up, offers it and checks it. Mismatches are in the report, and are no error.
// If the load ran but the check could not finish, there is both a report and an error.
func Run(ctx context.Context, config Config) (*Report, error) {
	reports, err := RunRates(ctx, config, config.Load.Rate)
	if len(reports) == 0 {
		return nil, err
	}
	return reports[0], err
}

// RunRates is like Run, but follows one setup with a load at each rate, and checks them all at the end. Each load begins when the
// one before has all its answers. If that does not happen, the further rates are left out.
// Every report has the Mismatches of the whole run, since a wrong value in the final state may come from any of its loads.
func RunRates(ctx context.Context, config Config, rates ...float64) ([]*Report, error) {
	if err := config.validate(rates); err != nil {
		return nil, err
	}
	config.Load.Rate = rates[0]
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
	b.oracle.LimitCode(256 << 20)
	b.oracle.SetBlockHashes(verify.ServedHashes(ctx, node))

	began := time.Now()
	plan, err := b.plan(ctx)
	if err != nil {
		return nil, err
	}
	others, err := b.recruit(ctx, plan.Config, false) // they get ready during the setup
	if err != nil {
		return nil, err
	}
	b.sayf("setting up %s with seed %d: %d contracts, %d senders", plan.Workload, plan.Seed, plan.Contracts, plan.Senders)
	if plan.Held != nil {
		b.oracle.SetOpeningSlots(plan.Held.Slot)
	}
	b.guesser = plan.Guesser(b.oracle)
	for _, stage := range plan.Setup {
		if err := b.deploy(ctx, stage); err != nil {
			return nil, fmt.Errorf("setup: %w", err)
		}
		b.sayf("%6.1f s  %d transactions done", time.Since(began).Seconds(), len(stage))
	}
	b.sayf("set up in %.1f s", time.Since(began).Seconds())
	if err := b.afterSetup(ctx); err != nil {
		return nil, err
	}

	var by *split
	if b.Split != "" {
		if by, err = b.chooseSplit(ctx, plan); err != nil {
			return nil, err
		}
		b.sayf("splitting by %s: group %d", b.Split, by.group)
	}
	trace := b.oracle.StartTrace()
	loads, failure := b.loadEach(ctx, plan, rates, others, by)
	if len(loads) == 0 {
		return nil, failure
	}
	if failure == nil {
		failure = b.check(ctx, plan, loads)
	} else { // the state may have transactions of which nothing is known
		failure = errors.Join(failure, b.replayWhole(ctx, plan, loads))
	}
	var yardstick *verify.Yardstick
	if b.MeasureR && failure == nil && loads[0].report.Checked.Receipts > 0 {
		if yardstick, err = trace.Measure(); err != nil {
			b.sayf("R could not be measured: %v", err)
		}
	}
	var reports []*Report
	for _, l := range loads {
		report := l.report
		if failure == nil {
			report.Parts, report.Bursts = waitsByPart(l.courier.records, plan.Workload), waitsOfBursts(l.courier.records)
		}
		if by != nil {
			report.Split = &Split{By: b.Split, Group: by.group}
		}
		report.measure(l.courier.records, b.Events)
		report.Yardstick, report.Mismatches = yardstick, b.found
		if report.Watched != nil {
			report.Mismatches.Add(report.Watched.Mismatches)
			failure = errors.Join(failure, report.Watched.Err())
		}
		reports = append(reports, report)
	}
	return reports, failure
}

// offered is a load that has ended. Its replay has yet to finish, and its report has nothing that follows from the records.
type offered struct {
	*replay
	report *Report
}

// loadEach offers a load at each rate. The others have been recruited for the first. With an error it returns the loads before it.
func (b *bench) loadEach(ctx context.Context, plan *workload.Plan, rates []float64, joined others, by *split) (loads []offered, err error) {
	stream, load := plan.Stream(), plan.Config
	for i, rate := range rates {
		b.Load.Rate, load.Rate = rate, rate
		if i > 0 {
			stream.Continue(rate)
			if joined, err = b.recruit(ctx, load, true); err != nil {
				return loads, err
			}
		}
		report := &Report{Load: load, Window: b.Window, Balance: b.Balance, ResendAfter: b.ResendAfter, CallRate: b.Calls}
		r, err := b.load(ctx, plan, stream.Next, joined, by, report)
		if err != nil {
			return loads, err
		}
		loads, b.position = append(loads, offered{r, report}), r.courier.position

		early := *report
		early.measure(r.courier.records, b.Events)
		if b.Loaded != nil {
			b.Loaded(&early)
		}
		overloaded := b.LastRatePast > 0 && early.Waits.P50 > millis(b.LastRatePast)
		if i+1 < len(rates) && (overloaded || !r.courier.deliveredAll()) {
			b.sayf("the network did not keep up, so the further rates are left out")
			break
		}
	}
	return loads, nil
}

// load offers one load and waits for its answers. It returns the replay, which has yet to finish.
func (b *bench) load(ctx context.Context, plan *workload.Plan, next draw, others others, by *split, report *Report) (_ *replay, err error) {
	signing, cancel := context.WithCancel(ctx)
	defer cancel()
	if b.Release {
		next = b.coming.from(next, float64(b.StateChecks)/2/b.expected())
	}
	ahead := b.signAhead(signing, share{0, b.Generators.Count}.of(next))
	calls := newReads(plan, b.Calls/float64(max(b.Generators.Count, 1)))
	ahead.awaitFull(ctx)
	if err := others.awaitReady(); err != nil {
		return nil, err
	}
	var listening *audience
	if b.Subscribers.Count > 0 {
		if listening, err = b.subscribe(ctx, plan); err != nil {
			return nil, err
		}
		defer listening.hangUp()
	}
	if !b.StartAt.IsZero() && time.Now().After(b.StartAt) {
		return nil, fmt.Errorf("the setup ended %v after the time to start", time.Since(b.StartAt).Round(time.Millisecond))
	}
	wait.For(ctx, time.Until(b.StartAt.Add(-time.Second)))
	meter := newMeter(ctx, b.Nodes)

	watching, err := b.watch(ctx, by)
	if err != nil {
		return nil, err
	}
	defer func() { report.Watched = watching() }()

	start, err := others.start(b.StartAt, b.position)
	if err != nil {
		return nil, err
	}
	tasks, taskCtx := errgroup.WithContext(ctx)
	c, err := b.loadCourier(taskCtx, start)
	if err != nil {
		return nil, err
	}
	defer c.stop()
	c.position, c.audience = b.position, listening
	report.StartUnix = float64(c.start.UnixMilli()) / 1000
	b.sayf("the load starts at %.3f", report.StartUnix)

	r := b.newReplay(c, nil)
	r.split, r.reads = by, calls
	if b.CheckLive {
		r.next = drawAhead(ctx, plan.Stream().Next)
		tasks.Go(func() error { return r.follow(ctx) })
	}
	for _, e := range b.Events {
		if e.Fault != nil {
			tasks.Go(func() error { return b.stage(taskCtx, e, c, by) })
		}
	}
	tasks.Go(func() error {
		b.showProgress(c, &r.checked)
		return nil
	})
	tasks.Go(func() error { return meter.watch(c.ctx, c.start, plan.Length()) })
	tasks.Go(func() error {
		defer c.stop()
		report.Lag = b.offer(c, ahead, r.reads)
		return nil
	})
	if err := cmp.Or(tasks.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	meter.stop(ctx)
	if err := others.collect(c, r.reads, report); err != nil {
		return nil, err
	}
	report.GaveUp = c.gaveUp.Load()
	meter.report(max(len(c.records), 1), max(c.sent, 1), report)
	if listening != nil {
		report.Heard = listening.check(ctx, c, b.Patience, &b.found)
	}
	report.FellBehind = report.Lag.P99 > lagLimit
	c.mu.Lock()
	report.Resends, report.ResendLag, report.Errors = c.resends, millis(c.longestSweep), maps.Clone(c.reasons)
	c.mu.Unlock()
	if r.reads != nil {
		waits, failure := r.reads.waits()
		if report.Calls = &waits; failure != "" {
			report.Errors["eth_call: "+failure] = waits.Failed
		}
	}
	return r, nil
}

// expected is the mean number of transactions in the load.
func (b *bench) expected() float64 {
	load := &b.Load
	return load.Rate*load.Duration.Seconds() + load.ThenRate*load.ThenFor.Seconds() + load.Attack.Rate*load.Attack.For.Seconds()
}

// most is more than the load will have: it allows for chance, and for bursts.
func (b *bench) most() int { return int(b.expected()+10*math.Sqrt(b.expected())) + 4096 }

func (b *bench) loadCourier(ctx context.Context, start time.Time) (*courier, error) {
	c, err := newCourier(ctx, b.node, b.most(), start, b.ResendAfter)
	c.resendRate = b.ResendRate
	return c, err
}

// offer sends everything, waits for the answers, and returns how late it sent.
func (b *bench) offer(c *courier, ahead *signed, calls *reads) Waits {
	var readers errgroup.Group
	if calls != nil {
		readers.Go(func() error {
			calls.run(c)
			calls.await(c.ctx, b.Patience)
			return nil
		})
	}
	var due []*flight
	sendDue := func() {
		c.send(due...)
		now := time.Since(c.start)
		for _, f := range due {
			c.lag.add(uint32((now - f.at).Microseconds()), false)
		}
		due = due[:0]
	}
	for f := range ahead.all() {
		if b.Window > 0 || len(due) == mostAtOnce || f.at > time.Since(c.start) {
			sendDue()
		}
		if b.Window > 0 {
			if !c.awaitFewer(b.Window, b.Patience) {
				break
			}
			f.at = time.Since(c.start)
		}
		if !wait.For(c.ctx, sleepFor(f.at-time.Since(c.start))) || f.index >= cap(c.records) || c.gaveUp.Load() {
			break
		}
		due = append(due, f)
	}
	sendDue()
	c.awaitFewer(1, b.Patience)
	readers.Wait()
	return c.lag.summary()
}

// showProgress prints a line each second until the courier stops, and has it give up if need be.
func (b *bench) showProgress(c *courier, checked *atomic.Int64) {
	late := 0 // of those that have their receipts
	for second := 1; wait.For(c.ctx, time.Until(c.start.Add(time.Duration(second)*time.Second))); second++ {
		c.mu.Lock()
		sent, flying, recent := c.sent, len(c.flying), sample{micros: c.recent}
		c.recent = nil
		c.mu.Unlock()
		waits := recent.summary()
		b.sayf("%4d s  %8d sent  %6d in flight  %6d receipts  p50 %v ms  p99 %v ms  %d checked",
			second, sent, flying, waits.Count, waits.P50, waits.P99, checked.Load())
		if b.GiveUpPast > 0 && !c.gaveUp.Load() && time.Since(c.start) < b.Load.Length() {
			late += recent.longerThan(b.GiveUpPast)
			c.gaveUp.Store(late+c.overdue(b.GiveUpPast) > b.most()/100)
		}
	}
}
