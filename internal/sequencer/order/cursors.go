package order

import (
	"maps"

	"weft.dev/weft/internal/model/protocol"
)

// The cursors of clients' filters are here because every gateway must agree on them. They alter no batch.
//
// Gateways bound the filters that are in use. The others' cursors are deleted here, since a gateway
// that crashes says nothing.
const (
	// With more than roomyCursors, those that have been unused for cursorLifeBlocks are deleted.
	roomyCursors = 1 << 16
	// cursorLifeBlocks is ten minutes: twice what clients are promised.
	cursorLifeBlocks = 6000
	sweepBlocks      = 600
)

// Cursor answers protocol.ReadCursor.
func (m *Machine) Cursor(request *protocol.CursorRequest) *protocol.FilterCursor {
	c := m.cursors[request.ID]
	c.Now = m.head.Block
	return &c
}

func (m *Machine) changeCursor(change *protocol.CursorChange) *protocol.FilterCursor {
	c := m.Cursor(&protocol.CursorRequest{ID: change.ID})
	if change.Remove { // the reply says whether there was one
		delete(m.cursors, change.ID)
		return c
	}
	if c.Found = c.Found || change.Open; !c.Found {
		return c
	}
	c.Given, c.UsedAt = max(c.Given, change.Given), c.Now
	if c.Given >= c.LeaseTo || c.Lease == change.Release || c.Lease == change.Break && c.Expired() && !c.Finishing {
		c.Lease, c.LeaseTo, c.LeasedAt, c.Holder, c.Finishing = 0, 0, 0, "", false
	}
	if change.Lease != 0 && c.Given < change.LeaseTo && (c.Lease == 0 || c.Lease == change.Lease) {
		c.Lease, c.LeaseTo, c.LeasedAt = change.Lease, change.LeaseTo, c.Now
		c.Holder, c.Finishing = change.Holder, c.Finishing || change.Finish
	}
	m.cursors[change.ID] = *c
	return c
}

// sweepCursors is called as each block begins.
func (m *Machine) sweepCursors() {
	if now := m.head.Block; now%sweepBlocks == 0 && len(m.cursors) > roomyCursors {
		maps.DeleteFunc(m.cursors, func(_ string, c protocol.FilterCursor) bool { return now > c.UsedAt+cursorLifeBlocks })
	}
}
