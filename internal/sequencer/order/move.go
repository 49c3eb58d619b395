package order

import (
	"errors"
	"fmt"
	"slices"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/fair"
)

const (
	// maxMoves bounds the moves under way, since every written key is compared with each.
	maxMoves = 16
	// Cancelled ones don't count, since they may wait for ever for a group that is lost. maxMovesKept bounds all together.
	maxMovesKept = 256
)

// Moving reports whether a move is under way.
func (m *Machine) Moving() bool { return len(m.moves) > 0 }

// Placement returns the present placement.
func (m *Machine) Placement() *placement.Map { return m.placement }

// CheckRoom is for a leader to ask before it proposes a new move, and is none of the log's rules.
// It keeps the cancelled moves to one group, which may be lost, from taking the places of all others.
func (m *Machine) CheckRoom(request *protocol.MoveRequest) error {
	waiting := 0
	for _, s := range m.moves {
		if s.To == request.To && s.IsCancelled() {
			waiting++
		}
	}
	if m.moveFor(request) < 0 && waiting > 0 && !fair.HasRoom(waiting, maxMovesKept-maxMoves-len(m.moves)) {
		return fmt.Errorf("group %d has yet to undo %d cancelled moves: bring it back, or give it new hosts, before you move more there", request.To, waiting)
	}
	return nil
}

// Moves returns the placements that the caller lacks, and the moves under way.
func (m *Machine) Moves(request *protocol.MovesRequest) *protocol.MovesReply {
	placements := m.placement.Placements()
	return &protocol.MovesReply{Placements: placements[min(max(request.Placements, 0), len(placements)):], Moves: slices.Clone(m.moves)}
}

func (m *Machine) move(request *protocol.MoveRequest, batch *entry.Batch) error {
	if request.Range.First.Cmp(request.Range.Last) > 0 {
		return fmt.Errorf("the range %v is empty", request.Range)
	}
	if !m.placement.Knows(request.Range) {
		return fmt.Errorf("%v is in no share of this network", request.Range)
	}
	i := m.moveFor(request)
	switch {
	case i < 0 && (request.Cancel || request.Page != nil):
		return fmt.Errorf("%v is not being moved", request.Range)
	case i < 0:
		return m.beginMove(request.Range, request.To)
	}
	s := &m.moves[i]
	switch {
	case !request.Cancel && request.Page == nil && s.IsCancelled():
		return fmt.Errorf("the cancelled move of %v to group %d is still being undone", s.Range, s.To)
	case s.Range != request.Range || s.To != request.To && !request.Cancel:
		return fmt.Errorf("%v is being moved to group %d: wait for that, or cancel it", s.Range, s.To)
	case request.Page != nil:
		return m.takePage(i, request.Page, batch)
	case request.Cancel && s.Phase == protocol.Dropping:
		return fmt.Errorf("group %d already hosts %v: move it back instead", s.To, s.Range)
	case request.Cancel && s.Phase == protocol.Copying:
		startPhase(s, protocol.Cancelling, []entry.Group{s.To})
		m.addStep(s, entry.Move{Step: entry.Drop}, nil, s.To) // refuses the pages on their way
	}
	return nil // it was asked for before
}

// moveFor returns the index of the move that a request is about, or that is in its way, or else -1.
//
// A cancelled move is in the way only of another to the same group. That group may still have a copy
// of keys that have been cleared since, which no new copy would overwrite.
func (m *Machine) moveFor(request *protocol.MoveRequest) int {
	found := -1
	for i := range m.moves {
		switch s := &m.moves[i]; {
		case !s.Range.Overlaps(request.Range):
		case request.Page != nil:
			if s.To == request.To {
				return i
			}
		case !s.IsCancelled():
			return i
		case request.Cancel && s.Range == request.Range, !request.Cancel && s.To == request.To:
			found = i
		}
	}
	return found
}

func (m *Machine) beginMove(r entry.Range, to entry.Group) error {
	from := slices.DeleteFunc(m.placement.GroupsOf(r), func(g entry.Group) bool { return g == to })
	if len(from) == 0 {
		return nil // it is there
	}
	if m.placement.WouldUnpin(r) {
		return fmt.Errorf("%v has addresses that the operator has placed", r)
	}
	if active := slices.DeleteFunc(slices.Clone(m.moves), func(s protocol.MoveState) bool { return s.IsCancelled() }); len(active) >= maxMoves {
		return fmt.Errorf("%d moves are under way: wait for one to end", maxMoves)
	}
	if len(m.moves) >= maxMovesKept {
		return fmt.Errorf("%d moves are under way or being undone: bring back the groups that they wait for", maxMovesKept)
	}
	protocol.Supersede(m.moves, r)
	s := protocol.MoveState{Range: r, To: to}
	startPhase(&s, protocol.Copying, from)
	m.addStep(&s, entry.Move{Step: entry.Begin}, nil, to)
	m.moves = append(m.moves, s)
	return nil
}

