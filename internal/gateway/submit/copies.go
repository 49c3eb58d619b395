package submit

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/time/rate"

	"weft.dev/weft/internal/gateway/canvass"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/workers"
)

const (
	// rememberedRefusals take about 10 MiB.
	rememberedRefusals = 1 << 16
	// A question to other gateways has a hash or an address, and a client's name.
	mostInRound = limits.PieceBytes / 128
)

// copies keeps a client that has sent the same bytes to two gateways from seeing them refused at one, and run by the other.
// A gateway that would refuse has the others withdraw their copies, and answers "unknown" if one is left. So it can make no answer wrong. It knows nothing of a silent gateway.
type copies struct {
	rounds  canvass.Rounds[copyQuestion] // the limit on sends in flight bounds them
	others  canvass.Others[protocol.CopiesRequest, protocol.CopiesReply]
	log     *slog.Logger
	logging rate.Sometimes
	refused *lru.Cache[common.Hash, time.Time]
	// Two gateways' questions may cross. So each counts what it is about to take or to refuse before it asks, and one at least hears of the other.
	// A call is in taking from when it is received until its pool has it.
	taking, refusing hashCounts
}

func (c *copies) init(env *node.Env) {
	c.rounds.Run, c.rounds.Most = c.settle, mostInRound
	c.others.Network, c.others.Method, c.others.Patience = env.Network, protocol.Copies, txpool.CopiesWait
	c.log, c.logging.Interval = env.Log, time.Minute
	c.refused = lru.NewCache[common.Hash, time.Time](rememberedRefusals)
}

// hashCounts are safe for concurrent use.
type hashCounts struct {
	mu     sync.Mutex
	counts map[common.Hash]int
}

func (h *hashCounts) add(hash common.Hash, n int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.counts == nil {
		h.counts = map[common.Hash]int{}
	}
	if h.counts[hash] += n; h.counts[hash] == 0 {
		delete(h.counts, hash)
	}
}

func (h *hashCounts) has(hash common.Hash) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.counts[hash] > 0
}

type copyQuestion struct {
	hash       common.Hash
	withdrawal protocol.Withdrawal
	done       func(elsewhere)
}

// elsewhere is what the other gateways know of a transaction.
type elsewhere struct {
	isHeld    bool
	refusedAt time.Time // its last refusal was no later. Zero if it had none
}

// giveAnswer gives no refusal that a copy of the transaction may yet belie. Those that are final need no question.
func (p *Pipeline) giveAnswer(c *call) {
	refusal, ok := errors.AsType[*protocol.Refusal](c.err)
	if !ok || refusal.Used || refusal.Expired {
		c.done(c.result, c.err)
		return
	}
	q := copyQuestion{hash: c.result.Tx.Hash}
	if refusal.Withdraws() {
		q.withdrawal = protocol.Withdrawal{IsSet: true, Client: c.Client, Retry: refusal.Retry}
	}
	q.done = func(other elsewhere) {
		if other.isHeld {
			c.err = fmt.Errorf("another gateway has a copy of it, and here: %s", refusal.Message)
		} else {
			p.copies.refused.Add(q.hash, time.Now())
		}
		p.copies.refusing.add(q.hash, -1)
		c.done(c.result, c.err)
	}
	p.copies.refusing.add(q.hash, 1)
	if !c.isAnsweredElsewhere {
		p.copies.rounds.Add(q)
		return
	}
	request := &protocol.CopiesRequest{Hashes: []common.Hash{q.hash}, Withdrawals: []protocol.Withdrawal{q.withdrawal}}
	p.describeCopies(p.stopped, request, func(here *protocol.CopiesReply, _ error) {
		if len(here.Held) == 0 {
			p.copies.rounds.Add(q)
			return
		}
		p.copies.refusing.add(q.hash, -1)
		c.done(c.result, fmt.Errorf("this gateway has a copy of it, and at another: %s", refusal.Message))
	})
}

