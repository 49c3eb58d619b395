package serial

import (
	"iter"
	"time"
)

// An errand is a run on another core. Of the lane it may use only the table, so it is suspended whenever it needs the loop.
type errand struct {
	suspend func(onLoop func(resume func())) bool
}

// onLoop has the loop call a function, and returns once that, or a later step, has called resume.
func (e *errand) onLoop(do func(resume func())) { e.suspend(do) }

// begin has another core call run, which returns the gas that it has used. The loop then calls done, with the time that the core has worked.
func (e *errand) begin(world World, run func() uint64, done func(worked time.Duration)) {
	var gas uint64
	var worked time.Duration
	next, _ := iter.Pull(func(suspend func(func(resume func())) bool) { // it is always resumed until it ends
		e.suspend = suspend
		gas = run()
	})
	var resume func()
	resume = func() {
		var onLoop func(resume func())
		world.Aside(func() uint64 {
			onLoop, _ = next()
			return gas
		}, func(took time.Duration) {
			if worked += took; onLoop != nil {
				onLoop(resume)
			} else {
				done(worked)
			}
		})
	}
	resume()
}
