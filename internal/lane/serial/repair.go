package serial

import (
	"time"

	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
)

// A walk runs unsent attempts again for about walkFor. It sends any others that no longer stand back to the queue, where they take turns with
// everybody's. Nothing is sent during a walk, so one without a bound would make all behind it late, and cause a longer one.
const walkFor = entry.BlockInterval / 4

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

// repair makes the map right again, if it may be wrong. It sets every key that the chain
// writes back to its base, and walks forward: an attempt with the inputs that it had is applied as it is, and any other is run again.
func (l *Lane) repair() {
	c := &l.chain
	if !c.wrong {
		return
	}
	l.Counts.Walks++
	c.compact()
	for a := range c.all() {
		for i := range a.uses {
			if u := &a.uses[i]; u.write {
				u.cell.value, u.cell.last = u.cell.base, nil
			}
		}
	}
	var gas uint64
	for _, a := range c.sent {
		gas += l.walkSent(a)
	}
	sentTook := l.world.Lap(gas)
	c.walked = 0
	l.aimPastWalk(sentTook)
	for _, a := range c.unsent {
		if a.phase != over {
			l.walkUnsent(a)
		}
	}
	c.wrong = false

	took, blamed := sentTook+c.walked+l.world.Lap(0), c.culprit
	c.culprit = culprit{}
	switch client := blamed.client; {
	case client == nil:
		return
	case blamed.guess && blamed.spoiledOthers:
		client.guessWindow = max(client.guessWindow/2-blamed.spoiled, 1)
	case blamed.guess:
		client.guessWindow = max(client.guessWindow-blamed.spoiled, 1)
	case blamed.spoiledOthers || client.isDistrusted(l.clock.Now()):
		client.lapse(l.clock.Now())
	}
	l.queue.Charge(blamed.client.id, int64(took))
}

// aimPastWalk has the attempts that are late aim at a block that they can still reach once all have been run again. The walk has taken so long already.
func (l *Lane) aimPastWalk(took time.Duration) {
	c, now := &l.chain, l.clock.Now()
	var again time.Duration
	for _, a := range c.unsent {
		if again >= walkFor {
			break
		}
		if j := a.job; a.phase != over && !j.needsHoldAfter(true) && l.log.Timing(a.run, a.aim, now) == predict.Late {
			again += j.runTime()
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
	if a.phase == spoiled {
		return 0
	}
	changed := false
	for i := range a.uses {
		if u := &a.uses[i]; u.in != u.cell.value && !a.isBefore(u.cell.baseAt) {
			u.in, changed = u.cell.value, true
		}
	}
	if doomed := a.previous != nil && a.previous.void; changed || doomed && !a.void {
		l.chain.culprit.spoil(a)
		gas = l.rerunWithinClaims(a, doomed)
	}
	a.apply()
	return gas
}

// hasNoPlace reports whether an attempt that was sent has been turned down, or is about to be.
func (a *attempt) hasNoPlace() bool { return a.phase == spoiled || a.phase == over && a.place == nil }

func (l *Lane) rerunWithinClaims(a *attempt, doomed bool) (gas uint64) {
	if a.job.Heavy && !doomed { // too long for the loop, so its old outputs stand in until it has its outcome
		return 0
	}
	l.Counts.Runs++
	l.Counts.Reruns++
	j, env := a.job, &a.run.Env
	claims, inputs := a.claims(nil, nil)
	e := &entry.Entry{
		Place:   entry.Place{Block: env.Block, Time: env.Time, Ancestry: env.Ancestry, Rules: compat.Rules.Newest, NoDeploy: a.place != nil && a.place.NoDeploy},
		Attempt: entry.Attempt{Claims: claims, GasClaim: a.run.GasClaim(j.Tx), LogClaim: a.run.LogClaim},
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
		if u := &a.uses[i]; u.cell.key.Kind == entry.Code { // Outputs leaves those out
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
		u.from = u.cell.last
		if u.in != u.cell.value {
			changed = true
			if u.guessed && u.from == nil && misled == nil {
				misled = u.cell
			}
		}
	}
	late := l.log.Timing(a.run, a.aim, l.clock.Now()) == predict.Late
	if !late && (!changed || j.Exact) { // an exact one is to be turned down: see hold
		a.apply()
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
	l.release(a)
	l.endHold(j)
	run := l.run(a)
	if !l.adopt(a, run, misled == nil) {
		l.remove(a)
	}
	j.took = l.world.Lap(run.Gas)
	c.walked += j.took
	if c.culprit.client == nil { // its own dependence on the block, or on a key that others write, has cost this
		l.queue.Charge(j.client.id, int64(run.Cost(j.took)))
	}
}
