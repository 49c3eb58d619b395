package order

import (
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/fair"
)

const (
	// queryRoomBytes bounds the Bytes of all filters, which are part of every snapshot.
	queryRoomBytes = 32 << 20
	// A filter outlives its last use by filterLifeBlocks, and for longer unless its room is needed.
	// That is the five minutes that clients are promised, and some more, since gateways do not report every use.
	filterLifeBlocks = 3100
	// sweepBlocks keeps a client that is at its limit from having all filters searched at every try.
	sweepBlocks = 10
)

// filters are those that clients have installed. They are here because every gateway must agree on them. They alter no batch.
type filters struct {
	byID    map[string]protocol.InstalledFilter // also the cursors that have no query, which take no room and are never swept
	sweptAt uint64                              // a block

	// These are sums over the queries of byID.
	total    filterUse
	byClient map[string]filterUse
}

type filterUse struct{ count, bytes int }

func newFilters(byID map[string]protocol.InstalledFilter, sweptAt uint64) *filters {
	fs := &filters{byID: map[string]protocol.InstalledFilter{}, sweptAt: sweptAt, byClient: map[string]filterUse{}}
	for id, f := range byID {
		fs.byID[id] = f
		fs.count(f.Query, 1)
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
	if !c.Found && change.Install != nil && m.filters.makeRoom(change.Install, change.Room, c.Now) {
		f.Query, c.Found = change.Install, true
		m.filters.count(f.Query, 1)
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

// makeRoom deletes unused filters if it has to, and reports whether a query's client may have it.
func (fs *filters) makeRoom(q *protocol.FilterQuery, room int, now uint64) bool {
	if !fs.hasRoom(q, room) && now >= fs.sweptAt+sweepBlocks {
		fs.sweptAt = now
		for id, f := range fs.byID {
			if f.Query != nil && now > f.Cursor.UsedAt+filterLifeBlocks {
				fs.remove(id)
			}
		}
	}
	return fs.hasRoom(q, room)
}

func (fs *filters) hasRoom(q *protocol.FilterQuery, room int) bool {
	own, freeBytes := fs.byClient[q.Client], queryRoomBytes-fs.total.bytes
	return fair.HasRoom(own.count, room-fs.total.count) && fair.HasRoom(own.bytes, freeBytes) && q.Bytes() <= freeBytes
}

func (fs *filters) remove(id string) {
	fs.count(fs.byID[id].Query, -1)
	delete(fs.byID, id)
}

// count adds a query to the sums, or with -1 takes it off. It may be nil.
func (fs *filters) count(q *protocol.FilterQuery, sign int) {
	if q == nil {
		return
	}
	add := func(use filterUse) filterUse { return filterUse{use.count + sign, use.bytes + sign*q.Bytes()} }
	fs.total, fs.byClient[q.Client] = add(fs.total), add(fs.byClient[q.Client])
	if fs.byClient[q.Client].count == 0 {
		delete(fs.byClient, q.Client)
	}
}
