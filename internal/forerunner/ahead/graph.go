package ahead

import (
	"sync"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/fair"
	"weft.dev/weft/internal/platform/step"
)

const (
	// A run is stopped once it has used lightGas, and starts again on the cores for heavy entries.
	lightGas = fair.GasBudget
	// A worker is started for each gasPerWorker that is ready to run, since waking a core takes as long as a run.
	gasPerWorker = 2_000_000
	// Other entries don't wait for a worker whose run may take more than slowGas.
	slowGas = gasPerWorker / 2
	// So many chains and slow runs for each core may go on beside the free workers.
	busyPerCore = 4
)

// A graph says which entries can be run. The loop and the workers share it, and change it in short steps under its lock.
// Its edges are the writers that the sequencers have stamped, which point backwards in the log, so nothing can deadlock.
//
// Heavy entries have a queue and a quarter of the cores to themselves. So they delay only each other, and the entries that follow them.
type graph struct {
	cores int
	now   atomic.Int64 // the time of the loop's last step

	mu spinningMutex
	// Entries that others have released go ahead of those that have just been read: more is likely to wait for them.
	// A queue may also hold entries that have been settled meanwhile.
	released, read, heavy step.FIFO[*node]
	// drafts are final, and their runs have yet to be packed. Workers that follow chains have left that to others.
	drafts     []*node
	rehearsals rehearsals
	readyGas   uint64 // of the ready entries in released and read

	lightWorkers, heavyWorkers int
	// freeWorkers are the light ones that will soon take what is ready: they are not following a chain, and their runs are quick.
	freeWorkers int

	returned    []*node // to the loop: they lack code, are stuck, or are final and have been told
	collections uint64  // how often the loop has taken those
	isAbandoned bool
}

// A spinningMutex tries for some tens of µs before it sleeps. Workers never yield their cores,
// so one that has slept may wait far longer for a core than for the lock, and its whole chain with it.
type spinningMutex struct{ sync.Mutex }

func (m *spinningMutex) Lock() {
	for range 50_000 {
		if m.TryLock() {
			return
		}
	}
	m.Mutex.Lock()
}

func newGraph(cores int) *graph { return &graph{cores: cores} }

// add links a batch's entries to their writers.
func (g *graph) add(nodes []node, earlier *window) {
	const perTurn = 8 // so that workers never wait long for the lock
	for len(nodes) > 0 {
		turn := nodes[:min(perTurn, len(nodes))]
		nodes = nodes[len(turn):]
		var hasWriters [perTurn]bool
		for i := range turn {
			if hasWriters[i] = turn[i].findWriters(earlier); !hasWriters[i] {
				earlier.noteStranded(time.Duration(g.now.Load()))
			}
		}
		g.mu.Lock()
		for i := range turn {
			if hasWriters[i] {
				g.link(&turn[i])
			} else {
				g.strand(&turn[i])
			}
		}
		g.mu.Unlock()
	}
}

// findWriters reports whether the window has all of a new entry's writers. It takes the misses of the cache, and needs no lock.
func (n *node) findWriters(earlier *window) bool {
	for i := range n.job.inputs {
		in := &n.job.inputs[i]
		if in.from = earlier.get(in.writer); in.from == nil || in.writer >= n.position {
			return false
		}
		in.isAtHand = in.from.isCollected
	}
	return true
}

func (g *graph) link(n *node) {
	j := n.job
	for i := range j.inputs {
		in := &j.inputs[i]
		from := in.from
		if in.isAtHand || from.stage == final {
			continue
		}
		if from.waiting == nil || from.waiting.reader != n {
			in.reader, in.next, from.waiting = n, from.waiting, in
			j.awaits++
		}
		from.waiting.count++
	}
	if j.awaits == 0 {
		g.push(&g.read, n)
	} else {
		g.rehearsals.offer(n)
	}
}

func (g *graph) push(light *step.FIFO[*node], n *node) {
	g.rehearsals.leave(n)
	n.stage, n.job.readyAt = ready, time.Duration(g.now.Load())
	if n.isHeavy {
		g.heavy.Push(n)
	} else {
		light.Push(n)
		g.readyGas += n.job.mostGas
	}
}

// first returns the first ready entry of a queue, or nil.
func first(queue *step.FIFO[*node]) *node {
	for ; queue.Len() > 0; queue.Pop() {
		if n := queue.Peek(); n.stage == ready {
			return n
		}
	}
	return nil
}

// pop takes an entry for a worker, or returns nil.
func (g *graph) pop(isHeavy bool) *node {
	queue := &g.heavy
	if !isHeavy {
		queue = &g.released
	}
	if !isHeavy && first(queue) == nil {
		if n := g.rehearsals.take(); n != nil {
			return n
		}
		queue = &g.read
	}
	n := first(queue)
	if n != nil {
		queue.Pop()
		g.move(n, running)
	}
	return n
}

