package submit

import (
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"weft.dev/weft/internal/model/entry"
)

// limits say when a key is congested.
type limits struct {
	// work is how much unfinished work one gateway may put in the log for a key.
	work time.Duration
	// age is how long that work may stay unfinished. It catches a chain that runs
	// slower than its dry runs promised, on a weak host or across groups.
	age time.Duration
}

// limitsFor gives all gateways together enough to outlast the way through the log to
// the hosts and back, a few trips to the sequencer, or a busy pool would idle.
// Whatever they allow beyond that is a queue, and delays all who share the key.
func limitsFor(roundTrip time.Duration, gateways int) limits {
	way := 2*min(roundTrip, 20*time.Millisecond) + 10*time.Millisecond
	return limits{work: way / time.Duration(max(gateways, 1)), age: 2*way + 10*time.Millisecond}
}

func (l limits) times(n, d time.Duration) limits { return limits{l.work * n / d, l.age * n / d} }

// forBacklog leaves half the room to those on time.
func (l limits) forBacklog() limits { return limits{l.work / 2, l.age} }

// A gate keeps transactions outside the log, where they hold nothing, while a key
// that they claim is congested.
//
// Those who wait are in one line for each set of congested keys, and the lines take
// turns. Whoever finds no line for its own set is not the cause of the congestion,
// and is held to looser limits. So a swap that only shares a fee account with an
// overloaded pool does not wait behind the pool's own, nor behind a backlog.
type gate struct {
	limits func() limits
	full   func() bool // long lines may grow no longer
	seed   maphash.Seed

	mu      sync.Mutex
	loads   map[uint64]load // by the hash of a key
	lines   []*line
	waiting int
}

// A load is the admitted tickets that write a key. They finish about in order.
type load struct {
	work    time.Duration
	tickets int
	since   []time.Time // when the latest of them were admitted; a quiet key keeps none
}

const quietTickets = 8

func (l load) exceeds(limit limits, now time.Time) bool {
	if l.tickets <= quietTickets || len(l.since) == 0 {
		return l.work >= limit.work
	}
	// A light run takes a gateway about three times as long as it takes the host that runs
	// nothing else. So a chain of many may have more, for as long as it is seen to keep up.
	age := now.Sub(l.since[0])
	return age > limit.age || l.work >= 3*limit.work || l.work >= limit.work && age > limit.age*2/3
}

type line struct {
	congested uint64 // the digest of keys
	keys      []uint64
	late      bool
	tickets   []*ticket
	work      time.Duration
}

func (l *line) long() bool { return len(l.tickets) >= longLine || l.work >= longLineWork }

// A ticket is the right to put some work on some keys.
type ticket struct {
	reads, writes []uint64
	cost          time.Duration
	admitted      chan struct{} // nil if it did not have to wait
	wake          func()        // is called after admitted closes, and must not block
	longLine      []uint64      // the keys of the line that it joined, if that was long
}

// shares counts the keys that the ticket has.
func (t *ticket) shares(keys []uint64) (n int) {
	for _, k := range keys {
		if slices.Contains(t.writes, k) || slices.Contains(t.reads, k) {
			n++
		}
	}
	return n
}

// await returns once a waiting ticket is admitted, or some time has passed.
func (t *ticket) await(d time.Duration) {
	select {
	case <-t.admitted:
	case <-time.After(d):
	}
}

type entrance int

const (
	letIn entrance = iota
	inLine
	turnedAway // too many wait
)

