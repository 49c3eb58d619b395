package store

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/klauspost/compress/s2"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/packing"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/model/stored"
)

// Result returns the result at a stored position, or nil if the group has no entry there.
func (s *Store) Result(p entry.Position) (*protocol.Result, error) {
	if err := s.head.Load().holds(p); err != nil || p == 0 {
		return nil, err
	}
	results, _, err := s.Results(p-1, p, 0)
	if len(results) == 0 {
		return nil, err
	}
	return &results[0], nil
}

// Results returns all results after a position, up to through. That is last, or
// Position if last is 0 or beyond it, or less once the results exceed maxBytes.
// It is never less than after.
func (s *Store) Results(after, last entry.Position, maxBytes int) (results []protocol.Result, through entry.Position, err error) {
	if err := s.enter(); err != nil {
		return nil, 0, err
	}
	defer s.leave()
	h := s.head.Load()
	through = h.position
	if last != 0 {
		through = min(through, last)
	}
	if through <= after {
		return nil, after, nil
	}
	size := 0
	err = s.packs(h, after+1, func(pack []byte) (bool, error) {
		err := unpack(pack, after+1, through, func(r protocol.Result, bytes int) (err error) {
			if r.Record.Position > through {
				return nil
			}
			for i, hash := range r.Outcome.Code {
				if r.Outcome.Code[i], err = s.code(common.BytesToHash(hash)); err != nil {
					return err
				}
				size += len(r.Outcome.Code[i])
			}
			results = append(results, r)
			if size += bytes; size > maxBytes {
				through = r.Record.Position
			}
			return nil
		})
		return size <= maxBytes && !reaches(pack, through), err
	})
	if err := cmp.Or(s.retained(after+1), err); err != nil {
		return nil, 0, err
	}
	return results, through, nil
}

// Packed is Results for another store, which reads them with Unpack. It decodes nothing, and leaves out the code. last must be stored, and follow after.
func (s *Store) Packed(after, last entry.Position, maxBytes int) (packed []byte, through entry.Position, err error) {
	if err := s.enter(); err != nil {
		return nil, 0, err
	}
	defer s.leave()
	var plain []byte
	through = last
	err = s.packs(s.head.Load(), after+1, func(pack []byte) (bool, error) {
		if len(plain) > packBytes { // so the page will probably be full
			plain = slices.Grow(plain, maxBytes+packBytes-len(plain))
		}
		for items := pack[tallyBytes:]; len(items) > 0; {
			position, body, rest, err := cutItem(items)
			if err != nil || position > last {
				return false, err
			}
			if items = rest; position <= after {
				continue
			}
			if plain = appendItem(plain, position, body); len(plain) > maxBytes {
				through = position
				return false, nil
			}
		}
		return true, nil
	})
	if err := cmp.Or(s.retained(after+1), err); err != nil {
		return nil, 0, err
	}
	return packing.Compress(nil, plain), through, nil
}

// Unpack returns the results that Packed has given. Their Code holds hashes.
func Unpack(packed []byte) (results []protocol.Result, _ error) {
	items, err := packing.Decompress(nil, packed, limits.FrameBytes)
	for err == nil && len(items) > 0 {
		var r protocol.Result
		var body []byte
		if _, body, items, err = cutItem(items); err == nil {
			err = stored.Result(body, &r)
		}
		r.Encoded = body
		results = append(results, r)
	}
	return results, err
}

// Logs returns a page of the events of the group's own contracts in a range of stored positions.
// The page ends once the search has taken about the budget, even if it has found nothing.
func (s *Store) Logs(request *protocol.LogsRequest, budget time.Duration) (*protocol.LogsReply, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	page, size := &protocol.LogsReply{}, 0
	if request.First > request.Last {
		return page, nil
	}
	h := s.head.Load()
	if err := cmp.Or(h.holds(request.Last), s.retained(request.First)); err != nil {
		return nil, err
	}
	began := time.Now()
	var deadline time.Time
	search := func(pack []byte) (bool, error) {
		if page.Next != 0 {
			return false, nil
		}
		// Each page has to look its packs up first. It searches for that long too, so that most of its time is progress.
		if deadline.IsZero() {
			deadline = time.Now().Add(budget + time.Since(began))
		}
		err := unpack(pack, request.First, request.Last, func(r protocol.Result, _ int) error {
			if page.Next != 0 {
				return nil
			}
			found := s.AppendEvents(page.Events, &r, &request.Filter)
			for i := len(page.Events); i < len(found); i++ {
				size += found[i].Log.Size()
			}
			page.Events = found
			isFull := size >= limits.PageBytes || !time.Now().Before(deadline)
			if isFull && r.Record.Position < request.Last {
				page.Next = r.Record.Position + 1
			}
			return nil
		})
		return page.Next == 0 && !reaches(pack, request.Last), err
	}
	var err error
	if len(request.Filter.Addresses) == 0 {
		err = s.packs(h, request.First, search)
	} else {
		err = s.packsWithLogs(h, request, search)
	}
	if err := cmp.Or(s.retained(request.First), err); err != nil {
		return nil, err
	}
	return page, nil
}

