package main

import (
	"context"
	"fmt"
	"sync"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/logstream"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/rpc"
)

const (
	// Without a rate, the log goes on while fewer than mostUnanswered entries are unanswered.
	mostUnanswered = 4000
	// The log grows once in each stepEvery, as the leader's does under load. Each of the finishers then asks for its share.
	stepEvery = 2 * time.Millisecond
	finishers = 10
	// The forerunner has failed if it answers for no entry in stuckAfter.
	stuckAfter = 30 * time.Second
)

// A standIn is the relay and the finishers.
type standIn struct {
	*script
	links []*rpc.Peer // of the finishers

	mu         sync.Mutex
	changed    *sync.Cond
	saved      int // batches
	read       int // batches that the forerunner has had
	unanswered int
	answeredAt time.Time
	failure    error

	// For each entry that is asked for:
	runs []protocol.Forerun
	lags []time.Duration // from its batch to its answer
}

func newStandIn(s *script) *standIn {
	count := s.end() - s.before()
	in := &standIn{script: s, saved: s.setup, runs: make([]protocol.Forerun, count), lags: make([]time.Duration, count)}
	in.changed = sync.NewCond(&in.mu)
	return in
}

// serve is the node.Role of the relay. It never says that it has more than it gives, so the forerunner leaves out nothing.
func (in *standIn) serve(ctx context.Context, env *node.Env) error {
	protocol.Latest.Handle(env.Server, func(context.Context, *protocol.None) (*protocol.Head, error) { return &protocol.Head{Seq: 1}, nil })
	tail := func(_ context.Context, request *protocol.TailRequest) (*protocol.TailReply, error) {
		in.mu.Lock()
		defer in.mu.Unlock()
		in.read = max(in.read, int(request.After))
		for in.changed.Broadcast(); in.saved <= int(request.After); {
			in.changed.Wait()
		}
		end := int(request.After)
		for size := 0; end < in.saved && size < limits.PageBytes; end++ {
			size += len(in.batches[end])
		}
		return &protocol.TailReply{Batches: in.batches[request.After:end], End: uint64(end)}, nil
	}
	protocol.Tail.Handle(env.Server, tail)
	logstream.Serve(env.Server, tail)
	<-ctx.Done()
	return nil
}

// await waits until a condition holds, which it checks under the lock once in each step.
func (in *standIn) await(ctx context.Context, holds func() bool) error {
	for began := time.Now(); ; time.Sleep(stepEvery) {
		in.mu.Lock()
		isOver, err := holds(), in.failure
		if time.Since(began) > stuckAfter && time.Since(in.answeredAt) > stuckAfter {
			err = fmt.Errorf("the forerunner has read %d of %d batches, and is silent on %d entries", in.read, in.saved, in.unanswered)
		}
		in.mu.Unlock()
		if ctx.Err() != nil {
			return ctx.Err()
		} else if isOver || err != nil {
			return err
		}
	}
}

// playThrough saves the batches up to a position, at a rate unless that is 0, and waits for all their runs.
func (in *standIn) playThrough(ctx context.Context, end entry.Position, rate float64) error {
	began, from := time.Now(), in.lasts[in.saved-1]
	return in.await(ctx, func() bool {
		first := in.lasts[in.saved-1] + 1
		limit := first + mostUnanswered - entry.Position(min(in.unanswered, mostUnanswered))
		if rate > 0 {
			limit = from + entry.Position(rate*time.Since(began).Seconds())
		}
		for in.lasts[in.saved-1] < min(limit-1, end) {
			in.saved++
		}
		in.changed.Broadcast()
		var shares [finishers][]protocol.WantedRun
		for p := first; p <= in.lasts[in.saved-1]; p++ {
			shares[p%finishers] = append(shares[p%finishers], protocol.WantedRun{Position: p, Detail: protocol.WithOutcome})
			in.unanswered++
		}
		go func(now time.Time) {
			for i, wanted := range shares {
				in.ask(in.links[i], wanted, now)
			}
		}(time.Now())
		return in.lasts[in.saved-1] >= end && in.unanswered == 0
	})
}

func (in *standIn) ask(link *rpc.Peer, wanted []protocol.WantedRun, savedAt time.Time) {
	if len(wanted) == 0 {
		return
	}
	protocol.Runs.Go(link, &protocol.RunsRequest{Wanted: wanted}, func(reply *protocol.RunsReply, err error) {
		var pending []protocol.WantedRun
		now := time.Now()
		for i := 0; err == nil && i < len(wanted); i++ {
			if at := wanted[i].Position - in.before() - 1; reply.Runs[i].State == protocol.RunPending {
				pending = append(pending, wanted[i])
			} else {
				in.runs[at], in.lags[at] = reply.Runs[i], now.Sub(savedAt)
			}
		}
		in.ask(link, pending, savedAt)
		in.mu.Lock()
		defer in.mu.Unlock()
		if err != nil {
			in.failure = err
		} else if len(pending) < len(wanted) {
			in.unanswered, in.answeredAt = in.unanswered-len(wanted)+len(pending), now
		}
	})
}
