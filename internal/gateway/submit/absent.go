package submit

import (
	"maps"
	"slices"
	"sync"
	"time"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A group that has been silent for less than a hiccup may only be busy, and is no reason to turn anybody away.
const hiccup = time.Second

// absences lists the senders that wait for each group that is down.
type absences struct {
	mu      sync.Mutex
	waiting map[<-chan struct{}]*absence // by the channel that closes when it is over
}

type absence struct {
	group  entry.Group
	crowds map[reason]*crowd
}

// add has the sender woken when back closes, or when its transaction may have a way around the group.
func (a *absences) add(g entry.Group, back <-chan struct{}, s *sender, tx *evm.Tx, why reason) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.waiting[back] == nil {
		absent := &absence{group: g, crowds: map[reason]*crowd{}}
		a.waiting[back] = absent
		go s.scout(absent, back)
		go func() {
			select {
			case <-back:
			case <-s.ctx.Done():
			}
			s.stats.trouble()
			for _, c := range a.take(back) {
				a.letGo(c)
			}
		}()
	}
	a.waiting[back].join(why, s, tx)
}

func (a *absences) remove(back <-chan struct{}, s *sender, why reason) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, r := range []reason{why, {}} { // it may have been overflow
		if absent := a.waiting[back]; absent != nil && absent.crowds[r] != nil {
			delete(absent.crowds[r].members, s)
		}
	}
}

func (a *absences) take(back <-chan struct{}) []*crowd {
	a.mu.Lock()
	defer a.mu.Unlock()
	defer delete(a.waiting, back)
	return slices.Collect(maps.Values(a.waiting[back].crowds))
}

func (a *absences) counts() (counts []protocol.GroupCount) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, waiting := range a.waiting {
		counts = append(counts, protocol.GroupCount{Group: waiting.group, Count: waiting.size()})
	}
	return counts
}

// waitFor holds the sender's job back until a group has returned, or its crowd is let go.
func (s *sender) waitFor(j *job, g entry.Group, why reason) {
	j.stepAside()
	back := s.hosts.Down(g)
	switch crowded := s.halfFull() && !j.saved.Load(); {
	case back == nil || s.goHome(j) || s.turnsOutUsed(j):
	case crowded && s.hosts.DownFor(g) < s.hiccup:
		s.rest(hiccup / 4)
	case crowded:
		s.finish(j, Result{}, tooManyWaitFor(g))
	default:
		s.mu.Lock()
		s.absent, s.letGo = &g, false
		s.mu.Unlock()
		s.late, s.outage, s.runLength = true, true, 2
		s.absences.add(g, back, s, j.tx, why)
		parked := s.park(j)
		s.hold = func(first *job) bool {
			if !parked.lasts(first, closed(back) || s.letGo) {
				s.absences.remove(back, s, why)
			}
			return !parked.ended
		}
	}
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// turnsOutUsed deals with a job whose nonce the log already has. Such a duplicate needs
// no group, wherever a dry run on today's state leads, and must not hold up later nonces.
func (s *sender) turnsOutUsed(j *job) bool {
	s.mu.Lock()
	overtaken := j.overtaken
	j.overtaken = false
	s.mu.Unlock()
	if j.saved.Load() || !overtaken && s.knowNext && j.tx.Nonce >= s.next {
		return false
	}
	free, _ := s.freeNonce.await(s.address)
	if free <= j.tx.Nonce {
		return false
	}
	s.knowNext = false
	s.markPlaced(j)
	go s.findOriginal(j, free)
	return true
}
