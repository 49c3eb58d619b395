package host

import (
	"container/heap"
	"fmt"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A light run leaves at most about 1 MB, and a heavy one 5 MB. So these bound how far outcomes overshoot their limit.
const (
	lightAtOnce = 64
	heavyAtOnce = 8
)

// A runQueue holds ready tasks until there is room for their outcomes. Light and heavy ones have one each, so that light ones pass.
type runQueue struct {
	waiting taskHeap
	running int // handed out, and not finished
}

func (q *runQueue) take(tasks []*schedule.Task, atOnce int, through entry.Position) []*schedule.Task {
	for ; q.running < atOnce && len(q.waiting) > 0 && q.waiting[0].Entry.Position <= through; q.running++ {
		tasks = append(tasks, heap.Pop(&q.waiting).(*schedule.Task))
	}
	return tasks
}

func (e *engine) queueOf(t *schedule.Task) *runQueue {
	if heavy(t) {
		return &e.heavyRuns
	}
	return &e.lightRuns
}

// takeReady returns the tasks to run now, in the buffer. The caller must pass each to finish. The lock is held.
func (e *engine) takeReady(buffer []*schedule.Task) []*schedule.Task {
	buffer = e.graph.Ready(buffer[:0])
	for _, t := range buffer {
		heap.Push(&e.queueOf(t).waiting, t)
	}
	clear(buffer)
	through := e.graph.Runnable()
	if through != entry.Forever {
		e.unstored.raise()
		e.storeNow.raise()
	}
	return e.heavyRuns.take(e.lightRuns.take(buffer[:0], lightAtOnce, through), heavyAtOnce, through)
}

// progress lets gateways tell a group that lags from one that is down.
func (e *engine) progress() *protocol.ProgressReply {
	e.mu.Lock()
	defer e.mu.Unlock()
	taken := e.graph.Watermark()
	if e.current() && taken >= entry.Position(e.follower.last.Load()) {
		taken = entry.Forever
	}
	return &protocol.ProgressReply{Light: e.lightRuns.begun(taken), Heavy: e.heavyRuns.begun(taken)}
}

// begun returns the position before the first task that waits, or else the one up to which tasks have been taken in.
func (q *runQueue) begun(taken entry.Position) entry.Position {
	if len(q.waiting) > 0 {
		return q.waiting[0].Entry.Position - 1
	}
	return taken
}

// finish is called with the lock held.
func (e *engine) finish(t *schedule.Task, outcome *entry.Outcome) {
	e.queueOf(t).running--
	e.graph.Finish(t, outcome)
}

// leaveCrashed is finish for a task that has no outcome under this release. Whatever does not need it goes on.
func (e *engine) leaveCrashed(t *schedule.Task, crash *evm.Result) {
	e.env.Log.Error("an entry can't be run", "position", t.Entry.Position, "why", crash.Err, "stack", string(crash.Stack))
	e.stuckAt(t.Entry.Position, fmt.Errorf("can't be run: %w", crash.Err))
	e.change(func() { e.queueOf(t).running-- })
}

// A taskHeap gives the earliest in the log first.
type taskHeap []*schedule.Task

func (h taskHeap) Len() int           { return len(h) }
func (h taskHeap) Less(i, j int) bool { return h[i].Entry.Position < h[j].Entry.Position }
func (h taskHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *taskHeap) Push(t any)        { *h = append(*h, t.(*schedule.Task)) }

func (h *taskHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return t
}
