package sim

import (
	"time"

	"weft.dev/weft/internal/platform/step"
)

// What a loop's work costs, besides gas.
const (
	stepTime  = 2 * time.Microsecond
	eventTime = 3 * time.Microsecond // for each event, and for each transaction that an event carries
	runTime   = 10 * time.Microsecond
)

// A loop drives a step function, as package loop does in production. It has one core: a step takes time, what
// it sends leaves only when it is over, and events wait meanwhile. So work that grows with a backlog slows its draining.
type loop struct {
	node  *node
	clock step.Clock // begins at the node's boot
	flush func() time.Duration

	booted  time.Duration
	events  []func()
	outputs []func()      // of the step under way
	worked  time.Duration // in all its steps
	freeAt  time.Duration // when the last step ends
	stepAt  time.Duration // of the next step that is planned, or 0
}

func newLoop(n *node, flush func() time.Duration) *loop {
	l := &loop{node: n, flush: flush, booted: n.w.now}
	l.stepWithin(0)
	return l
}

// post has an event run in a later step.
func (l *loop) post(event func()) {
	l.events = append(l.events, event)
	l.stepWithin(l.node.w.between(0, ms/10))
}

// later has something done when the step under way is over.
func (l *loop) later(output func()) { l.outputs = append(l.outputs, output) }

// charge makes the step under way take longer.
func (l *loop) charge(d time.Duration) { l.worked += d }

func (l *loop) stepWithin(d time.Duration) {
	now := l.node.w.now
	at := max(now+d, now+time.Microsecond, l.freeAt)
	if l.stepAt != 0 && l.stepAt <= at {
		return
	}
	l.stepAt = at
	l.node.after(at-now, func() {
		if l.stepAt == at {
			l.stepAt = 0
			l.step()
		}
	})
}

func (l *loop) step() {
	now, before, events := l.node.w.now, l.worked, l.events
	l.events = nil
	l.clock.Advance(now - l.booted)
	for _, event := range events {
		l.charge(eventTime)
		event()
	}
	l.charge(stepTime)
	l.clock.Advance(now - l.booted + l.worked - before)
	due := min(l.flush(), l.clock.Next())

	took, outputs := l.worked-before, l.outputs
	l.freeAt, l.outputs = now+took, nil
	if len(outputs) > 0 {
		l.node.after(took, func() {
			for _, output := range outputs {
				output()
			}
		})
	}
	if due != step.Never {
		l.stepWithin(due - (now - l.booted))
	}
}

// idle lets a long time pass for this loop alone. Nothing comes in, and what it sends goes nowhere.
func (l *loop) idle() {
	for range 150 {
		l.clock.Advance(l.clock.Now() + 100*ms)
		l.flush()
	}
}
