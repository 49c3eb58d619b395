package order

import (
	"reflect"
	"strconv"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/protocol"
)

func TestCursorsKeepTheirLeasesAcrossASnapshot(t *testing.T) {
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
			if c := m.changeCursor(&change); c.Given != at(given) || c.Lease != lease {
				t.Fatalf("after %+v: %+v", change, c)
			}
		}
	}
	expect(protocol.CursorChange{Given: at(9), Lease: 1, LeaseTo: at(20)}, 0, 0)
	expect(protocol.CursorChange{Install: new(protocol.FilterQuery), Room: 10, Given: at(10)}, 10, 0)
	expect(protocol.CursorChange{Lease: 1, LeaseTo: at(20)}, 10, 1)
	for block(); m.Snapshot() == nil; block() {
	}
	expect(protocol.CursorChange{Lease: 1, LeaseTo: at(20)}, 10, 1)
	var err error
	if m, err = Restore(file, m.Snapshot()()); err != nil {
		t.Fatal(err)
	}
	expect(protocol.CursorChange{Release: 7, Break: 1, Lease: 2, LeaseTo: at(30)}, 10, 1)
	for range protocol.LeaseBlocks {
		block()
	}
	expect(protocol.CursorChange{Break: 1, Lease: 2, LeaseTo: at(30)}, 10, 2)
	expect(protocol.CursorChange{Lease: 2, LeaseTo: at(30), Finish: true}, 10, 2)
	expect(protocol.CursorChange{Lease: 2, LeaseTo: at(30)}, 10, 2) // a late renewal
	for range protocol.LeaseBlocks {
		block()
	}
	expect(protocol.CursorChange{Break: 2, Lease: 3, LeaseTo: at(30)}, 10, 2)
	expect(protocol.CursorChange{Given: at(20), Release: 1}, 20, 2)
	expect(protocol.CursorChange{Given: at(30), Release: 2}, 30, 0)
	expect(protocol.CursorChange{Lease: 2, LeaseTo: at(30)}, 30, 0)
}

func at(event uint64) protocol.Watermark { return protocol.Watermark{Event: event} }

func TestAClientGetsOnlyItsShareOfFiltersAndUnusedOnesMakeRoom(t *testing.T) {
	large := &protocol.LogQuery{Filter: protocol.Filter{Addresses: make([]common.Address, 1000)}}
	for name, c := range map[string]struct {
		logs       *protocol.LogQuery
		room, want int
	}{"by their number": {nil, 100, 51}, "by their bytes": {large, 100_000, 521}} {
		t.Run(name, func(t *testing.T) {
			file := &cluster.File{Groups: 1}
			m, wallMs := New(file), int64(0)
			block := func() {
				wallMs += 100
				m.Apply(&protocol.Proposal{Rules: compat.Version2, WallMs: wallMs})
			}
			install := func(client string, id int) bool {
				change := &protocol.CursorChange{ID: client + strconv.Itoa(id), Install: &protocol.FilterQuery{Client: client, Logs: c.logs}, Room: c.room}
				m.changeCursor(change) // any request may come twice
				return m.changeCursor(change).Found
			}
			has := func(id string) bool { return m.Filter(&protocol.CursorRequest{ID: id}).Query != nil }
			m.changeCursor(&protocol.CursorChange{ID: "no filter", Open: true})
			count := 0
			for count <= c.want && install("a", count) {
				count++
			}
			for block(); m.Snapshot() == nil; block() {
			}
			var err error
			if m, err = Restore(file, m.Snapshot()()); err != nil {
				t.Fatal(err)
			}
			if count != c.want || install("a", count) || !has("a0") || has("no filter") {
				t.Fatalf("the client got %d filters, want %d, or the snapshot has changed them", count, c.want)
			}
			m.changeCursor(&protocol.CursorChange{ID: "a2", Remove: true})
			if !install("a", count) || !install("b", 0) {
				t.Fatal("no room for a client that has uninstalled a filter, or for another")
			}
			for range filterLifeBlocks + 1 {
				block()
			}
			m.changeCursor(&protocol.CursorChange{ID: "a0"})
			if !install("b", 1) || !has("a1") {
				t.Fatal("an unused filter has gone, though there was room")
			}
			if !install("a", count+1) || has("a1") || !has("a0") || !m.Cursor(&protocol.CursorRequest{ID: "no filter"}).Found {
				t.Fatal("the room is needed, but not just the unused filters have gone")
			}
		})
	}
}

// viem installs a new filter when it is told that its own is gone, and misses the events in between.
func TestAGreedyClientGetsNoOtherClientsIdleFilterDeleted(t *testing.T) {
	const room = 100
	file := &cluster.File{Groups: 1}
	m, wallMs, installed := New(file), int64(0), 0
	block := func() {
		wallMs += 100
		m.Apply(&protocol.Proposal{Rules: compat.Rules.Newest, WallMs: wallMs})
	}
	install := func(client string) bool {
		installed++
		return m.changeCursor(&protocol.CursorChange{ID: strconv.Itoa(installed), Install: &protocol.FilterQuery{Client: client}, Room: room, Given: at(7)}).Found
	}
	block()
	install("asleep")
	for round := range 6 {
		count := 0
		for install("greedy") {
			count++
		}
		if count < room/2 || len(m.filters.byID) > room+room/idleParts {
			t.Fatalf("round %d: it got %d filters, and the log keeps %d", round, count, len(m.filters.byID))
		}
		for i := 0; i <= filterLifeBlocks || m.Snapshot() == nil; i++ {
			block()
		}
		restored, err := Restore(file, m.Snapshot()())
		if err != nil || !reflect.DeepEqual(restored.filters.inUse, m.filters.inUse) {
			t.Fatalf("the snapshot has changed the sums, or failed: %v", err)
		}
		m = restored
	}
	if c := m.changeCursor(&protocol.CursorChange{ID: "1"}); c.Given != at(7) || m.filters.inUse.byClient["asleep"].count != 1 {
		t.Errorf("the filter is gone, or takes no room again: %+v", c)
	}
	for id := range m.filters.byID {
		m.changeCursor(&protocol.CursorChange{ID: id, Remove: true})
	}
	if use := m.filters.inUse; use.total != (filterUse{}) || len(use.byClient) > 0 {
		t.Errorf("without filters, the sums are %+v", use)
	}
}
