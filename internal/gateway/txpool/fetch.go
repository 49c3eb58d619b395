package txpool

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// overdueAfter, with a few round trips, is how long a fetch may hold up jobs that do not need it themselves.
	overdueAfter = 15 * time.Millisecond
	// A group that leaves a fetch unanswered for suspectAfter is taken to be down, whatever else it answers.
	// A group whose keys are written from the cache is asked as often, so that it can't fall behind unnoticed.
	suspectAfter = 250 * time.Millisecond
	// After hungAfter more, other groups are asked to recompute its entries. A group that is only busy would gain nothing from that.
	hungAfter = 500 * time.Millisecond
)

type fetchState struct {
	fetching    bool
	overdue     bool
	witnessedAt time.Duration // when its first witness came
	waiters     []jobRef
}

type groups struct {
	all       []*group
	wanted    []*group // those with something to fetch
	suspected int
	code      map[common.Hash][]jobRef // being fetched
	missing   []*cell                  // spare memory for a review
}

type group struct {
	id entry.Group
	// A fetch that needs a recent position may have to wait for an entry, so it travels apart.
	plain, recent *fetch
	askedAt       time.Duration
	overdue       int // plain fetches
	suspected     bool
	suspectedAt   time.Duration
	parked        int
}

type fetch struct {
	cells    []*cell
	wants    []protocol.Want
	answered bool
	overdue  bool // and plain
}

func (p *Pool) groupOf(address common.Address) *group {
	id, all := p.world.GroupOf(address), &p.groups.all
	for int(id) >= len(*all) {
		*all = append(*all, nil)
	}
	if (*all)[id] == nil {
		(*all)[id] = &group{id: id}
	}
	return (*all)[id]
}

// want has a key's witness fetched, unless that is under way. The job may be nil.
func (p *Pool) want(c *cell, j *job) {
	if c.fetching {
		return
	}
	after := p.log.recent
	if j != nil && c.last == nil && (j.exact || j.behind || j.listens >= maxListens) {
		after = max(after, p.mustReach(j, c))
	}
	c.fetching, c.group = true, p.groupOf(c.key.Address)
	g := c.group
	if g.plain == nil && g.recent == nil {
		p.groups.wanted = append(p.groups.wanted, g)
	}
	f := &g.plain
	if after > p.log.recent {
		f = &g.recent
	}
	if *f == nil {
		*f = new(fetch)
	}
	(*f).cells, (*f).wants = append((*f).cells, c), append((*f).wants, protocol.Want{Key: c.key, After: after})
	if len((*f).cells) == limits.Claims {
		p.sendFetch(g, *f, f == &g.plain)
		*f = nil
	}
}

// checkOn makes sure that a key's group has been asked lately.
func (p *Pool) checkOn(c *cell) {
	if g := c.group; p.now-g.askedAt > suspectAfter && g.plain == nil {
		p.probeGroup(g, c.key)
	}
}

// probeGroup asks for a witness only to see whether one comes.
func (p *Pool) probeGroup(g *group, k entry.Key) {
	p.sendFetch(g, &fetch{wants: []protocol.Want{{Key: k, After: p.log.recent}}}, true)
}

func (p *Pool) flushFetches() {
	for _, g := range p.groups.wanted {
		if g.plain != nil {
			p.sendFetch(g, g.plain, true)
		}
		if g.recent != nil {
			p.sendFetch(g, g.recent, false)
		}
		g.plain, g.recent = nil, nil
	}
	p.groups.wanted = p.groups.wanted[:0]
}

func (p *Pool) sendFetch(g *group, f *fetch, plain bool) {
	if plain {
		g.askedAt = p.now
	}
	p.world.Witness(g.id, f.wants, func(reply *protocol.WitnessReply, err error) {
		if err != nil { // a key has moved
			p.after(retryAfter/4, func() { p.fetched(g, f, nil) })
		} else {
			p.fetched(g, f, reply)
		}
	})
	p.after(overdueAfter+3*p.log.roundTrip, func() {
		if f.answered {
			return
		}
		if f.overdue = plain; plain {
			g.overdue++
		}
		for _, c := range f.cells {
			c.overdue = true
			p.release(c)
		}
		p.after(suspectAfter, func() { p.suspect(g, f, plain) })
	})
}

