package submit

import (
	"context"
	"sync"
	"time"

	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/platform/workers"
)

const (
	// abandonAtOnce bounds the loop's time for one event of a caller that has left.
	abandonAtOnce = 256
	// A client with more answers than fewAnswers in one step has them given on a goroutine of its own.
	fewAnswers = 16
)

// A call is one request on its way through the loop.
type call struct {
	txpool.Request
	arrived time.Time
	done    func(txpool.Result, error)

	caller *caller // nil if its context never ends
	place  int     // among the caller's calls

	result txpool.Result
	err    error
}

// A caller is the calls in the pool whose contexts end together, as those of one WebSocket do. Only the loop uses it.
// They share one wait for that end, since under overload each transaction is sent many times.
type caller struct {
	left  <-chan struct{}
	stop  func() bool
	calls []*call
}

// join has a call abandoned when its context ends.
func (p *Pipeline) join(ctx context.Context, c *call) {
	left := ctx.Done()
	if left == nil {
		return
	}
	from := p.callers[left]
	if from == nil {
		from = &caller{left: left}
		p.callers[left] = from
		client := c.Client
		from.stop = context.AfterFunc(ctx, func() { p.abandon(client, from, ctx.Err()) })
	}
	c.caller, c.place, from.calls = from, len(from.calls), append(from.calls, c)
}

func (p *Pipeline) leave(c *call) {
	from := c.caller
	if from == nil {
		return
	}
	last := len(from.calls) - 1
	from.calls[c.place], from.calls[last].place = from.calls[last], c.place
	from.calls[last], from.calls = nil, from.calls[:last]
	if last == 0 {
		from.stop()
		delete(p.callers, from.left)
	}
}

// abandon ends a caller's calls, at its client's turns. It may be called on any goroutine.
func (p *Pipeline) abandon(client string, from *caller, err error) {
	p.intake.add(client, func() {
		for range min(len(from.calls), abandonAtOnce) {
			p.pool.Abandon(&from.calls[len(from.calls)-1].Request, err)
		}
		if len(from.calls) > 0 {
			p.world.Later(func() { p.abandon(client, from, err) })
		}
	})
}

// answers are those that the pool has made, and that have yet to be given.
type answers struct {
	mu       sync.Mutex
	byClient map[string][]*call // nil unless give is about to be called
}

// answer takes the pool's answer to a call. It is given after the step.
func (p *Pipeline) answer(c *call, result txpool.Result, err error) {
	p.leave(c)
	c.result, c.err = result, err
	a := &p.answers
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.byClient == nil {
		a.byClient = map[string][]*call{}
		p.world.Later(func() { workers.Go(p.give) })
	}
	a.byClient[c.Client] = append(a.byClient[c.Client], c)
}

// give has answers encoded. A client may be owed any number of them, and each may be large. So they hold up
// neither other clients' nor the step's questions to other nodes, and none is kept once it has been given.
func (p *Pipeline) give() {
	p.answers.mu.Lock()
	byClient := p.answers.byClient
	p.answers.byClient = nil
	p.answers.mu.Unlock()

	giveAll := func(calls []*call) {
		for i, c := range calls {
			if calls[i] = nil; c.err == nil {
				p.stats.answered(time.Since(c.arrived))
			}
			p.giveAnswer(c)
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
