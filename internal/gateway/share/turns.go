package share

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// Turns lets only so many calls do something at once, and the others wait. A client
// has at most half of the turns, or of the places in the queue for them.
type Turns struct {
	all  *semaphore.Weighted
	each int64

	mu      sync.Mutex
	clients map[string]*caller
}

// A caller is one client, with its calls that have a turn or wait for one.
type caller struct {
	*semaphore.Weighted
	calls int
}

// NewTurns returns n turns.
func NewTurns(n int) *Turns {
	return &Turns{all: semaphore.NewWeighted(int64(n)), each: int64(max(n/2, 1)), clients: map[string]*caller{}}
}

// Take waits for a turn, which lasts until the context ends.
func (t *Turns) Take(ctx context.Context, client string) error {
	for _, turns := range []*semaphore.Weighted{t.join(ctx, client), t.all} {
		if err := turns.Acquire(ctx, 1); err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { turns.Release(1) })
	}
	return nil
}

func (t *Turns) join(ctx context.Context, client string) *semaphore.Weighted {
	t.mu.Lock()
	defer t.mu.Unlock()
	c := t.clients[client]
	if c == nil {
		c = &caller{Weighted: semaphore.NewWeighted(t.each)}
		t.clients[client] = c
	}
	c.calls++
	context.AfterFunc(ctx, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if c.calls--; c.calls == 0 {
			delete(t.clients, client)
		}
	})
	return c.Weighted
}
