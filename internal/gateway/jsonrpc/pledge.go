package jsonrpc

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tidwall/gjson"
)

// finishTime is the part of API.Patience that is kept for finishing a reply which has been begun.
const finishTime = time.Second

var errTooLate = errors.New("request timed out, and has had no effect: try again")

// A Pledge is an effect of a call that is to last only if the call's result is written to its client.
type Pledge interface {
	// Check is called before the reply is begun. If it fails, the client gets that error instead of the result.
	// It may wait for some seconds.
	Check() error
	// Finish is like Check, but is called just before the reply's last bytes, since a write may take any time. If it fails, the connection is closed.
	Finish() error
	// Settle is called once. written means that the operating system has taken all of the reply.
	// It may wait briefly, and a gateway that is stopping waits for it.
	Settle(written bool)
}

// OnReply ties a pledge to the result of the context's call. A call makes one at most.
func OnReply(ctx context.Context, p Pledge) {
	slot, ok := ctx.Value(pledgeKey{}).(*pledgeSlot)
	if !ok {
		p.Settle(true) // the caller has the result as soon as the method returns
		return
	}
	slot.mu.Lock()
	late := slot.closed
	slot.pledge = p
	slot.mu.Unlock()
	if late {
		p.Settle(false)
	}
}

type pledgeKey struct{}

// A pledgeSlot takes the pledge of a call that is running.
type pledgeSlot struct {
	mu     sync.Mutex
	pledge Pledge
	closed bool
}

// pledges are those of an exchange whose results are in its reply, by where each call begins in the request.
type pledges struct {
	mu     sync.Mutex
	byCall map[int]heldPledge

	pauses   *pauses
	patience time.Duration // see API.Patience
	arrived  time.Time     // the request did, at the earliest
	waited   time.Duration // from then until the reply was begun
}

type heldPledge struct {
	Pledge
	id string
}

// keep takes the pledge of a call that has ended, if its result is in its answer. A time-out may have replaced that.
func (ps *pledges) keep(slot *pledgeSlot, at int, id string, answer []byte) {
	slot.mu.Lock()
	p := slot.pledge
	slot.closed = true
	slot.mu.Unlock()
	if p == nil {
		return
	}
	if !gjson.GetBytes(answer, "result").Exists() {
		p.Settle(false)
		return
	}
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.byCall == nil {
		ps.byCall = map[int]heldPledge{}
	}
	ps.byCall[at] = heldPledge{p, id}
}

// The rest is for when all the exchange's calls have ended.

// drop settles the pledges that no longer hold, and returns the answers that take the place of their calls'.
func (ps *pledges) drop() (failures map[int][]byte) {
	if !ps.any() {
		return nil
	}
	var settling sync.WaitGroup
	defer settling.Wait()
	failures = map[int][]byte{}
	errs := ps.broken(Pledge.Check)
	if ps.waited = time.Since(ps.arrived); ps.isLate(ps.waited + finishTime) {
		for at := range ps.byCall {
			errs[at] = errTooLate
		}
	}
	for at, err := range errs {
		p := ps.byCall[at]
		delete(ps.byCall, at)
		settling.Go(func() { p.Settle(false) })
		failures[at] = appendFailure(nil, p.id, Errorf(Internal, "%v", err))
	}
	return failures
}

// hold reports whether the reply may be finished. The time that its client has taken to read does not count, or a slow reader would never get on.
// But it does if the gateway has paused meanwhile, since the delay may then be the gateway's own.
func (ps *pledges) hold() bool {
	asked := time.Now()
	if len(ps.broken(Pledge.Finish)) > 0 {
		return false
	}
	now, begun := time.Now(), ps.arrived.Add(ps.waited)
	if ps.pauses.between(begun, now) {
		asked = begun
	}
	return !ps.isLate(ps.waited + now.Sub(asked))
}

func (ps *pledges) isLate(waited time.Duration) bool { return ps.patience > 0 && waited > ps.patience }

func (ps *pledges) any() bool { return len(ps.byCall) > 0 }

// broken checks all at once, so that no check grows old while the others are made.
func (ps *pledges) broken(check func(Pledge) error) map[int]error {
	var checking sync.WaitGroup
	errs := map[int]error{}
	for at, p := range ps.byCall {
		checking.Go(func() {
			if err := check(p); err != nil {
				ps.mu.Lock()
				defer ps.mu.Unlock()
				errs[at] = err
			}
		})
	}
	checking.Wait()
	return errs
}

// settle ends the pledges that are left.
func (ps *pledges) settle(written bool) {
	var settling sync.WaitGroup
	for _, p := range ps.byCall {
		settling.Go(func() { p.Settle(written) })
	}
	settling.Wait()
}
