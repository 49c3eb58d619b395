package order

import (
	"strconv"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
)

func TestCursorsKeepTheirLeasesAcrossASnapshotAndAreSwept(t *testing.T) {
	file := &cluster.File{Groups: 1}
	m, wallMs := New(file), int64(0)
	block := func() {
		wallMs += 100
		m.Apply(&protocol.Proposal{WallMs: wallMs})
	}
	expect := func(change protocol.CursorChange, given, lease uint64) {
		t.Helper()
		change.ID = "f"
		for range 2 { // any request may come twice
			if c := m.changeCursor(&change); c.Given != given || c.Lease != lease {
				t.Fatalf("after %+v: %+v", change, c)
			}
		}
	}
	expect(protocol.CursorChange{Given: 9, Lease: 1, LeaseTo: 20}, 0, 0)
	expect(protocol.CursorChange{Open: true, Given: 10}, 10, 0)
	expect(protocol.CursorChange{Lease: 1, LeaseTo: 20}, 10, 1)
	for block(); m.Snapshot() == nil; block() {
	}
	expect(protocol.CursorChange{Lease: 1, LeaseTo: 20}, 10, 1)
	var err error
	if m, err = Restore(file, m.Snapshot()()); err != nil {
		t.Fatal(err)
	}
	expect(protocol.CursorChange{Release: 7, Break: 1, Lease: 2, LeaseTo: 30}, 10, 1)
	for range protocol.LeaseBlocks {
		block()
	}
	expect(protocol.CursorChange{Break: 1, Lease: 2, LeaseTo: 30}, 10, 2)
	expect(protocol.CursorChange{Lease: 2, LeaseTo: 30, Finish: true}, 10, 2)
	expect(protocol.CursorChange{Lease: 2, LeaseTo: 30}, 10, 2) // a late renewal
	for range protocol.LeaseBlocks {
		block()
	}
	expect(protocol.CursorChange{Break: 2, Lease: 3, LeaseTo: 30}, 10, 2)
	expect(protocol.CursorChange{Given: 20, Release: 1}, 20, 2)
	expect(protocol.CursorChange{Given: 30, Release: 2}, 30, 0)
	expect(protocol.CursorChange{Lease: 2, LeaseTo: 30}, 30, 0)

	for i := range roomyCursors {
		m.changeCursor(&protocol.CursorChange{ID: strconv.Itoa(i), Open: true})
	}
	for range cursorLifeBlocks + sweepBlocks {
		block()
		expect(protocol.CursorChange{}, 30, 0)
	}
	if len(m.cursors) != 1 {
		t.Errorf("%d cursors are left, and one is in use", len(m.cursors))
	}
}
