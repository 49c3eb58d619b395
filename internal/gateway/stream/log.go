package stream

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"weft.dev/weft/internal/attempt/remote"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/codecache"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/workers"
)

const (
	// stretchPatience is when a second relay is asked. A stretch may have megabytes.
	stretchPatience = 10 * peers.Patience
	// Forerunners that have not answered in forerunnersTimeout are left alone for forerunnersRest.
	forerunnersTimeout, forerunnersRest = 4 * protocol.RunsPatience, time.Second
	cachedCodeBytes                     = 64 << 20
)

// An Encoder makes a transaction of an entry that is not void, and its whole outcome.
type Encoder func(*entry.Entry, *entry.Outcome) Transaction

// A Log is a network's Source. It is safe for concurrent use.
//
// The log has every entry with its inputs and its outcome's digest, but no events. A forerunner has the whole outcomes of
// the last few seconds, and the others are computed here. Either way an outcome counts only if it has that digest, or a second machine agrees.
type Log struct {
	network   *peers.Network
	encode    Encoder
	referee   *remote.Referee
	executors sync.Pool
	codes     *codecache.Cache
	cores     *semaphore.Weighted // for runs

	adopted, ran prometheus.Counter

	head              atomic.Pointer[heard]
	forerunnersFailed atomic.Pointer[time.Time]
}

// heard is an end of the log, and when it was asked for.
type heard struct {
	*protocol.Head
	at time.Time
}

// NewLog returns a gateway's. Its runs take at most half of the cores.
func NewLog(ctx context.Context, env *node.Env, encode Encoder) *Log {
	outcomes := env.Metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "weft_gateway_streamed_outcomes_total", Help: "Outcomes got for subscriptions to transactions, by source: a forerunner, or a run at this gateway.",
	}, []string{"source"})
	return &Log{
		network: env.Network, encode: encode, referee: remote.NewReferee(ctx, env), codes: codecache.New(cachedCodeBytes),
		executors: sync.Pool{New: func() any { return execute.New(env.Cluster.ChainID) }},
		cores:     semaphore.NewWeighted(int64(max(workers.Cores()/2, 1))),
		adopted:   outcomes.WithLabelValues("forerunner"), ran: outcomes.WithLabelValues("run"),
	}
}

// Stretch is the Source. The leader names the log's end, so that a relay which is cut off can't pass for a quiet log.
func (l *Log) Stretch(ctx context.Context, after entry.Position) (Stretch, error) {
	head := l.head.Load()
	if head == nil || head.Position <= after || time.Since(head.at) >= pollInterval {
		at := time.Now()
		latest, err := l.network.Latest(ctx)
		if err != nil {
			return Stretch{}, fmt.Errorf("asking for the end of the log: %w", err)
		}
		head = &heard{latest, at}
		l.head.Store(head)
	}
	if head.Position <= after {
		return Stretch{Last: after}, nil
	}
	reply, _, err := peers.AskLog(ctx, l.network, protocol.Stretch, &protocol.StretchRequest{Seq: head.Seq, After: after}, stretchPatience)
	if err != nil {
		return Stretch{}, err
	}
	return Stretch{reply.Last, reply.IsFull, func(ctx context.Context) ([]Transaction, error) { return l.transactions(ctx, reply.Part) }}, nil
}

// A settled is an entry on its way to being a transaction.
type settled struct {
	entry.Work
	note *entry.Settlement
	to   *Transaction
}

func (l *Log) transactions(ctx context.Context, part entry.CompressedPart) ([]Transaction, error) {
	entries, _, notes, err := part.Unpack()
	if err != nil {
		return nil, err
	}
	if len(notes) != len(entries) {
		return nil, fmt.Errorf("a stretch has %d entries, and %d settlements", len(entries), len(notes))
	}
	all, lacking := make([]Transaction, len(entries)), make([]settled, len(entries))
	for i, e := range entries {
		lacking[i] = settled{entry.Work{Entry: e}, &notes[i], &all[i]}
	}
	x := l.executors.Get().(*execute.Executor)
	defer l.executors.Put(x)
	if err = l.compute(ctx, x, l.adopt(ctx, x, lacking)); err == nil {
		return all, nil
	}
	if unmade := slices.IndexFunc(all, func(t Transaction) bool { return t.Position == 0 }); unmade >= 0 {
		all = all[:unmade]
	}
	return all, err
}

