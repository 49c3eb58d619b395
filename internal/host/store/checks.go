package store

import (
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// Checks says who has computed a store's results. It is saved with them, and so travels with a copy.
// A store of version 1 or 2 has none.
type Checks struct {
	// Through is the position up to which two nodes have computed every result, and agreed. It is behind the last
	// result only if an earlier release has stored some, or a replica has given some, since the replicas last compared their tallies.
	Through entry.Position
	// Keeper is the host that last used the store.
	Keeper entry.NodeID
}

// Checks returns what has been noted.
func (s *Store) Checks() Checks { return *s.checks.Load() }

// NoteChecked raises Checks.Through to a stored position.
func (s *Store) NoteChecked(through entry.Position) {
	s.changeChecks(func(c *Checks) { c.Through = max(c.Through, through) })
}

// ApplyChecked is Apply for results that rest on two runs.
func (s *Store) ApplyChecked(results []protocol.Result, through entry.Position) error {
	wasChecked := s.Checks().Through >= s.head.Load().lastResult
	err := s.Apply(results, through)
	if err == nil && wasChecked {
		s.NoteChecked(through)
	}
	return err
}

// NoteKeeper is for a host that has just opened the store.
func (s *Store) NoteKeeper(host entry.NodeID) { s.changeChecks(func(c *Checks) { c.Keeper = host }) }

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

// encode adds a third number, which only version 3 uses.
func (c Checks) encode() []byte {
	return appendPosition(appendPosition(appendPosition(nil, c.Through), entry.Position(c.Keeper)), 0)
}

func (s *Store) decodeChecks(b []byte) error {
	numbers, err := parsePositions(nil, b)
	if err != nil || len(numbers) != 3 {
		return errMalformed
	}
	s.savedChecks = Checks{numbers[0], entry.NodeID(numbers[1])}
	s.checks.Store(new(s.savedChecks))
	return nil
}
