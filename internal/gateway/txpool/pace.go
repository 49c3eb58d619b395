package txpool

import (
	"cmp"
	"slices"
	"time"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/fair"
)

// The backlog's room is in bytes, but a few hundred dear jobs are a minute of work, and no gateway can tell beforehand how much
// of the lane or the hosts they will get. So it measures how many of a client's dear, late jobs end in a second, and
// keeps only as many as would end within drainWithin. It refuses the rest.
//
// A fault must not pass for an overload. So a second in which none has ended does not count, nothing is refused
// while some of the client's jobs wait for a group that is suspected, and a job that may have waited for one is never refused here (P5).
const (
	// drainWithin is well short of the 45 s that are promised, since clients send again what is refused.
	drainWithin = 20 * time.Second
	// leastKept are kept however slow they are. So few may be slow for reasons of their own, as when they keep missing their blocks.
	leastKept = 64
	paceEvery = time.Second
	// A pace is the average of so many seconds at least, and of about the last mostPaced.
	leastPaced, mostPaced = 3, 8
	// It is forgotten after paceLife without an end, and when fewer than leastQueue jobs wait: they may end slowly only because they come slowly.
	paceLife   = 5 * time.Second
	leastQueue = 10
)

var tooMuchWork = &protocol.Refusal{Message: "this client has more transactions waiting than can be run soon: try again later", Retry: true}

// A pace is how fast a client's dear, late jobs end.
type pace struct {
	fresh          int // have ended since it was last measured
	ended, seconds float64
	measuredAt     time.Duration
}

type paces struct {
	moving     []*client // those whose pace has fresh ends
	measuredAt time.Duration
}

func (j *job) isDear() bool { return j.isSlow() || j.nature.cost > fair.SlowRun }

// mayHaveMetOutage reports whether the job was late while another of its client's waited for a group.
// A client's dear jobs run one at a time, so most of a burst may not have run by the end of an outage.
func (j *job) mayHaveMetOutage() bool {
	return j.nature.inOutage || j.timeline.Arrived+backlogAge < j.client.parkedUntil
}

// noteLateEnd takes a job that has its outcome after more than backlogAge.
func (p *Pool) noteLateEnd(j *job) {
	if c := j.client; j.isDear() {
		if c.pace.fresh++; c.pace.fresh == 1 {
			p.paces.moving = append(p.paces.moving, c)
		}
	}
}

// measure takes a second in which some jobs have ended, and returns how many of those that wait are too many.
func (p *pace) measure(now time.Duration, waiting int) int {
	fresh := float64(p.fresh)
	if waiting < leastQueue {
		*p = pace{}
		return 0
	} else if now-p.measuredAt > paceLife {
		*p = pace{}
	} else if p.seconds >= mostPaced {
		p.ended, p.seconds = p.ended-p.ended/p.seconds, p.seconds-1
	}
	p.fresh, p.ended, p.seconds, p.measuredAt = 0, p.ended+fresh, p.seconds+1, now
	if p.seconds < leastPaced {
		return 0
	}
	return waiting - max(int(p.ended/p.seconds*drainWithin.Seconds()), leastKept)
}

// trimBacklogs refuses the dear jobs that would wait for longer than drainWithin.
func (p *Pool) trimBacklogs() {
	all, now := &p.paces, p.clock.Now()
	if now-all.measuredAt < paceEvery {
		return
	}
	moving := all.moving
	if all.moving, all.measuredAt = nil, now; moving == nil {
		return
	}
	waiting, meetsOutage := map[*client][]*job{}, map[*client]bool{}
	for _, j := range p.jobs {
		switch c := j.client; {
		case c.pace.fresh == 0 || j.sender == nil:
		case j.footprint.stranded > 0 || j.isStranded():
			meetsOutage[c] = p.fetcher.Suspects()
		case j.state != checking && j.isDear() && p.age(j) > backlogAge:
			waiting[c] = append(waiting[c], j)
		}
	}
	for _, c := range moving {
		if excess := c.pace.measure(now, len(waiting[c])); excess > 0 && !meetsOutage[c] {
			p.refuseLast(waiting[c], excess)
		}
	}
}

// refuseLast refuses up to n of the jobs: the furthest nonces first, and then the newest.
// It refuses no nonce before one that stays, which would be left with a gap.
func (p *Pool) refuseLast(jobs []*job, n int) {
	jobs = slices.DeleteFunc(jobs, func(j *job) bool {
		return j.exposure != unsent || p.reasonForWait(j) == "" || p.awaitsRival(j) || j.mayHaveMetOutage()
	})
	depth := func(j *job) uint64 { return j.tx.Nonce - j.sender.first().tx.Nonce }
	slices.SortFunc(jobs, func(a, b *job) int { return cmp.Or(cmp.Compare(depth(b), depth(a)), cmp.Compare(b.serial, a.serial)) })
	refused := map[*job]bool{}
	stays := func(j *job) bool { return !refused[j] }
	for _, j := range jobs {
		if len(refused) < n && !slices.ContainsFunc(j.sender.jobs.First(j.tx.Nonce+1), stays) {
			refused[j] = true
			p.refuse(j, tooMuchWork)
		}
	}
}