// move gives an entry another stage than ready.
func (g *graph) move(n *node, to stage) {
	if n.stage == final {
		panic("ahead: a final entry is changed")
	}
	if n.stage == ready && !n.isHeavy {
		g.readyGas -= n.job.mostGas
	}
	if n.stage = to; to != waiting {
		g.rehearsals.leave(n)
	}
}

// strand takes an entry that can't be run.
func (g *graph) strand(n *node) {
	g.move(n, stuck)
	n.wasStuck = true
	n.told.Store(uint32(protocol.RunSkipped))
	g.returned = append(g.returned, n)
}

// release makes an entry final, whose effects are set. Of the light entries that are then ready, it leaves out of the queue
// the one that is likeliest to be the next on its hottest key, and returns that for the caller to take or push.
func (g *graph) release(n *node) (heir *node) {
	g.move(n, final)
	n.guess.Store(&n.effects)
	var best int32
	for in := n.waiting; in != nil; in = n.waiting {
		reader, score := in.reader, in.count
		n.waiting, in.reader, in.next = in.next, nil, nil
		if reader.stage != waiting && reader.stage != rehearsing {
			continue
		}
		if reader.job.awaits--; reader.job.awaits > 0 || reader.isTaken() {
			continue
		}
		if reader.waiting != nil {
			score += entry.MaxClaims
		}
		if score >= best && !reader.isHeavy {
			heir, reader, best = reader, heir, score
		}
		if reader != nil {
			g.push(&g.released, reader)
		}
	}
	return heir
}

// end makes an entry final without a run.
func (g *graph) end(n *node, e effects) {
	n.effects = e
	n.told.Store(uint32(protocol.RunSkipped))
	g.returned = append(g.returned, n)
	if heir := g.release(n); heir != nil {
		g.push(&g.released, heir)
	}
}

// settle ends an entry with the effects in its settlement, and reports whether it has. It does not if a worker
// has the entry, or if a run is still to come and would tell more.
func (g *graph) settle(n *node, s *entry.Settlement) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if n.isTaken() || n.stage == final {
		return false
	}
	e := n.job.work.Entry
	tellsAll := e.IsStep() || !s.IsBare() && e.Claims.AreAllWrites(s.Outputs)
	if n.stage != stuck && !tellsAll {
		// Authorizations take effect even if the call fails. Nothing else of a failed call writes code.
		if hasOutputs := !s.IsBare() && len(s.Outputs) > 0; hasOutputs && s.Verdict != entry.Committed && !e.Delegations.HasAuthorizations() {
			n.job.failure = new(*s)
		}
		return false
	}
	g.end(n, effectsIn(s, e.Claims))
	return true
}

// giveUp ends an entry that has left the window, with as much as its settlement tells, if that has come.
func (g *graph) giveUp(n *node) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case n.isTaken() || n.stage == final:
	case n.settlement != nil:
		g.end(n, effectsIn(n.settlement, n.job.work.Entry.Claims))
	default:
		g.end(n, effects{})
	}
}

// retry takes back an entry that has lacked code.
func (g *graph) retry(n *node) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if n.stage == lacksCode {
		g.push(&g.released, n)
	}
}

// abandon has the workers end after their present runs.
func (g *graph) abandon() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.isAbandoned = true
}

// collect returns the entries that have been returned to the loop, in exchange for an empty list.
func (g *graph) collect(empty []*node) (returned []*node) {
	g.mu.Lock()
	defer g.mu.Unlock()
	returned, g.returned = g.returned, empty
	g.collections++
	return returned
}

// longestWait returns since when a light entry has been ready, if one is.
func (g *graph) longestWait() (since time.Duration, waits bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	since = step.Never
	for _, n := range [...]*node{first(&g.released), first(&g.read)} {
		if n != nil {
			since = min(since, n.job.readyAt)
		}
	}
	return since, since != step.Never
}

// lacking returns how many more workers of each kind are wanted.
func (g *graph) lacking() (light, heavy int) {
	gas := g.readyGas + g.rehearsals.gas()
	free := min(max(int((gas+gasPerWorker-1)/gasPerWorker), min(len(g.drafts), 1)), g.cores)
	light = min(free-g.freeWorkers, (1+busyPerCore)*g.cores-g.lightWorkers)
	if first(&g.heavy) != nil {
		heavy = min(g.heavy.Len(), max(g.cores/4, 1)-g.heavyWorkers)
	}
	return max(light, 0), heavy
}

// hire returns, for each worker that the caller must start, whether it is for heavy entries.
func (g *graph) hire() (isHeavy []bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	light, heavy := g.lacking()
	g.lightWorkers, g.freeWorkers, g.heavyWorkers = g.lightWorkers+light, g.freeWorkers+light, g.heavyWorkers+heavy
	for i := range light + heavy {
		isHeavy = append(isHeavy, i >= light)
	}
	return isHeavy
}
