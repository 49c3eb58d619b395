package filters

import (
	"maps"
	"slices"
	"sync"
	"time"

	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// life is how long a filter outlives its last use, if its room is needed.
	life = 5 * time.Minute
	// sweepInterval keeps a client that is at its limit from having the table searched at every try.
	sweepInterval = time.Second
)

// A table holds the copies that one gateway keeps.
type table struct {
	room *share.Pool

	mu      sync.Mutex
	byID    map[string]*record
	sweptAt time.Time
}

type record struct {
	filter protocol.InstalledFilter
	usedAt time.Time
}

func newTable(limit int) *table {
	return &table{room: share.NewPool(limit), byID: map[string]*record{}}
}

// apply answers protocol.KeepFilter.
func (t *table) apply(request *protocol.KeepFilterRequest) *protocol.KeepFilterReply {
	t.mu.Lock()
	defer t.mu.Unlock()
	if request.Install != nil && t.byID[request.ID] == nil && t.takeRoom(request.Install.Client) {
		t.byID[request.ID] = &record{filter: *request.Install}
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

// takeRoom deletes unused filters if it has to.
func (t *table) takeRoom(client string) bool {
	if t.room.Take(client, 1) {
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
	return t.room.Take(client, 1)
}

func (t *table) remove(id string) {
	t.room.Return(t.byID[id].filter.Client, 1)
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
