package sequencer

import (
	"sync"
	"time"
)

// convoyEvery is the least time between two convoys.
const convoyEvery = 16 * time.Millisecond

// A convoy gathers the requests that each take a busy key's chain to another group and back. That
// stops the chain for two hops, and a few hundred a second stop it for good. Side by side in
// the log they share the hops. It only decides when a request is proposed, so it is no rule of the log.
type convoy struct {
	depart func([]submit)

	mu      sync.Mutex
	waiting []submit
	leftAt  time.Time
}

// join has a request leave with the next convoy, which is at once if the last is long gone.
func (c *convoy) join(s submit) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.waiting = append(c.waiting, s); len(c.waiting) > 1 {
		return
	}
	time.AfterFunc(time.Until(c.leftAt.Add(convoyEvery)), func() {
		c.mu.Lock()
		leaving := c.waiting
		c.waiting, c.leftAt = nil, time.Now()
		c.mu.Unlock()
		c.depart(leaving)
	})
}
