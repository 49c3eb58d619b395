package jsonrpc

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/gateway/jsonrpc/arrival"
)

// finishTime is the part of API.Patience that is kept for finishing a reply which has been begun.
const finishTime = time.Second

var errTooLate = errors.New("request timed out, and has had no effect: try again")

// An EffectOnDelivery is an effect of a call that is to last only if the call's result is written to its client.
type EffectOnDelivery interface {
	// Check is called before the reply is begun. If it fails, the client gets that error instead of the result.
	// It may wait for some seconds.
	Check() error
	// Finish is like Check, but is called just before the reply's last bytes, since a write may take any time. If it fails, the connection is closed.
	Finish() error
	// Settle is called once. written means that the operating system has taken all of the reply.
	// It may wait briefly, and a gateway that is stopping waits for it.
	Settle(written bool)
}

// OnReply ties an effect to the result of the context's call. A call makes one at most.
func OnReply(ctx context.Context, p EffectOnDelivery) {
	slot, ok := ctx.Value(effectKey{}).(*effectSlot)
	if !ok {
		p.Settle(true) // the caller has the result as soon as the method returns
		return
	}
	slot.mu.Lock()
	late := slot.closed
	slot.effect = p
	slot.mu.Unlock()
	if late {
		p.Settle(false)
	}
}

type effectKey struct{}

// An effectSlot takes the effect of a call that is running.
type effectSlot struct {
	mu     sync.Mutex
	effect EffectOnDelivery
	closed bool
}

// effects are those of an exchange whose results are in its reply, by where each call begins in the request.
type effects struct {
	mu     sync.Mutex
	byCall map[int]heldEffect

	pauses   *arrival.Pauses
	patience time.Duration // see API.Patience
	arrived  time.Time     // the request did, at the earliest
	waited   time.Duration // from then until the reply was begun
}

type heldEffect struct {
	EffectOnDelivery
	id string
}

// keep takes the effect of a call that has ended, if its result is in its answer. A time-out may have replaced that.
func (es *effects) keep(slot *effectSlot, at int, id string, answer []byte) {
	slot.mu.Lock()
	p := slot.effect
	slot.closed = true
	slot.mu.Unlock()
	if p == nil {
		return
	}
	if !gjson.GetBytes(answer, "result").Exists() {
		p.Settle(false)
		return
	}
	es.mu.Lock()
	defer es.mu.Unlock()
	if es.byCall == nil {
		es.byCall = map[int]heldEffect{}
	}
	es.byCall[at] = heldEffect{p, id}
}

// The rest is for when all the exchange's calls have ended.

// drop settles the effects that no longer hold, and returns the answers that take the place of their calls'.
func (es *effects) drop() (failures map[int][]byte) {
	if !es.any() {
		return nil
	}
	var settling sync.WaitGroup
	defer settling.Wait()
	failures = map[int][]byte{}
	errs := es.broken(EffectOnDelivery.Check)
	if es.waited = time.Since(es.arrived); es.isLate(es.waited + finishTime) {
		for at := range es.byCall {
			errs[at] = errTooLate
		}
	}
	for at, err := range errs {
		p := es.byCall[at]
		delete(es.byCall, at)
		settling.Go(func() { p.Settle(false) })
		failures[at] = appendFailure(nil, p.id, Errorf(Internal, "%v", err))
	}
	return failures
}

// hold reports whether the reply may be finished. The time that its client has taken to read does not count, or a slow reader would never get on.
// But it does if the gateway has paused meanwhile, since the delay may then be the gateway's own.
func (es *effects) hold() bool {
	asked := time.Now()
	if len(es.broken(EffectOnDelivery.Finish)) > 0 {
		return false
	}
	now, begun := time.Now(), es.arrived.Add(es.waited)
	if es.pauses.HasPausedBetween(begun, now) {
		asked = begun
	}
	return !es.isLate(es.waited + now.Sub(asked))
}

func (es *effects) isLate(waited time.Duration) bool { return es.patience > 0 && waited > es.patience }

func (es *effects) any() bool { return len(es.byCall) > 0 }

// broken checks all at once, so that no check grows old while the others are made.
func (es *effects) broken(check func(EffectOnDelivery) error) map[int]error {
	var checking sync.WaitGroup
	errs := map[int]error{}
	for at, p := range es.byCall {
		checking.Go(func() {
			if err := check(p); err != nil {
				es.mu.Lock()
				defer es.mu.Unlock()
				errs[at] = err
			}
		})
	}
	checking.Wait()
	return errs
}

// settle ends the effects that are left.
func (es *effects) settle(written bool) {
	var settling sync.WaitGroup
	for _, p := range es.byCall {
		settling.Go(func() { p.Settle(written) })
	}
	settling.Wait()
}