// AppendEvents appends those of a result's events that Logs would return. It need not be stored.
func (s *Store) AppendEvents(events []protocol.Event, r *protocol.Result, filter *protocol.Filter) []protocol.Event {
	for i, log := range r.Outcome.Logs {
		if filter.Matches(&log) && log.Group == s.group {
			events = append(events, protocol.Event{Record: r.Record, Index: uint32(i), Log: log})
		}
	}
	return events
}

// A packVisitor borrows a pack and says whether it wants the next.
type packVisitor func(pack []byte) (more bool, err error)

// packs visits the packs that have a position from first on.
func (s *Store) packs(h *head, first entry.Position, visit packVisitor) error {
	more := true
	err := s.spilledPacks(h, first, func(it *pebble.Iterator) (err error) {
		for ok := it.First(); ok; ok = it.Next() {
			if more, err = visitPack(it, visit); err != nil || !more {
				return err
			}
		}
		return nil
	})
	if err != nil || !more {
		return err
	}
	return s.check(h.bufferedPacks(first, nil, visit))
}

// spilledPacks leaves out what was spilled after h, which h still has in memory.
func (s *Store) spilledPacks(h *head, first entry.Position, visit func(*pebble.Iterator) error) error {
	if first > h.spilled {
		return nil
	}
	return s.iterate(packKey(nil, first), packKey(nil, h.spilled+1), visit)
}

// bufferedPacks visits the packs in memory in which one of the loggers logged, or all if there are none.
func (h *head) bufferedPacks(first entry.Position, loggers []common.Address, visit packVisitor) (err error) {
	for _, p := range append(slices.Clip(h.packs), h.open) {
		logged := func(a common.Address) bool { return slices.Contains(p.loggers, a) }
		if p.last == 0 || p.last < first || len(loggers) > 0 && !slices.ContainsFunc(loggers, logged) {
			continue
		}
		if p.compressed != nil {
			if p.plain, err = s2.Decode(nil, p.compressed); err != nil {
				return errMalformed
			}
		}
		if more, err := visit(p.plain); err != nil || !more {
			return err
		}
	}
	return nil
}

// packsWithLogs visits the packs in which the request's addresses logged.
func (s *Store) packsWithLogs(h *head, request *protocol.LogsRequest, visit packVisitor) error {
	var packs []entry.Position
	for _, epoch := range h.epochsFrom(request.First) {
		if epoch >= request.Last {
			break
		}
		for _, address := range request.Filter.Addresses {
			err := s.iterate(logsKey(nil, epoch, address, request.First), logsKey(nil, epoch, address, entry.Forever), func(it *pebble.Iterator) (err error) {
				for ok := it.First(); ok; ok = it.Next() {
					if packs, err = parsePositions(packs, it.Value()); err != nil || len(packs) > 0 && packs[len(packs)-1] >= request.Last {
						return err
					}
				}
				return nil
			})
			if err != nil {
				return err
			}
		}
		slices.Sort(packs)
		packs = slices.Compact(packs)
	}
	err := s.spilledPacks(h, request.First, func(it *pebble.Iterator) error {
		for _, last := range packs {
			if last < request.First {
				continue
			}
			if !it.SeekGE(packKey(nil, last)) {
				return nil
			}
			if more, err := visitPack(it, visit); err != nil || !more {
				return err
			}
		}
		return nil
	})
	if err != nil || request.Last <= h.spilled {
		return err
	}
	return s.check(h.bufferedPacks(request.First, request.Filter.Addresses, visit))
}

func visitPack(it *pebble.Iterator, visit packVisitor) (more bool, err error) {
	compressed, err := it.ValueAndErr()
	if err != nil {
		return false, err
	}
	pack, err := s2.Decode(nil, compressed)
	if err != nil || len(pack) < tallyBytes {
		return false, errMalformed
	}
	if !bytes.Equal(it.Key(), packKey(nil, lastOf(pack))) { // as from another database's blob file of the same size
		return false, fmt.Errorf("%w: the results that are stored under %x are of other positions", errMalformed, it.Key())
	}
	return visit(pack)
}

// lastOf returns the position of a pack's last result, or 0 if it can't be read.
func lastOf(pack []byte) (last entry.Position) {
	for items := pack[tallyBytes:]; len(items) > 0; {
		var err error
		if last, _, items, err = cutItem(items); err != nil {
			return 0
		}
	}
	return last
}

// unpack decodes a pack's results from first to last. Their Code holds hashes.
func unpack(pack []byte, first, last entry.Position, visit func(r protocol.Result, bytes int) error) error {
	for items := pack[tallyBytes:]; len(items) > 0; {
		position, body, rest, err := cutItem(items)
		if err != nil || position > last {
			return err
		}
		if items = rest; position < first {
			continue
		}
		var r protocol.Result
		if err := stored.Result(body, &r); err != nil {
			return err
		}
		if err := visit(r, len(body)); err != nil {
			return err
		}
	}
	return nil
}

// reaches reports whether a pack has a result at p or later.
func reaches(pack []byte, p entry.Position) bool {
	for items := pack[tallyBytes:]; len(items) > 0; {
		position, _, rest, err := cutItem(items)
		if err != nil || position >= p {
			return true
		}
		items = rest
	}
	return false
}
