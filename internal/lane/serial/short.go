package serial

import (
	"slices"
	"sync"
	"time"

	"weft.dev/weft/internal/attempt/finish"
	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/step"
)

// Most calls on hot keys need the same keys whatever the values are, as payments and plain swaps do. They come to the lane only
// to be finished in one place. So they take the short path: in their turn they are submitted with their gateway's claims and
// witnesses, and have no prediction, cells or uses. Which calls may do that is learned: see shape.go and steering.go.
//
// Whenever anything is unusual about such a job, it leaves the short path, and is predicted like any other.
const (
	// One step sends at most so many jobs.
	mostShortSent = 1024
	// A job that follows a run on a worker would have to wait for its return. It is predicted too, if more than longRun of its sender's jobs wait,
	// unless the next worthWaiting are all for the short path. Otherwise a busy sender would never get back there.
	longRun, worthWaiting = 8, 32
	// A sender that has needed its own writes is predicted for so many nonces. A sender that has waited for them in vain does not wait again for as many.
	ownWritesFor = protocol.MaxPending
)

type shortPath struct {
	pacing
	isBacklogged bool // the last step left jobs in the queue

	// runs stand for those that its attempts never had, in the block of env. There is one for each way of reading a block.
	env  evm.Env
	runs [4]*predict.Run

	// The map learns the writes of final outcomes. Another core finds their cells.
	final []*entry.Outcome
	found struct {
		sync.Mutex
		updates []Update
	}
}

// A shortAttempt is as much of an attempt for the short path as Decode can make.
type shortAttempt struct {
	finish.Attempt
	asOf  entry.Position // of its oldest witness
	paces []uint16       // of the keys that it writes
	room  [12]uint16     // for those
}

// shortAttemptOf returns nil if the offer has to be predicted. Any goroutine may call it.
func (l *Lane) shortAttemptOf(o *Offer) *shortAttempt {
	// A call that is behind still earns its contracts credit. Otherwise a backlog would end their being loose, and so grow.
	if _, o.wasSteady = l.shapes.steady.Load(o.shape); !o.wasSteady || !l.steering.letsPass(o.Keys) {
		return nil
	}
	if o.wasBehind = l.isBehind(o); o.wasBehind {
		return nil
	}
	s := &shortAttempt{asOf: entry.Forever}
	s.Tx, s.Payer, s.GasClaim, s.LogClaim = o.Tx, o.Payer, predict.GasClaim(o.Run.Gas, o.Tx), o.Run.Logs
	s.Claims = predict.OrderClaims(o.Keys, o.Run.Extra)
	s.paces = pacesOf(s.room[:0], o.Keys, l.config.Cache.Seed)
	for i := range s.Claims {
		s.asOf = min(s.asOf, s.Claims[i].AsOf)
	}
	return s
}

// leaveShortPath has a job predicted from now on. It has no attempt, and is in no queue.
func (l *Lane) leaveShortPath(j *job) {
	if j.short != nil {
		j.short = nil
		l.table.findCells(j.Offer)
		j.sender.cell = j.senderCell
	}
}

// joinsShortPath reports true, and moves a job from the queue for predictions to the short path, if its shape has become steady while it waited, or its second has come.
func (l *Lane) joinsShortPath(j *job) bool {
	if shape := l.shapes.byID[j.shape]; j.wasPredicted || shape == nil || !shape.isSteady {
		return false
	}
	if j.wasSteady && (!j.wasBehind || !l.seconds.has(j.Offer, l.shortTime.Load())) {
		return false
	}
	j.wasBehind = false
	if j.short = l.shortAttemptOf(j.Offer); j.short == nil {
		return false
	}
	l.requeue(j)
	return true
}

// admitShort is admit for a job that is on the short path. It reports false if the job has to leave that.
func (l *Lane) admitShort(j *job) bool {
	s, shape := j.sender, l.shapes.byID[j.shape]
	s.needsOwnWrites = s.needsOwnWrites && j.Tx.Nonce < s.neededOwnAt+ownWritesFor
	if shape == nil || !shape.isSteady || s.needsOwnWrites || j.isQuickerOnWorker() {
		return false
	}
	if l.takeTurn(j) {
		shape.usedAt = l.clock.Now()
		j.queuedAt, j.cost = shape.usedAt, shape.cost
		l.short.add(j)
	}
	return true
}

func (j *job) isQuickerOnWorker() bool {
	s := j.sender
	if s.jobs.Len()-s.unfinished <= longRun || !j.followsRun() {
		return false
	}
	next := s.jobs.From(j.Tx.Nonce)
	return len(next) < worthWaiting || slices.ContainsFunc(next[:worthWaiting], func(j *job) bool { return j.short == nil })
}

// sendShort submits the jobs of the short path whose turn it is, and returns when the next step is due.
func (l *Lane) sendShort() time.Duration {
	p, now := &l.short, l.clock.Now()
	if held := l.hold.job; p.due() == step.Never || l.isCongested() || held != nil && held.Exact {
		p.isBacklogged = p.queue.Ready()
		return step.Never
	}
	aim := l.chain.aimAt(now)
	latest := l.latestBlock()
	p.enterBlock(l.log.EnvAt(now))
	var ready []*finish.Attempt
	queued := l.queue.Len()
	for n := 0; n < mostShortSent && !l.isCongested(); n++ {
		j := p.next(now)
		if j == nil {
			break
		}
		switch l.chain.begun++; {
		case !l.takeTurn(j):
		case !l.suits(j.Offer, &p.env) || !l.suits(j.Offer, &latest):
			j.wasBehind = j.Run.Block == 0 && j.Run.Time < latest.Time
			fallthrough
		case j.short.asOf < l.log.Usable || j.needsHold(now) || l.claimsStillKey(j):
			l.leaveShortPath(j)
			l.admit(j)
		default:
			if a := l.extendShort(j, aim); a.previous != nil && a.previous.phase == unsent {
				l.chain.unsent = append(l.chain.unsent, a)
			} else {
				ready = append(ready, l.send(a))
			}
		}
	}
	if ready != nil {
		l.world.Submit(ready)
	}
	if p.isBacklogged = p.queue.Ready(); l.queue.Len() > queued {
		return now
	}
	return p.due()
}

