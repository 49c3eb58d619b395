package jsonrpc

import (
	"context"
	"sync"

	"weft.dev/weft/internal/gateway/share"
)

// waitBytes is about what a lone send takes while it waits, without its transaction.
const waitBytes = 1 << 10

// A holding is a request's part of HeldBytes.
//
// A send may wait for minutes, as for a group that is down. If its request counted all that time, the client would have
// no room left for others. So the text is given back as soon as no call needs it, and nothing may refer to it from then on.
type holding struct {
	pool   *share.Pool
	client string

	mu    sync.Mutex
	bytes int
	least int // is kept until the reply
	users int // of the text
}

// use counts one more user of the text, which keeps so many bytes for good. done may be called repeatedly.
func (h *holding) use(keeps int) (done func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.users, h.least = h.users+1, h.least+keeps
	isDone := false
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		if !isDone {
			isDone, h.users = true, h.users-1
		}
		if h.users == 0 {
			h.shrinkTo(h.least)
		}
	}
}

// lend counts a send as a user until it hands its transaction over, or ends. A small request has nothing to give back.
func (h *holding) lend(ctx context.Context, c *call) (_ context.Context, done func()) {
	if h.size() <= waitBytes {
		return ctx, func() {}
	}
	done = h.use(waitBytes + len(c.id))
	return share.WithHandOver(ctx, done), done
}

func (h *holding) size() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.bytes
}

func (h *holding) release() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.shrinkTo(0)
}

func (h *holding) shrinkTo(bytes int) {
	if bytes < h.bytes {
		h.pool.Return(h.client, h.bytes-bytes)
		h.bytes = bytes
	}
}
