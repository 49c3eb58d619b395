package txpool

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/nonces"
	"weft.dev/weft/internal/gateway/recall"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/step"
)

const (
	// Nonces that pass through the log one after another, from any gateways, take up to nonceEvery each. A sender that is faster goes to the lane.
	nonceEvery = 30 * time.Millisecond
	// So many more than that are still no reason to use a lane that is overloaded.
	shortChain = 8
	// mostStragglers bounds the senders that a backlog takes to the lane. More than that, with one nonce each in a trip to the log, go about as fast as a lane.
	mostStragglers = 256
	// A steady call stays at its gateway behind up to steadyChain earlier nonces. See headStart.
	steadyChain = 4
	// A sender's reach begins at firstReach, unless its client has a backlog, and grows with each nonce that the log takes.
	// Its half-life is reachLife times the log's Overdue, which outlasts a nonce's way through the lane and the log, and back.
	// It should be no wider than that: the further ahead of its turn a job is run, the fewer of its keys are found.
	firstReach = protocol.MaxPending / 4
	reachLife  = 3
	// maxRivals bounds a sender's jobs with one nonce, since each step of one looks at them all.
	maxRivals = 16

	// Updates can be lost, so the log is also asked about the senders that wait: about so many at each tick.
	probesPerTick = 64
)

type senders struct {
	byTag   map[uint64]*sender // those with jobs, by the tag of their protocol.SenderKey
	waiting step.FIFO[*sender] // those that may have a job which waits
}

// A sender is one account's jobs, and what is known of its nonces.
type sender struct {
	address common.Address
	tag     uint64
	jobs    nonces.List[*job] // several with one nonce are rivals

	// These are as in protocol.SenderNonces. free is the log's own word, and never too high. next may come from an update, and be wrong.
	free, next uint64
	ended      uint64 // all nonces below it have ended, by the word of the log
	known      bool   // next is more than a default
	changes    uint32 // counts what has been learned, so that an older answer does not undo it

	hasDelegated bool // as far as is known. See entry.Delegations

	fast     bool    // two of its nonces have come closer together than nonceEvery each
	reach    float64 // as of movedAt. See isTooEarly
	goesAway bool    // one of its jobs is, or was, for a lane that the sequencers name
	isStuck  bool    // the lane has waited in vain for one of its nonces, and next has not grown since
	earliest uint64  // no job that waits for its nonce has one between next and this
	furthest uint64  // the search for a job to displace begins here, so that it does not pass the same ones again and again

	movedAt    time.Duration // when its first job came, or next last grew once it was known
	earlierGap recall.Gap    // that of the last of its jobs to have one. See recall.Memory
	inquiry    inquiry       // about its missing nonce
	isWaiting  bool          // it is in senders.waiting
	isProbed   bool          // a question about it is open
	probers    []jobRef      // wait for the answer
}

var errRivals = fmt.Errorf("%d other transactions with the same sender and nonce are waiting", maxRivals)

// findSender returns an account's sender or else nil, and the tag that it has or would get. If another account has its own, that is the next that is free.
func (p *Pool) findSender(address common.Address) (*sender, uint64) {
	key := protocol.SenderKey(address)
	for tag := p.cache.Tag(&key); ; tag++ {
		if s := p.senders.byTag[tag]; s == nil || s.address == address {
			return s, tag
		}
	}
}

func (s *sender) hasTooManyRivals(nonce uint64) bool {
	rivals := s.jobs.At(nonce)
	return len(rivals) >= 2*maxRivals || len(rivals) >= maxRivals && !slices.ContainsFunc(rivals, (*job).hasWaitedForGroup)
}

func (j *job) hasWaitedForGroup() bool { return j.nature.lateFlow > lateNonceFlow }

// trimRivals drops the oldest of the rivals that wait for a group, while there are too many. They
// must not keep out a newcomer, which may avoid that group. The answer promises nothing.
func (p *Pool) trimRivals(s *sender, nonce uint64) {
	for len(s.jobs.At(nonce)) > maxRivals {
		var oldest *job
		for _, j := range s.jobs.At(nonce) {
			if j.state == awaitingGroup && j.exposure != saved && (oldest == nil || j.serial < oldest.serial) {
				oldest = j
			}
		}
		if oldest == nil {
			return
		}
		p.end(oldest, errRivals)
	}
}

