package submit

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/gateway/dryrun"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

const (
	// diagnoseFor bounds the study of a void attempt. It is long because a busy machine
	// needs the study most; a group that is down ends it much sooner.
	diagnoseFor = time.Second
	// maxSuspects bounds the runs that look for the inputs which led an attempt astray.
	maxSuspects = 24
	// Only a light entry is answered ahead of its hosts: waiting for them is what keeps a sender from outrunning them.
	lightRun = 500 * time.Microsecond
	maxAlso  = 2048

	orphanAge    = 600 * time.Millisecond
	adoptEvery   = 200 * time.Millisecond
	retryPause   = 100 * time.Millisecond
	recomputeFor = 5 * time.Second
	maxVoidRest  = 250 * time.Millisecond
)

// recompute has an attempt run again. Relays keep what that takes for as long as it is unsettled.
func (p *Pipeline) recompute(place *entry.Place) (*entry.Outcome, error) {
	ctx, cancel := context.WithTimeout(p.ctx, recomputeFor)
	defer cancel()
	request := &protocol.AwaitRequest{Position: place.Position, Recompute: true}
	return peers.Ask(ctx, p.env.Network.Participants(place.Groups), protocol.Await, request, time.Second)
}

// await follows a placed attempt to its end, for as long as that takes. It does not
// block. claims is nil if they are not known here.
func (s *sender) await(j *job, a protocol.Admission, claims entry.Claims, t *ticket) {
	place := &a.Place
	if a.Exact {
		if outcome := s.runExact(j, *place, claims); outcome != nil {
			s.conclude(j, *place, claims, t, outcome, nil)
			return
		}
		a.Exact = false
	}
	s.env.Network.GoOutcome(s.ctx, place, func(outcome *entry.Outcome, err error) {
		switch pruned := rpc.CodeOf(err) == rpc.Pruned; {
		case pruned && j.adopted: // no gateway ran for a long time
			go func() {
				outcome, err := s.recompute(place)
				s.conclude(j, *place, claims, t, outcome, err)
			}()
		case err != nil && !pruned && s.ctx.Err() == nil:
			time.AfterFunc(retryPause, func() { s.await(j, a, claims, t) })
		default:
			s.runner.Finished(place.Position)
			s.conclude(j, *place, claims, t, outcome, err)
		}
	})
}

// conclude ends a job, or prepares its next attempt. It does not block.
func (s *sender) conclude(j *job, place entry.Place, claims entry.Claims, t *ticket, outcome *entry.Outcome, err error) {
	if s.gate.leave(t); j.counted {
		j.counted = false
		s.inLog.Add(-1)
		s.turns.noteOutcome(time.Since(j.timeline.Arrived) - j.timeline.Placed)
	}
	s.lastRunOf(s.address).Store(uint64(place.Position))
	s.mu.Lock()
	for i := range claims {
		if c := &claims[i]; c.Write && s.after[c.Key] == place.Position {
			delete(s.after, c.Key)
		}
	}
	s.mu.Unlock()
	if err != nil {
		s.finish(j, Result{Saved: true}, err)
		return
	}
	s.log.settle(outcome.Settlement(s.address, j.tx.Nonce))
	if outcome.Verdict != entry.Void {
		s.finish(j, Result{place, outcome, true}, nil)
		return
	}
	s.metrics.voids.Inc()
	s.metrics.voidCauses.WithLabelValues(j.expected.upsetAt(place)).Inc()
	j.replaces = place.Position
	s.turns.take(func(*turn) {
		s.diagnose(j, place, claims, outcome)
		var rest time.Duration
		if j.voids > 4 { // it defeats leases too, so it must not be allowed to take much
			rest = min(time.Duration(j.voids)*10*time.Millisecond, maxVoidRest)
		}
		time.AfterFunc(rest, func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			j.placed = false
			s.wakeLocked()
		})
	})
}

// runExact computes the outcome of an entry that needs no input but its own
// witnesses, as its participants are about to. That saves the wait for them.
// It returns nil if the entry is heavy, or its code is not at hand.
func (s *sender) runExact(j *job, place entry.Place, claims entry.Claims) *entry.Outcome {
	if j.cost > lightRun {
		return nil
	}
	t := &entry.Work{Entry: &entry.Entry{Place: place, Attempt: entry.Attempt{Claims: claims}}, Inputs: make([]common.Hash, len(claims))}
	for i := range claims {
		t.Inputs[i] = claims[i].Value
	}
	x := s.executors.Get().(*execute.Executor)
	defer s.executors.Put(x)
	return x.Run(t, &j.tx.Message, s.runner.CodeAtHand)
}