// unlessRefusedElsewhere takes a call in, unless it has lain unread during a pause, and its client may have been refused meanwhile.
func (p *Pipeline) unlessRefusedElsewhere(ctx context.Context, c *call) {
	p.copies.taking.add(c.Tx.Hash, 1)
	if c.Unread == 0 {
		p.begin(ctx, c)
		return
	}
	hash, sentAt := c.Tx.Hash, time.Now().Add(-c.Unread)
	p.copies.ask(hash, func(other elsewhere) {
		if other.refusedAt.After(sentAt) {
			p.copies.taking.add(hash, -1)
			c.done(txpool.Result{Tx: c.Tx}, txpool.ErrRefusedElsewhere)
			return
		}
		p.begin(ctx, c)
	})
}

// refusedElsewhere is txpool.Config.RefusedElsewhere for the shard with that world.
func (c *copies) refusedElsewhere(w *world, hashes []common.Hash, done func([]txpool.RefusedCopy)) {
	w.Later(func() {
		var refused []txpool.RefusedCopy
		var times []time.Time
		for i, hash := range hashes {
			c.ask(hash, func(other elsewhere) {
				if !other.refusedAt.IsZero() {
					refused, times = append(refused, txpool.RefusedCopy{Hash: hash}), append(times, other.refusedAt)
				}
				if i == len(hashes)-1 {
					w.Post(func() {
						for k, at := range times {
							refused[k].Ago = time.Since(at)
						}
						done(refused)
					})
				}
			})
		}
	})
}

func (p *Pipeline) describeCopies(_ context.Context, request *protocol.CopiesRequest, reply func(*protocol.CopiesReply, error)) {
	if len(request.Gaps) > 0 {
		p.describeGaps(request.Gaps, reply)
		return
	}
	isTaking := make([]bool, len(request.Hashes)) // before the pools are asked, since it ends once they have the transaction
	for i, hash := range request.Hashes {
		isTaking[i] = p.copies.taking.has(hash)
	}
	p.pools.MayRun(request.Hashes, request.Withdrawals, func(mayRun []bool) {
		workers.Go(func() {
			known := new(protocol.CopiesReply)
			for i, hash := range request.Hashes {
				if isTaking[i] || mayRun[i] {
					known.Held = append(known.Held, hash)
				} else if at, ok := p.copies.lastRefusal(hash); ok {
					known.Refused, known.Ages = append(known.Refused, hash), append(known.Ages, time.Since(at))
				}
			}
			reply(known, nil)
		})
	})
}

// lastRefusal counts one that is about to be given as given now.
func (c *copies) lastRefusal(hash common.Hash) (time.Time, bool) {
	if c.refusing.has(hash) {
		return time.Now(), true
	}
	return c.refused.Peek(hash)
}

// ask calls done, which must not block, in the order of the questions.
func (c *copies) ask(hash common.Hash, done func(elsewhere)) {
	c.rounds.Add(copyQuestion{hash: hash, done: done})
}

func (c *copies) settle(round []copyQuestion) {
	request := new(protocol.CopiesRequest)
	for _, q := range round {
		request.Hashes, request.Withdrawals = append(request.Hashes, q.hash), append(request.Withdrawals, q.withdrawal)
	}
	replies, isAll := c.others.Ask(request)
	if !isAll {
		c.logging.Do(func() { c.log.Info("another gateway has not said whether it has copies of some transactions") })
	}
	known := map[common.Hash]elsewhere{}
	for _, answer := range replies {
		reply := answer.Reply
		for _, hash := range reply.Held {
			known[hash] = elsewhere{true, known[hash].refusedAt}
		}
		for i, hash := range reply.Refused[:min(len(reply.Refused), len(reply.Ages))] {
			if at := answer.At.Add(-reply.Ages[i]); at.After(known[hash].refusedAt) {
				known[hash] = elsewhere{known[hash].isHeld, at}
			}
		}
	}
	for _, q := range round {
		q.done(known[q.hash])
	}
}
