package submit

import (
	"cmp"
	"context"
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/dryrun"
)

const (
	// Each scoutEvery, one transaction from each of scoutsAtOnce crowds is predicted again.
	scoutEvery   = 50 * time.Millisecond
	scoutsAtOnce = 4
	maxCrowds    = 1024
	// A crowd that was let go rests this long for each member, since most may come straight back.
	restPerMember = 500 * time.Microsecond
)

// A crowd is the senders that wait for a group for what looks like one reason.
//
// State leads a call into a group, and other transactions may change that state while the group is
// down: a dispatcher moves on, an order is cancelled. Predicting all who wait again and again would
// cost too much. So each crowd sends out a scout, and if that finds a way, they all try again.
type crowd struct {
	members map[*sender]*evm.Tx
	scouted time.Time // in the future while it rests
}

// A reason is a function, and the address in the absent group to which it leads. The zero
// reason is for calls straight into the group, which nothing can redirect, and for any overflow.
type reason struct {
	to, lacks common.Address
	selector  [4]byte
}

func reasonFor(tx *evm.Tx, lacks common.Address) (r reason) {
	if tx.To != nil && *tx.To != lacks {
		r.to, r.lacks = *tx.To, lacks
		copy(r.selector[:], tx.Data)
	}
	return r
}

// join is called with the lock of the absences held.
func (a *absence) join(r reason, s *sender, tx *evm.Tx) {
	if a.crowds[r] == nil && len(a.crowds) >= maxCrowds {
		r = reason{}
	}
	if a.crowds[r] == nil {
		a.crowds[r] = &crowd{members: map[*sender]*evm.Tx{}, scouted: time.Now()}
	}
	a.crowds[r].members[s] = tx
}

func (a *absence) size() (n int) {
	for _, c := range a.crowds {
		n += len(c.members)
	}
	return n
}

// scouts chooses a member at random from each of the crowds that are most overdue. Large ones are due sooner.
func (a *absences) scouts(of *absence) map[*crowd]*evm.Tx {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(of.crowds, func(_ reason, c *crowd) bool { return len(c.members) == 0 && c.scouted.Before(now) })
	overdue := func(c *crowd) time.Duration {
		return now.Sub(c.scouted) * time.Duration(bits.Len(uint(len(c.members))))
	}
	scouts := map[*crowd]*evm.Tx{}
	for _, c := range slices.SortedFunc(maps.Values(of.crowds), func(c, d *crowd) int { return cmp.Compare(overdue(d), overdue(c)) }) {
		if len(scouts) == scoutsAtOnce || overdue(c) <= 0 {
			break
		}
		for _, tx := range c.members {
			scouts[c], c.scouted = tx, now
			break
		}
	}
	return scouts
}

// letGo has all of a crowd predicted again.
func (a *absences) letGo(c *crowd) {
	a.mu.Lock()
	members := c.members
	c.members, c.scouted = map[*sender]*evm.Tx{}, time.Now().Add(time.Duration(len(members))*restPerMember)
	a.mu.Unlock()
	for s := range members {
		s.mu.Lock()
		s.letGo = true
		s.wakeLocked()
		s.mu.Unlock()
	}
}

// due places a late sender in the backlog. The lock is held.
func (s *sender) due(first *job) time.Time {
	letGo := s.letGo
	// It takes a moment to notice a group's return. Who came meanwhile must not pay for the whole absence.
	if s.letGo = false; letGo && time.Since(first.timeline.Arrived) < 2*lateAfter {
		return time.Time{}
	}
	// A long queue is mostly taken one job after another, so it has to start early to end with the rest.
	due := first.timeline.Arrived.Add(-time.Duration(len(s.jobs)) * headStart)
	if s.outage { // that may take minutes to work off, and whoever has only stumbled must not wait for it
		due = due.Add(24 * time.Hour)
	}
	return due
}

// scout looks for ways around an absent group until that is back.
func (p *Pipeline) scout(of *absence, back <-chan struct{}) {
	for {
		select {
		case <-back:
			return
		case <-p.ctx.Done():
			return
		case <-time.After(scoutEvery):
		}
		ctx, cancel := context.WithTimeout(p.ctx, longestTurn)
		for c, tx := range p.absences.scouts(of) {
			way := &dryrun.Prediction{Message: &tx.Message, Envs: p.log.envs(false)}
			err := p.runner.Recent(nil).Predict(ctx, []*dryrun.Prediction{way}, runBudget)
			if err == nil && (way.Blocked == nil || way.Blocked.Group != of.group) {
				p.absences.letGo(c)
			}
			time.Sleep(heavyRest * way.Cost)
		}
		cancel()
	}
}
