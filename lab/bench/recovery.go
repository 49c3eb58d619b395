package bench

import (
	"fmt"
	"math"
	"time"
)

// HoldLimit is the longest p99 of a load that holds.
const HoldLimit = 100 * time.Millisecond

// never stands for a time that did not come.
const never = time.Duration(math.MaxInt64)

// Recovery is how the network came back once a fault or an overload had ended. Its times count from that end.
type Recovery struct {
	// Backlog is how long it took until every transaction from before the end was confirmed, and no more
	// were in flight than arrive within HoldLimit. The second condition is for those that queued behind the first.
	Backlog Millis `json:"backlogMs"`
	// OutlastedLoad means that the backlog was still there when the load stopped.
	OutlastedLoad bool `json:"outlastedLoad,omitempty"`
	// DrainRate counts the receipts a second until that few were in flight. It is zero if no more were at the end.
	DrainRate float64 `json:"drainRate"`
	// HoldsAgain is the start of the first second whose p99 is within HoldLimit, as is that of all the seconds from it on together.
	HoldsAgain Millis `json:"holdsAgainMs"`
	// WorstSince is the p99 of the worst of those seconds.
	WorstSince Millis `json:"worstSinceMs"`
}

func (r Recovery) String() string {
	text := fmt.Sprintf("backlog gone in %v ms", r.Backlog)
	switch {
	case r.Backlog.infinite():
		text = "backlog never gone"
	case r.OutlastedLoad:
		text += ", but only after the load had stopped"
	}
	if r.DrainRate > 0 {
		text += fmt.Sprintf("; %.0f tx/s while it drained", r.DrainRate)
	}
	if r.HoldsAgain.infinite() {
		return text + "; p99 never holds again"
	}
	return fmt.Sprintf("%s; p99 holds again after %.1f s, and is %v ms in the worst second from then on", text, r.HoldsAgain/1000, r.WorstSince)
}

// recovery judges the time from the end of a disturbance until the next one, if any. It needs the timeline.
func (r *Report) recovery(records []record, end, until time.Duration) (rec Recovery) {
	drained, receipts := drain(records, end, int(r.Load.RateAt(end)*HoldLimit.Seconds()))
	if receipts > 0 {
		rec.DrainRate = float64(receipts) / (drained - end).Seconds()
	}
	gone := drained
	for i := range records {
		if tx := &records[i]; !tx.attack && tx.at < end {
			gone = max(gone, tx.confirmedAt())
		}
	}
	rec.Backlog, rec.OutlastedLoad = since(end, gone), gone > r.Load.Length()
	holds, worst := r.holdsFrom(records, end, until)
	rec.HoldsAgain, rec.WorstSince = since(end, holds), worst
	return rec
}

func since(start, moment time.Duration) Millis {
	if moment == never {
		return Millis(math.Inf(1))
	}
	return millis(moment - start)
}

// drain finds the first moment, from a start on, at which at most a few transactions were in flight, and counts
// the receipts until then. If there were always more, the last receipt ends it.
func drain(records []record, start time.Duration, few int) (end time.Duration, receipts int) {
	const step = 10 * time.Millisecond
	type change struct{ due, confirmed int }
	changes := []change{{}} // the first is all up to the start, and each other is for one step
	at := func(moment time.Duration) *change {
		n := int((max(moment-start, 0) + step - 1) / step)
		for len(changes) <= n {
			changes = append(changes, change{})
		}
		return &changes[n]
	}
	for i := range records {
		if tx := &records[i]; !tx.attack {
			at(tx.at).due++
			if tx.confirmed {
				at(tx.confirmedAt()).confirmed++
			}
		}
	}
	end = start
	flying := changes[0].due - changes[0].confirmed
	for n := 1; n < len(changes) && flying > few; n++ {
		flying += changes[n].due - changes[n].confirmed
		if changes[n].confirmed > 0 {
			end, receipts = start+time.Duration(n)*step, receipts+changes[n].confirmed
		}
	}
	return end, receipts
}

// holdsFrom returns the start of the second that Recovery.HoldsAgain describes, or never, and the worst p99 from then on.
func (r *Report) holdsFrom(records []record, start, until time.Duration) (from time.Duration, worstSince Millis) {
	late := make([]int, len(r.Timeline)) // by the second in which they were due
	for i := range records {
		if tx := &records[i]; !tx.attack && (tx.failed() || int64(tx.waitMicros) > HoldLimit.Microseconds()) {
			late[tx.at/time.Second]++
		}
	}
	var (
		dueSince, lateSince int
		worst               Millis
	)
	from = never
	for n := min(len(r.Timeline), int(until/time.Second)) - 1; time.Duration(n)*time.Second >= start; n-- {
		waits := r.Timeline[n].Waits
		dueSince, lateSince, worst = dueSince+waits.Count, lateSince+late[n], max(worst, waits.P99)
		if waits.Count > 0 && 100*late[n] <= waits.Count && 100*lateSince <= dueSince {
			from, worstSince = time.Duration(n)*time.Second, worst
		}
	}
	return from, worstSince
}

// A Phase is a stretch of a load at one rate.
type Phase struct {
	Offered  float64       `json:"offered"`
	Duration time.Duration `json:"durationNs"`
	// Carried counts the receipts a second that came during it, also for transactions that had been refused at first.
	Carried float64 `json:"carried"`
	Waits   Waits   `json:"waits"` // of the transactions that were due in it
}

func (p Phase) String() string {
	return fmt.Sprintf("%.0f tx/s offered for %v, %.0f carried; %v", p.Offered, p.Duration, p.Carried, p.Waits)
}

// measurePhases is for a load whose rate changes. It needs the timeline.
func (r *Report) measurePhases(records []record) {
	load := &r.Load
	if load.ThenFor == 0 {
		return
	}
	r.Phases = []Phase{phaseOf(records, load.Rate, 0, load.Duration), phaseOf(records, load.ThenRate, load.Duration, load.Length())}
	r.Recovery = new(r.recovery(records, load.Duration, never))
}

func phaseOf(records []record, offered float64, start, end time.Duration) Phase {
	var waits sample
	receipts := 0
	within := func(moment time.Duration) bool { return start <= moment && moment < end }
	for i := range records {
		tx := &records[i]
		if tx.attack {
			continue
		}
		if within(tx.at) {
			waits.add(tx.waitMicros, tx.failed())
		}
		if within(tx.confirmedAt()) {
			receipts++
		}
	}
	return Phase{Offered: offered, Duration: end - start, Carried: float64(receipts) / (end - start).Seconds(), Waits: waits.summary()}
}
