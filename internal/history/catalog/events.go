package catalog

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// A search takes at most this many positions from each index at a time.
	stepPositions = 8192
	// After this long a search ends its page, however empty. So one whose client has left ends soon.
	searchTime = 200 * time.Millisecond
	// shareTime is the same for a page of a group's records, each of which may be in another part of the store.
	shareTime = 2 * time.Second
)

// Events returns a page of the matching events. It ends where history does, at the latest.
func (c *Catalog) Events(ctx context.Context, request *protocol.LogsRequest) (*protocol.LogsReply, error) {
	return persist(ctx, c, func(s *contents) (*protocol.LogsReply, error) {
		p := &eventPage{LogsReply: protocol.LogsReply{Next: max(request.First, 1)}, filter: &request.Filter, began: time.Now()}
		last, err := c.reach(s, p.Next, request.Last)
		for more := true; more && err == nil && p.Next <= last; more = !p.full() {
			err = c.step(ctx, s, p, last)
		}
		if p.Next > request.Last {
			p.Next = 0
		}
		p.WorkMicros = time.Since(p.began).Microseconds()
		return &p.LogsReply, err
	})
}

type eventPage struct {
	protocol.LogsReply
	filter *protocol.Filter
	began  time.Time
	bytes  int
}

func (p *eventPage) full() bool {
	return p.bytes >= limits.PageBytes || time.Since(p.began) > searchTime
}

func (p *eventPage) add(r *segment.Record) {
	for i := range r.Logs {
		if log := &r.Logs[i]; p.filter.Matches(log) {
			p.Events = append(p.Events, protocol.Event{Record: protocol.RecordOf(&r.Entry.Place, r.Entry.Hash), Index: uint32(i), Log: *log})
			p.bytes += log.Size()
		}
	}
	p.Next = r.Entry.Position + 1
}

// step moves the page on by at least one position.
func (c *Catalog) step(ctx context.Context, s *contents, p *eventPage, last entry.Position) error {
	positions, through, err := c.candidates(ctx, s, conditionsOf(p.filter), p.Next, last)
	if err != nil {
		return err
	}
	more := true
	err = c.Each(ctx, positions, func(r *segment.Record) bool {
		p.add(r)
		more = !p.full()
		return more
	})
	if more {
		p.Next = through + 1
	}
	return err
}

// Share returns the next records of a group's entries after a position, and the position that they cover.
// Once it has one record it does not fail, and ends soon: the page ends before whatever is slow, or can't be read.
func (c *Catalog) Share(ctx context.Context, g entry.Group, after entry.Position) (records []*segment.Record, through entry.Position, err error) {
	positions, err := persist(ctx, c, func(s *contents) (positions []uint64, err error) {
		if through, err = c.reach(s, after+1, entry.Forever); err == nil {
			positions, through, err = c.candidates(ctx, s, [][]segment.Term{{segment.Participant(g)}}, after+1, through)
		}
		return positions, err
	})
	if err != nil {
		return nil, 0, err
	} else if len(positions) == 0 {
		return nil, through, nil
	}
	first, err := c.Record(ctx, entry.Position(positions[0]))
	if err != nil {
		return nil, 0, err
	}
	records = append(records, first)
	size, began := first.Bytes(), time.Now()
	reading, cancel := context.WithTimeout(ctx, shareTime/2) // the rest of the time is for decoding what has been read
	defer cancel()
	_ = c.Each(reading, positions[1:], func(r *segment.Record) bool { // the next page begins with the record that has failed
		records, size = append(records, r), size+r.Bytes()
		return size <= limits.ListBytes && time.Since(began) < shareTime
	})
	if len(records) < len(positions) {
		through = entry.Position(positions[len(records)]) - 1
	}
	return records, through, nil
}

// reach returns how far towards last a page may go from first: not across a gap, and not into a segment that is known to be damaged.
// Relays and hosts keep only what follows the intact segments, so a reader must get to the very end of those.
func (c *Catalog) reach(s *contents, first, last entry.Position) (entry.Position, error) {
	start, err := s.withPosition(first)
	if err != nil {
		return 0, cmp.Or(c.positionGoneForGood(s, first), err)
	}
	for _, bad := range c.Damaged() {
		if bad.Level == 0 && bad.First > first {
			last = min(last, bad.First-1)
		}
	}
	for _, gap := range s.gaps {
		if gap.First > start.LastBlock {
			return min(last, s.before(gap.First).Last), nil
		}
	}
	return min(last, s.end().Last), nil
}

// candidates returns the positions from first to through, which is at most last, that may meet all the conditions.
//
// Each condition gives a step of positions. The one that gets furthest is the most
// selective here, and sets the pace; the others weed out its positions as far as they got.
func (c *Catalog) candidates(ctx context.Context, s *contents, conditions [][]segment.Term, first, last entry.Position) ([]uint64, entry.Position, error) {
	if len(conditions) == 0 {
		last = min(last, first+stepPositions)
		return consecutive(uint64(first), uint64(last)), last, nil
	}
	indexes := slices.DeleteFunc(slices.Clone(s.indexes), func(r segment.Ref) bool { return r.Last < first || r.First > last })
	type step struct {
		positions []uint64
		through   uint64
	}
	steps := make([]step, len(conditions))
	searches, ctx := errgroup.WithContext(ctx)
	for i, terms := range conditions {
		searches.Go(func() (err error) {
			steps[i].positions, steps[i].through, err = c.search(ctx, indexes, terms, uint64(first), uint64(last), max(stepPositions/len(terms), 16))
			return err
		})
	}
	if err := searches.Wait(); err != nil {
		return nil, 0, err
	}
	best := slices.MaxFunc(steps, func(a, b step) int { return cmp.Compare(a.through, b.through) })
	ruledOut := func(p uint64) bool {
		return slices.ContainsFunc(steps, func(other step) bool {
			_, has := slices.BinarySearch(other.positions, p)
			return !has && p <= other.through
		})
	}
	return slices.DeleteFunc(slices.Clone(best.positions), ruledOut), entry.Position(best.through), nil
}

// conditionsOf returns sets of terms. A matching log has a term of each.
func conditionsOf(filter *protocol.Filter) [][]segment.Term {
	conditions := make([][]segment.Term, 1+len(filter.Topics))
	for _, address := range filter.Addresses {
		conditions[0] = append(conditions[0], segment.Logger(address))
	}
	for i, choices := range filter.Topics {
		for _, topic := range choices {
			conditions[1+i] = append(conditions[1+i], segment.Topic(i, topic))
		}
	}
	return slices.DeleteFunc(conditions, func(terms []segment.Term) bool { return terms == nil })
}
