package division

import (
	"maps"
	"time"
)

const (
	// Two families are tied once they have had leastChanges, and one for every changeShare calls of the rarer. Changes fade as calls do.
	leastChanges, changeShare = 8, 32
	// A tie lasts for tiePlans after that. Senders overlap less once they no longer wait, and that must not part their families again.
	tiePlans = 120
	// Ties are undone for trialPlans at least, and for tiePlans at most.
	trialPlans = 8
)

// ties keep families in one seat for the sake of senders who use both in quick succession.
//
// A seat must hear from the log that a sender's nonce before is placed, unless it has placed that itself. So a sender that keeps changing
// seats gets only a nonce or two through in each round trip. If it sends more, its backlog never ends, however idle the lanes are.
//
// Unlike a link, a tie spares no void. So all are undone when a seat is strained, for as long as the lanes carry more without them.
type ties struct {
	// changes counts the calls that came behind an unplaced nonce, and whose sender's last call was of the other family.
	changes map[link]float64
	tiedAt  map[link]uint32 // the last plan in which they had enough of those

	undoneAt  uint32  // the plan, or 0 while they hold
	ceiling   float64 // the rate that was carried then
	keptUntil uint32  // they are not undone before this plan
	retied    uint32  // times that the lanes carried less without them

	rate  float64 // of load, as a share of one core's time
	load  float64 // since the last plan
	since time.Duration
}

// note takes a call.
func (t *ties) note(f *family, sender *recent, load float64, isEarly bool) {
	if isEarly && sender.lastOfAny != 0 && sender.lastOfAny != f.number+1 {
		t.changes[linkOf(f.number, sender.lastOfAny-1)]++
	}
	sender.lastOfAny, t.load = f.number+1, t.load+load
}

// review begins a plan. It reports whether it has undone the ties.
func (t *ties) review(all *families, isStrained bool, now time.Duration) (areUndone bool) {
	t.rate = (t.rate + t.load/float64((now-t.since).Microseconds())) / 2
	t.load, t.since = 0, now
	t.renew(all)
	switch undoneFor := all.plans - t.undoneAt; {
	case t.undoneAt == 0 && isStrained && len(t.tiedAt) > 0 && all.plans >= t.keptUntil:
		t.undoneAt, t.ceiling = all.plans, t.rate
		return true
	case t.undoneAt == 0 || undoneFor < trialPlans:
	case t.rate < t.ceiling*(leastGain-1)/leastGain:
		t.undoneAt, t.keptUntil, t.retied = 0, all.plans+trialPlans<<min(t.retied, mostDoublings), t.retied+1
	case undoneFor >= tiePlans:
		t.undoneAt, t.retied = 0, 0
	}
	return false
}

func (t *ties) renew(all *families) {
	isGone := func(l link) bool { return all.byNumber[l[0]] == nil || all.byNumber[l[1]] == nil }
	for l, changes := range t.changes {
		if t.changes[l] *= fading; changes < forgotten || isGone(l) {
			delete(t.changes, l)
		} else if rarer := min(all.byNumber[l[0]].allCalls(), all.byNumber[l[1]].allCalls()); changes >= max(leastChanges, rarer/changeShare) {
			t.tiedAt[l] = all.plans
		}
	}
	maps.DeleteFunc(t.tiedAt, func(l link, at uint32) bool { return all.plans-at > tiePlans || isGone(l) })
}

// links returns the ties that hold, in any order.
func (t *ties) links() (links []link) {
	for l := range t.tiedAt {
		if t.undoneAt == 0 {
			links = append(links, l)
		}
	}
	return links
}
