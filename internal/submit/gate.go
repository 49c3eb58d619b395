package submit

import (
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"weft.dev/weft/internal/entry"
)

// keyBudget is how much unfinished work one gateway may put in the log for a key.
// All gateways' budgets together must outlast the way through the log to the hosts
// and back, a few trips to the sequencer, or a busy pool would idle. Whatever they
// allow beyond that is a queue, and delays all who share the key.
func keyBudget(roundTrip time.Duration, gateways int) time.Duration {
	return (5*min(roundTrip, 15*time.Millisecond) + 25*time.Millisecond) / time.Duration(max(gateways, 1))
}

// A gate keeps transactions outside the log, where they hold nothing, while a key
// that they claim is congested.
//
// Those who wait are in one line for each set of congested keys, and the lines
// take turns. So a swap that only shares a fee account with an overloaded pool
// does not wait behind the pool's own.
type gate struct {
	budget func() time.Duration
	seed   maphash.Seed

	mu      sync.Mutex
	work    map[uint64]time.Duration // by the hash of a key
	lines   []*line
	waiting int
}

type line struct {
	congested uint64
	tickets   []*ticket
}

// A ticket is the right to put some work on some keys.
type ticket struct {
	reads, writes []uint64
	cost          time.Duration
	admitted      chan struct{} // nil if it did not have to wait
}

func newGate(budget func() time.Duration) *gate {
	return &gate{budget: budget, seed: maphash.MakeSeed(), work: map[uint64]time.Duration{}}
}

func (g *gate) ticket(claims entry.Claims, cost time.Duration) *ticket {
	keys := make([]uint64, len(claims))
	writes, end := 0, len(keys)
	for i := range claims {
		switch c := &claims[i]; {
		case c.Write:
			keys[writes] = maphash.Comparable(g.seed, c.Key)
			writes++
		case c.AsOf != entry.Forever:
			end--
			keys[end] = maphash.Comparable(g.seed, c.Key)
		}
	}
	return &ticket{writes: keys[:writes], reads: keys[end:], cost: cost}
}

// congested returns a digest of the ticket's keys that have at least this much work, or 0.
func (g *gate) congested(t *ticket, limit time.Duration) (digest uint64) {
	for _, keys := range [...][]uint64{t.writes, t.reads} {
		for _, k := range keys {
			if g.work[k] >= limit {
				digest += k | 1
			}
		}
	}
	return digest
}

// enter admits the ticket now, or has it wait for t.admitted. It fails if too many wait.
func (g *gate) enter(t *ticket) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	budget := g.budget()
	if g.congested(t, budget) == 0 {
		g.hold(t)
		return true
	}
	congested := g.congested(t, budget/2)
	i := slices.IndexFunc(g.lines, func(l *line) bool { return l.congested == congested })
	if i < 0 {
		i, g.lines = len(g.lines), append(g.lines, &line{congested: congested})
	} else if g.waiting >= maxGateJobs && len(g.lines[i].tickets) > maxGateJobs/100 {
		return false
	}
	t.admitted = make(chan struct{})
	g.lines[i].tickets = append(g.lines[i].tickets, t)
	g.waiting++
	return true
}

// follow admits the ticket if there is room now.
func (g *gate) follow(t *ticket) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	// A sender that has waited its turn may bring a few more along.
	if g.congested(t, g.budget()*5/4) != 0 {
		return false
	}
	g.hold(t)
	return true
}

func (g *gate) hold(t *ticket) {
	for _, k := range t.writes {
		g.work[k] += t.cost
	}
}

// leave ends an admitted ticket, and lets in those for whom that makes room.
func (g *gate) leave(t *ticket) {
	if t == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, k := range t.writes {
		if g.work[k] -= t.cost; g.work[k] <= 0 {
			delete(g.work, k)
		}
	}
	budget := g.budget()
	for i := 0; i < len(g.lines); {
		l := g.lines[i]
		next := l.tickets[0]
		if g.congested(next, budget) != 0 {
			i++
			continue
		}
		g.hold(next)
		close(next.admitted)
		g.waiting--
		g.lines = slices.Delete(g.lines, i, i+1)
		if l.tickets = l.tickets[1:]; len(l.tickets) > 0 {
			g.lines = append(g.lines, l)
		}
	}
}

func (g *gate) backlog() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.waiting
}