// diagnose replays a void attempt on the inputs that it really got, to learn what
// it needed and which of its inputs had led the prediction astray.
func (s *sender) diagnose(j *job, place entry.Place, claims entry.Claims, void *entry.Outcome) {
	if claims == nil {
		return
	}
	informed := j.also != nil || j.timeline.Leased
	ctx, cancel := context.WithTimeout(s.ctx, diagnoseFor)
	defer cancel()
	view := s.runner.Recent(nil).Since(place.Position - 1)
	replay := func() (result *evm.Result, err error) {
		err = view.Do(ctx, func(m *evm.Machine, state evm.State) {
			result = m.Run(evm.EnvOf(&place), &j.tx.Message, state)
		})
		return result, err
	}
	var stale []*entry.Claim
	actual := make(map[entry.Key]common.Hash, len(void.Changes))
	for _, c := range void.Changes {
		actual[c.Key] = c.Before
		view.Assume(c.Key, c.Before)
	}
	for i := range claims {
		if value, ok := actual[claims[i].Key]; ok && value != claims[i].Value {
			stale = append(stale, &claims[i])
		}
	}
	truth, err := replay()
	if err != nil {
		// A storm of voids makes its own diagnosis too slow, and only a lease ends it.
		if j.voids++; j.voids >= 2 {
			for _, c := range stale {
				j.steering = append(j.steering, c.Key)
			}
		}
		return
	}
	needed := dryrun.ClaimsOf(truth)
	if within(digests(claims), needed) {
		return // it was void only because the sender's previous attempt was, as far as is known
	}
	j.voids++
	if j.also = dryrun.Union(dryrun.Union(nil, claims), needed); len(j.also) > maxAlso {
		j.also = needed
	}
	// Most contracts have a few paths, and the union of two attempts covers them.
	// One that goes somewhere new each time needs its inputs to hold still.
	if j.voids < 2 || !informed {
		return
	}
	var steering, all []entry.Key
	for i, c := range stale {
		all = append(all, c.Key)
		if i >= maxSuspects || ctx.Err() != nil {
			continue
		}
		view.Assume(c.Key, c.Value)
		if other, err := replay(); err == nil && !within(digests(dryrun.ClaimsOf(other)), needed) {
			steering = append(steering, c.Key)
		}
		view.Assume(c.Key, actual[c.Key])
	}
	if j.steering = steering; steering == nil || j.voids > 5 {
		j.steering = all
	}
}

// findOriginal answers a transaction whose nonce is used: by itself, or by another.
func (s *sender) findOriginal(j *job, next uint64) {
	for ; s.ctx.Err() == nil; time.Sleep(retryPause) {
		found, err := s.env.Network.Find(s.ctx, max(s.log.news.Load().head.Seq, s.noncesSeq.Load()), j.tx.Hash)
		if rpc.CodeOf(err) == rpc.Pruned { // history is away, and it may be the original
			s.finish(j, Result{}, err)
			return
		} else if err != nil {
			continue
		}
		if len(found) == 0 {
			s.finish(j, Result{}, protocol.RefuseUsedNonce(s.address, j.tx.Nonce, next))
			return
		}
		place := found[len(found)-1].Place
		j.saved.Store(true)
		s.await(j, protocol.Admission{Place: place}, nil, nil)
		return
	}
}

// adoptOrphans finishes what other gateways, or this one before a restart, left
// in the log: a logged transaction runs even if nobody waits for it any more.
func (p *Pipeline) adoptOrphans() {
	request := &protocol.OrphansRequest{Gateway: p.env.Self.Name, AgeMs: uint32(orphanAge.Milliseconds())}
	for ; p.ctx.Err() == nil; time.Sleep(adoptEvery) {
		reply, _, err := peers.AskLeader(p.ctx, p.env.Network, protocol.Orphans, request)
		if err != nil {
			continue
		}
		// Under overload all are this gateway's own and only slow: don't list them so often.
		time.Sleep(time.Duration(len(reply.Entries)) * adoptEvery / 1000)
		for _, e := range reply.Entries {
			tx, err := decode(e.Hash, e.Sender, e.Raw)
			if _, known := p.byHash.Load(e.Hash); known || err != nil {
				continue
			}
			j := &job{tx: tx, doubt: true, adopted: true}
			j.saved.Store(true)
			follow := func(s *sender) { s.await(j, protocol.Admission{Place: e.Place}, e.Claims, nil) }
			if queued, _ := p.enqueue(j, follow); queued == j {
				p.metrics.adopted.Inc()
			}
		}
	}
}
