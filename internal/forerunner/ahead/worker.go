package ahead

import (
	"bytes"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// Waking the loop takes a worker as long as a run. So runs may wait for the loop while it uses wakeGas on others, which takes about 300 µs.
	wakeGas = 2_000_000
	// A worker packs the runs of a short chain itself, at its end. Of a longer one, it leaves mostDrafts at a time to another worker.
	mostDrafts = 8
)

// An Executor is an execute.Executor that takes nothing from other machines' runs.
type Executor interface {
	Draft(budget uint64, w *entry.Work, msg *evm.Message, library execute.Library) (_ *entry.Outcome, overBudget bool)
	UseChecks(checks *evm.Checks)
	Complete(w *entry.Work, o *entry.Outcome)
	SumOfOwn(w *entry.Work, o *entry.Outcome) (uint64, entry.Checksums)
}

// A Worker runs entries on one core, for as long as any is ready. Its driver does this:
//
//	for w.Next(wake) {
//		w.Run(executor)
//	}
//
// It goes on with the entry that its last run has released. So a chain runs back to back, with no step of the loop between its links.
// Nor does a link wait while the run before it is packed for finishers, with its checksums.
type Worker struct {
	graph   *graph
	isHeavy bool // it takes the heavy entries, and no others
	library execute.Library
	isFree  bool // it counts among graph.freeWorkers

	node        *node // to run; nil if its task is to pack its drafts
	hasReaders  bool  // other entries wait for that
	isRehearsal bool
	kind        uint64 // of that entry, whose job may be gone when it is published
	hasChecked  bool   // its run has
	after       stage  // that its last run leads to

	drafts []*node // which it has run, and has yet to pack
	packed []*node // which it has yet to return
	buffer []byte

	collection uint64 // the loop's last, as far as it has seen
	unseenGas  uint64 // that it has taken on since then, or since it woke the loop
}

func newWorker(g *graph, codes cache.Codes, isHeavy bool) *Worker {
	return &Worker{graph: g, isHeavy: isHeavy, library: codes.Get, isFree: !isHeavy}
}

// Next publishes the worker's last task, and reports whether it has another. It calls wake if the forerunner's loop should step.
func (w *Worker) Next(wake func()) bool {
	g := w.graph
	g.mu.Lock()
	if g.isAbandoned {
		g.mu.Unlock()
		return false
	}
	heir := w.publish()
	w.choose(heir)
	n := w.node
	hasTask, isSlow := n != nil || len(w.drafts) > 0, n != nil && n.job.mostGas > slowGas
	w.setFree(hasTask && heir == nil && !isSlow && !w.isHeavy)
	switch {
	case hasTask:
	case w.isHeavy:
		g.heavyWorkers--
	default:
		g.lightWorkers--
	}
	if w.collection != g.collections {
		w.collection, w.unseenGas = g.collections, 0
	}
	light, heavy := g.lacking()
	hasNews := len(g.returned) > 0 || light+heavy > 0
	g.mu.Unlock()

	if hasNews && (!hasTask || isSlow || w.unseenGas > wakeGas) {
		w.unseenGas = 0
		wake()
	}
	if n != nil {
		w.unseenGas += n.job.mostGas
	}
	return hasTask
}

// publish returns an entry that the worker has taken to go on with, or nil.
func (w *Worker) publish() (heir *node) {
	g, n := w.graph, w.node
	g.returned = append(g.returned, w.packed...)
	w.packed = emptied(w.packed)
	switch {
	case n == nil:
	case w.after == waiting && n.job.awaits > 0:
		g.move(n, waiting)
	case w.after == waiting:
		heir = n
	case w.after == ready:
		g.push(&g.heavy, n)
	case w.after == stuck:
		g.strand(n)
	case w.after == lacksCode:
		g.move(n, lacksCode)
		g.returned = append(g.returned, n)
	default:
		g.rehearsals.learn(w.kind, w.hasChecked)
		heir = g.release(n)
	}
	if heir != nil && w.isHeavy {
		g.push(&g.released, heir)
		return nil
	} else if heir != nil {
		g.move(heir, running)
	}
	return heir
}

