package order

import (
	"cmp"
	"slices"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/fair"
)

const (
	// queryRoomBytes bounds the Bytes of the filters in use, which are part of every snapshot.
	queryRoomBytes = 32 << 20
	// A filter outlives its last use by filterLifeBlocks, and for longer unless its room is needed.
	// That is the five minutes that clients are promised, and some more, since gateways do not report every use.
	filterLifeBlocks = 3100
	// sweepBlocks keeps a client that is at its limit from having all filters searched at every try.
	sweepBlocks = 10
	// From rules 3 on, idle filters have a room of their own: that of the others, divided by idleParts.
	idleParts = 4
)

// filters are those that clients have installed. They are here because every gateway must agree on them. They alter no batch.
type filters struct {
	byID    map[string]protocol.InstalledFilter // also the cursors that have no query, which take no room and are never swept
	sweptAt uint64                              // a block

	inUse filterSums // over those that are not idle
}

type filterSums struct {
	total    filterUse
	byClient map[string]filterUse
}

type filterUse struct{ count, bytes int }

func newFilters(byID map[string]protocol.InstalledFilter, sweptAt uint64) *filters {
	fs := &filters{byID: map[string]protocol.InstalledFilter{}, sweptAt: sweptAt, inUse: newFilterSums()}
	for id, f := range byID {
		if fs.byID[id] = f; !fs.isIdle(&f) {
			fs.inUse.count(f.Query, 1)
		}
	}
	return fs
}

// Filter answers protocol.ReadFilter.
func (m *Machine) Filter(request *protocol.CursorRequest) *protocol.InstalledFilter {
	f := m.filters.byID[request.ID]
	f.Cursor.Now = m.head.Block
	return &f
}

// Cursor answers protocol.ReadCursor.
func (m *Machine) Cursor(request *protocol.CursorRequest) *protocol.FilterCursor {
	return &m.Filter(request).Cursor
}

func (m *Machine) changeCursor(change *protocol.CursorChange) *protocol.FilterCursor {
	f := m.Filter(&protocol.CursorRequest{ID: change.ID})
	c := &f.Cursor
	if change.Remove { // the reply says whether there was one
		m.filters.remove(change.ID)
		return c
	}
	if !c.Found && change.Install != nil && m.filters.makeRoom(change.Install, change.Room, &m.head) {
		f.Query, c.Found = change.Install, true
		m.filters.inUse.count(f.Query, 1)
	} else if m.filters.isIdle(f) {
		m.filters.inUse.count(f.Query, 1) // even beyond its client's share, since it had its place
	}
	if c.Found = c.Found || change.Open; !c.Found {
		return c
	}
	c.Given, c.UsedAt = c.Given.Join(change.Given), c.Now
	if c.Given.Covers(c.LeaseTo) || c.Lease == change.Release || c.Lease == change.Break && c.Expired() && !c.Finishing {
		c.Lease, c.LeaseTo, c.LeasedAt, c.Holder, c.HolderStart, c.Finishing = 0, protocol.Watermark{}, 0, "", 0, false
	}
	if change.Lease != 0 && !c.Given.Covers(change.LeaseTo) && (c.Lease == 0 || c.Lease == change.Lease) {
		c.Lease, c.LeaseTo, c.LeasedAt = change.Lease, change.LeaseTo, c.Now
		c.Holder, c.HolderStart, c.Finishing = change.Holder, change.HolderStart, c.Finishing || change.Finish
	}
	m.filters.byID[change.ID] = *f
	return c
}

// isIdle reports whether the last sweep found a filter unused, and nobody has used it since.
func (fs *filters) isIdle(f *protocol.InstalledFilter) bool {
	return f.Query != nil && fs.sweptAt > f.Cursor.UsedAt+filterLifeBlocks
}

// makeRoom sweeps if it has to, and reports whether a query's client may have it.
func (fs *filters) makeRoom(q *protocol.FilterQuery, count int, head *protocol.Head) bool {
	room := filterUse{count, queryRoomBytes}
	if !fs.inUse.hasRoom(q, room) && head.Block >= fs.sweptAt+sweepBlocks {
		var forIdle filterUse
		if head.Rules.Has(compat.IdleFilterRoom) {
			forIdle = filterUse{room.count / idleParts, room.bytes / idleParts}
		}
		fs.sweep(head.Block, forIdle)
	}
	return fs.inUse.hasRoom(q, room)
}

// sweep makes the unused filters idle. Of the idle ones it keeps those that were used last, each within its client's share of a room.
func (fs *filters) sweep(now uint64, room filterUse) {
	type use struct {
		block uint64
		id    string
	}
	var idle []use
	usedBefore := fs.inUse.total
	for id, f := range fs.byID {
		if f.Query != nil && now > f.Cursor.UsedAt+filterLifeBlocks {
			if idle = append(idle, use{f.Cursor.UsedAt, id}); !fs.isIdle(&f) {
				fs.inUse.count(f.Query, -1)
			}
		}
	}
	if fs.sweptAt = now; fs.inUse.total == usedBefore {
		return
	}
	slices.SortFunc(idle, func(a, b use) int { return cmp.Or(cmp.Compare(b.block, a.block), cmp.Compare(a.id, b.id)) })
	kept := newFilterSums()
	for _, last := range idle {
		if q := fs.byID[last.id].Query; kept.hasRoom(q, room) {
			kept.count(q, 1)
		} else {
			delete(fs.byID, last.id)
		}
	}
}

func (fs *filters) remove(id string) {
	if f := fs.byID[id]; !fs.isIdle(&f) {
		fs.inUse.count(f.Query, -1)
	}
	delete(fs.byID, id)
}

func newFilterSums() filterSums { return filterSums{byClient: map[string]filterUse{}} }

func (s *filterSums) hasRoom(q *protocol.FilterQuery, room filterUse) bool {
	own, freeBytes := s.byClient[q.Client], room.bytes-s.total.bytes
	return fair.HasRoom(own.count, room.count-s.total.count) && fair.HasRoom(own.bytes, freeBytes) && q.Bytes() <= freeBytes
}

// count adds a query to the sums, or with -1 takes it off. It may be nil.
func (s *filterSums) count(q *protocol.FilterQuery, sign int) {
	if q == nil {
		return
	}
	add := func(use filterUse) filterUse { return filterUse{use.count + sign, use.bytes + sign*q.Bytes()} }
	s.total, s.byClient[q.Client] = add(s.total), add(s.byClient[q.Client])
	if s.byClient[q.Client].count == 0 {
		delete(s.byClient, q.Client)
	}
}
