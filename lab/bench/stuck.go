package bench

import (
	"context"
	"fmt"
	"time"

	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/lab/workload"
)

// The split judges a transaction by the call tree that it had in the end. But when a factory's next
// address is in a group that is down, whoever goes next touches that group, though only one of them
// ever will. So the replay also tries those that waited through a fault on the state of that time.
//
// A transaction is stuck if it would have touched the group both at the first look that found it next
// in its sender's line, and at the last look, just before the fault was mended. One that had a way
// through at either, or ran before the last, is not. Of the network this takes only the receipts.

const looksPerFault = 20

// A look is a moment during a fault, as the courier saw it.
type look struct {
	at       time.Duration
	position uint64 // the highest confirmed
	sent     int
	last     bool
}

// lookDuring takes an event's looks, and returns at its end.
func (c *courier) lookDuring(ctx context.Context, e Event) {
	for n := 1; n <= looksPerFault; n++ {
		if !wait.For(ctx, time.Until(c.start.Add(e.At+e.For*time.Duration(n)/looksPerFault))) {
			return
		}
		c.mu.Lock()
		c.looks = append(c.looks, look{time.Since(c.start), c.position, len(c.records), n == looksPerFault})
		c.mu.Unlock()
	}
}

// addLooksBefore tries the transactions that waited at each look whose state ends before a position.
func (r *replay) addLooksBefore(position uint64, records []record) {
	for ; r.looked < len(r.looks) && r.looks[r.looked].position < position; r.looked++ {
		l := r.looks[r.looked]
		waiting := func(i int) bool { return i >= 0 && records[i].confirmedAt() > l.at }
		for i := range l.sent {
			tx := &records[i]
			ran := tx.hasReceipt && tx.Position <= l.position
			if tx.attack || ran || !waiting(i) || waiting(int(tx.previous)) || tx.tried && !l.last {
				continue
			}
			d, first := r.peek(i), !tx.tried
			if d == nil {
				return
			}
			tx.tried = true
			r.pipeline.Add(verify.Step{Message: d.Message(), Block: r.block, Call: true, Done: func(result *verify.Result) {
				if first {
					r.split.classify(&tx.touchedAtFirst, result.Touched)
				}
				if l.last {
					r.split.classify(&tx.touchedAtLast, result.Touched)
				}
			}})
		}
	}
}

func (r *record) stuck() bool { return r.touchedAtFirst && r.touchedAtLast }

// spreadStuck marks the transactions that were due while their sender still waited for one that was stuck, or behind such a one.
func spreadStuck(records []record) {
	for i := range records {
		if r := &records[i]; r.previous >= 0 {
			before := &records[r.previous]
			r.behind = (before.stuck() || before.behind) && before.confirmedAt() > r.at
		}
	}
}

// free reports whether nothing tied a transaction to the split's group, in the end or during a fault.
func (r *record) free() bool { return !r.touching && !r.stuck() && !r.behind }

// behindNonce reports whether only its sender's earlier transactions tied a transaction to the split's group.
func (r *record) behindNonce() bool { return !r.stuck() && (r.inherited || !r.touching && r.behind) }

// Part accounts for the transactions of one part of a workload, or of all.
type Part struct {
	Touching int   `json:"touching"`
	Stuck    int   `json:"stuck"`  // of the others
	Behind   int   `json:"behind"` // of the others: later nonces of those
	Free     Waits `json:"free"`   // the rest of the others
}

func (p Part) String() string {
	return fmt.Sprintf("%d touching, %d stuck, %d behind those, %d free: %v", p.Touching, p.Stuck, p.Behind, p.Free.Count, p.Free)
}

// account sums up the records that are chosen.
func account(records []record, chosen func(*record) bool) (p Part) {
	var free sample
	for i := range records {
		switch tx := &records[i]; {
		case tx.attack || !chosen(tx):
		case tx.touching:
			p.Touching++
		case tx.stuck():
			p.Stuck++
		case tx.behind:
			p.Behind++
		default:
			free.add(tx.waitMicros, tx.failed())
		}
	}
	p.Free = free.summary()
	return p
}

func (s *Split) measureParts(records []record, name string) {
	s.Whole, s.Parts = account(records, func(*record) bool { return true }), map[string]Part{}
	for i, part := range workload.Parts(name) {
		s.Parts[part] = account(records, func(tx *record) bool { return int(tx.part) == i })
	}
}
