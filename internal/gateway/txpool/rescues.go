package txpool

import (
	"slices"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/fair"
	"weft.dev/weft/internal/platform/step"
)

// leastRescues may always be open at once.
const leastRescues = 16

// rescues are attempts whose finishers seem to have dropped them, and that the pool's finisher takes over.
//
// It asks hosts about those that are heavy or settled, and thousands of such questions at once would starve them.
// So the oldest are taken first, since the others depend on those, and more only as they end.
type rescues struct {
	// A heavy entry that touches a suspected group may have to be recomputed, which is slow. No other entry is to wait for that (P5).
	usual, stranded rescueLine
}

type rescueLine struct {
	waiting fair.Queue[rescue]        // by position
	asked   step.FIFO[awaitedOutcome] // oldest first; some have been answered
	open    int                       // the jobs whose rescuedIn it is
	more    int                       // may be open beyond leastRescues. Each answer adds one, and a late answer ends them all
}

type rescue struct {
	job   *job // ordered, which only its outcome ends
	place *entry.Place
}

func (l *rescueLine) add(r rescue) {
	l.waiting.Push(&fair.Item[rescue]{Value: r}, 0, 0, int64(r.place.Position), 0)
}

func (p *Pool) startRescues(now time.Duration) {
	usual, stranded := &p.rescues.usual, &p.rescues.stranded
	for _, l := range [...]*rescueLine{usual, stranded} {
		p.expireRescues(l, now)
		for l.waiting.Len() > 0 && l.open < leastRescues+l.more {
			next := l.waiting.Pop()
			if l == usual && p.touchesSuspected(next) {
				stranded.add(next)
				continue
			}
			next.job.rescuedIn, l.open = l, l.open+1
			l.asked.Push(awaitedOutcome{next.job.ref(), now})
			p.finisher.TakeOver(next.job.tx, next.place, next.job)
		}
		if l.open == 0 {
			l.more = 0
		}
	}
}

// touchesSuspected does not count the sender's group unless that leads, since it takes part even in an entry that does not touch it.
func (p *Pool) touchesSuspected(r rescue) bool {
	ofSender, isAbsent := p.fetcher.Absent(r.job.tx.From)
	return slices.ContainsFunc(r.place.Groups, func(g entry.Group) bool {
		return p.fetcher.IsSuspected(g) && (!isAbsent || g != ofSender || g == r.place.Groups[0])
	})
}

// expireRescues stops counting a question after backlogAge, so that a few slow entries hold up no others for long.
func (p *Pool) expireRescues(l *rescueLine, now time.Duration) {
	for l.asked.Len() > 0 && (l.asked.Peek().job() == nil || now-l.asked.Peek().since >= backlogAge) {
		j := l.asked.Pop().job()
		if j == nil {
			continue
		}
		if j.rescuedIn, l.open, l.more = nil, l.open-1, 0; j.tx.To != nil {
			p.fetcher.CheckOn(*j.tx.To) // a gateway without new work would never notice that the group is down
		}
	}
}

// endRescue takes the outcome, if the job has asked for one.
func (j *job) endRescue() {
	if l := j.rescuedIn; l != nil {
		j.rescuedIn, l.open, l.more = nil, l.open-1, l.more+1
	}
}
