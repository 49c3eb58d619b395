package serial

import (
	"container/heap"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
)

// A walk runs unsent attempts again for about walkFor. It sends any others that no longer stand back to the queue, where they take turns with
// everybody's. Nothing is sent during a walk, so one without a bound would make all behind it late, and cause a longer one.
const walkFor = entry.BlockInterval / 4

// Guesses that spoil only their own client's attempts are free while walks take less than one part in walkShare of the time, beyond a walkBurst.
// Without them, a sender whose every call lacks a witness would make one call in each round trip.
const walkShare, walkBurst = 3, 70 * time.Millisecond

// A culprit is the client whose attempt was the first to go wrong since the last walk. It pays for the work that is thrown away.
type culprit struct {
	client *client // nil if it was nobody's fault
	guess  bool    // its attempt made a wrong guess, and else was void or turned down
	// Of the walk:
	spoiled       int  // attempts
	spoiledOthers bool // some were other clients'
}

func (c *chain) blame(j *job, guess bool) {
	if c.culprit.client == nil {
		c.culprit = culprit{client: j.client, guess: guess}
	}
}

// spoil notes an attempt that has gone wrong because of an earlier one.
func (c *culprit) spoil(a *attempt) {
	if c.client != nil {
		c.spoiled, c.spoiledOthers = c.spoiled+1, c.spoiledOthers || a.job.client != c.client
	}
}

// byNumber is a heap of attempts, with the first in the chain on top.
type byNumber []*attempt

func (h byNumber) Len() int           { return len(h) }
func (h byNumber) Less(i, j int) bool { return h[i].number < h[j].number }
func (h byNumber) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *byNumber) Push(a any)        { *h = append(*h, a.(*attempt)) }

func (h *byNumber) Pop() any {
	last := len(*h) - 1
	a := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return a
}

// markStale has the next repair look at an attempt, which may be nil.
func (c *chain) markStale(a *attempt) {
	if a != nil && !a.isStale && a.phase != over {
		a.isStale = true
		heap.Push(&c.stale, a)
	}
}

// repair makes the map right again. It walks over the stale attempts in the order of the chain, and runs again those that have other
// inputs. An output that changes makes its readers stale in turn. So a walk costs what was spoiled, however long the chain is.
func (l *Lane) repair() {
	if c := &l.chain; len(c.stale) > 0 || c.culprit.client != nil {
		l.walk()
	}
}

func (l *Lane) walk() {
	c := &l.chain
	l.Counts.Walks++
	var gas uint64 // of the sent attempts that have been run since the last lap
	var sentTook time.Duration
	hasAimed := false
	for c.walked = 0; len(c.stale) > 0; {
		if first := c.stale[0]; first.phase == unsent {
			sentTook, gas = sentTook+l.world.Lap(gas), 0
			if !hasAimed && l.isLate(first) {
				hasAimed = true
				l.aimPastWalk(sentTook + c.walked)
			}
		}
		a := heap.Pop(&c.stale).(*attempt)
		switch a.phase {
		case over:
		case unsent:
			l.walkUnsent(a)
		default:
			gas += l.walkSent(a)
		}
		a.isStale = false
	}

	took, blamed := sentTook+c.walked+l.world.Lap(gas), c.culprit
	c.culprit = culprit{}
	c.walking.Add(l.clock.Now(), walkShare*took)
	switch client := blamed.client; {
	case client == nil:
		return
	case blamed.guess && blamed.spoiledOthers:
		client.guessWindow = max(client.guessWindow/2-blamed.spoiled, 1)
	case blamed.guess:
		if c.walking.Owed(l.clock.Now()) > walkShare*walkBurst {
			client.guessWindow = max(client.guessWindow-blamed.spoiled, 1)
		}
	case blamed.spoiledOthers || client.isDistrusted(l.clock.Now()):
		client.lapse(l.clock.Now())
	}
	l.queue.Charge(blamed.client.id, int64(took))
}

func (l *Lane) isLate(a *attempt) bool {
	return l.timing(a.run, a.aim, l.clock.Now()) == predict.Late
}

// aimPastWalk makes the attempts that are late stale, and has them aim at a block that they can still
// reach once all have been run again. The walk has taken so long already.
func (l *Lane) aimPastWalk(took time.Duration) {
	c, now := &l.chain, l.clock.Now()
	var again time.Duration
	for _, a := range c.unsent {
		if a.phase != unsent || !l.isLate(a) {
			continue
		}
		c.markStale(a)
		if again < walkFor && !a.job.needsHoldAfter(true) {
			again += a.job.runTime()
		}
	}
	if again > 0 {
		c.aimAt(now + min(took, walkFor) + again)
	}
}

// needsHoldAfter reports whether a job whose attempt no longer stands can't be run again in its place.
func (j *job) needsHoldAfter(wasLate bool) bool {
	return j.Exact || j.Heavy || wasLate && j.misses >= roundsToHold
}

// walkSent follows an attempt whose claims are fixed, as its hosts will run it. It returns the gas that this took.
func (l *Lane) walkSent(a *attempt) (gas uint64) {
	if a.phase == sent && anyHasNoPlace(a.after) {
		a.phase = spoiled
		l.chain.culprit.spoil(a)
	}
	changed := false
	for i := range a.uses {
		if u := &a.uses[i]; u.in != a.inputs[i] && !u.isLoose {
			changed = true
			l.noteOverwritten(u)
		}
	}
	if doomed := a.previous != nil && a.previous.void; a.phase != spoiled && (changed || doomed && !a.void) {
		l.chain.culprit.spoil(a)
		gas = l.rerunWithinClaims(a, doomed)
	}
	l.chain.passOnWrites(a)
	if !a.isLive() {
		l.chain.markStale(a.follower)
	}
	return gas
}

