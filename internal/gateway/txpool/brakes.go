package txpool

import (
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/fair"
)

// Hosts repeat every run, and their lag must hold new work back. Witnesses do that only for busy keys: a host vouches for a quiet key
// however many entries it has yet to run, and an account's first transaction needs no word from that account's group.
//
// So the pool asks each group that it gives work how far that has got. If the group is over a second behind, and works, but
// does not gain on the log, the pool limits the rate of the jobs that it would have to run. Clients share that rate equally. It
// grows while the group gains, and halves while that neither gains nor keeps up. A group that stands still is not waited for: it is down (P5).
// Nor is it while it works off what was ordered meanwhile, however slowly: that says nothing of what comes now.
const (
	askEvery       = 500 * time.Millisecond
	askBehindEvery = 100 * time.Millisecond
	// A group keeps up if it has got to where the log ended so many answers ago.
	keepsUpWithin = 3
	// A brake is put on after so many answers in a row without a gain.
	lossesToBrake = 2
	// It is taken off once it has held up no job for brakeLife, or its group has stood still for downAfter. A swamped
	// host is slow to answer, so that can't be short. But from stillFor on, the rate doubles in each doublesIn.
	brakeLife = 10 * time.Second
	downAfter = 3 * time.Second
	stillFor  = time.Second
	doublesIn = 200 * time.Millisecond

	// The least rates, in jobs a second. A brake begins at firstRate times as many.
	leastLightRate, leastHeavyRate = 10, 1
	firstRate                      = 32
	rateGrows                      = 1.25
	// burstFor is how much of a rate may be saved up.
	burstFor = 100 * time.Millisecond
)

type brakes struct {
	groups []*watchedGroup // by number; some are nil
	on     []*brake
}

// A watchedGroup is one that has been given work. Its hosts let light entries pass heavy ones, so each kind has a brake.
type watchedGroup struct {
	id              entry.Group
	askedAt, usedAt time.Duration
	isAsking        bool                          // or is about to be
	heads           [keepsUpWithin]entry.Position // the log's end at the last answers, newest first
	light, heavy    brake
}

type brake struct {
	least float64
	// How far the group had got when that last changed, and where the log ended then.
	reached, head entry.Position
	movedAt       time.Duration
	losses        int
	lags          bool // at its last move, it neither gained nor kept up
	// The group has stood still since stoppedAt, and did not lag before. Its last such outage ended when the log was at backlogEnd.
	hasStopped bool
	stoppedAt  time.Duration
	backlogEnd entry.Position

	rate             float64 // 0 while it is off
	filledAt, heldAt time.Duration
	queue            fair.Queue[*job]
	// Half of the rate is kept for the clients that have no job in the queue, so that they need not wait.
	forQueue, forOthers float64
}

// watchGroups takes the participants of an entry that this pool has had ordered.
func (p *Pool) watchGroups(ids []entry.Group) {
	all, now := &p.brakes, p.clock.Now()
	for _, id := range ids {
		for int(id) >= len(all.groups) {
			all.groups = append(all.groups, nil)
		}
		g := all.groups[id]
		if g == nil {
			g = &watchedGroup{id: id, askedAt: now, light: brake{least: leastLightRate}, heavy: brake{least: leastHeavyRate}}
			all.groups[id] = g
		}
		if g.usedAt = now; !g.isAsking && now-g.askedAt >= askEvery {
			p.askProgress(g)
		}
	}
}

func (p *Pool) askProgress(g *watchedGroup) {
	g.askedAt, g.isAsking = p.clock.Now(), true
	p.world.Progress(g.id, g.heads[0], func(reply *protocol.ProgressReply, err error) {
		isBehind := err == nil && min(reply.Light, reply.Heavy) < g.heads[0]
		if err == nil {
			p.judge(&g.light, reply.Light, g)
			p.judge(&g.heavy, reply.Heavy, g)
			copy(g.heads[1:], g.heads[:])
			g.heads[0] = p.log.Head.Position
		} else {
			g.light.standsStill(g.askedAt)
			g.heavy.standsStill(g.askedAt)
		}
		if g.isAsking = g.light.rate+g.heavy.rate > 0 || isBehind && p.clock.Now()-g.usedAt < brakeLife; g.isAsking {
			p.clock.After(askBehindEvery, func() { p.askProgress(g) })
		}
	})
	p.adjustBrakes() // which no tick does while the pool is empty
}

