package txpool

import (
	"container/heap"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// A client has up to shortQueue jobs waiting for their signature checks. That is far more than the cores take in one step.
	shortQueue = 1024
	// storedBytes is what a transaction takes in an inbox besides its bytes.
	storedBytes = 224
	// A full inbox still takes what first arrived within the horizon of its front. So what was shed gets back in by its turn.
	horizon = 2 * backlogAge
)

// inboxes hold the transactions that the cores will not get to for a while, as little more than their bytes. They become jobs in
// the order of their first arrival, which is as a rule that of each sender's nonces.
//
// A transaction that is turned away comes back late, and until then all its sender's later nonces take room and cores in vain.
// So it is worth keeping as many as possible, also those whose clients have timed out.
type inboxes struct {
	byTag   map[uint64]*stored
	clients []*client // those whose inboxes are not empty
}

type stored struct {
	waiters
	raw    []byte
	hash   common.Hash
	tag    uint64
	key    protocol.APIKeyID
	unread time.Duration // see Request
	client *client
}

// An inbox is a heap, the lowest rank first.
type inbox []ranked

type ranked struct {
	rank time.Duration
	*stored
}

func (b inbox) Len() int           { return len(b) }
func (b inbox) Less(i, j int) bool { return b[i].rank < b[j].rank }
func (b inbox) Swap(i, j int)      { b[i], b[j] = b[j], b[i] }
func (b *inbox) Push(item any)     { *b = append(*b, item.(ranked)) }

func (b *inbox) Pop() any {
	last := len(*b) - 1
	(*b)[last], *b = ranked{}, (*b)[:last]
	return nil
}

// isBehind reports whether a client's new transactions go to its inbox.
// Only a queue for the cores may send them there. They all need a core, but no window holds up all of them (L4).
func (p *Pool) isBehind(c *client) bool {
	return len(c.inbox) > 0 || p.cores.fast.Len() >= shortQueue && p.cores.fast.LenOf(c.id, 0) >= shortQueue
}

// store puts a request's transaction in its client's inbox, and reports false if there is no room.
func (p *Pool) store(r *Request, c *client, tag uint64, rank time.Duration) bool {
	all, isNear := &p.inboxes, len(c.inbox) == 0 || rank <= c.inbox[0].rank+horizon
	if all.byTag[tag] != nil || !p.room.Admits(&c.footprint) || !isNear && !p.room.AdmitsStored(&c.footprint) {
		return false
	}
	if len(c.inbox) == 0 {
		all.clients = append(all.clients, c)
	}
	s := &stored{raw: r.Tx.Raw, hash: r.Tx.Hash, tag: tag, key: r.Key, unread: r.Unread, client: c}
	s.runBy, all.byTag[tag] = r.RunBy, s
	heap.Push(&c.inbox, ranked{rank, s})
	p.room.AddStored(&c.footprint, storedBytes+len(s.raw))
	p.announce(s.hash, rank, true)
	p.awaitStored(r, s)
	return true
}

// findStored returns a transaction that is in an inbox, or nil.
func (p *Pool) findStored(hash common.Hash) *stored {
	if s := p.inboxes.byTag[p.tagOf(hash)]; s != nil && s.hash == hash {
		return s
	}
	return nil
}

func (p *Pool) awaitStored(r *Request, s *stored) {
	if len(s.requests) == 0 {
		p.room.AddStored(&s.client.footprint, requestBytes)
	}
	r.stored = s
	if p.addWaiter(&s.waiters, r) {
		if p.revive(&s.waiters, r); r.Client == s.client.name {
			s.key = r.Key
		}
	}
}

func (p *Pool) leaveStored(r *Request) {
	s := r.stored
	if s.abandon(r); len(s.requests) == 0 {
		p.room.AddStored(&s.client.footprint, -requestBytes)
	}
	r.stored = nil
}

// untilTurn is for a transaction that has just been turned away. In an overload the cores move through arrivals more slowly than time.
func (c *client) untilTurn(rank time.Duration) time.Duration {
	if c == nil || len(c.inbox) == 0 {
		return backlogAge
	}
	return max(rank-c.inbox[0].rank-horizon, backlogAge)
}

// emptyInboxes keeps each client's queue for the cores filled.
func (p *Pool) emptyInboxes() {
	p.inboxes.clients = slices.DeleteFunc(p.inboxes.clients, func(c *client) bool {
		for n := shortQueue - p.cores.fast.LenOf(c.id, 0); n > 0 && len(c.inbox) > 0; n-- {
			first := c.inbox[0]
			heap.Pop(&c.inbox)
			p.makeJob(first.stored, first.rank)
		}
		if len(c.inbox) == 0 {
			c.inbox = nil
			p.forgetClient(c)
		}
		return c.inbox == nil
	})
}

// makeJob asks for no room: few jobs are made at once, and they are shed like any other if they wait on.
func (p *Pool) makeJob(s *stored, rank time.Duration) {
	delete(p.inboxes.byTag, s.tag)
	p.room.AddStored(&s.client.footprint, -storedBytes-len(s.raw)-requestBytes*min(len(s.requests), 1))
	tx, err := evm.Skim(s.raw)
	if err != nil {
		tx = &evm.Tx{Raw: s.raw} // its signature check finds the words for that
	}
	tx.Hash = s.hash
	j := p.jobs[s.tag] // which a hand-over or an adoption may have brought
	if j == nil {
		j = newJob(tx, s.tag, rank, rank)
		j.key, j.mayMissClient, j.missed, j.isAnnounced, j.nature.isCopy = s.key, s.mayMissClient, s.missed, true, p.isOrdered(s.hash, s.tag)
		j.unread, j.wish, j.runBy = s.unread, s.wish, s.runBy
		p.add(j, s.client)
		p.wake(j)
	}
	for _, r := range s.requests {
		if r.stored = nil; j.tx.Hash != s.hash {
			p.answer(r, Result{Tx: tx}, ErrFull)
		} else {
			p.deadlines.remove(r)
			p.attach(r, j)
		}
	}
}
