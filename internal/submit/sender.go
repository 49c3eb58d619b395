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

	"weft.dev/weft/internal/crew"
	"weft.dev/weft/internal/entry"
	"weft.dev/weft/internal/protocol"
)

const (
	// A sender's consecutive transactions are predicted and submitted together.
	maxRun    = 256
	runBudget = 10 * time.Millisecond
	// A missing nonce is waited for this long, and much longer while it may be
	// held up by a group that is down or a log that has stalled.
	gapPatience     = 5 * time.Second
	longGapPatience = time.Minute
)

// A sender is a queue of one account's jobs, and the goroutine that submits them
// in nonce order. It exists only while there are any.
type sender struct {
	*Pipeline
	address common.Address
	wake    chan struct{}

	mu    *sync.Mutex // its shard's
	jobs  []*job      // by nonce
	after map[entry.Key]entry.Position

	// Only its own goroutine uses these.
	next      uint64 // the first nonce without a live attempt, as last heard
	knowNext  bool
	runLength int  // shrinks while much of each run is predicted in vain
	late      bool // it has been held up, so its jobs are backlog, which gives way to those on time
	queued    bool // its last attempt had to wait, so the next probably will
	busy      bool // it has had many jobs at once
	gapSince  time.Time
	probeAt   time.Time
}

func newSender(p *Pipeline, address common.Address, mu *sync.Mutex) *sender {
	return &sender{Pipeline: p, address: address, mu: mu, runLength: 16, wake: make(chan struct{}, 1)}
}

// add is called with the lock held.
func (s *sender) add(j *job) {
	i := sort.Search(len(s.jobs), func(i int) bool { return s.jobs[i].tx.Nonce > j.tx.Nonce })
	s.jobs = slices.Insert(s.jobs, i, j)
	s.nudge()
}

func (p *Pipeline) lastRunOf(sender common.Address) *atomic.Uint64 {
	return &p.lastRun[binary.BigEndian.Uint16(sender[1:])]
}

func (s *sender) nudge() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (s *sender) run() {
	select {
	case <-s.log.heard:
	case <-s.ctx.Done():
	}
	for s.ctx.Err() == nil {
		run, alive := s.nextRun()
		switch {
		case !alive:
			return
		case len(run) == 0:
			s.sleep(nil)
		case s.knowNext && run[0].tx.Nonce > s.next && time.Now().Before(s.probeAt):
			s.sleep(time.After(time.Until(s.probeAt)))
		default:
			s.attempt(run)
		}
	}
}

func (s *sender) sleep(until <-chan time.Time) {
	select {
	case <-s.wake:
	case <-until:
	case <-s.ctx.Done():
	}
}

// nextRun returns the first jobs that need an attempt and have consecutive nonces.
func (s *sender) nextRun() (run []*job, alive bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.jobs) == 0 {
		delete(s.shards[s.address[0]].senders, s.address)
		return nil, false
	}
	first := slices.IndexFunc(s.jobs, func(j *job) bool { return !j.placed })
	if first < 0 {
		return nil, true
	}
	for _, j := range s.jobs[first:] {
		if j.placed || len(run) == s.runLength || j.tx.Nonce != s.jobs[first].tx.Nonce+uint64(len(run)) {
			break
		}
		run = append(run, j)
	}
	return run, true
}

// first returns the job with the lowest nonce. There is one while the sender has a run.
func (s *sender) first() *job {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.jobs[0]
}

// awaitEarlier returns once the first job is one that needs an attempt.
func (s *sender) awaitEarlier() {
	placed := func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.jobs[0].placed
	}
	for placed() && s.ctx.Err() == nil {
		s.sleep(nil)
	}
}

// admitted acts on the sequencer's answers to the start of a run.
func (s *sender) admitted(run []*job, placings []protocol.Placing, tickets []*ticket, doubt bool) {
	inOrder, placed := true, 0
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
			s.gap(j, a.Next)
		case a.Status == protocol.Leased:
			s.knowNext = false // whatever was missing has come
			s.lane.heard(a.Holder, a.Keys)
		case a.Status == protocol.Stale:
			time.Sleep(10 * time.Millisecond) // until a fresher witness is to be had
		}
		inOrder = false
	}
}

func (s *sender) markPlaced(j *job) {
	s.mu.Lock()
	defer s.mu.Unlock()
	j.placed = true
}

func (s *sender) place(j *job, a protocol.Admission, claims entry.Claims, t *ticket) {
	s.next, s.knowNext, s.gapSince = j.tx.Nonce+1, true, time.Time{}
	s.probeAt = time.Now().Add(20 * time.Millisecond)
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
	crew.Go(func() { s.await(j, a, claims, t) })
}

// gap waits for a missing nonce, asking the sequencer ever more rarely whether it
// came through another gateway, and in the end gives up on all that follow it.
func (s *sender) gap(j *job, next uint64) {
	if s.gapSince.IsZero() || next != s.next {
		s.gapSince = time.Now()
	}
	waited := time.Since(s.gapSince)
	s.next, s.knowNext = next, true
	s.probeAt = time.Now().Add(min(10*time.Millisecond+waited/2, time.Second))
	if waited < gapPatience || waited < longGapPatience && s.stats.troubled() {
		return
	}
	s.mu.Lock()
	var stranded []*job
	if first := s.jobs[0]; !first.placed {
		stranded = slices.DeleteFunc(slices.Clone(s.jobs), func(k *job) bool {
			return k.placed || k.saved.Load() || k != j && time.Since(k.timeline.Arrived) < gapPatience
		})
	}
	s.mu.Unlock()
	for _, k := range stranded {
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
	s.metrics.finished(j)
	s.stats.finished(j)
	s.mu.Lock()
	if i := slices.Index(s.jobs, j); i == 0 {
		s.jobs[0], s.jobs = nil, s.jobs[1:]
	} else {
		s.jobs = slices.Delete(s.jobs, i, i+1)
	}
	s.byHash.Delete(j.tx.Hash)
	s.mu.Unlock()
	s.Pipeline.jobs.Add(-1)
	s.jobBytes.Add(-int64(len(j.tx.Raw)))
	close(j.done)
	s.nudge()
}