func (p *shortPath) enterBlock(env evm.Env) {
	if env == p.env && p.runs[0] != nil {
		return
	}
	p.env = env
	for i := range p.runs {
		p.runs[i] = &predict.Run{Env: env, Result: &evm.Result{ReadNumber: i&1 != 0, ReadTime: i&2 != 0}}
	}
}

// extendShort gives a job its attempt, which has yet to be sent.
func (l *Lane) extendShort(j *job, aim time.Duration) *attempt {
	l.Counts.Short++
	l.returnCredit(j)
	a := l.newAttempt(j, aim)
	a.isShort, a.predictedAt, a.run = true, l.clock.Now(), l.short.runs[min(j.Run.Block, 1)+2*min(j.Run.Time, 1)]
	a.hideWrites()
	l.link(a)
	return a
}

// hideWrites notes that the map will lack some of an attempt's writes until it has ended.
func (a *attempt) hideWrites() {
	if !a.hidesWrites {
		a.hidesWrites = true
		a.job.sender.hiding++
	}
}

// awaitsOwnWrites reports true, and has a job wait, if its run has failed without the hidden writes of its sender's attempts.
// One of those may be the approval that it needs.
func (l *Lane) awaitsOwnWrites(j *job, run *predict.Run) bool {
	s := j.sender
	if j.awaited != nil && s.hiding == 0 { // the wait is over, and was needless if the run has failed again
		if s.needsOwnWrites = run.Result.Err == nil; s.needsOwnWrites {
			l.steering.charge(j.awaited.Address, l.steering.penalty/lesserShare)
		} else {
			s.failsAnywayUntil = j.Tx.Nonce + ownWritesFor
		}
		j.awaited = nil
	}
	if run.Result.Err == nil || s.hiding == 0 || j.Tx.Nonce < s.failsAnywayUntil || j.previous() == nil || j.attempt != nil || l.isHeld(j) {
		return false
	}
	if j.awaited = j.hiddenWriteOf(run); j.awaited == nil {
		return false
	}
	s.neededOwnAt = j.Tx.Nonce
	s.needsOwnWrites = true
	l.admit(j)
	return true
}

// hiddenWriteOf returns a key that a run has read and that one of its sender's last few attempts writes unseen, or nil.
func (j *job) hiddenWriteOf(run *predict.Run) *entry.Key {
	for a, n := j.previous(), 0; a != nil && n < longRun; a, n = a.previous, n+1 {
		for i := 0; a.hidesWrites && a.phase != over && i < min(len(a.job.Keys), keptUses); i++ {
			if c := &a.job.Keys[i]; c.Write && slices.ContainsFunc(run.Result.Accesses, func(read evm.Access) bool { return read.Key == c.Key }) {
				return &c.Key
			}
		}
	}
	return nil
}

// chargeShort takes the time of a job's run in the finisher. A shape whose calls have become dear is no longer steady.
func (l *Lane) chargeShort(j *job, cost time.Duration) {
	if cost == 0 { // hosts have run it
		return
	}
	l.short.queue.Charge(j.client.id, int64(cost-j.cost))
	if s := l.shapes.byID[j.shape]; s != nil {
		s.noteCost(cost)
		l.shapes.settle(j.shape, s, 0)
	}
}

// learnShort has the map learn what an attempt on the short path has written.
func (l *Lane) learnShort(j *job, o *entry.Outcome) {
	if j.sender.needsOwnWrites || l.config.Workers == nil {
		l.Hear(l.writesOf(nil, o))
	} else {
		l.short.final = append(l.short.final, o)
	}
}

// flushFinal takes what other cores have found of the short path's writes, and gives them the next outcomes.
func (l *Lane) flushFinal() {
	found := &l.short.found
	found.Lock()
	updates := found.updates
	found.updates = nil
	found.Unlock()
	for _, u := range updates {
		l.learn(u.cell, u.value, u.position)
	}

	final := l.short.final
	if len(final) == 0 {
		return
	}
	l.short.final = make([]*entry.Outcome, 0, len(final))
	l.config.Workers.Spare(func() {
		var updates []Update
		for _, o := range final {
			updates = l.writesOf(updates, o)
		}
		found.Lock()
		defer found.Unlock()
		found.updates = append(found.updates, updates...)
	})
}

// writesOf tells the cache of an outcome's writes, and appends those that the map has cells for. Any goroutine may call it.
func (l *Lane) writesOf(updates []Update, o *entry.Outcome) []Update {
	for i := range o.Changes {
		change := &o.Changes[i]
		tag := l.config.Cache.Tag(&change.Key)
		l.config.Cache.Learn(tag, change.After, o.Position)
		if c := l.table.find(tag); c != nil {
			updates = append(updates, Update{c, change.After, o.Position})
		}
	}
	return updates
}
