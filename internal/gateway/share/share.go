// Package share divides what a gateway has only so much of among its clients: memory,
// connections, filters and the like. Clients are named as in package identity.
//
// The rule is fair.HasRoom.
package share

import (
	"sync"

	"weft.dev/weft/internal/platform/fair"
)

// A Pool is an amount of something. It is safe for concurrent use, and nothing waits for it.
type Pool struct {
	mu   sync.Mutex
	free int
	held map[string]int // only clients that hold some
}

// NewPool returns a pool of which nothing is taken.
func NewPool(size int) *Pool { return &Pool{free: size, held: map[string]int{}} }

// Take gives the client n more, unless it has its share or there are not so many.
func (p *Pool) Take(client string, n int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if n > p.free || !fair.HasRoom(p.held[client], p.free) {
		return false
	}
	p.add(client, n)
	return true
}

// Overdraw is Take for what the client holds already on another account, and is about to return there. It can't fail.
func (p *Pool) Overdraw(client string, n int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.add(client, n)
}

// Return gives back n of what the client took.
func (p *Pool) Return(client string, n int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.add(client, -n)
}

// Held is how much a client holds.
func (p *Pool) Held(client string) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.held[client]
}

// Slack is by how much what is free exceeds what a client holds. The client has its share once that is negative.
func (p *Pool) Slack(client string) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.free - p.held[client]
}

// Free is how much nobody holds.
func (p *Pool) Free() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.free
}

func (p *Pool) add(client string, n int) {
	p.free -= n
	switch held := p.held[client] + n; {
	case held > 0:
		p.held[client] = held
	case held == 0:
		delete(p.held, client)
	default:
		panic("share: a client returned more than it took")
	}
}
