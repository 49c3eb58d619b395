package ahead

import (
	"bytes"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/packing"
	"weft.dev/weft/internal/model/protocol"
)

// Waking the loop takes a worker as long as a run. So runs may wait for the loop while it uses wakeGas on others, which takes about 300 µs.
const wakeGas = 2_000_000

// An Executor is an execute.Executor that takes nothing from other machines' runs.
type Executor interface {
	RunWithin(budget uint64, w *entry.Work, msg *evm.Message, library execute.Library) (_ *entry.Outcome, overBudget bool)
	Sum(w *entry.Work, o *entry.Outcome) uint64
}

// A Worker runs entries on one core, for as long as any is ready. Its driver does this:
//
//	for w.Next(wake) {
//		w.Run(executor)
//	}
//
// It goes on with the entry that its last run has released. So a chain runs back to back, with no step of the loop between its links.
type Worker struct {
	graph   *graph
	isHeavy bool // it takes the heavy entries, and no others
	library execute.Library

	node   *node
	after  stage // that its last run leads to
	isFree bool  // it counts among graph.freeWorkers

	collection uint64 // the loop's last, as far as it has seen
	unseenGas  uint64 // that it has taken on since then, or since it woke the loop

	work   entry.Work
	packed []byte
}

func newWorker(g *graph, codes cache.Codes, isHeavy bool) *Worker {
	return &Worker{isHeavy: isHeavy, graph: g, library: codes.Get, isFree: !isHeavy}
}

// Next publishes the worker's last run, and reports whether it has another to make. It calls wake if the forerunner's loop should step.
func (w *Worker) Next(wake func()) bool {
	g := w.graph
	g.mu.Lock()
	if g.isAbandoned {
		g.mu.Unlock()
		return false
	}
	n := w.publish()
	followsChain := n != nil
	if n == nil {
		n = g.pop(w.isHeavy)
	}
	isSlow := n != nil && n.job.mostGas > slowGas
	w.node = n
	w.setFree(n != nil && !followsChain && !isSlow && !w.isHeavy)
	switch {
	case n != nil:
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

	if hasNews && (n == nil || isSlow || w.unseenGas > wakeGas) {
		w.unseenGas = 0
		wake()
	}
	if n != nil {
		w.unseenGas += n.job.mostGas
	}
	return n != nil
}

// publish returns an entry that the worker has taken to go on with, or nil.
func (w *Worker) publish() *node {
	g, n := w.graph, w.node
	switch {
	case n == nil:
	case w.after == ready:
		g.push(&g.heavy, n)
	case w.after == stuck:
		g.strand(n)
	case w.after == lacksCode:
		g.move(n, lacksCode)
		g.returned = append(g.returned, n)
	default:
		heir := g.release(n)
		if heir != nil && !w.isHeavy {
			g.move(heir, running)
			return heir
		}
		if heir != nil {
			g.push(&g.released, heir)
		}
	}
	return nil
}

func (w *Worker) setFree(isFree bool) {
	if w.isFree {
		w.graph.freeWorkers--
	}
	if w.isFree = isFree; isFree {
		w.graph.freeWorkers++
	}
}

// Run makes the run that Next has chosen, and returns the gas that it took.
func (w *Worker) Run(x Executor) (gas uint64) {
	n, j := w.node, w.node.job
	if w.after = stuck; !w.gather(j) {
		return 0
	}
	var budget uint64
	if !j.isHeavy {
		budget = lightGas
	}
	o, overBudget := x.RunWithin(budget, &w.work, j.message, w.library)
	switch {
	case overBudget:
		j.isHeavy, w.after = true, ready
		return budget
	case o == nil: // code is missing, or else the EVM has crashed
		if j.lackingCode = w.lackingCode(); j.lackingCode != nil && !j.hasFetchedCode {
			j.hasFetchedCode, w.after = true, lacksCode
		}
		return 0
	}
	n.effects, w.after = effects{o.Verdict, o.Changes, o.Code}, final
	w.packed = w.work.AppendInputs(w.packed[:0])
	n.run.inputsBytes = len(w.packed)
	w.packed = o.AppendRun(w.packed)
	n.run.sum, n.run.checksums, n.run.packed = x.Sum(&w.work, o), o.Checksums(), bytes.Clone(w.packed)
	n.told.Store(uint32(protocol.RunDone))
	return o.GasUsed
}

// gather fills in the work of an entry whose writers are final, and reports whether they have given all its inputs.
func (w *Worker) gather(j *job) bool {
	claims := j.entry.Claims
	w.work = entry.Work{Entry: j.entry, Inputs: packing.Resize(w.work.Inputs, len(claims))}
	for i := range claims {
		w.work.Inputs[i] = claims[i].Value
	}
	var hint int
	var codeFrom *node
	for i := range j.inputs {
		in := &j.inputs[i]
		told := &in.from.effects
		if in.claim == previousAttempt {
			if w.work.Doomed = told.verdict == entry.Void; told.verdict == 0 {
				return false
			}
			continue
		}
		key := &claims[in.claim].Key
		value := told.find(key, &hint)
		if value == nil {
			return false
		}
		if w.work.Inputs[in.claim] = *value; key.Kind == entry.Code && in.from != codeFrom {
			w.work.Code, codeFrom = append(w.work.Code, told.code...), in.from
		}
	}
	return true
}

func (w *Worker) lackingCode() (lacking []protocol.CodeRef) {
	for address, hash := range w.library.Lacking(&w.work) {
		lacking = append(lacking, protocol.CodeRef{Address: address, Hash: hash})
	}
	return lacking
}
