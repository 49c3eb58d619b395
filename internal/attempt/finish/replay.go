package finish

import (
	"slices"
	"time"

	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/model/entry"
)

// A chain's runs can't be divided between workers. So once a chain is the limit, spare cores record the attempts ahead of its worker, which then only
// replays what depends on the attempts before. A replay foresees the attempt's outputs, so the whole runs can be made early, side by side.
// That takes nearly four times the CPU in all, and a tenth in series. The worker never waits for a recording: without one, it makes the whole run.
//
// Nothing that is foreseen is ever final. An early run counts only if it had the real inputs, like one on an attempt's predicted inputs.
const (
	// A chain is the limit once it has run back to back for leastStreak. A burst is not worth recording.
	leastStreak = 8 * time.Millisecond
	// On a crowded machine the cores are not spare, and a backlog comes in longer bursts.
	leastCrowdedStreak = 100 * time.Millisecond
	// Attempts are recorded if they are between leastLead and mostLead links ahead.
	leastLead = 8
	mostLead  = 128

	// A replay that fails counts against its contract as much as failedReplay others count for it.
	// Of the calls to a contract with mostFailures, only one in probeEvery is recorded.
	failedReplay = 2
	mostFailures = 32
	probeEvery   = 64
)

// A recorders is the graph's part in recording.
type recorders struct {
	spareCores int
	isCrowded  bool // other processes take most of the machine
	recording  int  // so many of the spare cores are at work
	// sketches wait for one of those. The newest is taken first, since it is the likeliest to be ready in time.
	sketches []sketch
	failures [256]uint8 // by the last byte of the called address
	passed   uint       // sketches that were not made because of those
	// isMisled means that a foreseen result has proved wrong, which only a bug can cause. Nothing is foreseen from then on.
	isMisled bool
}

// A sketch is what a core needs to record an attempt without taking it. It has nothing that changes.
type sketch struct {
	attempt *Attempt
	inputs  []input
	recent  effects // of an earlier link of its chain
}

// A lookout is how far ahead of one of its links a chain has been sketched. It passes from heir to heir.
type lookout struct {
	last *Attempt
	lead int
}

// SetCrowded says whether other processes take most of the machine. Any goroutine may call it.
func (f *Finisher) SetCrowded(isCrowded bool) {
	f.graph.mu.Lock()
	defer f.graph.mu.Unlock()
	f.graph.isCrowded = isCrowded
}

// isLimit reports whether a chain that has run back to back for so long is worth recording.
func (r *recorders) isLimit(streak time.Duration) bool {
	if r.isCrowded {
		return streak >= leastCrowdedStreak
	}
	return streak >= leastStreak
}

// lookAhead sketches more of the chain of an attempt whose effects have just become known, if that chain is the limit.
func (g *graph) lookAhead(a *Attempt, recent effects) {
	heir, l := a.result.heir, a.lookout
	a.lookout = nil
	if heir == nil || !g.isLimit(a.streak) || g.spareCores == 0 || g.isMisled {
		return
	}
	if l == nil || l.lead == 0 {
		l = &lookout{last: a}
	}
	for l.lead < mostLead && l.last.result.heir != nil {
		if l.last, l.lead = l.last.result.heir, l.lead+1; l.lead >= leastLead {
			g.sketch(l.last, recent)
		}
	}
	l.lead--
	heir.lookout = l
}

func (r *recorders) sketch(a *Attempt, recent effects) {
	if a.isSketched || a.isTaken || a.ranOn != 0 || a.ByHosts || a.loan != nil || a.Tx.To == nil {
		return
	}
	a.isSketched = true
	if *r.failuresOf(a) >= mostFailures {
		if r.passed++; r.passed%probeEvery != 0 {
			return
		}
	}
	if len(r.sketches) == mostLead {
		r.sketches = slices.Delete(r.sketches, 0, mostLead/2)
	}
	r.sketches = append(r.sketches, sketch{a, a.inputs, recent})
}

func (r *recorders) failuresOf(a *Attempt) *uint8 { return &r.failures[a.Tx.To[len(a.Tx.To)-1]] }

func (r *recorders) noteReplay(a *Attempt, held bool) {
	if failures := r.failuresOf(a); held {
		*failures -= min(*failures, 1)
	} else {
		*failures = min(*failures, mostFailures) + failedReplay
	}
}

// takeSketch returns one without an attempt if there is nothing to record, or no core for that.
func (r *recorders) takeSketch() sketch {
	for r.recording < r.spareCores && len(r.sketches) > 0 {
		last := len(r.sketches) - 1
		s := r.sketches[last]
		if r.sketches = slices.Delete(r.sketches, last, last+1); s.attempt.unknown > 0 {
			r.recording++
			return s
		}
	}
	return sketch{}
}

// record runs an attempt on the recent values of its chain's keys, and on its witnesses of the others.
func (w *Worker) record(x *execute.Executor) {
	a := w.sketch.attempt
	guessed := entry.Work{Entry: a.newEntry(), Inputs: w.given(a)}
	varies := make([]bool, len(a.Claims))
	for i := range w.sketch.inputs {
		if in := &w.sketch.inputs[i]; in.claim != previousAttempt && !(in.from.isFinal.Load() && in.from.effects.give(&guessed, in.claim)) {
			varies[in.claim] = true
			w.sketch.recent.give(&guessed, in.claim)
		}
	}
	w.recording = x.Record(&guessed, &a.Tx.Message, w.library, varies)
}

// isSame reports whether foreseen effects were right.
func (e *effects) isSame(final *effects) bool {
	return e.verdict == final.verdict && slices.Equal(e.changes, final.changes)
}
