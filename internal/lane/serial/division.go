package serial

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/attempt/finish"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// MostLoops bounds the lanes of a Division.
const MostLoops = 4

const (
	// A loop is strained if at least strainedQueue jobs wait for predictions in most sweeps, for plansToMove in a row.
	planEvery     = 250 * time.Millisecond
	strainedQueue = 48
	plansToMove   = 3
	// A prediction costs a loop about as much as predictedLoad jobs on the short path.
	predictedLoad = 6
	// Families move only if that takes one part in leastGain off their loop, and not within plansToStay of their last move.
	leastGain   = 12
	plansToStay = 8
	// Their offers then wait until the new loop has heard how their attempts in the old loop ended, or until no such attempt has ended for longestMove.
	longestMove = 200 * time.Millisecond

	// A call meets another family's if that has written one of its keys within the last meetWithin offers.
	// A family is linked to the busier one that it meets most, if one in meetShare of its calls do that. It is linked to
	// each such family once it has had manyMeetings with that. So a rare call that uses two protocols does not join them.
	// But one whose write meets manyReaders calls of each does, as a price's report may.
	manyReaders  = 3
	meetWithin   = 4096
	meetShare    = 8
	manyMeetings = 128
	// Calls and meetings count for fading as much after each plan, until they are forgotten.
	fading, forgotten = 7.0 / 8, 1.0 / 16
	// A sender waits for the log each time that its nonces change loops. So those of a sender meet too, if it changes families more than mostChanges times between two plans.
	// A sender with more than busyCalls, which is about a thousand a second, can spare no wait. Each of its changes links the two families.
	mostChanges, busyCalls = 16, 320

	mostFamilies = 255
	recentPlaces = 1 << 15
)

// A Division divides a node's offers between several Lanes, each with a loop and a map of its own. They share one finisher.
//
// To each other they are like lanes on different nodes, so no answer depends on the division. But a prediction is
// spoiled by another loop's write of a key that is not loose. So calls are divided by family, which is the function that they
// begin in, and families that often meet stay together. All begin in the first loop, and leave a loop only while it is strained.
//
// It is safe for concurrent use.
type Division struct {
	lanes     []*Lane
	isDivided atomic.Bool // the other loops have had work
	// Restless is for tests. Every loop then counts as strained, and some offers go to the wrong loop.
	// It is set before the first offer.
	Restless bool

	mu       sync.Mutex
	families []*family // in the order of their numbers. Some are nil
	byID     map[familyID]*family
	meetings map[link]float64
	offers   uint32
	writers  *[recentPlaces]recent // of keys
	senders  *[recentPlaces]recent
	plans    uint32
}

// A family is the calls with one familyID.
type family struct {
	familyID
	number uint8
	loop   atomic.Int32
	move   *move               // its last, or nil
	chains [MostLoops]presence // in each loop, unless it is light

	predicted, short atomic.Int32 // since the last plan
	calls            float64
	load             int
}

type familyID struct {
	selector [4]byte
	// isLight means that its calls write only loose keys, which no map follows. So any loop can take them, and they stay with their sender's other calls.
	isLight bool
}

// A presence is a family's attempts in one loop. Only that loop changes it.
type presence struct {
	attempts atomic.Int32
	movedAt  atomic.Int64 // when that number last changed
}

// A move is that of some families to one loop. It does not change once an offer has it.
type move struct {
	families []*family
	to       int
	plan     uint32
}

// isOver reports whether the families' calls may be predicted in their new loop. Another loop's writes take heardWithin to reach its map.
func (m *move) isOver(now, heardWithin time.Duration) bool {
	for _, f := range m.families {
		for loop := range f.chains {
			other, wait := &f.chains[loop], heardWithin
			if other.attempts.Load() > 0 {
				wait += longestMove
			}
			if loop != m.to && int(f.loop.Load()) == m.to && now-time.Duration(other.movedAt.Load()) < wait {
				return false
			}
		}
	}
	return true
}

// countAttempts notes that a loop has more attempts of an offer's family, or fewer.
func (o *Offer) countAttempts(loop int, more int32, now time.Duration) {
	if o.family != nil {
		o.family.chains[loop].attempts.Add(more)
		o.family.chains[loop].movedAt.Store(int64(now))
	}
}

// hasMoved reports whether a job's family has left this loop. If the job were predicted here, the two loops would spoil each
// other's chains, and go on doing so with their retries. A job that goes alone stays, or it might never get as far as a reservation.
func (l *Lane) hasMoved(j *job) bool {
	return j.family != nil && int(j.family.loop.Load()) != l.index && j.holds == 0
}

// A link is two families' numbers, the lower first.
type link [2]uint8

// A recent is the last writer of a key, or the last call of a sender. Those that share a place push each other out.
type recent struct {
	check  uint32
	at     uint32 // Division.offers for a key, and Division.plans for a sender
	family uint8  // one more than its number, or 0
	loop   uint8
	// These count a sender's calls, which halve with each plan, and its changes of family in that plan.
	calls, changes uint16
}

