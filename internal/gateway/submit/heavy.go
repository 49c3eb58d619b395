package submit

import (
	"hash/maphash"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/evm"
)

const heavyCall = 2 * time.Millisecond

// heavyCalls keeps predictions of functions that have lately been slow to some of the cores. Turns do not:
// they end after a while, and a flood of such calls would soon have thousands share the cores, and none finish.
type heavyCalls struct {
	seed    maphash.Seed
	known   [1 << 12]atomic.Uint64 // digests of functions; one may displace another
	cores   chan struct{}
	waiting atomic.Int64
	cost    atomic.Int64 // of the latest
	trials  trials
}

func newHeavyCalls() *heavyCalls {
	return &heavyCalls{seed: maphash.MakeSeed(), cores: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))}
}

func (h *heavyCalls) cell(call *evm.Message) (*atomic.Uint64, uint64) {
	var function reason
	if call.To != nil {
		function.to = *call.To
		copy(function.selector[:], call.Data)
	}
	digest := maphash.Comparable(h.seed, function)
	return &h.known[digest%uint64(len(h.known))], digest
}

func (h *heavyCalls) note(call *evm.Message, cost time.Duration) {
	cell, digest := h.cell(call)
	if cost > heavyCall {
		cell.Store(digest)
		h.cost.Store(int64(cost))
	} else if cell.Load() == digest {
		cell.Store(0)
	}
	if call.Gas >= trialGas {
		h.trials.note(digest)
	}
}

func (h *heavyCalls) include(call *evm.Message) bool {
	cell, digest := h.cell(call)
	return cell.Load() == digest
}

// attemptHeavy is attempt for a run that begins with a heavy call. It waits for a core, and without its turn.
func (s *sender) attemptHeavy(run []*job) {
	h := s.heavy
	if time.Duration(h.waiting.Load()*h.cost.Load()) >= longLineWork*time.Duration(cap(h.cores)) && s.halfFull() && !run[0].saved.Load() {
		s.finish(run[0], Result{}, errOverloaded)
		return
	}
	s.turn.end()
	h.waiting.Add(1)
	got := s.awaitCore(run[0])
	if s.turn.behind = h.waiting.Add(-1) > censusSize; !got {
		return
	}
	leave := sync.OnceFunc(func() { <-h.cores })
	defer leave()
	defer time.AfterFunc(longestTurn, leave).Stop() // it may be waiting for a node that is stuck
	if !s.divert(run[0]) {
		s.attempt(run)
	}
}

// awaitCore parks a job until it has a core, and reports false if another is to go first.
func (s *sender) awaitCore(j *job) (got bool) {
	parked, displaced := s.park(j), make(chan struct{})
	s.mu.Lock()
	s.interrupt = func() {
		if !parked.ended && !parked.lasts(s.jobs[s.firstUnplaced()], false) {
			close(displaced)
		}
	}
	s.interrupt()
	s.mu.Unlock()
	select {
	case s.heavy.cores <- struct{}{}:
		got = true
	case <-displaced:
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if got && parked.ended {
		<-s.heavy.cores
	}
	got, s.interrupt, parked.ended = !parked.ended, nil, true
	return got
}