// adopt takes the outcomes that forerunners have, and returns the other entries.
func (l *Log) adopt(ctx context.Context, x *execute.Executor, lacking []settled) []settled {
	if failed := l.forerunnersFailed.Load(); failed != nil && time.Since(*failed) < forerunnersRest {
		return lacking
	}
	ctx, cancel := context.WithTimeout(ctx, forerunnersTimeout)
	defer cancel()
	all := l.network.Forerunners()
	for first := 0; first < len(all) && len(lacking) > 0; first++ {
		request := &protocol.RunsRequest{Wanted: make([]protocol.WantedRun, len(lacking))}
		for i, s := range lacking {
			request.Wanted[i] = protocol.WantedRun{Position: s.Entry.Position, Detail: protocol.WithOutcome}
		}
		reply, err := peers.Ask(ctx, all[first:], protocol.Runs, request, protocol.RunsPatience)
		if err != nil || len(reply.Runs) != len(lacking) {
			if first == 0 {
				l.forerunnersFailed.Store(new(time.Now()))
			}
			break
		}
		rest, areTooOld := lacking[:0], true
		for i, s := range lacking {
			if o := adopted(x, s, &reply.Runs[i]); o != nil {
				*s.to = l.encode(s.Entry, o)
				continue
			}
			rest, areTooOld = append(rest, s), areTooOld && reply.Runs[i].State == protocol.RunTooOld
		}
		l.adopted.Add(float64(len(lacking) - len(rest)))
		if lacking = rest; areTooOld {
			break
		}
	}
	return lacking
}

// adopted returns nil unless the run has the settlement's digest.
func adopted(x *execute.Executor, s settled, run *protocol.Forerun) *entry.Outcome {
	if run.State != protocol.RunDone || s.note.Digest == 0 {
		return nil
	}
	work, err := run.Inputs.Unpack(s.Entry)
	if err != nil {
		return nil
	}
	return x.Adopt(work, run.Outcome, s.note.Digest)
}

// compute runs entries. Those whose settlements don't vouch for all of the outcome, as the first releases' don't, are run on another machine too.
// Even if it fails, it finishes as many of the first as it can.
func (l *Log) compute(ctx context.Context, x *execute.Executor, all []settled) error {
	ready, unfetched := l.fetch(ctx, all)
	if len(ready) == 0 {
		return unfetched
	}
	unmatched, runs, unrun := l.run(ctx, x, ready)
	agreed, err := l.referee.Agree(ctx, runs...)
	for i, o := range agreed {
		s := unmatched[i]
		if s.note.Contradicts(o) {
			return fmt.Errorf("two runs of position %d differ from its settlement", o.Position)
		}
		*s.to = l.encode(s.Entry, o)
	}
	return cmp.Or(err, unrun, unfetched)
}

// run finishes the entries whose outcomes their settlements cover. It returns the others, with their runs.
func (l *Log) run(ctx context.Context, x *execute.Executor, all []settled) (unmatched []settled, runs []remote.Run, _ error) {
	if err := l.cores.Acquire(ctx, 1); err != nil {
		return nil, nil, err
	}
	defer l.cores.Release(1)
	for _, s := range all {
		tx, err := evm.Decode(s.Entry.Raw, s.Entry.Sender)
		if err != nil {
			return nil, nil, err
		}
		library := func(hash common.Hash) ([]byte, bool) { return l.code(ctx, &s.Work, hash) }
		o := x.Run(&s.Work, &tx.Message, library)
		if o == nil || ctx.Err() != nil {
			return nil, nil, fmt.Errorf("position %d could not be run in time", s.Entry.Position)
		}
		if l.ran.Inc(); s.note.Covers(o) {
			*s.to = l.encode(s.Entry, o)
		} else {
			unmatched, runs = append(unmatched, s), append(runs, remote.Run{Work: s.Work, Outcome: o, IsOld: true, Code: library})
		}
	}
	return unmatched, runs, nil
}