// joinSender takes a job whose signature is right. It reports false if it has ended the job, for having too many rivals.
func (p *Pool) joinSender(j *job) bool {
	s, tag := p.findSender(j.tx.From)
	if s != nil && j.client.name != adopter && s.hasTooManyRivals(j.tx.Nonce) {
		p.end(j, errRivals)
		return false
	}
	if s == nil {
		s = &sender{address: j.tx.From, tag: tag, movedAt: p.clock.Now()}
		s.next, s.hasDelegated = p.cache.NextNonce(j.tx.From)
		if j.client.footprint.Staying == 0 {
			s.reach = firstReach
		}
		s.known, p.senders.byTag[tag] = s.next > 0, s
		*p.interests.of(tag)++
	}
	wasFast := s.fast
	for _, others := range [...][]*job{s.jobs.Last(0, j.tx.Nonce), s.jobs.First(j.tx.Nonce + 1)} {
		for _, other := range others {
			between := max(j.tx.Nonce, other.tx.Nonce) - min(j.tx.Nonce, other.tx.Nonce)
			s.fast = s.fast || uint64((j.timeline.Arrived-other.timeline.Arrived).Abs()/nonceEvery) < between
		}
	}
	j.sender = s
	*p.unchecked.of(j.tag)--
	s.jobs.Add(j.tx.Nonce, j)
	p.recallGap(j)
	p.applySendersBound(j)
	if s.fast && !wasFast {
		p.wakeFirstEarly(s)
	}
	return true
}

func (p *Pool) leaveSender(j *job) {
	s := j.sender
	s.jobs.Remove(j.tx.Nonce, j)
	if s.jobs.Len() == 0 {
		delete(p.senders.byTag, s.tag)
		*p.interests.of(s.tag)--
	}
	p.wakeSuccessors(j)
}

func (s *sender) first() *job { return s.jobs.All()[0] }

// hasPassed reports whether the log seems to have an attempt at the job's nonce that the job does not know.
func (s *sender) hasPassed(j *job) bool {
	return s.next > j.tx.Nonce || s.free > j.tx.Nonce && j.replaces == 0
}

// isNext reports whether the job's nonce may be the first without a live attempt. If nothing is known, it is worth a try.
func (s *sender) isNext(j *job) bool {
	if s.known {
		return j.tx.Nonce <= s.next
	}
	return j.tx.Nonce == s.first().tx.Nonce
}

// holdsUp reports whether the job follows one that waits.
func (s *sender) holdsUp(j *job) bool {
	before := s.jobs.Last(s.next, j.tx.Nonce)
	return len(before) > 0 && !slices.ContainsFunc(before, func(other *job) bool { return !other.holdsBack() })
}

// isChained reports whether the job should follow its sender's earlier ones in the lane, where a link costs no round trip.
//
// In a backlog nearly every sender has several jobs waiting. If all went there, the lane's ceiling would become the network's.
// So they then go one at a time, unless they have come faster than that could take them, or would be the last to end.
// Steady calls always do, unless they are far from their turn: the slower the network, the more of them overlap.
func (s *sender) isChained(j *job) bool {
	if j.client.overloadsLane() || !s.isStraggler(j.client) {
		return s.outrunsLog()
	} else if j.nature.isSteady {
		return s.outrunsLog() || !s.isNext(j) && s.known && j.tx.Nonce > s.next+j.headStart.patience()
	}
	if s.fast && s.jobs.Len() > 1 {
		return true
	}
	isAtLane := func(other *job) bool { return other.state == atLane }
	return !s.isNext(j) && (j.tx.Nonce > s.next+1 || slices.ContainsFunc(s.jobs.Last(s.next, j.tx.Nonce), isAtLane))
}

