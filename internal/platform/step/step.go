// Package step has what protocol logic needs in place of goroutines and real timers.
//
// Such logic is a step function. Its driver advances a Clock, makes calls, and then has it flush what has gathered.
// Package loop is that driver in production, and the simulation has its own.
package step

import (
	"container/heap"
	"time"
)

// Never is later than any time.
const Never = time.Duration(1<<63 - 1)

// A Clock is the time of the step functions that share a goroutine. Its zero value is at time zero.
type Clock struct {
	now    time.Duration
	timers timers
}

// Now returns the time of the present step.
func (c *Clock) Now() time.Duration { return c.now }

// After has a function called by a later Advance. It can't be cancelled, so it must check whether it is still wanted.
func (c *Clock) After(d time.Duration, fire func()) {
	c.timers = append(c.timers, timer{c.now + max(d, time.Microsecond), fire})
	heap.Fix(&c.timers, len(c.timers)-1)
}

// Advance moves the clock forward, and fires the timers that are due.
func (c *Clock) Advance(now time.Duration) {
	c.now = max(c.now, now)
	for c.Next() <= c.now {
		fire := c.timers[0].fire
		heap.Pop(&c.timers)
		fire()
	}
}

// Next returns when the first timer is due.
func (c *Clock) Next() time.Duration {
	if len(c.timers) == 0 {
		return Never
	}
	return c.timers[0].at
}

type timer struct {
	at   time.Duration
	fire func()
}

type timers []timer

func (t timers) Len() int           { return len(t) }
func (t timers) Less(i, j int) bool { return t[i].at < t[j].at }
func (t timers) Swap(i, j int)      { t[i], t[j] = t[j], t[i] }
func (t *timers) Push(x any)        { *t = append(*t, x.(timer)) }

func (t *timers) Pop() any {
	last := len(*t) - 1
	(*t)[last], *t = timer{}, (*t)[:last]
	return nil
}
