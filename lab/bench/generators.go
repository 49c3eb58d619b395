package bench

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/lab/bench/pipe"
	"weft.dev/weft/lab/workload"
)

// Generators spreads one load over several machines.
//
// Each generator draws the whole load, and signs, sends and times the transactions of its share of the senders. Each makes an equal share of the calls.
// The first one sets the load up, says when to start, collects the others' records and checks them all.
// Every wait is measured on one machine's clock, so the clocks need not agree.
type Generators struct {
	Listener net.Listener // where the others Join
	Count    int          // this one included; zero or one for no others
}

// The first generator and another exchange these, in this order, on a connection for each run.
type (
	assignment struct {
		Load        workload.Config
		Share       share
		Patience    time.Duration
		ResendRate  int
		ResendAfter time.Duration
		GiveUpPast  time.Duration
		Calls       float64 // this generator's
		Continues   bool    // the last load, at another rate
		Balance     pipe.Balance
	}
	readiness struct{ Error string }
	signal    struct {
		StartIn  time.Duration
		Position uint64 // the last before the load
	}
	// A delivery has some of the records or some of the calls. The last has neither, and the totals.
	delivery struct {
		Records      []sharedRecord
		Calls        []read
		CallFailure  string
		Stolen       float64
		Lag          Waits
		Resends      int
		LongestSweep time.Duration
		Reasons      map[string]int
		GaveUp       bool
	}
)

type sharedRecord struct {
	Answer
	Index, Previous                        int32
	At                                     time.Duration
	WaitMicros                             uint32
	Blamed                                 uint16
	Confirmed, HasReceipt, Refused, Attack bool
	Hash                                   *common.Hash // if its receipt is still to be fetched
}

const (
	// joinPatience is how long generators wait for one another to be started.
	joinPatience = 5 * time.Minute
	// startNotice lets the signal reach every generator before the load starts.
	startNotice   = 500 * time.Millisecond
	recordsAtOnce = 4096
)

// A share is one generator's part of the senders. The zero value is all of them.
type share struct{ Index, Of int }

func (s share) of(next draw) draw {
	return func() *workload.Drawn {
		d := next()
		for s.Of > 1 && d != nil && int(binary.BigEndian.Uint16(d.From.Address[:]))%s.Of != s.Index {
			d = next()
		}
		return d
	}
}

// A link is the connection to another generator. It lasts as long as its context.
type link struct {
	*gob.Encoder
	*gob.Decoder
	name string
}

func newLink(ctx context.Context, conn net.Conn) *link {
	context.AfterFunc(ctx, func() { conn.Close() })
	return &link{gob.NewEncoder(conn), gob.NewDecoder(conn), "the generator at " + conn.RemoteAddr().String()}
}

// others are the generators that have joined the first.
type others []*link

// each does something with all of them at once.
func (o others) each(do func(*link) error) error {
	var all errgroup.Group
	for _, l := range o {
		all.Go(func() error {
			if err := do(l); err != nil {
				return fmt.Errorf("%s: %w", l.name, err)
			}
			return nil
		})
	}
	return all.Wait()
}

// recruit waits for the other generators, and gives each its share to prepare.
func (b *bench) recruit(ctx context.Context, load workload.Config, continues bool) (joined others, err error) {
	g := b.Generators
	if g.Count < 2 {
		return nil, nil
	}
	b.sayf("waiting for %d more generators at %v", g.Count-1, g.Listener.Addr())
	waiting, cancel := context.WithTimeout(ctx, joinPatience)
	defer cancel()
	defer context.AfterFunc(waiting, func() { g.Listener.Close() })()
	for i := 1; i < g.Count; i++ {
		conn, err := g.Listener.Accept()
		if err != nil {
			return nil, fmt.Errorf("only %d of %d generators have come: %w", i, g.Count, err)
		}
		joined = append(joined, newLink(ctx, conn))
		a := assignment{load, share{i, g.Count}, b.Patience, b.ResendRate, b.ResendAfter, b.GiveUpPast, b.Calls / float64(g.Count), continues, b.Balance}
		if err := joined[i-1].Encode(a); err != nil {
			return nil, err
		}
	}
	return joined, nil
}

func (o others) awaitReady() error {
	return o.each(func(l *link) error {
		var r readiness
		if err := l.Decode(&r); err != nil || r.Error == "" {
			return err
		}
		return errors.New(r.Error)
	})
}

// start tells the others to start at a time, or as soon as they all can, and returns when that is.
func (o others) start(at time.Time, position uint64) (time.Time, error) {
	if len(o) > 0 && time.Until(at) < startNotice {
		at = time.Now().Add(startNotice)
	}
	return at, o.each(func(l *link) error { return l.Encode(signal{time.Until(at), position}) })
}

// collect adds the others' records and calls to those of a courier that has stopped.
func (o others) collect(c *courier, calls *reads, report *Report) error {
	if calls != nil && len(o) > 0 {
		defer calls.sort()
	}
	return o.each(func(l *link) error {
		for {
			var d delivery
			if err := l.Decode(&d); err != nil {
				return err
			}
			if calls != nil {
				calls.absorb(d.Calls, d.CallFailure)
			}
			if err := c.absorb(&d, report); err != nil || len(d.Records)+len(d.Calls) == 0 {
				return err
			}
		}
	})
}