// isStraggler reports whether a sender has so large a part of the jobs that are behind that one nonce at a time would outlast the others.
// While few are behind, every sender is one. Other clients' jobs count only if this client has a backlog too, so they delay nothing that is on time.
func (s *sender) isStraggler(c *client) bool {
	behind := c.behind
	if c.backlog > 0 {
		behind = c.room.behind
	}
	return s.jobs.Len()*mostStragglers >= behind*c.room.shards
}

// isBehind reports whether a job waits for an earlier nonce, here or perhaps in a lane.
func (j *job) isBehind() bool {
	return j.state == awaitingNonce || j.state == atLane && j.isOfferedAhead
}

func (s *sender) outrunsLog() bool {
	first, last := s.first(), s.jobs.All()[s.jobs.Len()-1]
	return last.tx.Nonce-first.tx.Nonce > uint64((last.rank-first.rank).Abs()/nonceEvery+shortChain)
}

// mayStayHere reports whether the gateway's own lane can predict a job that is for a lane. That is so if only its sender's chain
// takes it there, and all of that chain is at this gateway. After a gap, the nonces meet in the lane that the sequencers name.
// They do so too once any link needs that lane, since each change of lane costs the chain a trip to the log.
func (j *job) mayStayHere() bool {
	if n := &j.nature; n.hot || n.reserved || n.heavy || j.exposure != unsent {
		return false
	}
	s := j.sender
	chain := s.jobs.From(s.next)
	isWhole := len(chain) > 0 && chain[len(chain)-1].tx.Nonce-s.next == uint64(len(chain)-1)
	return isWhole && !s.goesAway
}

// isTooEarly reports whether the job has to wait here for its nonce.
//
// It may go ahead to the lane if the nonces before it will soon be there too. Of those that this gateway does not have, only
// the sender's pace tells. So it may skip as many as the sender's reach: a window that opens as they move, and closes when they stop.
// Such jobs leave a part of their client's active bytes and of its stake free, or they could hold up the very nonces that they wait for.
func (p *Pool) isTooEarly(j *job) bool {
	s := j.sender
	switch {
	case s.isNext(j):
		return false
	case !s.known: // it is about to be
		return !s.fast || j.nature.heavy
	}
	if s.isStuck || j.nature.heavy || j.tx.Nonce-s.next >= protocol.MaxPending {
		return true
	} else if !j.isForLane() {
		return !p.goesAhead(j)
	}
	missing := int(j.tx.Nonce-s.next) - len(s.jobs.Between(s.next, j.tx.Nonce))
	return missing > int(p.reach(s)) || !p.room.AdmitsActive(2*j.client.footprint.Active) || !p.mayLead(j)
}

func (p *Pool) reach(s *sender) float64 {
	return s.reach * math.Exp2(float64(s.movedAt-p.clock.Now())/float64(reachLife*p.log.Overdue()))
}

func (p *Pool) awaitNonce(j *job) {
	p.setState(j, awaitingNonce)
	j.sender.earliest = min(j.sender.earliest, j.tx.Nonce)
	j.noteDisplaceable()
	p.watchSender(j.sender)
	p.bidSoon(j)
	if at := p.aheadAt(j); at != step.Never && at > p.clock.Now() {
		p.clock.After(at-p.clock.Now(), p.waker(j))
	}
}

func (p *Pool) wakeEarly(jobs []*job) {
	for _, j := range jobs {
		if j.state != awaitingNonce {
			continue
		}
		// A job stays in the flow of its sender's first job, or it could overtake the nonces between them.
		if first := j.sender.first(); j.nature.lateFlow == 0 && p.age(j) > backlogAge && (first == j || first.nature.lateFlow != 0) {
			j.nature.lateFlow = lateNonceFlow
		}
		p.wake(j)
	}
}

// wakeFirstEarly looks at the jobs that the sender's progress may have let go. If they go, they wake their successors.
func (p *Pool) wakeFirstEarly(s *sender) {
	p.wakeEarly(s.jobs.First(s.next))
	later := s.jobs.From(max(s.earliest, s.next+1))
	if i := slices.IndexFunc(later, func(j *job) bool { return j.state == awaitingNonce }); i >= 0 {
		s.earliest = later[i].tx.Nonce
		p.wakeEarly(s.jobs.At(s.earliest))
	} else {
		s.earliest = math.MaxUint64
	}
}