// choose sets the worker's next task, if there is any.
func (w *Worker) choose(heir *node) {
	g := w.graph
	switch w.node = heir; {
	case heir != nil:
		if len(w.drafts) >= mostDrafts || heir.job.mostGas > slowGas {
			g.drafts, w.drafts = append(g.drafts, w.drafts...), emptied(w.drafts)
		}
	case len(w.drafts) > 0:
	case len(g.drafts) > 0 && !w.isHeavy:
		g.drafts, w.drafts = w.drafts, g.drafts
	default:
		w.node = g.pop(w.isHeavy)
	}
	if n := w.node; n != nil {
		w.isRehearsal, w.hasReaders, w.kind = n.stage == rehearsing, n.waiting != nil, n.job.kind
	}
}

func emptied(nodes []*node) []*node {
	clear(nodes)
	return nodes[:0]
}

func (w *Worker) setFree(isFree bool) {
	if w.isFree {
		w.graph.freeWorkers--
	}
	if w.isFree = isFree; isFree {
		w.graph.freeWorkers++
	}
}

// Run does the task that Next has chosen, and returns the gas that it took.
func (w *Worker) Run(x Executor) (gas uint64) {
	if w.node != nil {
		x.UseChecks(&w.node.job.checks)
		defer x.UseChecks(nil)
		if w.isRehearsal {
			w.after = waiting
			return w.node.rehearse(x, w.library)
		}
		if w.after, gas = w.draft(x, w.node); w.hasReaders {
			return gas
		}
	}
	for _, n := range w.drafts {
		w.pack(x, n)
	}
	w.packed, w.drafts = append(w.packed, w.drafts...), emptied(w.drafts)
	return gas
}

// draft runs an entry, and returns the stage that this leads to.
func (w *Worker) draft(x Executor, n *node) (_ stage, gas uint64) {
	j := n.job
	if !j.gather() {
		return stuck, 0
	}
	if j.failure != nil {
		n.effects, w.packed = j.effectsOfFailure(), append(w.packed, n)
		n.told.Store(uint32(protocol.RunSkipped))
		return final, 0
	}
	var budget uint64
	if !n.isHeavy {
		budget = lightGas
	}
	o, overBudget := x.Draft(budget, &j.work, j.message, w.library)
	if overBudget {
		n.isHeavy = true
		return ready, budget
	}
	if o != nil {
		w.hasChecked = j.checks.Any()
		j.outcome, n.effects, w.drafts = o, effects{o.Verdict, o.Changes, o.Code}, append(w.drafts, n)
		return final, o.GasUsed
	}
	if j.lackingCode != nil { // and has been fetched in vain
		return stuck, 0
	}
	for address, hash := range w.library.Lacking(&j.work) {
		j.lackingCode = append(j.lackingCode, protocol.CodeRef{Address: address, Hash: hash})
	}
	if j.lackingCode == nil { // so the EVM has crashed
		return stuck, 0
	}
	return lacksCode, 0
}

// pack makes a run ready for finishers.
func (w *Worker) pack(x Executor, n *node) {
	work, o := &n.job.work, n.job.outcome
	x.Complete(work, o)
	w.buffer = work.AppendInputs(w.buffer[:0])
	n.run.inputsBytes = len(w.buffer)
	w.buffer = o.AppendRun(w.buffer)
	n.run.sum, n.run.checksums = x.SumOfOwn(work, o)
	n.run.packed = bytes.Clone(w.buffer)
	n.told.Store(uint32(protocol.RunDone))
	n.job.recycle()
	n.job = nil
}

// gather fills in the work of an entry whose writers are final, and reports whether they have given all its inputs.
func (j *job) gather() bool {
	var hint int
	var codeFrom *node
	j.work.Code = nil
	for i := range j.inputs {
		in := &j.inputs[i]
		told := &in.from.effects
		if in.claim == previousAttempt {
			if j.work.Doomed = told.verdict == entry.Void; told.verdict == 0 {
				return false
			}
			continue
		}
		key := &j.work.Entry.Claims[in.claim].Key
		value := told.find(key, &hint)
		if value == nil {
			return false
		}
		if j.work.Inputs[in.claim] = *value; key.Kind == entry.Code && in.from != codeFrom {
			j.work.Code, codeFrom = append(j.work.Code, told.code...), in.from
		}
	}
	return true
}