func (c *courier) absorb(d *delivery, report *Report) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if report.Own.Stolen = max(report.Own.Stolen, d.Stolen); d.Lag.P99 > report.Lag.P99 {
		report.Lag = d.Lag
	}
	for _, r := range d.Records {
		index := int(r.Index)
		if index < 0 || index >= cap(c.records) || r.Previous >= r.Index {
			return fmt.Errorf("this load has no transaction %d", index)
		}
		c.put(index, record{
			Answer: r.Answer, at: r.At, waitMicros: r.WaitMicros, previous: r.Previous, blamed: r.Blamed,
			confirmed: r.Confirmed, hasReceipt: r.HasReceipt, refused: r.Refused, attack: r.Attack,
		})
		c.position = max(c.position, r.Position)
		if r.Hash != nil && r.Confirmed {
			c.owed = append(c.owed, &flight{index: index, hash: *r.Hash})
		} else if r.Hash != nil {
			c.flying[index] = &flight{index: index, hash: *r.Hash}
		}
	}
	c.resends += d.Resends
	c.longestSweep = max(c.longestSweep, d.LongestSweep)
	for reason, n := range d.Reasons {
		c.reasons[reason] += n
	}
	if d.GaveUp {
		c.gaveUp.Store(true)
	}
	return nil
}

// deliver sends the calls, if any, and the records of a courier that has stopped to the first generator. It completes the last delivery.
func (c *courier) deliver(to *link, calls *reads, last delivery) error {
	if calls != nil {
		last.CallFailure = calls.failure
		for some := range slices.Chunk(calls.calls, recordsAtOnce) {
			if err := to.Encode(delivery{Calls: some}); err != nil {
				return err
			}
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	hashes := map[int]*common.Hash{}
	for _, f := range slices.AppendSeq(c.owed, maps.Values(c.flying)) {
		hashes[f.index] = &f.hash
	}
	var records []sharedRecord
	for i, r := range c.records {
		if r.own {
			records = append(records, sharedRecord{
				r.Answer, int32(i), r.previous, r.at, r.waitMicros, r.blamed, r.confirmed, r.hasReceipt, r.refused, r.attack, hashes[i],
			})
		}
		if len(records) == recordsAtOnce || len(records) > 0 && i == len(c.records)-1 {
			if err := to.Encode(delivery{Records: records}); err != nil {
				return err
			}
			records = records[:0]
		}
	}
	last.Resends, last.LongestSweep, last.Reasons, last.GaveUp = c.resends, c.longestSweep, c.reasons, c.gaveUp.Load()
	return to.Encode(last)
}

// Join sends a share of each load that the first generator, at addr, sets up, until that one ends.
// Of the configuration it uses only what says how to reach the network, the bytecode's cache and Progress.
func Join(ctx context.Context, addr string, config Config) (failure error) {
	deadline := time.Now().Add(joinPatience)
	b := &joiner{bench: bench{Config: config}}
	for runs := 0; ctx.Err() == nil; {
		switch assigned, err := b.joinOnce(ctx, addr); {
		case assigned:
			if runs++; err != nil {
				b.sayf("run %d failed: %v", runs, err)
				failure = err
			}
		case runs > 0:
			return failure
		case time.Now().After(deadline):
			return fmt.Errorf("no first generator at %s: %w", addr, err)
		default:
			wait.For(ctx, 200*time.Millisecond)
		}
	}
	return ctx.Err()
}

// A joiner is a generator other than the first. It keeps what it drew last, since the next load may continue that.
type joiner struct {
	bench
	plan   *workload.Plan
	stream *workload.Stream
}

func (b *joiner) joinOnce(ctx context.Context, addr string) (assigned bool, err error) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	conn, err := b.network().Dial(ctx, addr)
	if err != nil {
		return false, err
	}
	first := newLink(ctx, conn)
	var a assignment
	if err := first.Decode(&a); err != nil {
		return false, err
	}
	a.Load.Cache = b.Load.Cache
	b.Load, b.Patience, b.ResendRate, b.ResendAfter, b.GiveUpPast = a.Load, a.Patience, a.ResendRate, a.ResendAfter, a.GiveUpPast
	b.Balance = a.Balance
	b.sayf("generator %d of %d for %s with seed %d", a.Share.Index+1, a.Share.Of, a.Load.Workload, a.Load.Seed)
	ahead, err := b.prepareShare(ctx, a)
	if err != nil {
		return true, errors.Join(err, first.Encode(readiness{err.Error()}))
	}
	calls := newReads(b.plan, a.Calls)
	var s signal
	if err := cmp.Or(first.Encode(readiness{}), first.Decode(&s)); err != nil {
		return true, fmt.Errorf("the first generator has gone: %w", err)
	}
	go func() { // it sends nothing more, so this ends the load if it goes
		io.Copy(io.Discard, conn)
		hangUp()
	}()
	c, err := b.loadCourier(ctx, time.Now().Add(s.StartIn))
	if err != nil {
		return true, err
	}
	c.position = s.Position
	var progress sync.WaitGroup
	progress.Go(func() { b.showProgress(c, new(atomic.Int64)) })
	stolenSince := timeStolen()
	lag := b.offer(c, ahead, calls)
	c.stop()
	if progress.Wait(); ctx.Err() != nil { // part of a share must not pass for all of it
		return true, fmt.Errorf("this generator was stopped, or the first has gone: %w", ctx.Err())
	}
	return true, c.deliver(first, calls, delivery{Lag: lag, Stolen: stolenSince()})
}

func (b *joiner) prepareShare(ctx context.Context, a assignment) (_ *signed, err error) {
	switch {
	case !a.Continues:
		if b.plan, err = workload.NewPlan(b.Load); err != nil {
			return nil, err
		}
		b.stream, b.plan.Setup = b.plan.Stream(), nil
	case b.plan == nil:
		return nil, errors.New("it has joined in the middle of a series of rates")
	default:
		b.stream.Continue(a.Load.Rate)
	}
	if b.node, err = dial(ctx, &b.Config); err != nil {
		return nil, err
	}
	ahead := b.signAhead(ctx, a.Share.of(b.stream.Next))
	ahead.awaitFull(ctx)
	return ahead, nil
}
