package submit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/recall"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/loop"
	"weft.dev/weft/internal/platform/rpc"
)

// forwards has another gateway take a new call, and reports false if it is to stay. See package forward.
//
// This gateway still answers for the call: it counts in copies.taking meanwhile, and its refusal passes giveAnswer here.
// One that has lain unread stays, since only the pool knows what that calls for.
func (p *Pipeline) forwards(ctx context.Context, c *call) bool {
	hash := c.Tx.Hash
	if c.Unread > 0 || c.Checked || c.Latch.IsShut() || !p.forwarder.Wants(hash) {
		return false
	}
	var isOver atomic.Bool
	p.copies.taking.add(hash, 1)
	stop := context.AfterFunc(ctx, func() {
		if !isOver.Swap(true) {
			c.done(txpool.Result{Tx: c.Tx}, ctx.Err())
		}
	})
	request := &protocol.ForwardRequest{Raw: c.Tx.Raw, Client: c.Client, Key: c.Key, Patience: c.Patience, RunBy: c.RunBy}
	end := func(reply *protocol.ForwardReply) {
		stop()
		switch hasLeft := isOver.Swap(true); {
		case hasLeft:
			p.copies.taking.add(hash, -1)
		case reply == nil || !c.take(reply):
			c.isTakenBack = true
			if c.Patience > 0 {
				c.Patience = max(c.Patience-(loop.Now()-c.arrived), 1)
			}
			p.begin(ctx, c)
		default:
			p.copies.taking.add(hash, -1)
			c.isAnsweredElsewhere = true
			p.giveOne(c)
		}
	}
	if p.forwarder.Try(hash, request, end) {
		share.HandOver(ctx) // the forwarder bounds what is kept
		return true
	}
	stop()
	p.copies.taking.add(hash, -1)
	return isOver.Swap(true)
}

// A call that would be forwarded waits for its latch for up to longestLatched. Then it stays, since only the pool bounds what waits.
const longestLatched = 100 * time.Millisecond

// routeOnceOpen is for a call with a latch, which another gateway would not heed.
func (p *Pipeline) routeOnceOpen(ctx context.Context, c *call) {
	hash := c.Tx.Hash
	p.copies.taking.add(hash, 1)
	var isRouted atomic.Bool
	route := func() {
		if !isRouted.Swap(true) {
			p.route(ctx, c)
			p.copies.taking.add(hash, -1)
		}
	}
	timer := time.AfterFunc(longestLatched, route)
	c.Latch.Await(func() {
		timer.Stop()
		route()
	})
}

// take gives a call another gateway's answer, or reports false if that makes no sense.
func (c *call) take(reply *protocol.ForwardReply) bool {
	switch c.result = (txpool.Result{Tx: c.Tx, Saved: reply.Saved}); {
	case reply.Refusal != nil:
		c.err = reply.Refusal.Refusal()
	case reply.Outcome == nil:
		c.err = context.DeadlineExceeded
	default: // the other gateway has checked the signature, and the hash covers that
		tx, err := evm.Decode(c.Tx.Raw, reply.Sender)
		if err != nil {
			return false
		}
		tx.Hash = c.Tx.Hash
		c.result = txpool.Result{Tx: tx, Place: reply.Place, Outcome: reply.Outcome, Saved: true, IsNew: reply.IsNew}
	}
	return true
}

// weakenIfTakenBack keeps the promise that a refused submission never executes: the gateway that had it may yet run it.
// That can't happen once its nonce is another transaction's, or its deadline has passed.
func (c *call) weakenIfTakenBack() {
	if refusal, ok := errors.AsType[*protocol.Refusal](c.err); ok && c.isTakenBack && !refusal.Used && !refusal.Expired {
		c.err = fmt.Errorf("another gateway was given it and has not answered, and here: %s", refusal.Message)
	}
}

// serveForwarded takes another gateway's call. Any end but a small outcome, a refusal or a time-out is an error, and that gateway then tries for itself.
func (p *Pipeline) serveForwarded(ctx context.Context, request *protocol.ForwardRequest, reply func(*protocol.ForwardReply, error)) {
	c, err := p.newCall(request.Raw, func(result txpool.Result, err error) {
		switch refusal, isRefused := errors.AsType[*protocol.Refusal](err); {
		case isRefused:
			reply(&protocol.ForwardReply{Refusal: refusal.Told()}, nil)
		case errors.Is(err, context.DeadlineExceeded):
			reply(&protocol.ForwardReply{Saved: result.Saved}, nil)
		case err != nil:
			reply(nil, rpc.Errorf(rpc.NotReady, "%v", err))
		case result.Outcome.Msgsize() > recall.LargestKeptBytes:
			reply(nil, rpc.Errorf(rpc.NotReady, "its outcome is large"))
		default:
			reply(&protocol.ForwardReply{Sender: result.Tx.From, Place: result.Place, Outcome: result.ForReceipt(), IsNew: result.IsNew}, nil)
		}
	})
	if err != nil {
		reply(nil, rpc.Errorf(rpc.Invalid, "%v", err))
		return
	}
	c.Client, c.Key, c.Patience, c.RunBy, c.isAnothers = request.Client, request.Key, request.Patience, request.RunBy, true
	c.Unread = p.pauses.Unread(time.Now()) // meanwhile it may have been taken back, and a resend refused
	p.unlessRefusedElsewhere(ctx, c)
}

// isWell reports whether this gateway could serve another's transactions.
func (p *Pipeline) isWell() bool {
	return p.env.NotReady() == "" && !slices.ContainsFunc(p.shards, func(s *shard) bool { return s.isCongested.Load() })
}
