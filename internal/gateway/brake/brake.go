// Package brake keeps a gateway from sending a group more work than its hosts can repeat.
//
// Gateways give receipts without the hosts, and a host vouches for a quiet key however many entries it has yet to run. So nothing
// else would slow them until the hosts were a second behind and gave no witnesses at all. See journal/the-hosts-brake.md.
//
// The caller has a Group for each group. It tells a Brake of each entry that it has finished, calls Tick often while the Group
// IsBusy, and asks the questions that Tick returns. Work that a Brake Holds may be sent only once Take has allowed it.
// Nothing here is safe for concurrent use, or can change an outcome.
package brake

import (
	"maps"
	"math"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/step"
)

const (
	// A brake keeps the lag between target and limit, and comes on beyond limit. That bounds the wait for a read, or a witness of a busy key.
	// Replicas that keep up trail by up to half of the target, since they take only results that have been settled.
	target = 200 * time.Millisecond
	limit  = 350 * time.Millisecond
	// trendOver is how long a lag is watched to see whether it falls.
	trendOver = 150 * time.Millisecond
	// deliveryWithin is the longest lag that may be put down to the log's way to the hosts.
	deliveryWithin = 700 * time.Millisecond
	// A lag beyond backlogFrom was not built up under a brake, so it may be an outage's.
	backlogFrom = time.Second
	// A group that has done nothing for stillAfter is down. A swamped host may take seconds for one heavy run, so that can't be short.
	stillAfter = 2800 * time.Millisecond
	// A brake comes off once it has not been needed for offAfter.
	offAfter = 2 * time.Second
	// forgetAfter bounds what a brake that stays on remembers of clients.
	forgetAfter = time.Minute

	// The group's speed is averaged over about speedOver, and a lag is brought to the target in about correctOver.
	speedOver   = 500 * time.Millisecond
	correctOver = time.Second
	// A rate that the hosts keep up with grows by a factor of e in growOver.
	growOver = 700 * time.Millisecond
	// A rate may be saved up for burst. A client that takes less than its share may borrow as much again.
	burst = 100 * time.Millisecond

	// In gas a second. smallRate scales the part of a rate that evens out the gateways' shares: see fitting.
	leastRate = 50_000
	smallRate = 4_000_000

	// A well host runs trickleGas in moments. A group that lags with no more incidental work than that is all but down.
	trickleGas = 10_000_000
)

// A Brake limits the rate of one kind of work, light or heavy, from one sender to one group. It is off unless the group lags.
//
// It knows only the sender's own entries. How fast the group gets through those is the sender's share of the group's speed.
// The rate is that share, less what it takes to shorten the lag. So all senders' rates add up to what the group can do, without a word between them.
type Brake struct {
	entries step.FIFO[sent] // that the group has not been seen to reach, oldest first
	gas     uint64          // of those
	// incidentalGas is the part of that whose Work is incidental.
	incidentalGas uint64
	reached       entry.Position
	movedAt       time.Duration // when that last grew or a run ended, or when the first entry came after the group had reached all
	isStill       bool          // the group has done nothing for stillAfter since. It is down, and holds nothing up (P5)

	last  sample  // the newest in which the group had moved
	trend sample  // the start of the present trendOver, or zero unless each lag since was beyond the limit
	speed float64 // gas a second, of these entries
	// delivery is the part of the lag that less work would not shorten. A rate that went by it would shrink without end.
	delivery time.Duration
	// waited says when each client's own entries last met a lag that was beyond the limit, and did not fall. It is nil while the brake is off.
	waited map[uint64]time.Duration

	rate     float64 // gas a second, or 0 while the brake is off
	credit   float64 // gas. Work may pass while this is not negative
	filledAt time.Duration
	isWanted bool          // Take has refused work since the last tick
	neededAt time.Duration // when it last did, or the lag was beyond the limit
	tickedAt time.Duration
}