func startPhase(s *protocol.MoveState, phase protocol.MovePhase, groups []entry.Group) {
	s.Phase, s.Groups, s.Scanned, s.Next, s.Keys = phase, groups, 0, entry.Key{Address: s.Range.First}, 0
}

// takePage copies or drops a page of keys, and after the last one ends the phase.
func (m *Machine) takePage(i int, page *protocol.MovePage, batch *entry.Batch) error {
	s := &m.moves[i]
	if err := m.checkPage(s, page); err != nil {
		return err
	}
	switch {
	case len(page.Claims) == 0:
	case s.Phase == protocol.Copying:
		m.addCode(page.Code, appendCodeHashes(nil, page.Code), batch)
		if m.checkWitnesses(page.Claims, outlineOf(page.Claims, m.View()).oldest, false).Status != 0 {
			return errors.New("the page is too old, or lacks code")
		}
		m.addStep(s, entry.Move{Step: entry.Copy, Owners: page.Owners}, page.Claims, s.To)
	default:
		drop := entry.Move{Step: entry.Drop}
		for _, c := range page.Claims {
			drop.Keys = append(drop.Keys, c.Key)
		}
		m.addStep(s, drop, nil, s.Groups[s.Scanned])
	}
	s.Keys += uint64(len(page.Claims))
	if page.Next != nil {
		s.Next = *page.Next
		return nil
	}
	s.Scanned, s.Next = s.Scanned+1, entry.Key{Address: s.Range.First}
	switch {
	case s.Scanned < len(s.Groups):
	case s.Phase == protocol.Copying:
		placement, _ := m.addStep(s, entry.Move{Step: entry.Switch}, nil, s.To).Placement()
		m.placement = m.placement.With(placement)
		m.head.Placements++
		startPhase(s, protocol.Dropping, s.Groups)
	default:
		m.addStep(s, entry.Move{Step: entry.End}, nil, s.To)
		m.moves = slices.Delete(m.moves, i, i+1)
	}
	return nil
}

// checkPage makes sure that the page is from the move's cursor, that it copies
// only from a key's host, and that it drops only from another group.
func (m *Machine) checkPage(s *protocol.MoveState, page *protocol.MovePage) error {
	if page.After != s.Last || page.Scanned != s.Scanned || page.Start != s.Next {
		return errors.New("the move has gone on")
	}
	for _, c := range page.Claims {
		hosted := m.placement.GroupOf(c.Address) == s.Groups[s.Scanned]
		if !s.Range.Contains(c.Address) || c.Write || c.AsOf < s.Last || hosted != (s.Phase == protocol.Copying) {
			return fmt.Errorf("the page may not hold a key of %v", c.Address)
		}
	}
	return nil
}

// addStep gives a step its position. It is settled at once, since it is void whatever it finds.
func (m *Machine) addStep(s *protocol.MoveState, step entry.Move, claims entry.Claims, participant entry.Group) *entry.Entry {
	e, outlined := new(entry.Entry), outlineOf(claims, m.View())
	m.place(e, &entry.Attempt{Claims: claims})
	m.findWriters(&outlined)
	m.stamp(e, &outlined)
	step.Range, step.To = s.Range, s.To
	e.Groups, e.Moves, s.Last = []entry.Group{participant}, []entry.Move{step}, e.Position
	m.batch.AddEntry(e, entry.PieceOf(e.Attempt.AppendPacked(nil)), m.stamps)
	void := &entry.Settlement{Position: e.Position, Verdict: entry.Void, Groups: e.Groups}
	m.settlements().add(void, void.Note())
	return e
}

// mirror has each group that is copying a range take part in the entry, if that may write there.
func (m *Machine) mirror(e *entry.Entry, claims *outline) {
	for i := range m.moves {
		s := &m.moves[i]
		writes := func(c mutableClaim) bool { return c.write && c.group != s.To && s.Range.Contains(c.key.Address) }
		if s.Phase != protocol.Copying || !slices.ContainsFunc(claims.mutable, writes) {
			continue
		}
		e.Moves = append(e.Moves, entry.Move{Range: s.Range, To: s.To, Step: entry.Mirror})
		if !e.Involves(s.To) {
			e.Groups = append(e.Groups, s.To)
		}
	}
}
