package txpool

import (
	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/evm"
)

// A draft is a run that has yet to become an attempt or an offer. Its memory is used again, so those must share none of it.
type draft struct {
	run     *predict.Run
	reads   []read   // for each access
	written []uint64 // once it is submitted: the tags of the keys that it claims to write

	isHot, needsFetch bool         // some read is, or does
	isAstray          bool         // once it is to be offered: its run has made a wrong guess, or an assumption
	accesses          []evm.Access // memory for its run
}

// A read is how a run came by the value of one of its accesses.
type read struct {
	tag     uint64
	guessed bool
	// isAssumed means that the run took an assumption in place of the value.
	isAssumed bool
	// needsFetch spares the loop its first look at a key for which the worker has just found no witness.
	needsFetch bool
	site       cache.Site  // of the guess, until it has been trained
	known      cache.Known // at the last look, which may be the worker's
}

const usualKeys = 16 // most runs have no more

// A pool keeps up to mostSpares drafts of up to mostSpareKeys each, which is 20 MiB.
const mostSpares, mostSpareKeys = 1024, 80

// dropDraft has a job give up its run, if it has one. That stays readable until the next task begins.
func (p *Pool) dropDraft(j *job) {
	d := j.prepared
	if j.prepared = nil; d != nil && max(cap(d.reads), cap(d.run.Result.Accesses)) <= mostSpareKeys {
		*d = draft{reads: d.reads[:0], written: d.written[:0], accesses: d.run.Result.Accesses}
		p.cores.drafts.put(d)
	}
}

// spares are objects for use again. New memory has to be cleared and collected, and is in no processor's cache.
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
