package host

import (
	"fmt"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// stillAfter is how long a store may stay at one position, with entries waiting, before the host says so.
const stillAfter = 10 * time.Second

// confirmEvery is how often a host that has yet to be ready asks the sequencers where the log ends.
const confirmEvery = 250 * time.Millisecond

// lapseAfter is how long a host may go without hearing a relay's end before it needs the leader's word again.
const lapseAfter = 2 * currentFor

// readiness is what an engine has to do, besides hearing the log's end, before the host says that it is ready.
// To have the entries is not enough: callers need their results.
type readiness struct {
	changed signal
	doubted signal // there has been a lapse

	// The engine's lock guards these.
	stuck entry.Position // an entry for which an input was nowhere to be had
	why   error
	// saved is the log's end by the leader's word, from after the engine first reached a relay's end, and after its last lapse. Until then it is entry.Forever.
	// A relay may be cut off or catching up, so its word does not show that the store has all that a replica has.
	saved  atomic.Uint64 // may be read without the lock
	lapses uint64
}

// A savedEnd is the leader's answer to a question that was put after so many lapses.
type savedEnd struct {
	position entry.Position
	lapses   uint64
}

// lapsed reports whether the engine has not heard a relay's end for so long that the leader's last word counts no more.
func (e *engine) lapsed() bool {
	return time.Since(started)-time.Duration(e.follower.current.Load()) >= lapseAfter
}

// hearEnd notes that a request has reached a relay's end.
func (e *engine) hearEnd(sent time.Time) {
	if e.lapsed() {
		e.mu.Lock()
		e.readiness.lapses++
		e.readiness.saved.Store(uint64(entry.Forever))
		e.mu.Unlock()
		e.readiness.changed.raise()
		e.readiness.doubted.raise()
	}
	e.follower.current.Store(int64(sent.Sub(started)))
}

// unconfirmed is a condition of readiness. A host that goes on after a pause may be asked before showReadiness has looked again.
func (h *host) unconfirmed() string {
	if e := h.engine.Load(); e != nil && (e.lapsed() || entry.Position(e.readiness.saved.Load()) == entry.Forever) {
		return "catching up with the log"
	}
	return ""
}

// confirmEnd sets readiness.saved, at first and after each lapse. Only the leader answers. All hosts may start together during an election, so they ask seldom.
func (e *engine) confirmEnd() error {
	answers := make(chan savedEnd, 1)
	for {
		e.mu.Lock()
		lapses, saved := e.readiness.lapses, entry.Position(e.readiness.saved.Load())
		e.mu.Unlock()
		var again <-chan time.Time
		switch {
		case saved != entry.Forever:
		case !e.current():
			again = time.After(storeEvery / 5)
		default:
			again = time.After(confirmEvery)
			for _, m := range e.env.Network.WithRole(cluster.Sequencer) {
				protocol.Latest.Go(m.Peer, &protocol.None{}, func(head *protocol.Head, err error) {
					if err == nil {
						select {
						case answers <- savedEnd{head.Position, lapses}:
						default:
						}
					}
				})
			}
		}
		select {
		case end := <-answers:
			e.mu.Lock()
			if end.lapses == e.readiness.lapses && entry.Position(e.readiness.saved.Load()) == entry.Forever {
				e.readiness.saved.Store(uint64(end.position))
				e.hurry(end.position)
			}
			e.mu.Unlock()
			e.readiness.changed.raise()
		case <-again:
		case <-e.readiness.doubted:
		case <-e.ctx.Done():
			return e.ctx.Err()
		}
	}
}

// stuckAt notes that one of the group's entries lacks an input that neither hosts, relays nor history have given.
func (e *engine) stuckAt(p entry.Position, why error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if _, executed := e.graph.Prefix(); e.readiness.stuck <= executed || p < e.readiness.stuck {
		e.readiness.stuck, e.readiness.why = p, why
		e.readiness.changed.raise()
		e.env.Log.Warn("an input can be neither asked for nor recomputed", "entry", p, "err", why)
	}
}

// showReadiness is the only one to tell the operator whether a running engine is ready.
func (e *engine) showReadiness() error {
	var goal entry.Position // the log's end when the engine last came to hear it
	var stored entry.Position
	var still time.Duration // counted in rests, so that a pause of the process is no standstill
	var fed time.Duration   // how much of that has passed since the first entry last lacked an input
	heard, shown := false, "nothing"
	for {
		current := e.current()
		if current && !heard {
			goal = entry.Position(e.follower.last.Load())
		}
		heard = current
		e.mu.Lock()
		_, executed := e.graph.Prefix()
		stuck, why, saved := e.readiness.stuck, e.readiness.why, entry.Position(e.readiness.saved.Load())
		if p, _ := e.store.Position(); p != stored || e.graph.Backlog() == 0 {
			stored, still, fed = p, 0, 0
		}
		if e.graph.AwaitsInput() {
			fed = 0
		}
		e.mu.Unlock()

		cause := "its disk may hang"
		if fed < stillAfter {
			cause = "the first needs an input from another group, and the host may be recomputing a long chain for it"
		}
		reason, show := "", func(string) { e.env.SetReady() }
		if stuck > executed {
			reason, show = fmt.Sprintf("down: its entry at position %d lacks an input: %v", stuck, why), e.env.SetBroken
		} else if still >= stillAfter {
			reason, show = fmt.Sprintf("stuck at position %d, with entries waiting: %s", stored, cause), e.env.SetBroken
		} else if current && goal <= executed && saved == entry.Forever {
			reason, show = "catching up with the log: no leading sequencer has said where that ends", e.env.SetNotReady
		} else if !current || max(goal, saved) > executed {
			reason, show = "catching up with the log", e.env.SetNotReady
		}
		if reason != shown {
			show(reason)
			shown = reason
		}
		rest := watchEvery
		if reason != "" {
			rest = storeEvery / 5
		}
		select {
		case <-time.After(rest):
			still, fed = still+rest, fed+rest
		case <-e.readiness.changed:
		case <-e.ctx.Done():
			return e.ctx.Err()
		}
	}
}