// judge takes how far a group has got with the entries of one of its brakes.
func (p *Pool) judge(b *brake, reached entry.Position, g *watchedGroup) {
	head, now := p.log.Head.Position, p.clock.Now()
	keepsUp := reached >= max(g.heads[keepsUpWithin-1], p.log.Recent)
	before, headBefore := b.reached, b.head
	if reached != before {
		b.reached, b.head = reached, head
	}
	if !keepsUp && (reached <= before || before == 0) { // that shows neither work nor a gain
		b.standsStill(g.askedAt)
		return
	}
	if b.hasStopped && now-b.stoppedAt > downAfter {
		b.backlogEnd = head
	}
	b.movedAt, b.hasStopped = now, false
	gains := reached >= g.heads[0] || reached > before && reached-before > (head-headBefore)*3/2
	if gains && b.heldAt > now-2*askBehindEvery {
		b.rate *= rateGrows
	}
	if b.lags = !gains && !keepsUp; !b.lags {
		b.losses = 0
		return
	}
	if b.losses++; b.rate > 0 {
		b.rate = max(b.rate/2, b.least)
	} else if b.losses >= lossesToBrake && reached < p.log.Recent && reached >= b.backlogEnd {
		p.counts.Brakes++
		b.rate, b.filledAt, b.heldAt, b.forQueue, b.forOthers = firstRate*b.least, now, now, 0, 0
		if !slices.Contains(p.brakes.on, b) {
			p.brakes.on = append(p.brakes.on, b)
		}
	}
}

// standsStill notes a question whose answer, if any, has shown no work. A swamped group may stall too, but that is no outage.
func (b *brake) standsStill(askedAt time.Duration) {
	if !b.hasStopped && !b.lags {
		b.hasStopped, b.stoppedAt = true, askedAt
	}
}

// adjustBrakes lets as many waiting jobs go as the rates allow.
func (p *Pool) adjustBrakes() {
	now := p.clock.Now()
	for _, b := range p.brakes.on {
		if b.queue.Len() > 0 {
			b.heldAt = now
		}
		if now-b.movedAt > downAfter || now-b.heldAt > brakeLife {
			b.rate, b.losses = 0, 0
		}
		rate := b.rate * math.Exp2(float64(max(now-b.movedAt-stillFor, 0))/float64(doublesIn))
		if b.rate == 0 { // what it still holds leaves by and by
			rate = 4 * releaseAtOnce / tickEvery.Seconds()
		}
		fresh, most := rate*min(now-b.filledAt, burstFor).Seconds(), max(rate*burstFor.Seconds(), 1)
		forOthers := min(b.forOthers+fresh/2, most)
		b.forQueue, b.forOthers, b.filledAt = b.forQueue+b.forOthers+fresh-forOthers, forOthers, now
		for ; b.forQueue >= 1 && b.queue.Len() > 0; b.forQueue-- {
			j := dequeue(&b.queue)
			j.nature.passed = append(j.nature.passed, b)
			p.wake(j)
		}
		if b.queue.Len() == 0 {
			b.forQueue, b.forOthers = 0, min(b.forOthers+b.forQueue, most)
		}
	}
	p.brakes.on = slices.DeleteFunc(p.brakes.on, func(b *brake) bool { return b.rate == 0 && b.queue.Len() == 0 })
}

// awaitHosts has a job that is ready to be sent wait, and reports true, if a group that would run it has no room for it yet.
func (p *Pool) awaitHosts(j *job) bool {
	if len(p.brakes.on) == 0 || j.exposure == saved {
		return false
	}
	for _, address := range participantsOf(j.prepared.run) {
		id := p.world.GroupOf(address)
		if int(id) >= len(p.brakes.groups) || p.brakes.groups[id] == nil {
			continue
		}
		b := &p.brakes.groups[id].light
		if j.nature.heavy {
			b = &p.brakes.groups[id].heavy
		}
		switch {
		case b.rate == 0 || slices.Contains(j.nature.passed, b):
		case b.forOthers >= 1 && b.queue.LenOf(j.client.id, 0) == 0:
			b.forOthers--
			j.nature.passed = append(j.nature.passed, b)
		default:
			j.nature.lagging, b.heldAt = id, p.clock.Now()
			p.enqueue(j, awaitingHosts, &b.queue, 0)
			return true
		}
	}
	return false
}

// participantsOf returns an address of each group that will repeat a run. If it neither writes nor logs, that may be any of its keys'.
func participantsOf(r *predict.Run) (addresses []common.Address) {
	accesses := r.Result.Accesses
	for i := range accesses {
		if predict.Writes(&accesses[i]) {
			addresses = append(addresses, accesses[i].Key.Address)
		}
	}
	for i := range r.Extra {
		addresses = append(addresses, r.Extra[i].Address)
	}
	if addresses == nil {
		for i := range accesses {
			addresses = append(addresses, accesses[i].Key.Address)
		}
	}
	return slices.Compact(addresses)
}
