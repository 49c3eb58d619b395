package store

import (
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// Checks says who has computed a store's results. It is saved with them, and so travels with a copy.
// An earlier release's store has none.
type Checks struct {
	// Through is the position up to which two nodes have computed every result, and agreed.
	Through entry.Position
	// Keeper is the host that last used the store. Of the later results, it has copied some up to Copied, and computed the rest.
	Keeper entry.NodeID
	Copied entry.Position
}

// Checks returns what has been noted.
func (s *Store) Checks() Checks { return *s.checks.Load() }

// NoteChecked raises Checks.Through to a stored position.
func (s *Store) NoteChecked(through entry.Position) {
	s.changeChecks(func(c *Checks) { c.Through = max(c.Through, through) })
}

// ApplyChecked is Apply for results that history has computed, and compared with their settlements.
func (s *Store) ApplyChecked(results []protocol.Result, through entry.Position) error {
	wasChecked := s.Checks().Through >= s.head.Load().lastResult
	err := s.Apply(results, through)
	if err == nil && wasChecked {
		s.NoteChecked(through)
	}
	return err
}

// NoteCopied comes before unchecked results of another host are applied.
func (s *Store) NoteCopied(through entry.Position) {
	s.changeChecks(func(c *Checks) { c.Copied = max(c.Copied, through) })
}

// NoteKeeper is for a host that has just opened the store. If that was another's, all its results count as copied.
func (s *Store) NoteKeeper(host entry.NodeID) {
	end, _ := s.Position()
	s.changeChecks(func(c *Checks) {
		if c.Keeper != 0 && c.Keeper != host || c.Copied > end {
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
