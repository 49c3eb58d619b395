package bench

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// Effect is what an event did, from its start until the next one's or the end. Without a split, all are others.
type Effect struct {
	Name string `json:"name"`
	// The others' p99 in their worst second: while the event lasted, and afterwards.
	WorstDuring Millis `json:"worstDuringMs"`
	WorstAfter  Millis `json:"worstAfterMs"`
	// The same of the free ones among them. They are zero without a split.
	FreeDuring Millis `json:"freeDuringMs"`
	FreeAfter  Millis `json:"freeAfterMs"`
	// Of the transactions due then, those that were refused or never answered.
	OthersFailed   int `json:"othersFailed"`
	TouchingFailed int `json:"touchingFailed"`
	// Named counts the transactions that were told to try again because of the split's group.
	Named int `json:"named"`
	Recovery
	LongestGap Millis `json:"longestGapMs"` // between two receipts
	// TouchingRate counts touching receipts a second while the event lasted, an attack's too.
	TouchingRate float64 `json:"touchingRate"`
}

func (e Effect) String() string {
	return fmt.Sprintf("%s: others' worst p99 %v ms, %v afterwards; of the free ones %v and %v; failed %d others, %d touching, %d told of the group; longest gap %v ms; touching %.0f tx/s",
		e.Name, e.WorstDuring, e.WorstAfter, e.FreeDuring, e.FreeAfter, e.OthersFailed, e.TouchingFailed, e.Named, e.LongestGap, e.TouchingRate)
}

// measureEvents needs the timeline.
func (r *Report) measureEvents(records []record, events []Event) {
	for i, event := range events {
		until := never
		if i+1 < len(events) {
			until = events[i+1].At
		}
		if event.Outside {
			event = asSeen(event, records)
		}
		r.Events = append(r.Events, r.effectOf(event, until, records))
	}
}

// leastOutage is the shortest gap between touching receipts that is taken for a fault.
const leastOutage = time.Second

// asSeen times a fault from outside by the longest stretch in which a touching transaction waited, and none got its
// receipt. If there was no such outage, the event keeps the times that it was given.
func asSeen(event Event, records []record) Event {
	var answered []*record
	for i := range records {
		if tx := &records[i]; tx.touching && tx.confirmed {
			answered = append(answered, tx)
		}
	}
	slices.SortFunc(answered, func(a, b *record) int { return cmp.Compare(a.confirmedAt(), b.confirmedAt()) })
	var start, longest time.Duration
	firstDue := never // of those that were answered after the gap
	for i := len(answered) - 1; i > 0; i-- {
		firstDue = min(firstDue, answered[i].at)
		from := max(firstDue, answered[i-1].confirmedAt())
		if gap := answered[i].confirmedAt() - from; gap > longest {
			start, longest = from, gap
		}
	}
	if longest >= leastOutage {
		event.At, event.For = start, longest
		event.Name += fmt.Sprintf(", seen from %.1f s to %.1f s", start.Seconds(), (start + longest).Seconds())
	}
	return event
}

func (r *Report) effectOf(event Event, until time.Duration, records []record) Effect {
	e, end := Effect{Name: event.Name}, event.At+event.For
	e.Recovery = r.recovery(records, end, until)
	for n := event.At / time.Second; int(n) < len(r.Timeline) && n < until/time.Second; n++ {
		waits, worst, free := r.Timeline[n].Waits, &e.WorstDuring, &e.FreeDuring
		if r.Split != nil {
			waits = r.Timeline[n].Others
		}
		if n*time.Second >= end {
			worst, free = &e.WorstAfter, &e.FreeAfter
		}
		*worst, *free = max(*worst, waits.P99), max(*free, r.Timeline[n].Free.P99)
	}

	arrivals := []time.Duration{event.At}
	for i := range records {
		tx := &records[i]
		at := tx.confirmedAt()
		if tx.touching && at >= event.At && at < end {
			e.TouchingRate += 1 / event.For.Seconds()
		}
		if tx.attack {
			continue
		}
		if tx.confirmed && at >= event.At && at < until {
			arrivals = append(arrivals, at)
		}
		if tx.at < event.At || tx.at >= until || !tx.failed() {
			continue
		}
		if tx.touching {
			e.TouchingFailed++
		} else {
			e.OthersFailed++
		}
		if r.Split != nil && int(tx.blamed) == r.Split.Group+1 {
			e.Named++
		}
	}
	slices.Sort(arrivals)
	for i := 1; i < len(arrivals); i++ {
		e.LongestGap = max(e.LongestGap, millis(arrivals[i]-arrivals[i-1]))
	}
	return e
}
