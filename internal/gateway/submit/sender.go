package submit

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// A sender's consecutive transactions are predicted and submitted together.
	maxRun    = 256
	runBudget = 10 * time.Millisecond
	// A late sender has caught up once its next job is this young.
	caughtUp  = 100 * time.Millisecond
	headStart = 100 * time.Millisecond // for each job
	// A missing nonce is waited for this long, and much longer while it may be
	// held up by a group that is down or a log that has stalled.
	gapPatience     = 5 * time.Second
	longGapPatience = time.Minute
	// When room is short, the missing one has most likely been turned away.
	shortGapPatience = time.Second
)

// A sender is a queue of one account's jobs, which it submits in nonce order, in its
// turns. It exists only while there are any.
type sender struct {
	*Pipeline
	address common.Address

	mu        *sync.Mutex // its shard's
	jobs      []*job      // by nonce
	after     map[entry.Key]entry.Position
	absent    *entry.Group // the one that its jobs wait for, if any
	letGo     bool         // they may no longer need it
	active    bool         // it has a turn, or has asked for one
	interrupt func()       // wakes it while it waits for a core

	// Only its turns use these, and whoever holds the lock while it is not active.
	turn       *turn
	next       uint64 // the first nonce without a live attempt, as last heard
	knowNext   bool
	runLength  int     // shrinks while much of each run is predicted in vain
	late       bool    // it has been held up, so its jobs are backlog, which gives way to those on time
	outage     bool    // it is late because it waited for a group, or was turned away
	busy       bool    // it has had many jobs at once
	lastTicket *ticket // of its latest attempt
	trial      uint64  // the function whose first prediction it is making, or 0
	gapSince   time.Time
	probeAt    time.Time

	// These keep it from its next attempt.
	inLine    *placeInLine
	hold      func(first *job) bool // is given the first job that needs an attempt, with the lock held
	restUntil time.Time
	alarm     *time.Timer
}

// add is called with the lock held.
func (s *sender) add(j *job) {
	i := sort.Search(len(s.jobs), func(i int) bool { return s.jobs[i].tx.Nonce > j.tx.Nonce })
	s.jobs = slices.Insert(s.jobs, i, j)
	s.wakeLocked()
}

func (p *Pipeline) lastRunOf(sender common.Address) *atomic.Uint64 {
	return &p.lastRun[cellOf(sender)]
}

func cellOf(sender common.Address) uint16 { return binary.BigEndian.Uint16(sender[1:]) }

// wake has the sender take a turn if it has something to do.
func (s *sender) wake() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.wakeLocked()
}

func (s *sender) wakeLocked() {
	switch senders := s.shards[s.address[0]].senders; {
	case s.interrupt != nil:
		s.interrupt()
	case s.active:
	case s.inLine != nil:
		if s.active = closed(s.inLine.admitted) || !s.inLine.parked.lasts(s.jobs[s.firstUnplaced()], false); s.active {
			s.turns.take(s.takeTurn) // its ticket is keeping others out
		}
	case len(s.jobs) == 0:
		if senders[s.address] == s {
			delete(senders, s.address)
		}
	default:
		run := s.nextRun()
		if s.active = run != nil; !s.active {
			return
		}
		first := run[0]
		s.late = first.resent || first.paced || s.late && time.Since(first.timeline.Arrived) > caughtUp
		s.outage = first.resent || s.outage && s.late
		switch {
		case s.skips(first):
			s.probe(first)
		case s.late:
			s.turns.takeLate(s.due(first), s.takeTurn)
		default:
			s.turns.take(s.takeTurn)
		}
	}
}

func (s *sender) takeTurn(t *turn) {
	select {
	case <-s.log.heard:
	case <-s.ctx.Done():
	}
	for s.inLog.Load() >= maxUnfinished && s.ctx.Err() == nil {
		time.Sleep(retryPause / 4)
	}
	if s.turn = t; s.ctx.Err() != nil {
		return
	}
	if !s.late && s.inLine == nil && time.Since(t.due) > lateAfter {
		s.late = true // a burst joins the backlog, which goes at the pace that the hosts can bear
	} else if s.inLine == nil {
		s.mu.Lock()
		run := s.nextRun()
		overtaken := run != nil && run[0].overtaken
		s.mu.Unlock()
		switch {
		case run == nil || s.skips(run[0]):
		case overtaken && s.turnsOutUsed(run[0]):
		case s.divert(run[0]):
		case s.awaitsTrial(run[0]):
		case s.heavy.include(&run[0].tx.Message):
			s.attemptHeavy(run)
		default:
			if s.attempt(run); !s.late {
				s.lobbies.noteTurn(time.Since(t.due))
			}
		}
		s.endTrial()
	}
	if p := s.inLine; p != nil && (p.parked.ended || closed(p.admitted)) {
		s.inLine = nil
		s.resume(p)
	}
	s.endTurn()
}