// Work is a transaction that a group has to repeat.
type Work struct {
	Client, Gas uint64
	// IsIncidental means that the group has only its sender's account. So it does not touch the group (P5).
	IsIncidental bool
}

type sent struct {
	Work
	position entry.Position
	at       time.Duration
}

// A sample says that, at a time, the oldest entry that the group had yet to reach had waited for lag.
type sample struct{ at, lag time.Duration }

// hasFallenSince reports whether the group is catching up briskly. To hold back what comes now would then do little.
func (s sample) hasFallenSince(old sample) bool { return s.lag < old.lag-(s.at-old.at)/4 }

func (s sample) isLevelWith(old sample) bool { return (s.lag - old.lag).Abs() < (s.at-old.at)/10 }

// IsOn reports whether there is a rate.
func (b *Brake) IsOn() bool { return b.rate > 0 }

// Holds reports whether work needs Take's consent. Incidental work does only while it floods the group.
//
// A group that works off an outage's expensive entries looks just like one that is flooded. So a long lag holds only the clients that it has been seen to follow.
func (b *Brake) Holds(w Work) bool {
	if !b.IsOn() || w.IsIncidental && !b.isFloodedByIncidental() {
		return false
	}
	_, hasWaited := b.waited[w.Client]
	return b.last.lag < backlogFrom || hasWaited
}

// isFloodedByIncidental can't go by the share of the backlog alone: the less a brake lets through, the larger that is.
func (b *Brake) isFloodedByIncidental() bool {
	return b.incidentalGas > trickleGas && 2*b.incidentalGas > b.gas
}

// Take reports whether work may be sent now, however large it is, and if so counts it.
func (b *Brake) Take(now time.Duration, gas uint64) bool { return b.takeAbove(0, now, gas) }

// Borrow is Take for work that goes before all that waits, and so need not wait for the rate either.
func (b *Brake) Borrow(now time.Duration, gas uint64) bool {
	return b.takeAbove(-b.rate*burst.Seconds()-float64(gas), now, gas)
}

func (b *Brake) takeAbove(least float64, now time.Duration, gas uint64) bool {
	if !b.IsOn() {
		return true
	}
	if b.fill(now); b.credit < least {
		b.isWanted, b.neededAt = true, now
		return false
	}
	b.credit -= float64(gas)
	return true
}

func (b *Brake) fill(now time.Duration) {
	b.credit, b.filledAt = min(b.credit+b.rate*(now-b.filledAt).Seconds(), b.rate*burst.Seconds()), now
}

// OpensAt returns when Take, which has just refused, will consent at the present rate.
func (b *Brake) OpensAt() time.Duration {
	return b.filledAt + time.Duration(-b.credit/b.rate*float64(time.Second)) + 1
}

func (b *Brake) add(e sent) {
	if b.entries.Len() == 0 && !b.isStill {
		b.movedAt = e.at
	}
	b.entries.Push(e)
	if b.gas += e.Gas; e.IsIncidental {
		b.incidentalGas += e.Gas
	}
}

func (b *Brake) dropOldest() {
	e := b.entries.Pop()
	if b.gas -= e.Gas; e.IsIncidental {
		b.incidentalGas -= e.Gas
	}
}

func (b *Brake) isBusy() bool { return b.entries.Len() > 0 || b.IsOn() }

// isPressed reports whether the group's progress needs close watching.
func (b *Brake) isPressed(askedAt time.Duration) bool {
	return b.entries.Len() > 0 && !b.isStill && (b.IsOn() || b.lagAt(askedAt) > b.delivery+target)
}

func (b *Brake) lagAt(at time.Duration) time.Duration {
	if b.entries.Len() == 0 {
		return 0
	}
	return max(at-b.entries.Peek().at, 0)
}

