package engine

import (
	"container/heap"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/loop"
	"weft.dev/weft/internal/platform/wait"
)

// A light run leaves at most about 1 MB, and a heavy one 5 MB. So these bound how far outcomes overshoot their limit.
const (
	lightAtOnce = 64
	heavyAtOnce = 8
)

// A runQueue holds ready tasks until there is room for their outcomes. Light and heavy ones have one each, so that light ones pass.
type runQueue struct {
	waiting taskHeap
	running []entry.Position // of the tasks that are handed out, and not finished
	ranAt   atomic.Int64     // the loop.Now at which a run of the group's own entries last ended. It needs no lock
}

func (q *runQueue) take(tasks []*schedule.Task, atOnce int, through entry.Position) []*schedule.Task {
	for len(q.running) < atOnce && len(q.waiting) > 0 && q.waiting[0].Position <= through {
		t := heap.Pop(&q.waiting).(*schedule.Task)
		t.Begin()
		tasks, q.running = append(tasks, t), append(q.running, t.Position)
	}
	return tasks
}

func (q *runQueue) end(t *schedule.Task) {
	i := slices.Index(q.running, t.Position)
	q.running = slices.Delete(q.running, i, i+1)
}

func (e *Engine) queueOf(t *schedule.Task) *runQueue {
	if heavy(t) {
		return &e.heavyRuns
	}
	return &e.lightRuns
}

// takeReady returns the tasks to run now, in the buffer. The caller must pass each to finish. The lock is held.
func (e *Engine) takeReady(buffer []*schedule.Task) []*schedule.Task {
	prefix, executed := e.graph.Prefix()
	e.executed.Store(uint64(executed))
	through := e.graph.Runnable()
	if through != entry.Forever {
		e.graph.RunThrough(through) // no round ends while runs wait for room
		wait.Signal(e.unstored)
		wait.Signal(e.storeNow)
	}
	buffer = e.graph.Ready(buffer[:0])
	for _, t := range buffer {
		heap.Push(&e.queueOf(t).waiting, t)
	}
	clear(buffer)
	unfinished := len(e.lightRuns.running) + len(e.lightRuns.waiting)
	e.isCrowded.Store(unfinished >= 2*tasksAtOnce)
	// A small batch is stored once, when its last run has ended.
	isAmidBatch := (unfinished > 0 || e.graph.AwaitsReplica()) && len(prefix) < 8*fewEntries
	if executed != e.announced && !isAmidBatch {
		e.announced = executed
		wait.Signal(e.unstored)
	}
	return e.heavyRuns.take(e.lightRuns.take(buffer[:0], lightAtOnce, through), heavyAtOnce, through)
}

// progress lets gateways tell a group that lags from one that is down.
func (e *Engine) progress() *protocol.ProgressReply {
	e.mu.Lock()
	defer e.mu.Unlock()
	taken := e.graph.Watermark()
	if e.IsCurrent() && taken >= entry.Position(e.follower.last.Load()) {
		taken = entry.Forever
	}
	return &protocol.ProgressReply{
		Taken: e.takenOrLeft(taken),
		Light: e.lightRuns.ended(taken), LightAgoMs: e.lightRuns.ranAgoMs(),
		Heavy: e.heavyRuns.begun(taken), HeavyAgoMs: e.heavyRuns.ranAgoMs(),
	}
}

// takenOrLeft returns how far the host has the log, or leaves it at the relay by choice. The fewer entries come, the longer it rests.
// If that passed for lag, a brake that had cut the rate would keep it low.
func (e *Engine) takenOrLeft(taken entry.Position) entry.Position {
	hasWork := len(e.lightRuns.running)+len(e.heavyRuns.running) > 0
	if time.Since(started) < time.Duration(e.follower.restsUntil.Load()) && !hasWork {
		return taken
	}
	return e.graph.Watermark()
}

func (q *runQueue) ranAgoMs() int64 {
	if at := time.Duration(q.ranAt.Load()); at != 0 {
		return max((loop.Now() - at).Milliseconds(), 1)
	}
	return 0
}

// begun returns the position before the first task that waits, or else the one up to which tasks have been taken in.
func (q *runQueue) begun(taken entry.Position) entry.Position {
	if len(q.waiting) > 0 {
		return q.waiting[0].Position - 1
	}
	return taken
}

// ended is begun, but stops before the tasks that are running too. A chain of entries has only one at a time that is ready, however long it is.
func (q *runQueue) ended(taken entry.Position) entry.Position {
	if len(q.running) > 0 {
		return min(slices.Min(q.running)-1, q.begun(taken))
	}
	return q.begun(taken)
}

// finish is called with the lock held.
func (e *Engine) finish(t *schedule.Task, outcome *entry.Outcome) {
	e.queueOf(t).end(t)
	e.graph.Finish(t, outcome)
}

// leaveCrashed is finish for a task that has no outcome under this release. Whatever does not need it goes on.
func (e *Engine) leaveCrashed(t *schedule.Task, crash *evm.Result) {
	e.env.Log.Error("an entry can't be run", "position", t.Position, "why", crash.Err, "stack", string(crash.Stack))
	e.stuckAt(t.Position, fmt.Errorf("can't be run: %w", crash.Err))
	e.change(func() { e.queueOf(t).end(t) })
}

// A taskHeap gives the earliest in the log first.
type taskHeap []*schedule.Task

func (h taskHeap) Len() int           { return len(h) }
func (h taskHeap) Less(i, j int) bool { return h[i].Position < h[j].Position }
func (h taskHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *taskHeap) Push(t any)        { *h = append(*h, t.(*schedule.Task)) }

func (h *taskHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return t
}
