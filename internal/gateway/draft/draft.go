// Package draft is the work that a gateway's cores do for its pool: a transaction's signature check, and its run on what the cache holds.
//
// The pool makes a Task, a Worker does it on any goroutine, and the pool then has its Draft. Neither touches a task while the other has it.
// A draft is only a prediction. It says how the run came by each value, so that the pool can tell what to fetch, and whether to run it again.
package draft

import (
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
)

// A Draft is a run that has yet to become an attempt or an offer. Its memory is used again, so those must share none of it.
type Draft struct {
	Run     *predict.Run
	Shape   uint64   // of the run
	Reads   []Read   // for each access
	Written []uint64 // once it is submitted: the tags of the keys that it claims to write

	IsHot, NeedsFetch bool         // some read is, or does
	IsAstray          bool         // once it is to be offered: its run has made a wrong guess, or an assumption
	accesses          []evm.Access // memory for its run

	HotAsOf entry.Position // the newest of the hot values that its run took, or 0
}

// A Read is how a run came by the value of one of its accesses.
type Read struct {
	Tag     uint64
	Guessed bool
	// IsAssumed means that the run took an assumption in place of the value.
	IsAssumed bool
	// NeedsFetch spares the loop its first look at a key for which the worker has just found no witness.
	NeedsFetch bool
	Site       cache.Site  // of the guess, until it has been trained
	Known      cache.Known // at the last look, which may be the worker's
}

// WasEmptyThen reports whether the run guessed that a key was empty, and the key has been written since the hot values that the run took.
// The guess was then probably right, as that of the next item's slot is. Another run would only find the next key taken.
func (d *Draft) WasEmptyThen(i int) bool {
	r := &d.Reads[i]
	return r.Guessed && d.Run.Result.Accesses[i].Before == common.Hash{} && d.HotAsOf != 0 && r.Known.Writer > d.HotAsOf
}

// Claim returns that of one of a draft's accesses, which has just been inspected.
func (d *Draft) Claim(i int) entry.Claim {
	access := &d.Run.Result.Accesses[i]
	return entry.Claim{Key: access.Key, Write: predict.Writes(access), Witness: d.Reads[i].Known.Witness}
}

// CutAfter keeps only the keys of the accesses up to an index, as reads. The run may have written those keys later.
func (d *Draft) CutAfter(last int) {
	run := d.Run
	d.Reads, run.Result.Accesses, run.Extra, run.LogClaim = d.Reads[:last+1], run.Result.Accesses[:last+1], nil, 0
	for i := range run.Result.Accesses {
		run.Result.Accesses[i].After = run.Result.Accesses[i].Before
	}
}

const usualKeys = 16 // most runs have no more

// A pool keeps up to mostSpares drafts of up to MostSpareKeys each, which is 20 MiB.
const mostSpares, MostSpareKeys = 1024, 80

// Spares are one pool's tasks and drafts, for use again. New memory has to be cleared and collected, and is in no processor's cache.
type Spares struct {
	tasks  spares[Task]
	drafts spares[Draft]
}

// NewTask returns a copy of a task, with an empty draft.
func (s *Spares) NewTask(like Task) *Task {
	t := s.tasks.get()
	*t = like
	t.Draft = s.drafts.get()
	return t
}

// DropTask takes back a task that is done, without its draft.
func (s *Spares) DropTask(t *Task) {
	*t = Task{}
	s.tasks.put(t)
}

// Drop takes back a draft. Its run stays readable until the next task begins.
func (s *Spares) Drop(d *Draft) {
	if d.Run == nil {
		s.drafts.put(d)
	} else if max(cap(d.Reads), cap(d.Run.Result.Accesses)) <= MostSpareKeys {
		*d = Draft{Reads: d.Reads[:0], Written: d.Written[:0], accesses: d.Run.Result.Accesses}
		s.drafts.put(d)
	}
}

type spares[T any] []*T

func (s *spares[T]) get() *T {
	last := len(*s) - 1
	if last < 0 {
		return new(T)
	}
	spare := (*s)[last]
	(*s)[last], *s = nil, (*s)[:last]
	return spare
}

func (s *spares[T]) put(spare *T) {
	if len(*s) < mostSpares {
		*s = append(*s, spare)
	}
}
