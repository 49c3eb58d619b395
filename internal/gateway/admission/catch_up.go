package admission

import (
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common/lru"

	"weft.dev/weft/internal/model/protocol"
)

const (
	// What a fault has held up comes to the quota all at once, and the gas that went unused meanwhile is gone. So its client's jobs wait
	// for gas, in place of being refused, for catchUpTimes the delay. That is enough for one that sends at nine tenths of its quota.
	catchUpTimes = 10
	// Others may keep a payer's bucket full, so one of its backlog asks the quota every backlogTurn even without spare gas.
	// In that way it gets at most the rate divided by catchUpTimes, or large transactions would fill the bucket themselves.
	backlogTurn = 100 * time.Millisecond
	// mostCatchingUp bounds the clients and the payers in CatchUps.
	mostCatchingUp = 1 << 14

	burstTime = protocol.BurstSeconds * time.Second
	// A backlog may have a quarter of the bucket, and one address half. What is younger than HeldUpAfter passes for new, and must fit between the two.
	HeldUpAfter = burstTime / 4
)

// CatchUps says which clients are catching up, and whose turn it is to ask for gas.
// All of a gateway's shards have the same, as they have one quota: a backlog in one takes the gas of new jobs in the others.
type CatchUps struct {
	mu       sync.Mutex
	until    lru.BasicLRU[string, time.Duration] // by a client's name, since its debt of gas outlasts its last job
	shards   map[string]int                      // how many have jobs of a client. Never 0
	backlogs lru.BasicLRU[string, gasBacklog]    // by payer
}

// A gasBacklog is a payer's jobs that lack spare gas.
type gasBacklog struct{ seenAt, nextTurn time.Duration }

// NewCatchUps returns those of a gateway, which are safe for concurrent use.
func NewCatchUps() *CatchUps {
	return &CatchUps{
		until: lru.NewBasicLRU[string, time.Duration](mostCatchingUp), shards: map[string]int{},
		backlogs: lru.NewBasicLRU[string, gasBacklog](mostCatchingUp),
	}
}

// NoteDelay takes how long a fault has held up one of a client's transactions.
func (c *CatchUps) NoteDelay(client string, delay, now time.Duration) {
	if delay <= burstTime {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	until, _ := c.until.Peek(client)
	c.until.Add(client, max(until, now+catchUpTimes*delay))
}

// Has reports whether a client is catching up.
func (c *CatchUps) Has(client string, now time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	until, _ := c.until.Peek(client)
	return now < until
}

// Enter is for a shard's first job of a client.
func (c *CatchUps) Enter(client string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.shards[client]++
}

// Leave undoes Enter. A client that has no jobs in any shard is left just the time for its bucket to drain.
func (c *CatchUps) Leave(client string, now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.shards[client]--; c.shards[client] > 0 {
		return
	}
	delete(c.shards, client)
	if until, _ := c.until.Peek(client); until > now+burstTime {
		c.until.Add(client, now+burstTime)
	}
}

// TakeTurn reports whether a job of a payer's backlog may ask the quota now.
func (c *CatchUps) TakeTurn(payer string, now time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	b, _ := c.backlogs.Peek(payer)
	isDue := now >= b.nextTurn
	if b.seenAt = now; isDue {
		b.nextTurn = now + backlogTurn
	}
	c.backlogs.Add(payer, b)
	return isDue
}

// PayForTurn puts off the payer's next turn, by what this one's gas is worth at its rate.
func (c *CatchUps) PayForTurn(payer string, now, worth time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.backlogs.Add(payer, gasBacklog{now, now + max(backlogTurn, catchUpTimes*min(worth, burstTime))})
}

// HasBacklog reports whether some client's backlog may have taken the room that a payer would have had.
func (c *CatchUps) HasBacklog(payer string, now time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	b, seen := c.backlogs.Peek(payer)
	return seen && now-b.seenAt < burstTime
}
