package txpool

import (
	"slices"
	"time"

	"weft.dev/weft/internal/attempt/fetch"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/fair"
	"weft.dev/weft/internal/platform/step"
)

const (
	// State may have led a job into a group that is down, and that may change. So all who wait for one are run again
	// now and then: after retryEach for each that waits for any group, so that it takes a small and fixed share of a core.
	retryEach = time.Millisecond
	// releaseAtOnce bounds the time for which a group's return holds up the pool.
	releaseAtOnce = 256
)

// parked holds the jobs that wait for groups. They have no position, so no entry can depend on them.
type parked struct {
	groups   []*absentGroup
	released []*absentGroup
}

type absentGroup struct {
	id      entry.Group
	queue   *fair.Queue[*job]
	since   time.Duration
	isRetry bool // its jobs were released although it has not returned
}

// A rollCall asks every group for a witness. A gateway otherwise hears only from the groups that its own jobs need,
// but a nonce that it lacks may wait for any of them at another gateway.
type rollCall struct {
	isOpen  bool
	beganAt time.Duration // the last that has ended
}

const rollCallEvery = time.Second

// allGroupsAnswer reports whether a recent roll call has ended, and no group is suspected. It begins the next one if that is due.
func (p *Pool) allGroupsAnswer() bool {
	c, now := &p.rollCall, p.clock.Now()
	if !c.isOpen && now-c.beganAt >= rollCallEvery {
		var fetches []*fetch.Fetch
		for _, address := range p.world.Samples() {
			if f := p.fetcher.CheckOn(address); f != nil {
				fetches = append(fetches, f)
			}
		}
		if c.isOpen = fetches != nil; c.isOpen {
			p.fetcher.Await(fetches, func() { c.isOpen, c.beganAt = false, now })
		}
	}
	return now-c.beganAt < 2*rollCallEvery && !p.fetcher.Suspects()
}

// isAnyGroupDown reports whether one is suspected, and has a roll call look for more.
func (p *Pool) isAnyGroupDown() bool { return !p.allGroupsAnswer() && p.fetcher.Suspects() }

// Jobs that have waited long come back all at once. So they are a flow of their own, for cores and for credit, and new jobs
// do not queue behind them. There is one for each group, and one for nonces. Other flows have odd numbers.
const lateNonceFlow = 2

// After an outage, a late flow gets one part of its client's time for each lateShare that another flow can use. A load that the
// network was carrying may need more than an equal share. So the backlog drains on what that load leaves.
const lateShare = 8

func lateFlowOf(id entry.Group) uint64 { return lateNonceFlow + 2*(uint64(id)+1) }

// parkIfSure deals with a job whose run leads into a group that is down. A parked job is not looked at for seconds. So it is parked
// only if that run was on the state that it would really find: after its sender's earlier nonces and, the first time, after the writes under way.
func (p *Pool) parkIfSure(j *job, f *findings) {
	s, isNew := &j.search, j.nature.lateFlow != lateFlowOf(f.group)
	switch {
	case j.tx.Nonce > 0 && !j.sender.known:
		p.probe(j.sender)
		p.awaitProbe(j)
	case !j.sender.isNext(j):
		p.awaitNonce(j)
	case isNew && f.written != 0 && !s.listened:
		p.awaitWrite(j, f)
	case isNew && f.overtaken && s.overtaken == 0:
		s.overtaken++
		p.awaitCore(j)
	default:
		p.awaitGroup(j, f.group)
	}
}

func (p *Pool) awaitGroup(j *job, id entry.Group) {
	i := slices.IndexFunc(p.parked.groups, func(g *absentGroup) bool { return g.id == id })
	if i < 0 {
		i, p.parked.groups = len(p.parked.groups), append(p.parked.groups, &absentGroup{id: id, queue: new(fair.Queue[*job]), since: p.clock.Now()})
	}
	j.nature.group, j.nature.needsGroup, j.nature.lateFlow = id, true, lateFlowOf(id)
	j.rank = max(j.rank, j.timeline.Arrived) // a copy with the rank of its original would later race that to the lane
	p.enqueue(j, awaitingGroup, p.parked.groups[i].queue, 0)
	p.watchSender(j.sender)
	p.bidSoon(j)
	p.trimRivals(j.sender, j.tx.Nonce)
}

// unpark lets all who wait for a group try again.
func (p *Pool) unpark(id entry.Group) {
	if i := slices.IndexFunc(p.parked.groups, func(g *absentGroup) bool { return g.id == id }); i >= 0 {
		g := p.parked.groups[i]
		p.parked.released = append(p.parked.released, g)
		p.parked.groups = slices.Delete(p.parked.groups, i, i+1)
		p.room.outageAt = p.clock.Now()
	}
}

func (p *Pool) retryParked() {
	for _, g := range slices.Clone(p.parked.groups) {
		if p.clock.Now()-g.since >= min(max(time.Duration(p.inState[awaitingGroup])*retryEach, 2*tickEvery), longestWait) {
			g.isRetry = true
			p.unpark(g.id)
		}
	}
}

// releaseParked wakes some of those who may try again, and returns when it has more to do. Their windows keep them from swamping anything.
func (p *Pool) releaseParked() time.Duration {
	for n := 0; len(p.parked.released) > 0; p.parked.released = p.parked.released[1:] {
		for g := p.parked.released[0]; g.queue.Len() > 0; n++ {
			if n == releaseAtOnce {
				return p.clock.Now()
			}
			j := dequeue(g.queue)
			j.nature.needsGroup = !g.isRetry
			p.wake(j)
		}
	}
	return step.Never
}
