package txpool

import (
	"time"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// An attempt that reads its block's number or time is placed only in a block where those are as it was
// told, so the clock never makes one void. Runs aim a little ahead. An early attempt waits here for its
// block, and a late one is predicted again. The lead grows with each block that is missed, and slowly shrinks.
const (
	firstLead = 15 * time.Millisecond
	leastLead = 5 * time.Millisecond
	mostLead  = 60 * time.Millisecond
	// maxAhead bounds the blocks that a run aims past the last one heard of.
	maxAhead = 600

	blockMs = int64(entry.BlockInterval / time.Millisecond)
)

type clock struct {
	// offset, added to the pool's time, gives the leader's when a request sent now reaches it, at the soonest.
	offset time.Duration
	lead   time.Duration
	aimMs  int64 // never goes back, so that no attempt has to wait for one that aims at a later block

	setBackAt time.Duration // when the leader's clock last jumped back

	wallMs   int64     // the leader's, when it last answered
	envs     []evm.Env // of the head's block, and of those after it that have been needed
	adjusted int64     // the last interval in which the lead grew, or else shrank
	missed   int64
}

func (c *clock) hear(reply *protocol.SubmitReply, sentAt, now time.Duration) {
	wall := time.Duration(reply.WallMs) * time.Millisecond
	// It creeps up, so that one lucky trip is forgotten. The leader's clock may also jump either way.
	offset := min(wall-sentAt, max(c.offset+20*time.Microsecond, wall-now))
	if offset < c.offset-entry.BlockInterval {
		c.aimMs, c.setBackAt = 0, now
	}
	if len(c.envs) == 0 || c.envs[0].Block != reply.Head.Block {
		c.envs = append(c.envs[:0], evm.Env{Block: reply.Head.Block, Time: reply.Head.Time, Ancestry: reply.Head.Ancestry})
	}
	c.offset, c.wallMs = offset, reply.WallMs
}

// envAt returns the block that will be open at a time on the leader's clock.
func (c *clock) envAt(ms int64) evm.Env {
	ahead := int(min(max(ms/blockMs-c.wallMs/blockMs, 0), maxAhead))
	for n := len(c.envs); n <= ahead; n++ {
		last := c.envs[n-1]
		seconds := max(last.Time, uint64((c.wallMs/blockMs+int64(n))*blockMs/1000))
		c.envs = append(c.envs, evm.Env{Block: last.Block + 1, Time: seconds, Ancestry: last.Ancestry.Next(seconds)})
	}
	return c.envs[ahead]
}

// arrivalMs returns the leader's clock when a request that is sent now reaches it.
func (p *Pool) arrivalMs() int64 { return (p.now + p.clock.offset).Milliseconds() }

// aim returns the block for a run to predict.
func (p *Pool) aim(extra time.Duration) (evm.Env, int64) {
	c := &p.clock
	c.aimMs = max(c.aimMs, p.arrivalMs()+c.lead.Milliseconds())
	ms := c.aimMs + extra.Milliseconds()
	return c.envAt(ms), ms
}

// aimFor returns the block for a job's next run. Its keys may follow the block, and take several
// runs to find, so it keeps to one block while that is within reach. Giving one up counts as missing it.
func (p *Pool) aimFor(j *job) (evm.Env, int64) {
	if r := j.run; r != nil && r.inTime && (r.result.ReadNumber || r.result.ReadTime) {
		switch env, ms := p.aim(j.lasted); {
		case r.fits(env):
			return env, ms
		case p.clock.aimsPast(r, ms):
			return p.clock.envAt(r.aimMs), r.aimMs
		}
		j.missedBlocks++
	}
	if j.holding { // it keeps its locks until its block, so the lead may cover only this run
		return p.aim(min(j.extraLead(), 2*j.lasted+j.patience))
	}
	return p.aim(j.extraLead())
}

// extraLead is how much further ahead a job aims, because it is slow or has been late.
func (j *job) extraLead() time.Duration {
	if j.missedBlocks > 1 {
		return min((j.lasted/2+2*leastLead)<<min(j.missedBlocks-1, 12)+j.lasted/4, maxAhead*entry.BlockInterval*3/4)
	}
	return 2 * j.cost
}

func (r *run) fits(env evm.Env) bool {
	return (!r.result.ReadNumber || r.env.Ancestry == env.Ancestry) && (!r.result.ReadTime || r.env.Time == env.Time)
}

// fitsAim reports whether a run is for the block that runs aim at now, or else for a later one.
func (p *Pool) fitsAim(r *run) (fits, early bool) {
	env, ms := p.aim(0)
	if fits = r.fits(env); fits {
		return true, false
	}
	return false, p.clock.aimsPast(r, ms)
}

// aimsPast reports whether a run is for a time that is still to come. One from before a jump is for a block that never will.
func (c *clock) aimsPast(r *run, ms int64) bool {
	return r.aimMs > ms && r.aimMs-ms < maxAhead*blockMs && r.started > c.setBackAt
}

func (p *Pool) untilNextAim() time.Duration {
	return untilNextBlock(p.now + p.clock.offset + p.clock.lead)
}

func untilNextBlock(leader time.Duration) time.Duration {
	return entry.BlockInterval - leader%entry.BlockInterval
}

// holdForBlock reports whether an attempt can't be sent now. If so, it has arranged what comes next.
func (p *Pool) holdForBlock(a *attempt) bool {
	c, ms := &p.clock, p.arrivalMs()
	if a.run.fits(c.envAt(ms)) {
		return false
	}
	if ahead := a.aimMs/blockMs - ms/blockMs; ahead <= 0 || ahead > 2 {
		p.missedBlock(a)
		p.withdraw(a)
		return true
	}
	if a.held = true; c.adjusted != ms/blockMs {
		c.adjusted, c.lead = ms/blockMs, max(c.lead-c.lead/64, leastLead)
	}
	p.after(untilNextBlock(p.now+c.offset), func() { p.sendable.push(a) })
	return true
}

func (p *Pool) missedBlock(a *attempt) {
	p.Counts.Late++
	a.job.missedBlocks++
	if c, interval := &p.clock, a.aimMs/blockMs; c.missed != interval {
		c.missed, c.lead = interval, min(c.lead*3/2, mostLead)
	}
}