func (s *sender) endTurn() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.active = false
	s.wakeLocked()
}

// nextRun returns the first jobs that need an attempt and have consecutive nonces,
// unless they are to wait. Whatever they wait for wakes the sender. The lock is held.
func (s *sender) nextRun() []*job {
	first := s.firstUnplaced()
	if first < 0 || s.hold != nil && s.hold(s.jobs[first]) {
		return nil
	}
	s.hold, s.absent = nil, nil
	until := s.restUntil
	if s.skips(s.jobs[first]) && s.probeAt.After(until) {
		until = s.probeAt
	}
	if wait := time.Until(until); wait > 0 {
		if s.alarm == nil {
			s.alarm = time.AfterFunc(wait, s.wake)
		}
		s.alarm.Reset(wait)
		return nil
	}
	n := 1
	for _, j := range s.jobs[first+1:] {
		if j.placed || j.inLobby || n == s.runLength || j.tx.Nonce != s.jobs[first].tx.Nonce+uint64(n) {
			break
		}
		n++
	}
	return slices.Clone(s.jobs[first : first+n])
}

func (s *sender) firstUnplaced() int {
	return slices.IndexFunc(s.jobs, func(j *job) bool { return !j.placed })
}

// rest puts the next attempt off.
func (s *sender) rest(d time.Duration) {
	if until := time.Now().Add(d); until.After(s.restUntil) {
		s.restUntil = until
	}
}

// first returns the job with the lowest nonce. There is one while the sender has a run.
func (s *sender) first() *job {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.jobs[0]
}

// count returns how many of its first jobs are in the log, and how many it has.
func (s *sender) count() (placed, all int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return max(s.firstUnplaced(), 0), len(s.jobs)
}

// awaitEarlier puts the next attempt off until no job before it is in the log.
func (s *sender) awaitEarlier() {
	s.hold = func(*job) bool { return s.jobs[0].placed }
}

// goHome sends a guest, and those after it, to the sender's home, where all that have to wait meet.
func (s *sender) goHome(j *job) bool {
	s.mu.Lock()
	var leaving []*job
	if j.mayGoHome() {
		leaving = slices.DeleteFunc(slices.Clone(s.jobs), func(k *job) bool { return !k.mayGoHome() || k.tx.Nonce < j.tx.Nonce })
		s.homes.noteScattered(s.address)
	}
	s.mu.Unlock()
	for _, k := range leaving {
		s.finish(k, Result{}, errGoHome)
	}
	return leaving != nil
}

// admitted acts on the sequencer's answers to the start of a run.
func (s *sender) admitted(run []*job, placings []protocol.Placing, tickets []*ticket, doubt bool) {
	inOrder, placed, missing := true, 0, func() {}
	defer func() {
		if placed < len(run) || placed == s.runLength {
			s.runLength = min(max(2*placed, 2), maxRun)
		}
	}()
	for i, p := range placings {
		j, a := run[i], p.Admission
		j.doubt = j.doubt || doubt
		var t *ticket
		if tickets != nil {
			t = tickets[i]
		}
		if a.Status == protocol.Placed || a.Status == protocol.Duplicate {
			s.place(j, a, p.Claims, t)
			placed++
			continue
		}
		s.gate.leave(t)
		switch {
		case a.Status == protocol.NonceUsed:
			s.next, s.knowNext = a.Next, true
			s.markPlaced(j)
			go s.findOriginal(j, a.Next)
			continue
		case !inOrder: // it only followed one that was turned down
		case a.Status == protocol.NonceGap:
			missing = func() { s.gap(j, a.Next) }
		case a.Status == protocol.Leased:
			s.knowNext = false // whatever was missing has come
			s.rest(s.lane.heard(a.Holder, a.Keys))
		case a.Status == protocol.Full:
			missing = func() { s.refuse(j, protocol.RefuseFull()) }
		case a.Status == protocol.Stale:
			s.rest(10 * time.Millisecond) // until a fresher witness is to be had
		}
		inOrder = false
	}
	missing() // it may end jobs, so every job's doubt has to be known first
}

