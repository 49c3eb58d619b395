package host

import (
	"fmt"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// stillAfter is how long a store may stay at one position, with entries waiting, before the host says so.
const stillAfter = 10 * time.Second

// confirmEvery is how often a host that has yet to be ready asks the sequencers where the log ends.
const confirmEvery = 250 * time.Millisecond

// readiness is what an engine has to do, besides hearing the log's end, before the host says that it is ready.
// To have the entries is not enough: callers need their results.
type readiness struct {
	changed signal

	// The engine's lock guards these.
	stuck entry.Position // an entry for which an input was nowhere to be had
	why   error
	// saved is the log's end by the leader's word, from after the engine first reached a relay's end. Until then it is entry.Forever.
	// A relay may be cut off or catching up, so its word does not show that the store has all that a replica has.
	saved entry.Position
}

// confirmEnd sets readiness.saved, once. Only the leader answers. All hosts may start together during an election, so they ask seldom.
func (e *engine) confirmEnd() error {
	answers := make(chan entry.Position, 1)
	for {
		rest := storeEvery / 5
		if e.current() {
			rest = confirmEvery
			for _, m := range e.env.Network.WithRole(cluster.Sequencer) {
				protocol.Latest.Go(m.Peer, &protocol.None{}, func(head *protocol.Head, err error) {
					if err == nil {
						select {
						case answers <- head.Position:
						default:
						}
					}
				})
			}
		}
		select {
		case saved := <-answers:
			e.mu.Lock()
			e.readiness.saved = saved
			e.hurry(saved)
			e.mu.Unlock()
			e.readiness.changed.raise()
			return nil
		case <-time.After(rest):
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
		stuck, why, saved := e.readiness.stuck, e.readiness.why, e.readiness.saved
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
