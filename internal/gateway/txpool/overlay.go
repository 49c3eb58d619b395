package txpool

import (
	"cmp"
	"container/heap"
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

// An attempt is a job's prediction in the overlay. One that another gateway made has only its place.
type attempt struct {
	job    *job
	serial uint64
	run    *run
	uses   []use        // the first of claims, in the same order
	claims entry.Claims // once it is submitted
	gas    uint64       // its GasClaim
	place  entry.Place  // the block that it was predicted for, until it has a position

	previous, next *attempt // at its sender's neighbouring nonces
	// An attempt is submitted after those whose writes it reads, and those whose reads it overwrites.
	followers []*attempt
	waits     int
	aimMs     int64
	held      bool // for its block

	void         bool // as far as is known
	withdrawn    bool
	guessedWrong bool
	doubted      bool   // nobody is predicted on what it writes
	stale        bool   // an input has changed since it was run
	version      uint32 // counts such changes
	largeBytes   int
	enteredAt    time.Duration

	inquiry
}

// A use is an attempt's claim on a cell.
type use struct {
	attempt       *attempt
	cell          *cell
	before, after *use // in the cell's list, unless the key is immutable
	from          *use // the write that it reads, if that was in the overlay
	in, out       common.Hash
	write, linked bool

	// Once the attempt has a position:
	writer            entry.Position // as the sequencer stamped it
	carried           bool           // the host is told to assume in, which from predicts
	inKnown, outKnown bool           // a host has said so
}

func (a *attempt) doomed() bool { return a.previous != nil && a.previous.void }

// enter adds a job's run to the overlay. It is submitted once the missing witnesses have come.
func (p *Pool) enter(j *job, previous *attempt, missing []*cell) {
	if !p.mayRun(j) {
		return
	}
	r := j.run
	r.inTime = false // from here on missedBlock keeps count
	a := &attempt{job: j, serial: p.nextSerial(), run: r, uses: make([]use, len(r.order)), previous: previous, enteredAt: p.now, aimMs: p.clock.aimMs}
	a.place = entry.Place{Block: r.env.Block, Time: r.env.Time, Ancestry: r.env.Ancestry}
	a.gas, a.largeBytes = j.gasClaim(), j.largeBytes()
	j.client.largeBytes += a.largeBytes
	if previous != nil {
		previous.next = a
		a.follow(previous)
	}
	for k, i := range r.order {
		access, c, u := &r.result.Accesses[i], r.cells[i], &a.uses[k]
		*u = use{attempt: a, cell: c, in: c.current(), out: access.After, write: isWrite(access)}
		if c.immutable() {
			continue
		}
		if p.link(u); u.write {
			c.writtenAt = p.now
			p.checkOn(c)
		}
	}
	if a.doubted = p.isDoubted(j.client); a.doubted {
		a.blockWrites()
	}
	if len(p.leases.cells) > 0 {
		p.useLeases(a)
	}

	j.attempt, j.timeline.Predicted = a, p.now-j.timeline.Arrived
	if j.chain != nil {
		j.chain.open = !j.chain.broken.Load()
	}
	p.wait(j, predicted)
	if p.awaitCells(j, missing); len(missing) > 0 {
		p.Counts.Guesses++
		p.Counts.RoundTrips++
	}
	p.sendable.push(a)
	p.wentAhead(j)
}

func (p *Pool) link(u *use) {
	c, a := u.cell, u.attempt
	if u.from = c.last; u.from != nil {
		a.follow(u.from.attempt)
	}
	if u.write {
		for reader := c.tail; reader != nil && !reader.write; reader = reader.before {
			a.follow(reader.attempt)
		}
		c.last = u
		c.unfinished++
		c.publish()
	}
	if u.linked, u.before = true, c.tail; c.tail == nil {
		c.first = u
	} else {
		c.tail.after = u
	}
	c.tail = u
}

func (u *use) unlink() {
	c := u.cell
	if u.before == nil {
		c.first = u.after
	} else {
		u.before.after = u.after
	}
	if u.after == nil {
		c.tail = u.before
	} else {
		u.after.before = u.before
	}
	if c.last == u {
		if c.last = nil; u.attempt.withdrawn && u.from != nil && u.from.linked {
			c.last = u.from
		}
		c.publish()
	}
	u.linked, u.before, u.after, u.from = false, nil, nil, nil
}

// follow has the attempt submitted after another.
func (a *attempt) follow(first *attempt) {
	if n := len(first.followers); first.claims == nil && first.place.Position == 0 && (n == 0 || first.followers[n-1] != a) {
		first.followers = append(first.followers, a)
		a.waits++
	}
}

func (p *Pool) releaseFollowers(a *attempt) {
	for _, f := range a.followers {
		if f.waits--; f.waits == 0 {
			p.sendable.push(f)
		}
	}
	a.followers = nil
}

// readers yields the uses that read a write.
func (u *use) readers(yield func(*use) bool) {
	for next := u.after; next != nil; next = next.after {
		if next.from == u && !yield(next) || next.write {
			return
		}
	}
}

// dependents yields the attempts that rely on this one, some of them more than once.
func (a *attempt) dependents(yield func(*attempt) bool) {
	if a.next != nil && !yield(a.next) {
		return
	}
	for i := range a.uses {
		if u := &a.uses[i]; u.write {
			for reader := range u.readers {
				if !yield(reader.attempt) {
					return
				}
			}
		}
	}
}

// withdraw takes an attempt that has no position out of the overlay, before this step does anything else.
func (p *Pool) withdraw(a *attempt) {
	if !a.withdrawn && a.place.Position == 0 {
		a.withdrawn = true
		p.withdrawals = append(p.withdrawals, a)
	}
}

// withdrawAll also takes out what relied on those attempts. Their jobs go back to the front of the
// queues in the same order, so most find their runs still stand. One that is on its way to the sequencer waits for the answer.
func (p *Pool) withdrawAll() (all []*attempt) {
	for i := 0; i < len(p.withdrawals); i++ {
		for dependent := range p.withdrawals[i].dependents {
			p.withdraw(dependent)
		}
	}
	all, p.withdrawals = p.withdrawals, nil
	slices.SortFunc(all, func(a, b *attempt) int { return cmp.Compare(a.serial, b.serial) })
	for _, a := range slices.Backward(all) {
		p.leaveOverlay(a)
	}
	for _, a := range all {
		p.Counts.Withdrawals++
		if p.releaseFollowers(a); a.job.state == predicted {
			p.retry(a)
		}
	}
	return all
}

func (p *Pool) leaveOverlay(a *attempt) {
	for i := range a.uses {
		if u := &a.uses[i]; u.linked {
			if u.unlink(); u.write {
				if u.cell.unfinished--; u.cell.unfinished == maxKeyAttempts-1 {
					p.admitFromLine(u.cell)
				}
			}
		}
	}
	if a.previous != nil && a.previous.next == a {
		a.previous.next = nil
	}
	a.job.client.largeBytes -= a.largeBytes
	a.previous = nil
	if p.markSound(a); a.doubted {
		a.doubted = false
		p.unblockWrites(a)
	}
}

// retry has the job of a withdrawn attempt try again.
func (p *Pool) retry(a *attempt) {
	j := a.job
	if j.missing > 0 || a.guessedWrong { // it has cost the others as much as holding its locks would have
		j.held += p.now - a.enteredAt
	}
	j.attempt, j.rank = nil, math.MinInt64+int64(a.serial)
	p.setState(j, resting)
	p.wake(j)
	p.wakeAt(j.sender, j.tx.Nonce)
	p.wakeAt(j.sender, j.tx.Nonce+1)
}

// learn takes a key's value as of a position. It is a witness if a host computed it.
func (p *Pool) learn(c *cell, w entry.Witness, isWitness bool) {
	if !p.remember(c, w, isWitness) {
		return
	}
	for u := c.first; u != nil; u = u.after {
		switch a := u.attempt; {
		case u.from != nil && u.from.linked || u.in == w.Value:
		case a.claims == nil:
			a.guessedWrong = true
			p.withdraw(a)
		case u.writer != 0 && !u.carried && u.writer <= w.AsOf && w.AsOf < a.place.Position:
			p.setInput(u, w.Value)
		}
	}
}

// remember is learn for a value that the overlay expects. It reports whether the cell's has changed.
func (p *Pool) remember(c *cell, w entry.Witness, isWitness bool) (changed bool) {
	// An exact attempt must be predicted on the very values that it carries.
	if w.AsOf >= c.valueAt && (isWitness || !c.witnessed || w.AsOf > c.witness.AsOf) {
		changed = c.value != w.Value
		if c.value, c.valueAt = w.Value, w.AsOf; changed && c.last == nil {
			c.publish()
		}
	}
	if isWitness && (!c.witnessed || w.AsOf > c.witness.AsOf) {
		c.witness, c.witnessed = w, true
	}
	return changed
}

// setInput changes what an attempt is expected to read.
func (p *Pool) setInput(u *use, value common.Hash) {
	switch a := u.attempt; {
	case u.in == value:
	case a.claims == nil:
		p.withdraw(a)
	case u.carried:
		u.in = value
		a.retract()
		p.markStale(a)
	case a.outcome == nil: // otherwise a host has found the real one
		u.in = value
		p.markStale(a)
	}
}

// setOutputs takes what an attempt yields on its present inputs, and passes on what has changed.
func (p *Pool) setOutputs(a *attempt, o *entry.Outcome) {
	set := func(u *use, value common.Hash) {
		if u.out == value || !u.linked {
			u.out = value
			return
		}
		if u.out = value; u.cell.last == u {
			u.cell.publish()
		}
		for reader := range u.readers {
			p.setInput(reader, value)
		}
	}
	for i, value := range entry.Unpack(o.Outputs, len(a.uses)) {
		set(&a.uses[i], value)
	}
	void := o.Verdict == entry.Void
	for i := 0; void && i < len(a.uses); i++ {
		if u := &a.uses[i]; u.write && u.cell.key.Kind == entry.Code { // Outputs leaves out code
			set(u, u.in)
		}
	}
	changed := void != a.void
	switch a.void = void; {
	case !changed:
	case a.next == nil:
		p.wakeAt(a.job.sender, a.job.tx.Nonce+1)
	case a.next.claims == nil:
		p.withdraw(a.next)
	default:
		a.next.retract()
		p.markStale(a.next)
	}
	p.markSound(a)
}

// markStale has a submitted attempt run again here, so that those after it are predicted, and asked about, on the right inputs.
// Meanwhile nobody is predicted on what it writes.
func (p *Pool) markStale(a *attempt) {
	if a.version++; a.stale || a.withdrawn {
		return
	}
	if a.job.slow { // it would hold up every other repair, so its host's answer has to do
		p.confirmable.push(a)
		return
	}
	a.stale = true
	a.blockWrites()
	heap.Push(&p.work.repairs, a)
}

func (a *attempt) blockWrites() {
	for i := range a.uses {
		if u := &a.uses[i]; u.write {
			u.cell.repairs++
		}
	}
}

func (p *Pool) markSound(a *attempt) {
	if a.stale {
		a.stale = false
		p.unblockWrites(a)
	}
}

func (p *Pool) unblockWrites(a *attempt) {
	for i := range a.uses {
		if u := &a.uses[i]; u.write {
			if u.cell.repairs--; u.cell.repairs == 0 {
				p.grantNext(u.cell)
			}
		}
	}
}

func (p *Pool) repaired(t *Task) {
	p.work.repairing = false
	p.Counts.Repairs++
	switch a := t.attempt; {
	case !a.stale:
		return
	case t.version != a.version:
		heap.Push(&p.work.repairs, a)
		return
	case t.outcome != nil:
		p.setOutputs(a, t.outcome)
	}
	p.markSound(t.attempt)
	p.confirmable.push(t.attempt)
}

// repairs is a heap of stale attempts. The oldest goes first, since its repair may change the inputs of the others.
type repairs []*attempt

func (r repairs) Len() int           { return len(r) }
func (r repairs) Less(i, j int) bool { return r[i].serial < r[j].serial }
func (r repairs) Swap(i, j int)      { r[i], r[j] = r[j], r[i] }
func (r *repairs) Push(x any)        { *r = append(*r, x.(*attempt)) }

func (r *repairs) Pop() any {
	last := len(*r) - 1
	a := (*r)[last]
	(*r)[last], *r = nil, (*r)[:last]
	return a
}
