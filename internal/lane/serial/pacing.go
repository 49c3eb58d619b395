package serial

import (
	"encoding/binary"
	"slices"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/fair"
	"weft.dev/weft/internal/platform/step"
)

const (
	// Work is sent up to paceAhead before its time, and the finisher should have about usualOwed of it to do.
	paceAhead = 3 * time.Millisecond
	usualOwed = 12 * time.Millisecond
	// With replays, the finisher may take one key's writers so many times faster than it could run them.
	mostReplayGain = 3

	keyPaces = 1 << 12
)

// pacing holds the short path back to what the finisher can run. An entry waits there in the order of the log, whoever
// sent it. So a backlog is kept here, where clients get equal shares, and gateways hear of it through their credit.
//
// The writers of one key run one after another, so each key has a pace. All keys together get no more than some cores.
type pacing struct {
	queue       fair.Queue[*job]
	coresFreeAt time.Duration // as in a pace
	cores       time.Duration
	keys        *[keyPaces]pace // keys that share one wait for each other. It is nil until the first job comes
	backlogged  step.FIFO[*pace]
}

// A pace is that of one key.
type pace struct {
	freeAt  time.Duration     // when what has been sent will have been run
	owed    time.Duration     // the cost of the attempts that are placed, and have not ended
	streak  time.Duration     // of the last that has ended. See finish.Event
	backlog *fair.Queue[*job] // nil unless the pace is in pacing.backlogged
}

func (p *pace) isOpen(now time.Duration) bool { return p.freeAt-paceAhead <= now }

// take counts a run as longer if the finisher is behind, and as shorter if it is not. It is not behind while it only waits for other nodes' settlements.
func (p *pace) take(from, cost time.Duration) {
	behind := min(p.owed, p.streak)
	p.freeAt = max(p.freeAt, from) + min(max(cost*behind/usualOwed, cost/mostReplayGain), 2*cost)
}

// paidFrom returns the earliest time from which a job's run may be counted. A loop that is busy or congested takes
// its steps further apart than paceAhead. The time between them must not be lost, or the finisher would idle beside a backlog.
func (j *job) paidFrom(now time.Duration) time.Duration { return max(j.queuedAt, now-usualOwed) }

// pacesOf returns the indices of those of the keys that some claims write.
func pacesOf(paces []uint16, claims entry.Claims, seed uint64) []uint16 {
	for i := range claims {
		if c := &claims[i]; c.Write {
			if index := uint16(quickHash(&c.Key, seed) % keyPaces); !slices.Contains(paces, index) {
				paces = append(paces, index)
			}
		}
	}
	return paces
}

// quickHash is for uses in which keys that collide cost only time.
func quickHash(k *entry.Key, seed uint64) uint64 {
	return entry.Mix(entry.Mix(seed+uint64(k.Kind), binary.LittleEndian.Uint64(k.Address[12:])), binary.LittleEndian.Uint64(k.Slot[24:]))
}

func (p *pacing) add(j *job) {
	if p.keys == nil {
		p.keys = new([keyPaces]pace)
	}
	j.backlog = &p.queue
	j.join(j.backlog)
}

// next returns a job whose time has come, or nil. A job has its turn at the cores, and then waits for at most one of its keys.
func (p *pacing) next(now time.Duration) *job {
	for range p.backlogged.Len() {
		key := p.backlogged.Pop()
		if !key.isOpen(now) {
			p.backlogged.Push(key)
			continue
		}
		j := key.backlog.Pop()
		if j.leaveQueue(); key.backlog.Ready() {
			p.backlogged.Push(key)
		} else {
			key.backlog = nil
		}
		return p.takeKeys(j, now)
	}
	for p.queue.Ready() && p.coresFreeAt-paceAhead <= now {
		j := p.queue.Pop()
		j.leaveQueue()
		p.coresFreeAt = max(p.coresFreeAt, j.paidFrom(now)) + j.cost/p.cores
		key := p.slowestKey(j, now)
		if key == nil {
			return p.takeKeys(j, now)
		}
		if key.backlog == nil {
			key.backlog = new(fair.Queue[*job])
			p.backlogged.Push(key)
		}
		j.backlog = key.backlog
		j.join(j.backlog)
	}
	return nil
}

// slowestKey returns the pace that a job has to wait for, or nil.
func (p *pacing) slowestKey(j *job, now time.Duration) (slowest *pace) {
	for _, i := range j.short.paces {
		if key := &p.keys[i]; (key.backlog != nil || !key.isOpen(now)) && (slowest == nil || key.freeAt > slowest.freeAt) {
			slowest = key
		}
	}
	return slowest
}

func (p *pacing) takeKeys(j *job, now time.Duration) *job {
	for _, i := range j.short.paces {
		p.keys[i].take(j.paidFrom(now), j.cost)
	}
	return j
}

func (p *pacing) notePlaced(j *job) {
	for _, i := range j.short.paces {
		p.keys[i].owed += j.cost
	}
}

func (p *pacing) noteEnded(j *job, streak time.Duration) {
	for _, i := range j.short.paces {
		key := &p.keys[i]
		if key.owed, key.streak = key.owed-j.cost, streak; key.owed < 0 {
			panic("serial: a job's cost has changed while it was placed")
		}
	}
}

// due returns when next will have jobs enough for a step.
func (p *pacing) due() time.Duration {
	due := step.Never
	if p.queue.Ready() {
		due = p.coresFreeAt - paceAhead*3/4
	}
	for _, key := range p.backlogged.All() {
		due = min(due, key.freeAt-paceAhead*3/4)
	}
	return due
}

// waiting counts the jobs.
func (p *pacing) waiting() int {
	n := p.queue.Len()
	for _, key := range p.backlogged.All() {
		n += key.backlog.Len()
	}
	return n
}
