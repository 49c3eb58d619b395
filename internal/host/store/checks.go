package store

import (
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// Checks says who has computed a store's results. It is saved with them, and so travels with a copy.
// A store of version 1 or 2 has none.
type Checks struct {
	// Through is the position up to which two nodes have computed every result, and agreed. It is behind the last
	// result only if an earlier release has stored some, here or at a replica that gave them, and no independent tally has agreed since.
	Through entry.Position
	// Keeper is the host that last used the store. Of the later results, it has copied some up to Copied, and computed the rest.
	Keeper entry.NodeID
	Copied entry.Position
}

// A checkedRun is the results that ApplyChecked has stored in a row: those after one result, up to another.
type checkedRun struct{ after, last entry.Position }

// IsChecked reports whether every result rests on two runs.
func (s *Store) IsChecked() bool {
	last := s.head.Load().lastResult
	return s.Checks().Through >= last
}

// Abstains reports whether the tally at a position may only repeat another host's.
func (s *Store) Abstains(at entry.Position) bool {
	last, c := s.head.Load().lastResult, s.Checks()
	return c.Through < min(at, last, c.Copied)
}

// Checks returns what has been noted.
func (s *Store) Checks() Checks { return *s.checks.Load() }

// NoteChecked raises Checks.Through to a stored position.
func (s *Store) NoteChecked(through entry.Position) {
	s.changeChecks(func(c *Checks) { c.Through = max(c.Through, through) })
}

// ApplyChecked is Apply for results that rest on two runs.
func (s *Store) ApplyChecked(results []protocol.Result, through entry.Position) error {
	if last := s.head.Load().lastResult; last != s.run.last {
		s.run.after = last
	}
	if s.Checks().Through >= s.run.after {
		s.NoteChecked(through) // first, so that no reader or snapshot finds these results unchecked
	}
	err := s.Apply(results, through)
	if s.run.last = s.head.Load().lastResult; err != nil {
		s.limitChecks(s.head.Load().position)
	}
	return err
}

// NoteCopied comes before unchecked results of another host are applied.
func (s *Store) NoteCopied(through entry.Position) {
	s.changeChecks(func(c *Checks) { c.Copied = max(c.Copied, through) })
}

// limitChecks forgets what was noted of results beyond the store's end.
func (s *Store) limitChecks(end entry.Position) {
	s.changeChecks(func(c *Checks) { c.Through, c.Copied = min(c.Through, end), min(c.Copied, end) })
}

// NoteKeeper is for a host that has just opened the store. If that was another's, all its results count as copied.
func (s *Store) NoteKeeper(host entry.NodeID) {
	end, _ := s.Position()
	s.limitChecks(end)
	s.changeChecks(func(c *Checks) {
		if c.Keeper != 0 && c.Keeper != host {
			c.Copied = end
		}
		c.Keeper = host
	})
}

// changeChecks takes no lock, since the writer may be waiting for the disk.
func (s *Store) changeChecks(change func(*Checks)) {
	for {
		old := s.checks.Load()
		changed := *old
		if change(&changed); s.checks.CompareAndSwap(old, &changed) {
			return
		}
	}
}

func (c Checks) encode() []byte {
	return appendPosition(appendPosition(appendPosition(nil, c.Through), entry.Position(c.Keeper)), c.Copied)
}

func (s *Store) decodeChecks(b []byte) error {
	numbers, err := parsePositions(nil, b)
	if err != nil || len(numbers) != 3 {
		return errMalformed
	}
	s.savedChecks = Checks{numbers[0], entry.NodeID(numbers[1]), numbers[2]}
	s.checks.Store(new(s.savedChecks))
	return nil
}
