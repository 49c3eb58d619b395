package filters

import (
	"maps"
	"slices"
	"sync"
	"time"

	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/fair"
)

const (
	// life is how long a filter outlives its last use, if its room is needed.
	life = 5 * time.Minute
	// sweepInterval keeps a client that is at its limit from having the table searched at every try.
	sweepInterval = time.Second
)

// A table holds the copies that one gateway keeps.
type table struct {
	// limit is shared between clients, but bounds only new filters. Whether a client has room depends on the order in
	// which copies come, so one that has been granted is always kept. Each of those had room at some gateway, which bounds them too.
	limit int

	mu      sync.Mutex
	byID    map[string]*record
	counts  map[string]int // by client
	sweptAt time.Time
}

type record struct {
	filter protocol.InstalledFilter
	usedAt time.Time
}

func newTable(limit int) *table {
	return &table{limit: limit, byID: map[string]*record{}, counts: map[string]int{}}
}

// apply answers protocol.KeepFilter.
func (t *table) apply(request *protocol.KeepFilterRequest) *protocol.KeepFilterReply {
	t.mu.Lock()
	defer t.mu.Unlock()
	if request.Install != nil && t.byID[request.ID] == nil && (t.makeRoom(request.Install.Client) || request.Granted) {
		t.byID[request.ID] = &record{filter: *request.Install}
		t.counts[request.Install.Client]++
	}
	kept := t.byID[request.ID]
	if kept == nil {
		return &protocol.KeepFilterReply{}
	}
	kept.usedAt = time.Now()
	reply := &protocol.KeepFilterReply{Found: true, Cursor: kept.filter.Cursor}
	switch {
	case request.Install != nil:
		kept.filter.Cursor = max(kept.filter.Cursor, request.Install.Cursor)
	case request.AdvanceTo != 0:
		kept.filter.Cursor = max(kept.filter.Cursor, request.AdvanceTo)
	case request.Remove:
		t.remove(request.ID)
	default:
		reply.Filter = new(kept.filter)
	}
	return reply
}

func (t *table) size() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.byID)
}

func (t *table) hasRoom(client string) bool {
	return fair.HasRoom(t.counts[client], t.limit-len(t.byID))
}

// makeRoom deletes unused filters if it has to, and reports whether the client may have one more.
func (t *table) makeRoom(client string) bool {
	if t.hasRoom(client) {
		return true
	}
	if time.Since(t.sweptAt) < sweepInterval {
		return false
	}
	t.sweptAt = time.Now()
	for id, kept := range t.byID {
		if t.sweptAt.Sub(kept.usedAt) > life {
			t.remove(id)
		}
	}
	return t.hasRoom(client)
}

func (t *table) remove(id string) {
	client := t.byID[id].filter.Client
	if t.counts[client]--; t.counts[client] == 0 {
		delete(t.counts, client)
	}
	delete(t.byID, id)
}

// pageAfter answers protocol.ListFilters.
func (t *table) pageAfter(after string) (page []protocol.InstalledFilter) {
	t.mu.Lock()
	defer t.mu.Unlock()
	bytes := 0
	for _, id := range slices.Sorted(maps.Keys(t.byID)) {
		if id > after && bytes < limits.PageBytes {
			page = append(page, t.byID[id].filter)
			bytes += t.byID[id].filter.Msgsize()
		}
	}
	return page
}
