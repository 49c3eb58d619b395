package share

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// Turns lets only so many calls do something at once, and the others wait. A client
// has at most half of the turns, or of the places in the line for them.
type Turns struct {
	all  *semaphore.Weighted
	each int64

	mu      sync.Mutex
	clients map[string]*line
}

// A line is one client's calls that have a turn or wait for one.
type line struct {
	*semaphore.Weighted
	calls int
}

// NewTurns returns n turns.
func NewTurns(n int) *Turns {
	return &Turns{all: semaphore.NewWeighted(int64(n)), each: int64(max(n/2, 1)), clients: map[string]*line{}}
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
	l := t.clients[client]
	if l == nil {
		l = &line{Weighted: semaphore.NewWeighted(t.each)}
		t.clients[client] = l
	}
	l.calls++
	context.AfterFunc(ctx, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if l.calls--; l.calls == 0 {
			delete(t.clients, client)
		}
	})
	return l.Weighted
}
