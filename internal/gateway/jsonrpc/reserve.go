package jsonrpc

import (
	"maps"
	"slices"
	"sync"
	"time"

	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/platform/fair"
)

// A socket that is read promptly has repaid the reserve within promptTime.
const promptTime = time.Second

// A reserve lends to WebSockets whose client has its share of the memory for replies. Its lock is taken after a coalescer's.
type reserve struct {
	*share.Pool

	mu    sync.Mutex
	loans map[string]map[*coalescer]loan // by client. Sockets that have been cut off are left out, since they are about to repay
}

type loan struct {
	bytes int
	since time.Time
}

func newReserve(bytes int) *reserve {
	return &reserve{Pool: share.NewPool(bytes), loans: map[string]map[*coalescer]loan{}}
}

// lend fails if the client has its share, even without those of its sockets that have been behind for longer than this one.
func (r *reserve) lend(to *coalescer, bytes int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if to.isCutOff || !r.Take(to.client, bytes) && !r.takeFromSlowest(to, bytes) {
		return false
	}
	if r.loans[to.client] == nil {
		r.loans[to.client] = map[*coalescer]loan{}
	}
	l, has := r.loans[to.client][to]
	if l.bytes += bytes; !has {
		l.since = time.Now()
	}
	r.loans[to.client][to] = l
	return true
}

func (r *reserve) takeFromSlowest(to *coalescer, bytes int) bool {
	loans, lent := r.loans[to.client], 0
	for _, l := range loans {
		lent += l.bytes
	}
	hasRoom := func() bool {
		free := r.Free() + r.Held(to.client) - lent
		return bytes <= free && fair.HasRoom(lent, free)
	}
	for _, slowest := range slices.SortedFunc(maps.Keys(loans), func(a, b *coalescer) int { return loans[a].since.Compare(loans[b].since) }) {
		if hasRoom() || slowest == to || time.Since(loans[slowest].since) < promptTime {
			break
		}
		lent, slowest.isCutOff = lent-loans[slowest].bytes, true
		delete(loans, slowest)
		go slowest.Conn.Close() // it would not get to a close frame. Its write fails, and it repays
	}
	if !hasRoom() {
		return false
	}
	r.Overdraw(to.client, bytes)
	return true
}

func (r *reserve) repay(from *coalescer, bytes int) {
	if bytes == 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Return(from.client, bytes)
	loans := r.loans[from.client]
	if l := loans[from]; l.bytes > bytes {
		loans[from] = loan{l.bytes - bytes, l.since}
	} else if delete(loans, from); len(loans) == 0 {
		delete(r.loans, from.client)
	}
}
