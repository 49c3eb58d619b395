package engine

import (
	"fmt"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/wait"
)

// StillAfter is how long a store may stay at one position, with entries waiting, before the host says so.
const StillAfter = 10 * time.Second

// reviewEvery is how often a ready engine looks whether it still is.
const reviewEvery = time.Second

// readiness is what an engine has to do, besides hearing the log's end, before the host says that it is ready.
// To have the entries is not enough: callers need their results.
type readiness struct {
	changed chan struct{}
	lag     node.Lag

	// The engine's lock guards these.
	stuck entry.Position // an entry that crashes, or for which an input was nowhere to be had
	why   error
}

// Lagging is a condition of the node's readiness.
func (h *Series) Lagging() string {
	if e := h.Running(); e != nil {
		return e.readiness.lag.NotReady()
	}
	return ""
}

// IsLate reports whether the engine may be seconds behind the log. Its relay may be too.
func (e *Engine) IsLate() bool {
	return !e.IsCurrent() || e.readiness.lag.NotReady() == protocol.Behind
}

func (e *Engine) watchLag() error {
	lag := &e.readiness.lag
	lag.Watch(e.ctx, e.env, func(head *protocol.Head) bool {
		e.mu.Lock()
		defer e.mu.Unlock()
		if lag.NotReady() != "" { // otherwise the relay's next word is soon enough
			e.hurry(head.Position)
		}
		_, executed := e.graph.Prefix()
		return executed >= head.Position
	})
	return e.ctx.Err()
}

// stuckAt notes that one of the group's entries can't be finished, and reports whether it is the first. why completes a sentence about it.
func (e *Engine) stuckAt(p entry.Position, why error) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	if _, executed := e.graph.Prefix(); e.readiness.stuck <= executed || p < e.readiness.stuck {
		e.readiness.stuck, e.readiness.why = p, why
		wait.Signal(e.readiness.changed)
		return true
	}
	return false
}

// showReadiness is the only one to tell the operator whether a running engine is ready.
func (e *Engine) showReadiness() error {
	var goal entry.Position // the log's end when the engine last came to hear it
	var stored entry.Position
	var still time.Duration // counted in rests, so that a pause of the process is no standstill
	var fed time.Duration   // the time at that position since the first entry last lacked an input
	heard, shown := false, "nothing"
	for {
		current := e.IsCurrent()
		if current && !heard {
			goal = entry.Position(e.follower.last.Load())
		}
		heard = current
		e.mu.Lock()
		_, executed := e.graph.Prefix()
		stuck, why := e.readiness.stuck, e.readiness.why
		if p, _ := e.store.Position(); p != stored || e.graph.Backlog() == 0 {
			stored, still, fed = p, 0, 0
		}
		if e.graph.AwaitsInput() {
			fed = 0
		}
		e.mu.Unlock()

		cause := "its disk may hang"
		if fed < StillAfter {
			cause = "the first needs an input from another group, and the host may be recomputing a long chain for it"
		}
		reason, show := "", func(string) { e.env.SetReady() }
		if stuck > executed {
			reason, show = fmt.Sprintf("down: its entry at position %d %v", stuck, why), e.env.SetBroken
		} else if still >= StillAfter {
			reason, show = fmt.Sprintf("stuck at position %d, with entries waiting: %s", stored, cause), e.env.SetBroken
		} else if !current || goal > executed {
			reason, show = "catching up with the log", e.env.SetNotReady
		}
		if reason != shown {
			show(reason)
			shown = reason
		}
		rest := wait.UntilBeat(reviewEvery)
		if reason != "" {
			rest = StoreEvery / 5
		}
		began := time.Now()
		select {
		case <-time.After(rest):
			still, fed = still+rest, fed+min(time.Since(began), reviewEvery) // on busy cores, a short rest lasts many times as long
		case <-e.readiness.changed:
		case <-e.ctx.Done():
			return e.ctx.Err()
		}
	}
}
