package txpool

import (
	"slices"
	"time"

	"weft.dev/weft/internal/attempt/fetch"
	"weft.dev/weft/internal/platform/step"
	"weft.dev/weft/internal/platform/window"
)

// A steady call needs no prediction in the lane, and forerunners give its finisher the outputs of other nodes' entries. So the pool submits it itself,
// whatever writes are under way, and with no regard for their values. Package steady says which calls those are.

// chainQueue counts the steady calls on one set of hot contracts, from when they are prepared until they have their outcomes.
//
// Their entries run one after another, in the order of the log, whoever sent them. So the wait there must stay short, and the excess wait here, where
// clients take turns. All of a pool's clients share one window: many that each have one call in flight may be too much together.
// No pool knows of the others. They all measure the same wait, and so their Gain gives them equal shares.
var chainQueue = &window.Resource{Target: 5 * time.Millisecond, First: 32, Least: 4, Gain: 5}

// longestTurn bounds the time for which a job holds a credit of a chainQueue, so that one which waits for something else holds up no other client.
const longestTurn = fetch.CheckAfter

// A heldTurn is a job's credit of a chainQueue, unless the job has returned that.
type heldTurn struct {
	j     *job
	since time.Duration
}

func (j *job) holdsTurn() bool { return j.credit != nil && j.credit.key.resource == chainQueue }

// judgeShape decides whether a job that has a run skips the lane.
func (p *Pool) judgeShape(j *job, f *findings) {
	n, now := &j.nature, p.clock.Now()
	isPlain := j.exposure == unsent && n.setbacks == 0 && !n.exact && !n.insists && j.search.assumptions == nil && !j.isSlow()
	if n.shape = j.prepared.Shape; !isPlain {
		n.shape = 0
	}
	n.isSteady = n.shape != 0 && !n.isSample && !n.reserved && p.permits.Has(n.shape, now) && p.finisher.HasForerunners()
	n.skipsLane = n.isSteady && !j.sender.isChained(j)
	n.isPaced = n.skipsLane && f.hot != 0
	j.headStart.isFit = n.isSteady && j.prepared.Run.Result.Err == nil
}

// becomesSample reports true, and has a job go to the lane after all, if a sample is due and it is the job's turn.
func (p *Pool) becomesSample(j *job, f *findings) bool {
	n, isReady := &j.nature, len(f.fetches) == 0 && f.astrayAt < 0 && j.sender.isNext(j)
	if !n.isPaced || !isReady || !p.takeCredit(j) || !p.permits.TakeSample(n.shape, p.clock.Now()) {
		return false
	}
	n.isSample, n.isSteady, n.skipsLane, n.isPaced = true, false, false, false
	return true
}

// noteTrip sizes the window of a job that is ordered, by the time since then. A second run takes about two round trips, however few calls are in flight.
func (p *Pool) noteTrip(j *job) {
	if j.holdsTurn() {
		j.credit.Adjust(1, max(p.age(j)-j.timeline.Placed-2*p.log.RoundTrip, 0), p.clock.Now()-j.creditedAt)
	}
}

// expireTurns is called at each tick.
func (p *Pool) expireTurns() {
	for now := p.clock.Now(); p.turns.Len() > 0; p.turns.Pop() {
		t := p.turns.Peek()
		if j := t.j; !j.holdsTurn() || j.creditedAt != t.since {
			continue
		} else if now-t.since < longestTurn {
			return
		} else if j.state == ordered {
			p.noteTrip(j)
		}
		p.returnCredit(t.j)
	}
}

// staggerBy is for each nonce that a call is ahead by. Gateways hear of a sender's progress at about the same time, and must submit in order.
const staggerBy = 2 * time.Millisecond

// A headStart lets a steady call go on while the nonces just before its own are at other nodes.
//
// To hear that one of those is placed takes a trip to the log, and a sender that paid that for each nonce would soon queue behind itself.
// But as a rule that one is on its way already. So a steady call is submitted ahead of its turn.
// The sequencers turn it down if it has come too soon, which spoils nothing. If it is still over one nonce from its turn,
// it then goes to a lane, unless that is overloaded. Otherwise it is tried once more each time that its sender has moved.
type headStart struct {
	isFit   bool   // its last run was steady, and succeeded
	isAhead bool   // its last attempt was submitted before its turn was known to have come
	again   uint64 // its sender's next must reach this before another is. It only grows, so there are at most steadyChain
}

// patience returns how many nonces a steady call may be from its turn, and stay at its gateway.
func (h *headStart) patience() uint64 {
	if h.again > 0 {
		return 1
	}
	return steadyChain
}

// aheadAt returns when a job that is not next may be submitted all the same, or step.Never.
func (p *Pool) aheadAt(j *job) time.Duration {
	s, h := j.sender, &j.headStart
	isNear := s.known && !s.isStuck && !s.isNext(j) && j.tx.Nonce-s.next <= steadyChain
	if !isNear || !h.isFit || s.next < h.again || j.exposure != unsent || j.isForLane() {
		return step.Never
	}
	hasNotLeft := func(before *job) bool { return before.state < atLane }
	if slices.ContainsFunc(s.jobs.Between(s.next, j.tx.Nonce), hasNotLeft) {
		return step.Never
	}
	if p.age(j) >= backlogAge || p.finisher.IsCongested() || !p.mayLead(j) { // an overload must not get more attempts
		return step.Never
	}
	return s.movedAt + time.Duration(j.tx.Nonce-s.next)*staggerBy
}

func (p *Pool) goesAhead(j *job) bool { return p.aheadAt(j) <= p.clock.Now() }

// noteHeadStart is for a job that the pool is submitting.
func (p *Pool) noteHeadStart(j *job) {
	h := &j.headStart
	if h.isAhead = j.sender.known && !j.sender.isNext(j); h.isAhead {
		h.again = j.sender.next + 1
		p.counts.Ahead++
	}
}
