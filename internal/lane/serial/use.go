package serial

import "github.com/ethereum/go-ethereum/common"

// A use is an attempt's claim on a cell. Each cell lists its uses in the order of the chain, so that a change finds the attempts that it spoils.
type use struct {
	cell *cell
	// attempt is nil if the use is in no list: it is a read of code that exists, which never changes, or is loose and shows no write.
	attempt    *attempt
	prev, next *use
	// in and from are always what cell.after(prev) returns, unless the use is passed: the value at this place in the chain,
	// and the attempt that wrote it, or nil for the base. If in is not what the attempt last ran on, the attempt is stale, or the use is loose.
	from    *attempt
	write   bool
	guessed bool // the cell had no witness
	// isLoose means that the attempt stands whatever in is. See steering.
	isLoose bool
	// A use of a guess or a prediction is loose only once the attempt is sent. That value may come from the mix of a block
	// that has not begun, and clients can read claims. So claims that follow from it must not outlast it.
	isLooseOnceSent bool
	// isHidden means that later uses do not see its write. If its input is not loose yet, it is listed like a read.
	isHidden bool
	// isOffered means that its claim has the witness of the job's own offer, and needs none of the cell's.
	isOffered bool
	in, out   common.Hash
}

// isPassed reports whether the cell's base is as of the attempt's position or later, so that the use no longer bears on any other.
func (u *use) isPassed() bool { return u.attempt.isBefore(u.cell.baseAt) }

// takesEffect reports whether later uses are to see out.
func (u *use) takesEffect() bool { return u.write && !u.isHidden && u.attempt.phase != spoiled }

// after returns the cell's value after a use, or before the first if that is nil, and the attempt that wrote the value.
func (c *cell) after(u *use) (*common.Hash, *attempt) {
	for u != nil && u.isPassed() {
		u = u.prev
	}
	switch {
	case u == nil:
		return &c.base, nil
	case u.takesEffect():
		return &u.out, u.attempt
	}
	return &u.in, u.from
}

// passOn gives the value after a use to those that follow, as far as the next write or the chain's end.
func (ch *chain) passOn(c *cell, prev *use) {
	value, from := c.after(prev)
	for u := *c.linkAfter(prev); u != nil; u = u.next {
		switch {
		case u.isPassed():
			continue
		case u.in != *value && !u.isLoose, u.from != from && u.from != nil && u.from.hasNoPlace():
			ch.markStale(u.attempt)
		case u.from == from && u.in == *value:
			return
		}
		if u.in, u.from = *value, from; u.takesEffect() {
			return
		}
	}
	if from != nil && c.last == nil {
		c.isPredicted.Store(true)
	}
	c.value.store(value)
	if from == nil && c.last != nil {
		c.isPredicted.Store(false)
	}
	c.last = from
}

// passOnWrites follows a change of an attempt's outputs or phase.
func (ch *chain) passOnWrites(a *attempt) {
	for i := range a.uses {
		if u := &a.uses[i]; u.write && u.attempt != nil {
			ch.passOn(u.cell, u)
		}
	}
}

// linkAfter returns the pointer to the use that follows another, or to the first if that is nil.
func (c *cell) linkAfter(u *use) **use {
	if u == nil {
		return &c.firstUse
	}
	return &u.next
}

// linkBefore is linkAfter, backwards.
func (c *cell) linkBefore(u *use) **use {
	if u == nil {
		return &c.lastUse
	}
	return &u.prev
}

// placeOf returns the last use that precedes an attempt, or nil.
func (c *cell) placeOf(a *attempt) *use {
	if c.cursor != nil {
		return c.cursor.prev
	}
	u := c.lastUse
	for u != nil && u.attempt.number >= a.number {
		u = u.prev
	}
	return u
}

// mustFollow returns the nearest attempt with which the use's may not change places, or nil.
func (u *use) mustFollow() *attempt {
	switch {
	case u.attempt == nil:
		return nil
	case u.takesEffect() && u.prev != nil:
		return u.prev.attempt
	}
	return u.from
}

// moveUsesAhead puts an attempt's uses before those of all other unsent attempts. It must have to follow none of them, so no input changes.
func (a *attempt) moveUsesAhead() {
	for i := range a.uses {
		u := &a.uses[i]
		prev := u.prev
		for prev != nil && prev.attempt.phase == unsent {
			prev = prev.prev
		}
		if c := u.cell; prev != u.prev {
			*c.linkAfter(u.prev), *c.linkBefore(u.next) = u.next, u.prev
			u.prev, u.next = prev, *c.linkAfter(prev)
			*c.linkAfter(u.prev), *c.linkBefore(u.next) = u, u
		}
	}
}

// valueOf makes an attempt the view of a run in its place.
func (a *attempt) valueOf(c *cell) common.Hash {
	value, _ := c.after(c.placeOf(a))
	return *value
}

// setUses gives an attempt the uses of a run that was made in its place, instead of any that it had.
func (ch *chain) setUses(a *attempt, uses []use) {
	old := a.uses
	isLast := old == nil && a.number == ch.numbered
	a.uses = uses
	hides := isAllLoose(uses) && !a.job.sender.needsOwnWrites
	for i := range uses {
		u := &uses[i]
		c := u.cell
		if u.isLoose && (hides || !u.write) || !u.write && c.lastUse == nil && c.isCode() {
			continue
		}
		u.attempt, u.guessed, u.isHidden = a, !c.witnessed, hides
		if isLast {
			if u.prev, u.from = c.lastUse, c.last; u.isLoose {
				u.in = c.value.load()
			}
		} else {
			u.prev = c.placeOf(a)
			u.next = *c.linkAfter(u.prev)
			_, u.from = c.after(u.prev)
		}
		*c.linkAfter(u.prev), *c.linkBefore(u.next) = u, u
	}
	if hides {
		a.hideWrites()
	}
	ch.release(old)
	ch.passOnWrites(a)
}

// isAllLoose reports whether a run has writes, and all of them are loose. They are then hidden from the map, like the steady calls' among
// which they fall. To hide only some would show a state that never was, such as a pool's new reserves with its old balances.
//
// That holds even if the run has read predictions. If such runs showed their writes, a busy key would stay predicted for ever.
func isAllLoose(uses []use) (writes bool) {
	for i := range uses {
		if u := &uses[i]; u.write {
			if writes = true; !u.isLooseOnceSent {
				return false
			}
		}
	}
	return writes
}

// release takes uses out of their cells' lists, and keeps their memory.
func (ch *chain) release(uses []use) {
	for i := range uses {
		u := &uses[i]
		if u.attempt == nil && u.write {
			ch.passOn(u.cell, nil)
		}
		if u.attempt == nil {
			continue
		}
		c := u.cell
		*c.linkAfter(u.prev), *c.linkBefore(u.next), c.cursor = u.next, u.prev, nil
		if u.write && u.prev != nil { // its end may have changed the base
			ch.passOn(c, nil)
		}
		if u.write {
			ch.passOn(c, u.prev)
		}
	}
	if uses != nil && cap(uses) <= keptUses && len(ch.spareUses) < keptSpares {
		clear(uses)
		ch.spareUses = append(ch.spareUses, uses[:0])
	}
}

// takeSpareUses returns zeroed memory, or nil.
func (ch *chain) takeSpareUses() (uses []use) {
	if last := len(ch.spareUses) - 1; last >= 0 {
		uses, ch.spareUses[last], ch.spareUses = ch.spareUses[last], nil, ch.spareUses[:last]
	}
	return uses
}
