package serial

import (
	"slices"
	"time"

	"weft.dev/weft/internal/attempt/nonces"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// A sender's early nonces are returned if the one that they wait for has not come within earlyFor.
	earlyFor = 400 * time.Millisecond

	// A void attempt takes all its sender's later ones with it, and after a few voids each must be exact, and go alone.
	// So a sender has a window of unfinished attempts, which shrinks with each void, and grows by one with each outcome.
	leastSenderWindow = 4
	// mostSenderWindow leaves a margin for settlements that are on their way to the log.
	mostSenderWindow = protocol.MaxPending * 7 / 8
)

type senders struct {
	byTag   map[uint64]*sender // those with jobs, by the tag of their protocol.SenderKey
	waiting []waitingSender    // those that may have early jobs
}

// A waitingSender has a time before which it can't have stalled, so that a sweep need not read its memory.
type waitingSender struct {
	*sender
	until time.Duration
}

// A sender is one account's jobs. Nonce order overrides the order of arrival.
type sender struct {
	tag  uint64            // of its protocol.SenderKey
	cell *cell             // of that key, which is how the updates find it. It is nil while none of its offers has had that
	jobs nonces.List[*job] // one for each nonce
	next uint64            // the first nonce without an attempt in the log, as far as is known

	running    int // jobs in trains
	window     int
	unfinished int  // attempts
	hiding     int  // those of them that hide writes
	blocked    *job // waits for one of them to end
	// needsOwnWrites means that its jobs hide no writes, and wait for the attempts that do.
	needsOwnWrites   bool
	failsAnywayUntil uint64 // the first nonce that may wait for them again. A void resets it
	neededOwnAt      uint64 // the last nonce that waited for them

	movedAt   time.Duration // when it last had a job predicted, or the log took one of its nonces
	sweptAt   time.Duration
	isWaiting bool // it is in senders.waiting
}

func (l *Lane) senderOf(o *Offer) *sender {
	l.renewCells(o)
	s := l.senders.byTag[o.senderTag]
	if s == nil {
		s = &sender{tag: o.senderTag, window: mostSenderWindow}
		l.senders.byTag[s.tag] = s
	}
	if s.cell == nil && o.senderCell != nil {
		s.cell = o.senderCell
		o.Next = max(o.Next, protocol.NonceOf(s.cell.base))
	}
	return s
}

// at returns the job with a nonce, or nil.
func (s *sender) at(nonce uint64) *job {
	if jobs := s.jobs.At(nonce); len(jobs) > 0 {
		return jobs[0]
	}
	return nil
}

func (s *sender) add(j *job, now time.Duration) {
	if s.jobs.Len() == 0 {
		s.movedAt = now
	}
	s.jobs.Add(j.Tx.Nonce, j)
}

func (l *Lane) leaveSender(j *job) {
	s := j.sender
	s.jobs.Remove(j.Tx.Nonce, j)
	if s.blocked == j {
		s.blocked = nil
	}
	if s.jobs.Len() == 0 {
		delete(l.senders.byTag, s.tag)
	}
	l.wake(s.at(j.Tx.Nonce + 1))
}

// previous returns the attempt that the job's would be chained to, or nil.
func (j *job) previous() *attempt {
	if before := j.sender.at(j.Tx.Nonce - 1); before != nil {
		return before.attempt
	}
	return nil
}

// followsRun reports whether a worker may run the job behind its sender's nonce before, which has yet to join the chain.
func (j *job) followsRun() bool {
	s := j.sender
	if s.running == 0 || j.Exact || s.unfinished+s.running >= s.window {
		return false
	}
	before := s.at(j.Tx.Nonce - 1)
	return before != nil && before.stage == running
}

// takeTurn sets a job aside or returns it, and reports false, unless it may be predicted now.
func (l *Lane) takeTurn(j *job) bool {
	s, nonce := j.sender, j.Tx.Nonce
	before := s.at(nonce - 1)
	switch {
	case j.Term < l.log.Lane.Term, l.hasMoved(j): // in a later term another lane probably has it, and a second attempt would spoil this chain
		l.giveBack(j, protocol.TryAgain, nil)
		return false
	case l.isPastDeadline(j):
		l.giveBack(j, protocol.TryAgain, nil)
		return false
	case l.isOutOfPlace(j):
		l.giveBack(j, protocol.Contended, nil)
		return false
	case nonce < s.next && j.Replaces == 0 && !j.Insists:
		l.giveBack(j, protocol.NonceTaken, nil)
		return false
	case before == nil && nonce <= s.next:
		return true
	case before == nil || before.attempt == nil || !before.attempt.isLive() || j.Exact:
	case s.unfinished >= s.window, s.needsOwnWrites && s.hiding > 0:
		s.blocked = j
	default:
		return true
	}
	j.stage = early
	if !s.isWaiting {
		s.isWaiting, l.senders.waiting = true, append(l.senders.waiting, waitingSender{s, s.movedAt + l.log.Overdue()})
	}
	return false
}

// isOutOfPlace reports whether a job that has stayed in its gateway's lane has turned out to share its keys with others' calls.
// Those go to another lane. Each attempt here would spoil that lane's chain, and no hold here could stop it.
func (l *Lane) isOutOfPlace(j *job) bool {
	return j.Stays && l.log.Lane.Node != l.config.Name && (j.voids > 0 || j.rounds >= roundsToHold)
}

// wake looks at a job again if it is early. It may be nil.
func (l *Lane) wake(j *job) {
	if j != nil && j.stage == early {
		l.admit(j)
	}
}

// advanceSender takes news that the log has attempts at all of a sender's nonces below next.
func (l *Lane) advanceSender(s *sender, next uint64) {
	if next <= s.next {
		return
	}
	passed := slices.Clone(s.jobs.Between(s.next, next+1))
	s.next, s.movedAt = next, l.clock.Now()
	for _, j := range passed {
		l.wake(j)
	}
}

// sweepSenders deals with the early jobs of senders that have stopped moving. First they give up their credit, which the missing nonce may need.
func (l *Lane) sweepSenders() {
	waiting := l.senders.waiting
	l.senders.waiting = nil
	for _, w := range waiting {
		if l.clock.Now() <= w.until {
			l.senders.waiting = append(l.senders.waiting, w)
			continue
		}
		s := w.sender
		if s.jobs.Len() == 0 {
			continue
		}
		stalled, isStuck := l.clock.Now()-s.movedAt, false
		if due := max(l.log.Overdue(), s.sweptAt-s.movedAt+earlyFor/4); stalled <= due {
			l.senders.waiting = append(l.senders.waiting, waitingSender{s, s.movedAt + due})
			continue
		}
		s.isWaiting, s.sweptAt = false, l.clock.Now()
		for _, j := range slices.Clone(s.jobs.All()) {
			// Those behind a job that is under way here are only waiting for the lane.
			if j.stage != early {
				isStuck = false
			} else if s.at(j.Tx.Nonce-1) == nil {
				isStuck = true
			}
			switch {
			case j.stage != early:
			case isStuck && stalled > earlyFor:
				l.giveBack(j, protocol.NonceEarly, nil)
			default:
				l.returnCredit(j)
			}
		}
		if !s.isWaiting && slices.ContainsFunc(s.jobs.All(), func(j *job) bool { return j.stage == early }) {
			s.isWaiting, l.senders.waiting = true, append(l.senders.waiting, waitingSender{sender: s})
		}
	}
}