// mostOverwritten bounds the keys that wait for an attempt to travel with.
const mostOverwritten = 16

// noteOverwritten takes an input of a sent attempt that has changed. If that is a contract's fixed variable, and its writers pass the
// lane by, the next such write may void a chain. So the key is made hot, as it would be after that void.
func (l *Lane) noteOverwritten(u *use) {
	c, keys := u.cell, &l.chain.overwritten
	if u.from != nil || !cache.IsVariable(&c.key) || len(*keys) == mostOverwritten || slices.Contains(*keys, c.key) {
		return
	}
	if known := l.config.Cache.Look(&c.key, c.tag); !known.IsHotFor(true) {
		*keys = append(*keys, c.key)
	}
}

// hasNoPlace reports whether an attempt that was sent has been turned down, or is about to be.
func (a *attempt) hasNoPlace() bool { return a.phase == spoiled || a.phase == over && a.position == 0 }

func (l *Lane) rerunWithinClaims(a *attempt, doomed bool) (gas uint64) {
	j, env := a.job, &a.run.Env
	claims, inputs := make(entry.Claims, len(a.inputs)), make([]common.Hash, len(a.inputs)) // the finisher has the first ones
	for i := range a.uses {
		u := &a.uses[i]
		claims[i].Key, claims[i].Write, inputs[i] = u.cell.key, u.write, u.in
	}
	copy(claims[len(a.uses):], a.run.Extra)
	a.inputs = inputs
	if j.Heavy && !doomed { // too long for the loop, so its old outputs stand in until it has its outcome
		return 0
	}
	l.Counts.Runs++
	l.Counts.Reruns++
	e := &entry.Entry{
		Place:   entry.Place{Block: env.Block, Time: env.Time, Ancestry: env.Ancestry, Rules: compat.Rules.Newest, NoDeploy: a.place != nil && a.place.NoDeploy, Expired: a.place != nil && a.place.Expired},
		Attempt: entry.Attempt{Claims: claims, GasClaim: a.run.GasClaim(j.Tx), LogClaim: a.run.LogClaim, Delegations: j.Tx.Delegations},
	}
	o := l.chain.executor.Run(&entry.Work{Entry: e, Inputs: inputs, Doomed: doomed}, &j.Tx.Message, l.config.Cache.Codes.Get)
	if o == nil {
		return 0
	}
	wasVoid := a.void
	a.setOutputs(o)
	if a.void && !wasVoid && !doomed {
		l.chain.blame(j, false)
	}
	return a.run.Gas
}

// setOutputs takes what the attempt yields, and reports whether that differs from what was predicted.
func (a *attempt) setOutputs(o *entry.Outcome) (changed bool) {
	void := o.Verdict == entry.Void
	changed, a.void = void != a.void, void
	for i, value := range entry.Unpack(o.Outputs, len(a.uses)) {
		u := &a.uses[i]
		changed, u.out = changed || u.out != value, value
	}
	for i := 0; o.Verdict != entry.Committed && i < len(a.uses); i++ {
		if u := &a.uses[i]; u.cell.key.Kind == entry.Code && (void || entry.IsCodeHash(u.out)) { // Outputs leaves those out. A delegation outlasts a revert
			u.out = u.in
		}
	}
	return changed
}

// walkUnsent predicts an attempt again, in its place, unless it still stands.
func (l *Lane) walkUnsent(a *attempt) {
	c, j := &l.chain, a.job
	if previous := a.previous; previous != nil && (previous.void || previous.hasNoPlace()) {
		l.withdraw(a)
		return
	}
	changed, misled := false, (*cell)(nil)
	for i := range a.uses {
		u := &a.uses[i]
		if u.in != a.inputs[i] && !u.isLoose {
			changed = true
			if u.guessed && u.from == nil && misled == nil {
				misled = u.cell
			}
		}
	}
	late := l.isLate(a)
	if !late && (!changed || j.Exact) { // an exact one is to be turned down: see hold
		return
	}
	if j.needsHoldAfter(late) {
		if misled != nil {
			j.rounds++
		}
		l.withdraw(a)
		return
	}
	if late {
		a.aim = c.aimAt(l.clock.Now())
	}
	if misled != nil {
		l.fetcher.Load(j.client.name, misled.key.Address)
		c.blame(j, true)
	} else if changed {
		c.culprit.spoil(a)
	}
	if c.walked >= walkFor {
		if late {
			j.misses++
		}
		l.withdraw(a)
		return
	}

	// If its own guess was wrong, it may not hold up the chain with another.
	l.Counts.Reruns++
	l.setFetches(a, nil)
	l.endHold(j)
	for i := range a.uses {
		if u := &a.uses[i]; u.attempt != nil {
			u.cell.cursor = u
		}
	}
	l.renewCells(j.Offer)
	run := l.run(j, a.aim, a)
	if !l.adopt(a, &run, misled == nil) {
		l.remove(a)
	}
	j.took = l.world.Lap(run.Gas)
	c.walked += j.took
	if c.culprit.client == nil { // its own dependence on the block, or on a key that others write, has cost this
		l.queue.Charge(j.client.id, int64(run.Cost(j.took)))
	}
}