func newGate(limits func() limits, full func() bool) *gate {
	return &gate{limits: limits, full: full, seed: maphash.MakeSeed(), loads: map[uint64]load{}}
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

// congested returns a digest of the ticket's keys that are over the limits, or 0.
func (g *gate) congested(t *ticket, within limits, now time.Time) (digest uint64) {
	for _, keys := range [...][]uint64{t.writes, t.reads} {
		for _, k := range keys {
			if g.loads[k].exceeds(within, now) {
				digest += k | 1
			}
		}
	}
	return digest
}

// enter admits the ticket now, or has it wait for t.admitted.
func (g *gate) enter(t *ticket, late bool) entrance {
	limits, now := g.limits(), time.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	busy := limits.times(1, 4)
	congested := g.congested(t, busy, now)
	i := slices.IndexFunc(g.lines, func(l *line) bool { return l.congested == congested && l.late == late })
	if late {
		limits = limits.forBacklog()
	} else if i < 0 {
		limits = limits.times(2, 1)
	}
	switch {
	case congested == 0 || g.congested(t, limits, now) == 0:
		g.hold(t, now)
		return letIn
	case i < 0:
		keys := slices.DeleteFunc(slices.Concat(t.writes, t.reads), func(k uint64) bool { return !g.loads[k].exceeds(busy, now) })
		slices.Sort(keys)
		i, g.lines = len(g.lines), append(g.lines, &line{congested: congested, keys: keys, late: late})
	case g.lines[i].long() && g.full():
		return turnedAway
	}
	l := g.lines[i]
	if t.admitted, l.tickets, l.work = make(chan struct{}), append(l.tickets, t), l.work+t.cost; l.long() {
		t.longLine = l.keys
	}
	g.waiting++
	return inLine
}

// busy reports whether one of the keys has many attempts under way.
func (g *gate) busy(keys []entry.Key) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.ContainsFunc(keys, func(k entry.Key) bool { return g.loads[maphash.Comparable(g.seed, k)].tickets > quietTickets })
}

// stalls reports whether a ticket would hold up a busy key's chain if it followed an unfinished
// attempt of its sender, which has some under way. Unless that attempt is a link of the same
// chain, its verdict has to come from another group, and every link after waits for that.
func (g *gate) stalls(t, previous *ticket, own int) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	var busiest uint64
	most := quietTickets + own
	for _, k := range t.writes {
		if n := g.loads[k].tickets; n > most {
			busiest, most = k, n
		}
	}
	return busiest != 0 && (previous == nil || !slices.Contains(previous.writes, busiest))
}

// follow admits the ticket if there is room now. A sender that has had its turn may bring a few more along.
func (g *gate) follow(t *ticket) bool {
	limits, now := g.limits().times(5, 4), time.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.congested(t, limits, now) != 0 {
		return false
	}
	g.hold(t, now)
	return true
}

func (g *gate) hold(t *ticket, now time.Time) {
	for _, k := range t.writes {
		l := g.loads[k]
		if l.work, l.tickets = l.work+t.cost, l.tickets+1; l.tickets > 2 || l.since != nil {
			l.since = append(l.since, now)
		}
		g.loads[k] = l
	}
}

// leave ends an admitted ticket, and lets in those for whom that makes room.
func (g *gate) leave(t *ticket) {
	if t == nil {
		return
	}
	limits, now := g.limits(), time.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, k := range t.writes {
		l := g.loads[k]
		if l.work, l.tickets = l.work-t.cost, l.tickets-1; l.tickets == 0 {
			delete(g.loads, k)
			continue
		}
		l.since = l.since[max(len(l.since)-l.tickets, 0):]
		g.loads[k] = l
	}
	for i := 0; i < len(g.lines); {
		l := g.lines[i]
		next := l.tickets[0]
		within := limits
		if l.late {
			within = limits.forBacklog()
		}
		if g.congested(next, within, now) != 0 {
			i++
			continue
		}
		g.hold(next, now)
		close(next.admitted)
		next.wake()
		g.waiting--
		g.lines = slices.Delete(g.lines, i, i+1)
		if l.tickets, l.work = l.tickets[1:], l.work-next.cost; len(l.tickets) > 0 {
			g.lines = append(g.lines, l)
		}
	}
}

// withdraw ends a ticket that has waited in line, and may or may not have been admitted.
func (g *gate) withdraw(t *ticket) {
	g.mu.Lock()
	admitted := closed(t.admitted)
	if !admitted {
		g.waiting--
		g.lines = slices.DeleteFunc(g.lines, func(l *line) bool {
			if i := slices.Index(l.tickets, t); i >= 0 {
				l.tickets, l.work = slices.Delete(l.tickets, i, i+1), l.work-t.cost
			}
			return len(l.tickets) == 0
		})
	}
	if g.mu.Unlock(); admitted {
		g.leave(t)
	}
}

func (g *gate) backlog() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.waiting
}