func (p *Pool) suspect(g *group, f *fetch, plain bool) {
	switch {
	case f.answered:
		return
	case !plain && !g.suspected: // it may only be waiting for an entry, so put a question that needs none
		if p.now-g.askedAt > suspectAfter {
			p.probeGroup(g, f.wants[0].Key)
		}
		p.after(suspectAfter, func() { p.suspect(g, f, plain) })
		return
	case !g.suspected:
		g.suspected, g.suspectedAt = true, p.now
		p.groups.suspected++
	}
	for _, c := range f.cells {
		p.release(c)
	}
}

func (p *Pool) reportHung() {
	if p.groups.suspected == 0 || p.config.Hung == nil {
		return
	}
	for _, g := range p.groups.all {
		if g != nil && g.suspected && p.now-g.suspectedAt >= hungAfter {
			p.config.Hung(g.id)
		}
	}
}

// release has all who wait for a key reconsider.
func (p *Pool) release(c *cell) {
	for _, ref := range c.waiters {
		if j := ref.job(); j != nil && j.state == predicted {
			p.withdraw(j.attempt)
		} else {
			p.runnable.push(ref)
		}
	}
	c.waiters = nil
}

func (p *Pool) fetched(g *group, f *fetch, reply *protocol.WitnessReply) {
	if f.answered = true; f.overdue {
		g.overdue--
	}
	if g.suspected {
		g.suspected, p.admission.troubledAt = false, p.now
		p.groups.suspected--
		for j := p.jobs.first; j != nil; j = j.newer {
			if j.group == g {
				p.refresh(j)
			}
		}
	}
	for i, c := range f.cells {
		if c.fetching, c.overdue = false, false; reply == nil {
			p.release(c)
			continue
		}
		p.witness(c, reply.Witnesses[i])
		for _, ref := range c.waiters {
			p.arrived(ref)
		}
		c.waiters = nil
	}
	f.cells, f.wants = nil, nil
}

// arrived counts one of the answers that a job waits for.
func (p *Pool) arrived(ref jobRef) {
	j := ref.job()
	if j == nil {
		return
	}
	if j.missing--; j.missing == 0 && j.state == predicted {
		p.sendable.push(j.attempt)
	} else if j.missing == 0 {
		p.wake(j)
	}
}

// witness takes a host's word on a key.
func (p *Pool) witness(c *cell, w entry.Witness) {
	if !c.witnessed {
		if c.witnessedAt = p.now; c.site.hash != 0 {
			p.cache.train(c, w.Value)
		}
	}
	if c.key.Kind == entry.Code && w.Value != (common.Hash{}) {
		w.AsOf = entry.Forever
		p.fetchCode(Code{c.key.Address, w.Value})
	}
	p.learn(c, w, true)
}

func (p *Pool) awaitCells(j *job, cells []*cell) {
	for _, c := range cells {
		c.waiters = append(c.waiters, j.ref())
	}
	j.missing = len(cells)
}

func (p *Pool) hasCode(hash common.Hash) bool {
	_, ok := p.cache.codes.Get(hash)
	return ok
}

func (p *Pool) fetchCode(code Code) {
	if _, under := p.groups.code[code.Hash]; under || p.hasCode(code.Hash) {
		return
	}
	p.groups.code[code.Hash] = nil
	p.world.Code(code, func(err error) { p.afterLoad(code.Address, func() { p.fetchedCode(code, err) }) })
}

func (p *Pool) fetchedCode(code Code, err error) {
	waiters := p.groups.code[code.Hash]
	delete(p.groups.code, code.Hash)
	for _, ref := range waiters {
		if j := ref.job(); j != nil && err != nil {
			p.awaitGroup(j, p.groupOf(code.Address))
		} else {
			p.runnable.push(ref)
		}
	}
}

func (p *Pool) awaitCode(j *job, code Code) {
	p.awaitFetch(j, false)
	p.Load(j.client.name, code.Address)
	p.fetchCode(code)
	if waiters, under := p.groups.code[code.Hash]; under {
		p.groups.code[code.Hash] = append(waiters, j.ref())
	} else {
		p.wake(j)
	}
}
