package jsonrpc

import (
	"context"
	"sync"

	"github.com/tidwall/gjson"
)

// A Pledge is an effect of a call that is to last only if the call's result is written to its client.
type Pledge interface {
	// Check is called just before the write. If it fails, the client gets that error instead of the result.
	Check() error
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

// check returns a call's answer, or an error in its place if its pledge no longer holds.
func (ps *pledges) check(at int, answer []byte) []byte {
	p, ok := ps.byCall[at]
	if !ok {
		return answer
	}
	err := p.Check()
	if err == nil {
		return answer
	}
	delete(ps.byCall, at)
	p.Settle(false)
	return appendFailure(answer[:0], p.id, Errorf(Internal, "%v", err))
}

// settle calls written only if there are pledges. That may wait for the write.
func (ps *pledges) settle(written func() bool) {
	if len(ps.byCall) == 0 {
		return
	}
	var settling sync.WaitGroup
	was := written()
	for _, p := range ps.byCall {
		settling.Go(func() { p.Settle(was) })
	}
	settling.Wait()
}
