package fair

import "time"

// A Debt is a leaky bucket for work that is paid for afterwards, in time: it is paid off as the clock advances.
// Its owner lets more work begin while no more than a burst is owed. The zero value owes nothing.
//
// Unlike a rate.Limiter, it need not know a cost in advance, and takes one of any size.
type Debt struct{ paidAt time.Duration }

// Owed returns how long the debt will take to pay off.
func (d *Debt) Owed(now time.Duration) time.Duration { return max(d.paidAt-now, 0) }

// Add adds the cost of some work.
func (d *Debt) Add(now, cost time.Duration) { d.paidAt = now + d.Owed(now) + cost }
