package ahead

import (
	"github.com/cespare/xxhash/v2"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/platform/step"
)

const (
	// A rehearsal takes about as long as runs of rehearsalGas.
	rehearsalGas = gasPerWorker / 2
	// At most mostAhead entries are rehearsed before their turn. A rehearsal on a wrong input may end before its checks, and misleads
	// those that read from it. So far ahead of a chain nearly all would, and the further it was behind, the slower it would go.
	mostAhead = 16
)

// rehearsals take the checks of signatures and proofs off a chain's core. Those can be most of a run, and seldom depend on the entry before.
// So while an entry waits for its writers, another core runs it on the best inputs at hand, and keeps nothing but the results of its checks.
//
// Only the kinds of call are rehearsed whose last run has made a check. The graph's lock guards this.
type rehearsals struct {
	kinds [1 << 10]uint64  // each at its remainder. One that displaces another costs only time
	queue step.FIFO[*node] // some of which may have ceased to wait
	ahead int              // the entries that have been taken, and still wait
}

// kindOf stands for the contract and the function that a transaction calls.
func kindOf(m *evm.Message) uint64 {
	var call [24]byte
	if m.To != nil {
		copy(call[:], m.To[:])
		copy(call[len(m.To):], m.Data)
	}
	return xxhash.Sum64(call[:])
}

func (r *rehearsals) learn(kind uint64, hasChecked bool) {
	switch known := &r.kinds[kind%uint64(len(r.kinds))]; {
	case hasChecked:
		*known = kind
	case *known == kind:
		*known = 0
	}
}

// offer takes an entry that has begun to wait.
func (r *rehearsals) offer(n *node) {
	if kind := n.job.kind; r.kinds[kind%uint64(len(r.kinds))] == kind && n.job.message != nil && !n.isHeavy {
		r.queue.Push(n)
	}
}

func (r *rehearsals) gas() uint64 {
	for r.queue.Len() > 0 && r.queue.Peek().stage != waiting {
		r.queue.Pop()
	}
	return uint64(min(r.queue.Len(), mostAhead-r.ahead)) * rehearsalGas
}

// take gives an entry to a worker, or returns nil.
func (r *rehearsals) take() *node {
	if r.gas() == 0 {
		return nil
	}
	n := r.queue.Pop()
	n.stage, n.isAhead = rehearsing, true
	r.ahead++
	return n
}

// leave takes an entry that has ceased to wait.
func (r *rehearsals) leave(n *node) {
	if n.isAhead {
		n.isAhead = false
		r.ahead--
	}
}

// rehearse changes only the entry's guess, its job's checks, and the inputs that gather replaces.
func (n *node) rehearse(x Executor, library execute.Library) (gas uint64) {
	var hint int
	j := n.job
	for i := range j.inputs {
		in := &j.inputs[i]
		if guess := in.from.guess.Load(); guess != nil && in.claim != previousAttempt {
			if value := guess.find(&j.work.Entry.Claims[in.claim].Key, &hint); value != nil {
				j.work.Inputs[in.claim] = *value
			}
		}
	}
	o, _ := x.Draft(lightGas, &j.work, j.message, library)
	if o == nil {
		return 0
	}
	n.guess.Store(&effects{changes: o.Changes})
	return o.GasUsed
}
