package submit

import (
	"context"
	"sync"
	"time"

	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/platform/loop"
	"weft.dev/weft/internal/platform/workers"
)

// A client with more answers than fewAnswers in one step has them given on a goroutine of its own.
const fewAnswers = 16

// A call is one request on its way through the pool.
type call struct {
	txpool.Request
	home    *shard
	arrived time.Duration
	done    func(txpool.Result, error)

	isAnothers          bool // another gateway has forwarded it, and answers for it to its client
	isAnsweredElsewhere bool // this one has forwarded it, so its own pool has had no say
	isTakenBack         bool // this one had forwarded it, so another may have it too

	caller *caller // nil if its context never ends
	place  int     // among the caller's calls

	result txpool.Result
	err    error
}

// A caller is the calls in the pool whose contexts end together, as those of one WebSocket do.
// They share one wait for that end, since under overload each transaction is sent many times.
type caller struct {
	left  <-chan struct{}
	stop  func() bool
	calls []*call
}

type callers struct {
	mu     sync.Mutex
	byLeft map[<-chan struct{}]*caller
}

// begin takes a call to its home shard, and has it abandoned when its context ends.
func (p *Pipeline) begin(ctx context.Context, c *call) {
	all := &p.callers
	all.mu.Lock() // so that the call reaches the intake before its abandonment can
	defer all.mu.Unlock()
	if left := ctx.Done(); left != nil {
		from := all.byLeft[left]
		if from == nil {
			from = &caller{left: left}
			all.byLeft[left] = from
			from.stop = context.AfterFunc(ctx, func() { p.abandon(from, ctx.Err()) })
		}
		c.caller, c.place, from.calls = from, len(from.calls), append(from.calls, c)
	}
	c.home.intake.add(c.Client, func() {
		hash := c.Tx.Hash
		c.Queued = max(c.home.world.Clock.Now()-c.arrived, 0)
		c.home.pool.Receive(&c.Request)
		p.copies.taking.add(hash, -1)
		share.HandOver(ctx) // the pool counts its transactions itself
	})
}

// end forgets calls that have been answered.
func (all *callers) end(calls []*call) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, c := range calls {
		from := c.caller
		if from == nil || from.calls == nil { // or it has left
			continue
		}
		last := len(from.calls) - 1
		from.calls[c.place], from.calls[last].place = from.calls[last], c.place
		from.calls[last], from.calls = nil, from.calls[:last]
		if last == 0 {
			from.stop()
			from.calls = nil
			delete(all.byLeft, from.left)
		}
	}
}

// abandon ends a caller's calls, at its client's turns.
func (p *Pipeline) abandon(from *caller, err error) {
	all := &p.callers
	all.mu.Lock()
	calls := from.calls
	if from.calls = nil; calls != nil {
		delete(all.byLeft, from.left)
	}
	all.mu.Unlock()
	for _, c := range calls {
		c.home.intake.add(c.Client, func() { c.home.pool.Abandon(&c.Request, err) })
	}
}

// answers are those that the pool has made, and that have yet to be given.
type answers struct {
	mu       sync.Mutex
	byClient map[string][]*call // nil if there are none
}

// answer takes the pool's answer to a call. It is given once a shard has ended its step, or at once if there are no more steps.
func (p *Pipeline) answer(c *call, result txpool.Result, err error) {
	c.result, c.err = result, err
	a := &p.answers
	if p.stopped.Err() != nil {
		defer p.giveAnswers()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.byClient == nil {
		a.byClient = map[string][]*call{}
	}
	a.byClient[c.Client] = append(a.byClient[c.Client], c)
}

// giveAnswers follows each step of each shard.
func (p *Pipeline) giveAnswers() {
	p.answers.mu.Lock()
	byClient := p.answers.byClient
	p.answers.byClient = nil
	p.answers.mu.Unlock()
	if byClient != nil {
		workers.Go(func() { p.give(byClient) })
	}
}

// give has answers encoded. A client may be owed any number of them, and each may be large. So they hold up
// neither other clients' nor the step's questions to other nodes, and none is kept once it has been given.
func (p *Pipeline) give(byClient map[string][]*call) {
	giveAll := func(calls []*call) {
		p.callers.end(calls)
		for i, c := range calls {
			calls[i] = nil
			p.giveOne(c)
		}
	}
	for client, calls := range byClient {
		if len(calls) > fewAnswers && len(byClient) > 1 {
			delete(byClient, client)
			workers.Go(func() { giveAll(calls) })
		}
	}
	for _, calls := range byClient {
		giveAll(calls)
	}
}

func (p *Pipeline) giveOne(c *call) {
	if c.isAnothers {
		c.done(c.result, c.err)
		return
	}
	if c.weakenIfTakenBack(); c.err == nil {
		p.stats.answered(loop.Now() - c.arrived)
	}
	p.giveAnswer(c)
}