// Divide joins lanes that have yet to take a step.
func Divide(lanes []*Lane) *Division {
	d := &Division{lanes: lanes, byID: map[familyID]*family{}, meetings: map[link]float64{}}
	for i, l := range lanes {
		l.short.cores = lanes[0].short.cores // any one of them may have most of the short path
		l.index, l.steering, l.table.steering, l.seconds = i, lanes[0].steering, lanes[0].steering, lanes[0].seconds
	}
	if len(lanes) > 1 {
		d.writers, d.senders, lanes[0].division = new([recentPlaces]recent), new([recentPlaces]recent), d
	}
	return d
}

// Decode is Lane.Decode for the lane that is to Take the offer, and returns its index too.
func (d *Division) Decode(offered *protocol.Offered) (_ *Offer, loop int, _ error) {
	o, err := decode(offered)
	if err != nil {
		return nil, 0, err
	}
	var f *family
	if len(d.lanes) > 1 {
		f, loop = d.route(o)
	}
	if d.lanes[loop].prepare(o); f != nil && o.short != nil {
		f.short.Add(1)
	} else if f != nil {
		f.predicted.Add(1)
	}
	return o, loop, nil
}

// Split returns the finisher's events that each lane has to Handle. It may leave out the last lanes.
func (d *Division) Split(events []finish.Event) [][]finish.Event {
	if !d.isDivided.Load() {
		return [][]finish.Event{events}
	}
	parts := make([][]finish.Event, len(d.lanes))
	for _, e := range events {
		if e.Kind != finish.Heard {
			loop := e.Attempt.Owner.(*attempt).loop
			parts[loop] = append(parts[loop], e)
			continue
		}
		for i := range parts {
			parts[i] = append(parts[i], e)
		}
	}
	return parts
}

func (d *Division) familyOf(o *Offer) (id familyID) {
	copy(id.selector[:], o.Tx.Data)
	var last *entry.Claim
	for i := range o.Keys {
		c := &o.Keys[i]
		mayWrite := c.Write || !o.Run.Succeeded && c.AsOf != entry.Forever
		if !mayWrite || last != nil && last.Address == c.Address {
			continue
		}
		if last = c; !d.lanes[0].steering.isLoose(c.Address) {
			return id
		}
	}
	id.isLight = last != nil
	return id
}

// route chooses an offer's loop. Its family is nil if there are too many.
func (d *Division) route(o *Offer) (f *family, loop int) {
	id, seed := d.familyOf(o), d.lanes[0].config.Cache.Seed
	d.mu.Lock()
	defer d.mu.Unlock()
	if f = d.family(id); f == nil {
		return nil, 0
	}
	d.offers++
	sender := find(d.senders, quickHash(new(protocol.SenderKey(o.Sender)), seed))
	if loop = int(f.loop.Load()); f.isLight && o.Tx.Nonce > o.Next {
		loop = int(sender.loop)
	}
	if !f.isLight {
		o.family, o.move = f, f.move
	}
	if d.Restless && d.offers%8 == 0 {
		o.family = nil
		loop = int(d.offers/8) % len(d.lanes)
		d.isDivided.Store(true)
	}
	if sender.at != d.plans {
		sender.at, sender.calls, sender.changes = d.plans, sender.calls>>(d.plans-sender.at), 0
	}
	sender.loop, sender.calls = uint8(loop), sender.calls+1
	if !f.isLight {
		d.noteSender(f, sender)
		d.noteKeys(f, o.Keys[:min(len(o.Keys), keptUses)], seed)
	}
	return f, loop
}

func (d *Division) family(id familyID) *family {
	f := d.byID[id]
	if f != nil || len(d.byID) == mostFamilies {
		return f
	}
	number := slices.Index(d.families, nil)
	if number < 0 {
		number, d.families = len(d.families), append(d.families, nil)
	}
	f = &family{familyID: id, number: uint8(number)}
	d.families[number], d.byID[id] = f, f
	return f
}

func find(places *[recentPlaces]recent, hash uint64) *recent {
	r := &places[hash%recentPlaces]
	if check := uint32(hash >> 32); r.check != check {
		*r = recent{check: check}
	}
	return r
}

func (d *Division) noteSender(f *family, sender *recent) {
	if sender.family != 0 && sender.family != f.number+1 {
		switch l := linkOf(f.number, sender.family-1); {
		case sender.calls > busyCalls:
			d.meetings[l] = max(d.meetings[l], f.calls, meetShare*manyMeetings)
		case sender.changes >= mostChanges:
			d.meetings[l] += meetShare
		}
		sender.changes++
	}
	sender.family = f.number + 1
}

