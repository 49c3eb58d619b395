package jsonrpc

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/gateway/share"
)

// A read that has run for lingerAge is taken to be waiting, as for a group that is down.
const lingerAge = 250 * time.Millisecond

var errMadeWay = Errorf(TimedOut, "request timed out early, since too many of this client's calls are waiting")

// runningReads keeps the limit on reads in flight.
//
// Reads that wait must not shut out their client's others, and nothing tells in advance which will wait. So if a client has
// its share, one that lingers makes way for the new one. That is the one of middle age: those that have waited longest still get their answers,
// and so does a young one that is merely slow.
type runningReads struct {
	*share.Pool

	mu       sync.Mutex
	byClient map[string]*clientReads // those with a read that could make way
}

// clientReads has lists of *runningRead, oldest first. They are moved from young to lingering only when one is needed, and no more than half.
type clientReads struct{ young, lingering list.List }

type runningRead struct {
	client string
	began  time.Time
	cancel context.CancelFunc
	batch  *batchReads // nil if it is a request of its own

	isLarge atomic.Bool // it, or its batch, has been given memory that is not for small reads. See holdDecoded

	in    *list.List // nil if it can't make way, or has
	place *list.Element
	// ended is set if it has made way. It is closed in place of returning its share, which the newcomer inherits.
	ended chan struct{}
}

// batchReads are the reads of one batch. Its text and its answers are kept until the last has ended, so for the sake of memory they make way together.
// Those that have ended keep their answers, and its sends go on.
type batchReads struct {
	cancel      context.CancelCauseFunc // of their context
	ended       chan struct{}           // closed once all have ended, and no longer count as users of the text
	makingRoom  chan struct{}           // is full while one of them ends others, so that they don't each do so for the same bytes
	answerBytes atomic.Int64
}

func newBatchReads(ctx context.Context) (context.Context, *batchReads) {
	ctx, cancel := context.WithCancelCause(ctx)
	return ctx, &batchReads{cancel: cancel, ended: make(chan struct{}), makingRoom: make(chan struct{}, 1)}
}

func (r *runningRead) sharesBatch(other *runningRead) bool {
	return r.batch != nil && r.batch == other.batch
}

func isLarge(r *runningRead) bool { return r.isLarge.Load() }

func keepsAnswers(r *runningRead) bool {
	return r.batch != nil && r.batch.answerBytes.Load() > smallCallBytes
}

func newRunningReads(limit int) *runningReads {
	return &runningReads{Pool: share.NewPool(limit), byClient: map[string]*clientReads{}}
}

// begin returns nil if there is no room. cancel must make the read end soon, or be nil if it is never to make way.
func (rs *runningReads) begin(client string, batch *batchReads, cancel context.CancelFunc) *runningRead {
	if !rs.Take(client, 1) && rs.endLingering(client, middle) == nil {
		return nil
	}
	r := &runningRead{client: client, batch: batch, cancel: cancel}
	if cancel == nil {
		return r
	}
	rs.mu.Lock()
	defer rs.mu.Unlock()
	c := rs.byClient[client]
	if c == nil {
		c = new(clientReads)
		rs.byClient[client] = c
	}
	r.began, r.in, r.place = time.Now(), &c.young, c.young.PushBack(r)
	return r
}

// endForMemory has a read of some kind make way for a newcomer, together with its batch, and reports whether one has.
//
// Whatever is waited for here has been told to make way. A read that has been told so chooses no other, and waits for no batch. So none wait for each other.
func (rs *runningReads) endForMemory(ctx context.Context, newcomer *runningRead, isOfKind func(*runningRead) bool) bool {
	other := rs.endLingering(newcomer.client, func(c *clientReads) *list.Element {
		if newcomer.ended != nil || ctx.Err() != nil {
			return nil
		}
		found := nearMiddle(c, func(r *runningRead) bool { return r != newcomer && !r.sharesBatch(newcomer) && isOfKind(r) })
		if found != nil && readAt(found).batch != nil {
			readAt(found).batch.cancel(errMadeWay)
		}
		return found
	})
	if other == nil {
		return false
	}
	rs.Return(newcomer.client, 1)
	if other.batch != nil {
		select {
		case <-other.batch.ended:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

func readAt(e *list.Element) *runningRead { return e.Value.(*runningRead) }

func middle(c *clientReads) *list.Element { return c.lingering.Back() }

// nearMiddle passes over the oldest request of a kind. Otherwise, while other clients leave little room, each would end the one before it.
// It takes one of the younger half only if the older has no other, as when small reads have waited longer.
func nearMiddle(c *clientReads, isOfKind func(*runningRead) bool) *list.Element {
	var found *list.Element
	for e := c.lingering.Back(); e != nil; e = e.Prev() {
		switch {
		case !isOfKind(readAt(e)):
		case found == nil:
			found = e
		case !readAt(e).sharesBatch(readAt(found)):
			return found
		}
	}
	for e := c.young.Front(); e != nil && time.Since(readAt(e).began) >= lingerAge; e = e.Next() {
		switch {
		case !isOfKind(readAt(e)):
		case found == nil:
			found = e
		case !readAt(e).sharesBatch(readAt(found)):
			return e
		}
	}
	return nil
}

// endLingering waits for the read that is chosen, if any, to end, and returns it. The caller inherits its share.
func (rs *runningReads) endLingering(client string, choose func(*clientReads) *list.Element) *runningRead {
	other := rs.takeLingering(client, choose)
	if other != nil {
		other.cancel()
		<-other.ended
	}
	return other
}

func (rs *runningReads) takeLingering(client string, choose func(*clientReads) *list.Element) *runningRead {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	c := rs.byClient[client]
	if c == nil {
		return nil
	}
	for c.young.Len() > c.lingering.Len() && time.Since(c.young.Front().Value.(*runningRead).began) >= lingerAge {
		r := c.young.Remove(c.young.Front()).(*runningRead)
		r.in, r.place = &c.lingering, c.lingering.PushBack(r)
	}
	chosen := choose(c)
	if chosen == nil {
		return nil
	}
	r := chosen.Value.(*runningRead)
	rs.unlist(r)
	r.ended = make(chan struct{})
	return r
}

func (rs *runningReads) unlist(r *runningRead) {
	r.in.Remove(r.place)
	r.in = nil
	if c := rs.byClient[r.client]; c.young.Len()+c.lingering.Len() == 0 {
		delete(rs.byClient, r.client)
	}
}

// end reports whether the read has made way. If so it was cancelled, and its result must not be given.
func (rs *runningReads) end(r *runningRead) (madeWay bool) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if r.ended != nil {
		close(r.ended)
		return true
	}
	if r.in != nil {
		rs.unlist(r)
	}
	rs.Return(r.client, 1)
	return false
}