// hear takes the fastest replica's progress.
func (b *Brake) hear(now time.Duration, p progress) {
	if b.movedAt = max(b.movedAt, p.ranAt); p.reached <= b.reached && (b.entries.Len() == 0 || b.entries.Peek().position > p.reached) {
		return
	}
	b.reached, b.movedAt, b.isStill = max(b.reached, p.reached), now, false
	all := b.entries.All()
	n := 0
	for n < len(all) && all[n].position <= p.reached {
		n++
	}
	if n == 0 {
		return
	}
	s := sample{at: max(p.askedAt, b.last.at)}
	if n < len(all) {
		s.lag = max(s.at-all[n].at, 0)
	}
	b.delivery = min(b.delivery, max(s.at-all[n-1].at, 0))
	b.noteTrend(now, s, p.lacksLog, all[:n])

	took, before := max(s.at-max(b.last.at, all[0].at), 0), b.gas
	for range n {
		b.dropOldest()
	}
	idle := s.at - b.last.at - took
	b.speed *= math.Exp(-idle.Seconds() / speedOver.Seconds())
	b.speed += (float64(before-b.gas) - b.speed*took.Seconds()) / (took + speedOver).Seconds()
	if b.last = s; b.IsOn() {
		b.adjust(now)
	}
}

// noteTrend puts the brake on if the lag stays beyond the limit. The entries are those that the group has just reached.
func (b *Brake) noteTrend(now time.Duration, s sample, lacksLog bool, entries []sent) {
	if s.lag <= b.delivery+limit {
		b.trend = sample{}
		return
	}
	b.neededAt = now
	switch {
	case b.trend == sample{}:
	case s.at-b.trend.at < trendOver:
		return
	case s.hasFallenSince(b.trend):
	case lacksLog && s.lag <= deliveryWithin && s.isLevelWith(b.trend):
		b.delivery = s.lag - target
	default:
		if !b.IsOn() {
			b.rate, b.credit, b.filledAt, b.waited = leastRate, 0, now, map[uint64]time.Duration{}
		}
		maps.DeleteFunc(b.waited, func(_ uint64, at time.Duration) bool { return now-at > forgetAfter })
		for _, e := range entries {
			b.waited[e.Client] = now
		}
	}
	b.trend = s
}

// adjust sets the rate after a sample. Hosts that keep up have not shown what they can do, so that cuts no rate.
func (b *Brake) adjust(now time.Duration) {
	b.fill(now)
	ahead := time.Duration(min(float64(b.gas)/b.speed, time.Hour.Seconds())*float64(time.Second)) - (now - b.last.at)
	rate := fitting(b.speed, ahead-b.delivery)
	if b.last.lag <= b.delivery+target/2 {
		rate = max(rate, b.rate)
	}
	b.rate = max(rate, leastRate)
}

// fitting returns the rate for a sender whose entries the group runs at a speed, and will need so long for.
//
// The first part corrects the lag. It is at least half of that speed unless the lag is many seconds, and never nothing, so receipts keep coming.
// By itself it would keep the senders' shares as they happen to be. The second part is larger in proportion for a small sender,
// so shares become equal. It has faded by the limit, however many send.
func fitting(speed float64, needs time.Duration) float64 {
	needs = max(needs, 0)
	least := float64(backlogFrom) / float64(max(needs, 2*backlogFrom))
	correction := max(1+float64(target-needs)/float64(correctOver), least)
	room := min(max(float64(limit-needs)/float64(limit-target), 0), 1)
	return speed*correction + math.Sqrt(speed*smallRate)*room/2
}

func (b *Brake) tick(now time.Duration) {
	switch {
	case b.entries.Len() > 0 && now-b.movedAt > stillAfter:
		*b = Brake{reached: b.reached, movedAt: b.movedAt, isStill: true}
	case b.IsOn() && now-b.neededAt > offAfter:
		b.rate, b.waited = 0, nil
	case b.isWanted && b.lagAt(now) <= b.delivery+target:
		b.fill(now)
		b.rate *= 1 + min(float64(now-b.tickedAt)/float64(growOver), 1)
	}
	b.isWanted, b.tickedAt = false, now
}
