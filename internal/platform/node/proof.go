package node

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// proofFile holds the newest proof that the node had a moment ago.
	proofFile      = "reached"
	saveProofEvery = time.Second
	// A machine's hosts take turns to save theirs, so that about savingHosts do in each saveProofEvery. None skips more than mostSavingTurns.
	savingHosts     = 8
	mostSavingTurns = 10
	// A node whose proof has not moved for stuckAfter shows it to the sequencers, and again every showAgainAfter.
	stuckAfter     = 1500 * time.Millisecond
	showAgainAfter = time.Second
	askLeaderEvery = time.Second
	// Latest gives up after 5 s, unless it waits for this node's own disk.
	leaderOverdue = 6 * time.Second
	lookEvery     = 250 * time.Millisecond
	// calmLookEvery replaces lookEvery while all is well. A quiet host wakes that often anyway.
	calmLookEvery = 2 * lookEvery
)

// Testify answers protocol.AskProof with a proof.
func (e *Env) Testify(question *protocol.Testimony, p protocol.Proof) *protocol.Testimony {
	r, _ := e.Roster()
	answer := &protocol.Testimony{Proof: p}
	if p.Log == 0 {
		answer.Proof.Log, answer.Proof.Roster = r.Log, r.Revision()
	}
	if r.Revision() > question.Proof.Roster {
		answer.Roster = &r
	}
	return answer
}

// keepProof has the node remember how far it has seen the log, and tell the sequencers. They do that in their own way.
func (e *Env) keepProof(ctx context.Context, tasks *sync.WaitGroup) {
	if e.Self.Role == cluster.Sequencer {
		return
	}
	if e.trustsSenders() {
		e.Network.ReachHeads()
	}
	var saved protocol.Proof
	if err := e.LoadNote(proofFile, &saved); err != nil {
		e.Log.Warn("can't read how far this node had seen the log", "err", err)
	}
	e.Network.Reach(saved)
	protocol.AskProof.Handle(e.Server, func(_ context.Context, question *protocol.Testimony) (*protocol.Testimony, error) {
		return e.Testify(question, e.Network.Reached()), nil
	})
	tasks.Go(func() { e.showProof(ctx) })
	tasks.Go(func() {
		turns := 1
		if e.Self.Role == cluster.Host {
			turns = min(max(hostsBeside(e.Self, e.Cluster)/savingHosts, 1), mostSavingTurns)
		}
		for more := true; more; {
			more = wait.For(ctx, wait.UntilBeat(time.Duration(turns)*saveProofEvery))
			// Empty blocks are not worth a write. One that fails is tried again, and the role reports a bad disk.
			if p := e.Network.Reached(); p.Position > saved.Position && e.SaveNote(proofFile, p) == nil {
				saved = p
			}
		}
	})
}

// showProof speaks up at the start, while the role finds what its disk has, and whenever
// the node gets no further: relays refuse a caller whose proof they lack.
func (e *Env) showProof(ctx context.Context) {
	var last protocol.Proof
	var movedAt, shownAt time.Time
	for began, more, rest := time.Now(), true, lookEvery; more; more = wait.For(ctx, wait.UntilBeat(rest)) {
		p := e.Network.Reached()
		due := time.Since(movedAt) > stuckAfter && time.Since(shownAt) > showAgainAfter
		if p != last {
			last, movedAt, due = p, time.Now(), time.Since(began) < stuckAfter
		}
		if rest = lookEvery; time.Since(began) > stuckAfter && time.Since(movedAt) < stuckAfter-calmLookEvery {
			rest = calmLookEvery
		}
		if !due || p.Seq == 0 {
			continue
		}
		shownAt = time.Now()
		for _, m := range e.Network.WithRole(cluster.Sequencer) {
			protocol.ShowProof.Go(m.Peer, &protocol.Testimony{Proof: p}, func(ruling *protocol.Ruling, err error) {
				if err == nil && ruling.Astray != "" {
					go e.stopAstray(ruling.Astray)
				}
			})
		}
	}
}

func (e *Env) stopAstray(why string) {
	e.roster.mu.Lock() // the role may be starting again, after a quarantine
	defer e.roster.mu.Unlock()
	e.roster.stop(fmt.Errorf("%w: %s", entry.ErrFork, why))
}

// ReadyWhileLed keeps the node from being ready while it gets no answer from a leader, which is longer than any election takes.
// It returns when the context ends.
func (e *Env) ReadyWhileLed(ctx context.Context) {
	var unled atomic.Bool
	e.ReadyUnless(func() string {
		if unled.Load() {
			return "no sequencer answers this node as the leader: the log has stopped, or this node is cut off from it"
		}
		return ""
	})
	for pause := askLeaderEvery; wait.For(ctx, pause); {
		asking, cancel := context.WithTimeout(ctx, leaderOverdue)
		_, err := e.Network.Latest(asking)
		cancel()
		pause = askLeaderEvery
		if unled.Store(err != nil); err != nil {
			pause = askLeaderEvery / 50
		}
	}
}
