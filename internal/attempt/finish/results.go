package finish

import (
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/step"
)

// A result is what later entries need of an earlier entry. It outlives the attempt.
// For another node's entry, it may have only the key that the leader was asked for.
type result struct {
	// isFinal says that a run has had inputs that are final too. It may yet prove wrong: see isAgreed. It is set once, under the graph's lock. From then on effects never change, and any goroutine may read them.
	isFinal     atomic.Bool
	isOwn       bool // this finisher got the entry placed
	isPredicted bool // its maker has predicted it, and so may have built on it
	isStandIn   bool // it stands for another node's entry in one input of one attempt
	effects     effects
	code        [][]byte // behind the hashes in effects. It is set with those
	// waiting lists one input of each attempt that waits for it, the newest first. Only the loop adds to it, under the graph's lock.
	waiting *input
	// depth is the gas of the longest chain of unfinished attempts that led to its end, when it was placed.
	depth uint64
	// heir is probably the next attempt on its hottest key: of those whose deepest writer it is, the first to take the most inputs from it.
	heir       *Attempt
	heirInputs int32

	// Only the loop uses the rest. A final result comes to be agreed, or else to have a successor.
	isAgreed  bool
	successor *result
	behind    *Attempt // the last that is held until then
}

func (r *result) latest() *result {
	for r.successor != nil {
		r = r.successor
	}
	return r
}

func (r *result) isAwaitedFromOthers() bool { return r.isStandIn && !r.isFinal.Load() }

// effects are what an entry has done, as far as that is known.
type effects struct {
	verdict entry.Verdict // 0 if the outcome is not to be had
	changes []entry.Change
}

func effectsOf(verdict entry.Verdict, outputs []byte, claims entry.Claims) effects {
	told := effects{verdict: verdict}
	for i, value := range entry.Unpack(outputs, len(claims)) {
		told.changes = append(told.changes, entry.Change{Key: claims[i].Key, After: value})
	}
	return told
}

// find returns what the entry has left in a key, or nil.
func (e *effects) find(key *entry.Key) *common.Hash {
	for i := range e.changes {
		if c := &e.changes[i]; c.Key.Is(key) {
			return &c.After
		}
	}
	return nil
}

// An input is one that an attempt takes from an earlier entry.
type input struct {
	from  *result
	claim int32 // or previousAttempt

	// These are set only while it is in from.waiting.
	count   int32 // of the attempt's inputs from that result
	attempt *Attempt
	next    *input
}

// previousAttempt is the claim of an input that is the verdict of the sender's previous attempt.
const previousAttempt = -1

// A resultTable finds the results of a finisher's own entries by position. Most writers are recent, and so are in a few pages that stay in the cache.
type resultTable struct {
	pages   map[entry.Position]*[pageResults]*result // by position / pageResults
	numbers step.FIFO[entry.Position]                // of those pages, roughly in order
}

const pageResults = 64

func (t *resultTable) get(p entry.Position) *result {
	if page := t.pages[p/pageResults]; page != nil {
		return page[p%pageResults]
	}
	return nil
}

func (t *resultTable) set(p entry.Position, r *result) {
	page := t.pages[p/pageResults]
	if page == nil {
		page = new([pageResults]*result)
		t.pages[p/pageResults] = page
		t.numbers.Push(p / pageResults)
	}
	page[p%pageResults] = r
}

// forgetBefore drops the pages that end before a position.
func (t *resultTable) forgetBefore(p entry.Position) {
	for t.numbers.Len() > 0 && t.numbers.Peek() < p/pageResults {
		delete(t.pages, t.numbers.Pop())
	}
}