func (s *sender) markPlaced(j *job) {
	s.mu.Lock()
	defer s.mu.Unlock()
	j.placed = true
}

func (s *sender) place(j *job, a protocol.Admission, claims entry.Claims, t *ticket) {
	s.next, s.knowNext, s.gapSince = j.tx.Nonce+1, true, time.Time{}
	s.probeAt = time.Now().Add(20 * time.Millisecond)
	s.lastTicket = t
	j.saved.Store(true)
	j.timeline.Placed = time.Since(j.timeline.Arrived)
	j.timeline.Attempts++
	if a.Status == protocol.Duplicate {
		claims = nil // that attempt was not made of these
	}
	s.mu.Lock()
	j.placed = true
	for i := range claims {
		if c := &claims[i]; c.Write && c.AsOf != entry.Forever {
			if s.after == nil {
				s.after = make(map[entry.Key]entry.Position, 8)
			}
			s.after[c.Key] = a.Place.Position
		}
	}
	s.mu.Unlock()
	s.inLog.Add(1)
	j.counted = true
	s.await(j, a, claims, t)
}

// skips reports whether a nonce before the job's was missing when last heard.
func (s *sender) skips(j *job) bool { return s.knowNext && j.tx.Nonce > s.next }

// probe asks the log whether the nonces before a job's have come. It stands for a turn, but takes none.
func (s *sender) probe(j *job) {
	s.freeNonce.ask(s.address, func(free uint64, err error) {
		switch {
		// Two gateways with every other nonce can probe in step, each just after the other, and never be told of a gap.
		case s.goHome(j):
		case err != nil:
			s.rest(retryPause)
		case free < j.tx.Nonce:
			s.gap(j, free)
		default:
			s.knowNext = false
		}
		s.endTurn()
	})
}

// gap waits for a missing nonce, asking the sequencer ever more rarely whether it
// came through another gateway, and in the end gives up on all that follow it.
func (s *sender) gap(j *job, next uint64) {
	if j.stepAside(); s.goHome(j) {
		return
	}
	if s.gapSince.IsZero() || next != s.next {
		s.gapSince = time.Now()
	}
	waited := time.Since(s.gapSince)
	s.next, s.knowNext = next, true
	s.probeAt = time.Now().Add(min(10*time.Millisecond+waited/2, time.Second))
	s.late = s.late || waited > lateAfter
	patience, short := gapPatience, s.halfFull()
	if short {
		patience = shortGapPatience
	}
	if waited < patience || !short && waited < longGapPatience && s.troubled() {
		return
	}
	s.mu.Lock()
	var stranded []*job
	if first := s.jobs[0]; !first.placed {
		stranded = slices.DeleteFunc(slices.Clone(s.jobs), func(k *job) bool {
			return k.placed || k.saved.Load() || k != j && time.Since(k.timeline.Arrived) < patience
		})
	}
	s.mu.Unlock()
	for _, k := range stranded {
		if short && s.refusals.covers(s.address, next) {
			s.refusals.noteNonce(k.tx)
		}
		message := fmt.Sprintf("nonce too high: address %s, tx: %d state: %d", s.address, k.tx.Nonce, next)
		s.refuse(k, &Refusal{Message: message, Gap: true, Next: next})
	}
	s.gapSince = time.Time{}
}

func (s *sender) refuse(j *job, r *Refusal) {
	s.finish(j, Result{Saved: j.saved.Load()}, verdictOn(r, j.doubt || j.saved.Load()))
}

func (s *sender) finish(j *job, result Result, err error) {
	j.result, j.err = result, err
	if err != errGoHome {
		s.metrics.finished(j)
		s.stats.finished(j)
	}
	s.mu.Lock()
	if i := slices.Index(s.jobs, j); i == 0 {
		s.jobs[0], s.jobs = nil, s.jobs[1:]
	} else {
		s.jobs = slices.Delete(s.jobs, i, i+1)
	}
	s.byHash.Delete(j.tx.Hash)
	s.wakeLocked()
	s.mu.Unlock()
	s.Pipeline.jobs.Add(-1)
	s.jobBytes.Add(-int64(len(j.tx.Raw)))
	j.end()
}
