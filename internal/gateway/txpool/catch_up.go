package txpool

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
	// mostCatchingUp bounds the clients and the payers in catchUps.
	mostCatchingUp = 1 << 14

	burstTime = protocol.BurstSeconds * time.Second
	// A backlog may have a quarter of the bucket, and one address half. What is younger than heldUpAfter passes for new, and must fit between the two.
	heldUpAfter = burstTime / 4
)

// catchUps says which clients are catching up, and whose turn it is to ask for gas.
// All of a gateway's shards have the same, as they have one quota: a backlog in one takes the gas of new jobs in the others.
type catchUps struct {
	mu       sync.Mutex
	until    lru.BasicLRU[string, time.Duration] // by a client's name, since its debt of gas outlasts its last job
	shards   map[string]int                      // how many have jobs of a client. Never 0
	backlogs lru.BasicLRU[string, gasBacklog]    // by payer
}

// A gasBacklog is a payer's jobs that lack spare gas.
type gasBacklog struct{ seenAt, nextTurn time.Duration }

func newCatchUps() *catchUps {
	return &catchUps{
		until: lru.NewBasicLRU[string, time.Duration](mostCatchingUp), shards: map[string]int{},
		backlogs: lru.NewBasicLRU[string, gasBacklog](mostCatchingUp),
	}
}

func (c *catchUps) extend(client string, to time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	until, _ := c.until.Peek(client)
	c.until.Add(client, max(until, to))
}

func (c *catchUps) has(client string, now time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	until, _ := c.until.Peek(client)
	return now < until
}

// enter is for a shard's first job of a client.
func (c *catchUps) enter(client string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.shards[client]++
}

// leave undoes enter. A client that has no jobs in any shard is left just the time for its bucket to drain.
func (c *catchUps) leave(client string, now time.Duration) {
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

// takeTurn reports whether a job of a payer's backlog may ask the quota now.
func (c *catchUps) takeTurn(payer string, now time.Duration) bool {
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

// payForTurn puts off the payer's next turn, by what this one's gas is worth at its rate.
func (c *catchUps) payForTurn(payer string, now, worth time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.backlogs.Add(payer, gasBacklog{now, now + max(backlogTurn, catchUpTimes*min(worth, burstTime))})
}

// hasBacklog reports whether some client's backlog may have taken the room that a payer would have had.
func (c *catchUps) hasBacklog(payer string, now time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	b, seen := c.backlogs.Peek(payer)
	return seen && now-b.seenAt < burstTime
}

// noteDelay is called when a job comes to the quota, passes its nonce on, and ends: one that is held up after its admission holds up others too.
func (p *Pool) noteDelay(j *job) {
	if !j.wasPostponed {
		p.letCatchUp(j.client.name, p.clock.Now()-max(j.timeline.Arrived, j.freedAt))
	}
}

func (p *Pool) letCatchUp(client string, delay time.Duration) {
	if delay > burstTime {
		p.catchUps.extend(client, p.clock.Now()+catchUpTimes*delay)
	}
}

func (p *Pool) isCatchingUp(c *client) bool { return p.catchUps.has(c.name, p.clock.Now()) }

// lacksSpareGas reports whether a job is part of a backlog, and should leave the gas to new transactions for now.
func (p *Pool) lacksSpareGas(j *job) bool {
	wasHeldUp := j.wasPostponed || j.nature.lateFlow != 0 || j.unread+p.age(j) > heldUpAfter
	return wasHeldUp && j.charge == nil && p.isCatchingUp(j.client) && p.config.HasSpareGas != nil && !p.config.HasSpareGas(j.client.name, j.tx)
}

func (p *Pool) payForBacklogTurn(j *job, gas uint64) {
	if perSecond := p.config.Charged(j.client.name, j.tx).GasPerSecond; perSecond > 0 {
		p.catchUps.payForTurn(p.payerOf(j), p.clock.Now(), time.Duration(gas)*time.Second/time.Duration(perSecond))
	}
}
