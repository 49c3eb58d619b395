package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/process"
	"weft.dev/weft/internal/platform/roster"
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
	answer := &protocol.Testimony{Proof: p, ReckonedMs: e.logTime.now().Milliseconds()}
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
	if roster.TrustsSenders(e.Self.Role) {
		e.Network.ReachHeads()
	}
	saved := e.loadProof()
	e.Network.Reach(saved.Proof)
	memory := e.openBootMemo()
	beganBlank := saved.Blank
	current := func() proofNote {
		return proofNote{e.Network.Reached(), beganBlank && !e.logTime.hasHeardLeader()}
	}
	protocol.AskProof.Handle(e.Server, func(_ context.Context, question *protocol.Testimony) (*protocol.Testimony, error) {
		now := current()
		answer := e.Testify(question, now.Proof)
		answer.Blank = now.Blank
		memory.addTo(answer)
		return answer, nil
	})
	tasks.Go(func() { e.showProof(ctx) })
	tasks.Go(func() {
		defer memory.memo.Close()
		turns := 1
		if e.Self.Role == cluster.Host {
			turns = min(max(process.HostsBeside(e.Self, e.Cluster)/savingHosts, 1), mostSavingTurns)
		}
		for more, turn := true, 1; more; turn++ {
			pause := wait.UntilBeat(saveProofEvery)
			if saved.Blank && !roster.TrustsSenders(e.Self.Role) { // until that is put right, a crash would make the disk pass for empty
				pause = lookEvery / 5
			}
			more = wait.For(ctx, pause)
			memory.noteTime(e.Server.Log.Load(), &e.logTime)
			// Empty blocks are not worth a write. One that fails is tried again, and the role reports a bad disk.
			now, hasTurn := current(), turn%turns == 0 || !more
			if (hasTurn && now.Position > saved.Position || now.Blank != saved.Blank) && e.SaveNote(proofFile, now) == nil {
				saved = now
			}
		}
	})
}

// loadProof marks a new folder as blank, before that can name a log. The second release noted nothing until it had seen a transaction.
func (e *Env) loadProof() proofNote {
	var found *proofNote
	if err := e.LoadNote(proofFile, &found); err != nil {
		e.Log.Warn("can't read how far this node had seen the log", "err", err)
	}
	if found != nil {
		return *found
	}
	if _, err := e.FS.Stat(e.FS.PathJoin(e.Dir, proofFile)); errors.Is(err, fs.ErrNotExist) && e.Server.Log.Load() != 0 {
		return proofNote{}
	}
	blank := proofNote{Blank: true}
	if !roster.TrustsSenders(e.Self.Role) {
		_ = e.SaveNote(proofFile, blank) // or else with the first transaction that the node copies
	}
	return blank
}

// A proofNote is what proofFile holds.
type proofNote struct {
	protocol.Proof
	Blank bool `json:",omitempty"` // see protocol.Testimony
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
					go e.roster.StopWhenBegun(fmt.Errorf("%w: %s", entry.ErrFork, ruling.Astray))
				}
			})
		}
	}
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