// wakeSuccessors is called when a job no longer holds them up.
func (p *Pool) wakeSuccessors(j *job) {
	if s := j.sender; s != nil && s.jobs.Len() > 0 {
		p.wakeEarly(s.jobs.First(j.tx.Nonce + 1))
	}
}

// noteAttempt notes that the job's nonce has a live attempt in the log.
func (p *Pool) noteAttempt(j *job) {
	s := j.sender
	p.raiseFree(s, j.tx.Nonce+1)
	p.advanceSender(s, j.tx.Nonce+1)
}

// raiseFree takes the log's word that all of a sender's nonces below free have had an attempt, and wakes the jobs that wait for such a nonce.
func (p *Pool) raiseFree(s *sender, free uint64) {
	old := s.free
	s.free = max(old, free)
	for _, j := range s.jobs.Between(old, free) {
		if j.state == awaitingNonce && s.hasPassed(j) {
			p.wake(j)
		}
	}
}

// advanceSender takes news that the log has attempts at all of a sender's nonces below next.
func (p *Pool) advanceSender(s *sender, next uint64) {
	if next > s.next {
		p.stopSender(s, next)
	}
}

// stopSender notes a sender's first nonce without a live attempt, and wakes the jobs that this concerns.
func (p *Pool) stopSender(s *sender, next uint64) {
	old := s.next
	if next > old && s.known {
		s.reach, s.movedAt = p.reach(s)+float64(next-old), p.clock.Now()
		for _, j := range s.jobs.At(old) {
			p.noteDelay(j)
		}
	}
	s.known, s.next, s.isStuck = true, next, s.isStuck && next <= old
	s.changes++
	for _, j := range s.jobs.Between(min(old, next), max(next, s.free)) {
		if (j.state.isWaiting() || j.state == queued) && s.hasPassed(j) { // to say so takes no core
			p.wake(j)
		}
	}
	p.wakeFirstEarly(s)
}

// watchSender has the log asked about a sender now and then, for as long as it has a job that waits.
func (p *Pool) watchSender(s *sender) {
	if !s.isWaiting {
		s.isWaiting = true
		p.senders.waiting.Push(s)
	}
}

func (p *Pool) probeWaitingSenders() {
	waiting := &p.senders.waiting
	for n, probed := waiting.Len(), 0; n > 0 && probed < probesPerTick; n-- {
		s := waiting.Pop()
		s.isWaiting = false
		if slices.ContainsFunc(s.jobs.All(), func(j *job) bool { return j.state.isWaiting() }) {
			p.watchSender(s)
			p.probe(s)
			probed++
		}
	}
}

// probe has the log asked about a sender, unless that is under way.
func (p *Pool) probe(s *sender) {
	if s.isProbed {
		return
	}
	s.isProbed = true
	p.probes.quick.add(s, func(error) {
		for _, ref := range s.probers {
			p.runnable.Push(ref)
		}
		s.isProbed, s.probers = false, nil
		p.refuseAfterGap(s)
	})
}

// awaitProbe follows a probe.
func (p *Pool) awaitProbe(j *job) {
	p.setState(j, fetching)
	j.sender.probers = append(j.sender.probers, j.ref())
}

// ErrMisread ends a job, and promises nothing.
var ErrMisread = errors.New("this gateway has read the transaction's signature wrongly: send it again")

// isAddressSure reports whether the log or another machine has confirmed a sender's address. Otherwise it asks one, so that a misread job does not wait for long.
func (p *Pool) isAddressSure(s *sender) bool {
	if s.next > 0 {
		return true
	}
	j := s.first()
	if j.signers.IsWrong() && j.state.isWaiting() {
		p.wake(j)
	}
	return p.confirmsSigners(j)
}

// confirmsSigners reports whether another machine has done so, and asks one if none has been asked.
func (p *Pool) confirmsSigners(j *job) bool {
	p.signers.Ask(&j.signers, j.client.id, j.tx)
	return j.signers.IsRight()
}
