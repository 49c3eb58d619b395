package engine

import (
	"slices"

	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/host/sharing"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/model/stored"
	"weft.dev/weft/internal/platform/loop"
	"weft.dev/weft/internal/platform/workers"
)

// tasksAtOnce bounds a batch: the tasks that one goroutine runs between two visits to the graph.
const tasksAtOnce = 16

// An executor has what one goroutine needs to run tasks.
type executor struct {
	*execute.Executor
	reader  codeReader
	scratch []byte
	runs    []byte // of the present batch, to tell the other replicas
}

// message decodes a transaction ahead of its turn. The gateway has checked it.
func message(en *entry.Entry) *evm.Message {
	tx, err := evm.Decode(en.Raw, en.Sender)
	if err != nil {
		return nil
	}
	return &tx.Message
}

// start has tasks run on other goroutines.
func (e *Engine) start(tasks []*schedule.Task) {
	for len(tasks) > 0 {
		batch := e.firstBatch(tasks)
		workers.Go(func() { e.execute(batch) })
		tasks = tasks[len(batch):]
	}
}

// firstBatch returns the first tasks, for one goroutine. Light tasks share its warm caches if nobody waits for them, or if they come faster than they are run.
func (e *Engine) firstBatch(tasks []*schedule.Task) []*schedule.Task {
	n := min(len(tasks), 1)
	if len(tasks) >= tasksAtOnce || e.follower.resting.Load() || e.isCrowded.Load() {
		for n < min(len(tasks), tasksAtOnce) && !heavy(tasks[n]) { // the heavy ones come last
			n++
		}
	}
	return tasks[:n:n]
}

// execute runs a batch, and goes on with one that has become ready meanwhile. So a chain of entries that
// have no settlements stays on one goroutine, with no hand-off between them.
func (e *Engine) execute(batch []*schedule.Task) {
	x := e.executors.Get().(*executor)
	defer e.executors.Put(x)
	for len(batch) > 0 {
		if !e.follower.resting.Load() { // otherwise its tasks fill one core for a moment, and need no more
			workers.Review()
		}
		var outcomes [tasksAtOnce]*entry.Outcome
		for i, t := range batch {
			if outcomes[i] = e.runTask(x, t); x.Crash != nil {
				e.leaveCrashed(t, x.Crash)
			} else if outcomes[i] == nil {
				return
			}
		}
		e.mu.Lock()
		for i, t := range batch {
			if outcomes[i] != nil {
				e.finish(t, outcomes[i])
			}
		}
		isLast := len(e.lightRuns.running)+len(e.lightRuns.waiting) == 0 && e.follower.resting.Load()
		ready := e.unlockAndAsk()
		batch = e.firstBatch(ready)
		e.start(ready[len(batch):])
		e.tell(x.runs, isLast)
		x.runs = x.runs[:0]
	}
}

// runTask returns nil if the engine has stopped, or the EVM has crashed.
func (e *Engine) runTask(x *executor, t *schedule.Task) *entry.Outcome {
	outcome := x.Adopt(&t.Work, t.Shortcut.Outcome, t.Shortcut.Digest)
	if outcome == nil {
		t.Shortcut = schedule.Shortcut{}
		x.reader.begin(t.Entry, heavy(t))
		outcome = e.longRuns.run(x.Executor, t, &x.reader)
		if x.reader.end(); outcome == nil {
			return nil
		}
		if t.Depth == 0 && e.hasReplicas() {
			x.runs = sharing.Append(x.runs, &x.scratch, outcome)
		}
	}
	e.addCode(outcome)
	if t.Depth == 0 {
		if prepare(&x.scratch, t, outcome, e.env.Self.Group); !e.checkRecord(t) {
			return nil
		}
		e.queueOf(t).ranAt.Store(int64(loop.Now()))
	} else {
		e.metrics.recomputed.Inc()
		e.metrics.recomputeDepth.Observe(float64(t.Depth))
	}
	return outcome
}

// addCode may take an outcome that is not agreed, since code is found by its hash.
func (e *Engine) addCode(o *entry.Outcome) {
	for _, code := range o.Code {
		e.code.Add(crypto.Keccak256Hash(code), code)
	}
}

// prepare does beside the run what the store's loop would do in series, and on cold caches.
func prepare(scratch *[]byte, t *schedule.Task, o *entry.Outcome, g entry.Group) {
	t.Result = new(protocol.ResultOf(t.Entry, o, g))
	*scratch = stored.AppendResult((*scratch)[:0], t.Result)
	t.Result.Encoded = slices.Clone(*scratch)
}