func (d *Division) noteKeys(f *family, keys entry.Claims, seed uint64) {
	met := f.number + 1
	for i := range keys {
		c := &keys[i]
		if c.AsOf == entry.Forever {
			continue
		}
		hash := quickHash(&c.Key, seed)
		last := &d.writers[hash%recentPlaces]
		isOthers := last.check == uint32(hash>>32) && last.family != f.number+1 && last.family != met && last.family != 0
		if isOthers && d.offers-last.at < meetWithin && !d.lanes[0].steering.isLoose(c.Address) {
			met = last.family
			d.meetings[linkOf(f.number, met-1)]++
		}
		if c.Write {
			*last = recent{check: uint32(hash >> 32), at: d.offers, family: f.number + 1}
		}
	}
}

func linkOf(a, b uint8) link { return link{min(a, b), max(a, b)} }

// A clan is families that are linked, directly or through others.
type clan struct {
	families []*family // the busiest first
	load     int
}

// plan keeps linked families together, and relieves the loops that are strained. The first loop calls it.
func (d *Division) plan() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.plans++
	d.weigh()
	clans, loads := d.clans(), make([]int, len(d.lanes))
	for _, c := range clans {
		home := int(c.families[0].loop.Load())
		d.move(c, home)
		loads[home] += c.load
	}
	for from, l := range d.lanes {
		if l.strainedPlans++; l.strain.Swap(0) <= 0 {
			l.strainedPlans = 0
		}
		isStrained := l.strainedPlans >= plansToMove || d.Restless
		for _, c := range clans {
			to := slices.Index(loads, slices.Min(loads))
			gain := min(c.load, loads[from]-loads[to]-c.load)
			first := c.families[0]
			hasStayed := first.move == nil || d.plans-first.move.plan >= plansToStay || d.Restless
			if isStrained && hasStayed && int(first.loop.Load()) == from && gain > loads[from]/leastGain {
				d.move(c, to)
				loads[from], loads[to] = loads[from]-c.load, loads[to]+c.load
			}
		}
	}
}

// weigh takes the families' calls since the last plan.
func (d *Division) weigh() {
	for _, f := range d.byID {
		predicted, short := int(f.predicted.Swap(0)), int(f.short.Swap(0))
		f.calls, f.load = fading*f.calls+float64(predicted+short), (f.load+predictedLoad*predicted+short)/2
		if f.calls < forgotten {
			delete(d.byID, f.familyID)
			d.families[f.number] = nil
		}
	}
}

func (d *Division) move(c *clan, to int) {
	m := &move{to: to, plan: d.plans}
	for _, f := range c.families {
		if int(f.loop.Swap(int32(to))) != to {
			f.move, m.families = m, append(m.families, f)
			d.isDivided.Store(true)
		}
	}
}

// links returns those that the meetings so far call for, and lets the meetings fade.
func (d *Division) links() (all []link) {
	var best [mostFamilies]struct {
		link
		meetings float64
	}
	for _, l := range slices.SortedFunc(maps.Keys(d.meetings), func(a, b link) int { return bytes.Compare(a[:], b[:]) }) {
		rarer, other, meetings := d.families[l[0]], d.families[l[1]], d.meetings[l]
		if d.meetings[l] *= fading; meetings < forgotten || rarer == nil || other == nil {
			delete(d.meetings, l)
			continue
		}
		if other.calls < rarer.calls {
			rarer = other
		}
		if meetShare*meetings < rarer.calls { // as when two protocols have the same users
			continue
		}
		if b := &best[rarer.number]; meetings > b.meetings {
			b.link, b.meetings = l, meetings
		}
		if meetings >= min(manyMeetings, manyReaders*rarer.calls) {
			all = append(all, l)
		}
	}
	for _, b := range best {
		if b.meetings > 0 {
			all = append(all, b.link)
		}
	}
	return all
}

// clans returns them with the busiest first.
func (d *Division) clans() (all []*clan) {
	var parents [mostFamilies]uint8 // one more than a number, or 0 for a root
	root := func(n uint8) uint8 {
		for parents[n] != 0 {
			n = parents[n] - 1
		}
		return n
	}
	for _, l := range d.links() {
		if a, b := root(l[0]), root(l[1]); a != b {
			parents[max(a, b)] = min(a, b) + 1
		}
	}
	families := slices.DeleteFunc(slices.Clone(d.families), func(f *family) bool { return f == nil })
	slices.SortStableFunc(families, func(a, b *family) int { return cmp.Compare(b.load, a.load) })
	var byRoot [mostFamilies]*clan
	for _, f := range families {
		c := &byRoot[root(f.number)]
		if *c == nil {
			*c = new(clan)
			all = append(all, *c)
		}
		(*c).families, (*c).load = append((*c).families, f), (*c).load+f.load
	}
	slices.SortStableFunc(all, func(a, b *clan) int { return cmp.Compare(b.load, a.load) })
	return all
}

// sweepDivision notes whether the loop is strained, and makes a plan when that is due.
func (l *Lane) sweepDivision() {
	if l.queue.Len()+l.strands.jobs >= strainedQueue && !l.isCongested() {
		l.strain.Add(1)
	} else {
		l.strain.Add(-1)
	}
	if now := l.clock.Now(); l.division != nil && now-l.plannedAt >= planEvery {
		l.plannedAt = now
		l.division.plan()
	}
}
