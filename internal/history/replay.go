package history

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
)

// WindowBlocks of outcomes stay in memory. The sequencer names no writer that is over four seconds old.
const WindowBlocks = 5 * int(entry.BlocksPerSecond)

// errInputLost means that an entry depends on one in a gap of history.
var errInputLost = errors.New("an input is lost")

// A replayer turns the log's blocks into records. An entry's inputs come from its witnesses and its
// settlement or, failing that, from the outcomes of the entries before it. So it needs no host.
type replayer struct {
	pool
	catalog *catalog.Catalog
	// sealAll returns once every block before the present one is in the catalog.
	sealAll func(context.Context) error

	window []*results // the last is the present block's
	// encoders has one for each core. Blocks use the two sets in turn, so that a block's records can be added to a draft while the next block runs.
	encoders [2][]*segment.Encoder
}

// results are what later entries may need of a block's outcomes.
type results struct {
	first    entry.Position
	outcomes []result
}

type result struct {
	verdict entry.Verdict // 0 if it is not known
	changes []entry.Change
	code    [][]byte
}

// A replayed is a block as a segment takes it.
type replayed struct {
	records       []*segment.Record
	encoded       []segment.Encoded // the same. They are good until the next block but one is replayed
	code          [][]byte          // that the block brought, created or took from an earlier block, which may be dropped before it
	contradiction error             // from the first record that differs from its settlement
	contradicted  *entry.Work       // that record's
}

// replay runs a block. behind is as for coresFor.
func (r *replayer) replay(ctx context.Context, b *block, behind float64) (*replayed, error) {
	r.library.add(b.code)
	jobs := make([]*job, len(b.entries))
	_ = inParallel(coresFor(len(jobs), behind), len(jobs), func(i int) error {
		if jobs[i] = fromLog(b.entries[i], b.notes[i]); jobs[i] != nil {
			jobs[i].index = i
		}
		return nil
	})
	present, encoders := &results{b.First, make([]result, len(jobs))}, r.nextEncoders()
	records, encoded, contradictions := make([]*segment.Record, len(jobs)), make([]segment.Encoded, len(jobs)), make([]error, len(jobs))
	keep := func(core int, j *job) {
		o, record := j.outcome, j.record
		if note := b.notes[j.index]; note != nil && note.IsAgreed() {
			record.Digest = o.Digest // which compare checks
		}
		present.outcomes[j.index] = result{o.Verdict, o.Changes, o.Code}
		records[j.index], encoded[j.index], contradictions[j.index] = record, encoders[core].Encode(record), compare(record, b.notes[j.index])
	}
	if err := r.run(ctx, slices.DeleteFunc(slices.Clone(jobs), func(j *job) bool { return j == nil }), behind, keep); err != nil {
		return nil, err
	}

	r.window = append(slices.Delete(r.window, 0, max(len(r.window)-WindowBlocks, 0)), present)
	code := b.code
	var lost error
	for i := range jobs {
		if jobs[i] == nil {
			j, err := r.fromOutcomes(ctx, b.entries[i], b.notes[i])
			if errors.Is(err, errInputLost) {
				lost = err
				continue // later blocks may need the rest
			} else if err != nil {
				return nil, err
			}
			j.index, jobs[i] = i, j
			keep(0, j)
		}
		code = append(append(code, present.outcomes[i].code...), jobs[i].Code...)
	}
	r.metrics.entries.Add(float64(len(records)))
	ran := &replayed{records: records, encoded: encoded, code: code}
	if i := slices.IndexFunc(contradictions, func(err error) bool { return err != nil }); i >= 0 {
		ran.contradiction, ran.contradicted = contradictions[i], jobs[i].Work
	}
	return ran, lost
}

func (r *replayer) nextEncoders() []*segment.Encoder {
	next := r.encoders[0]
	for len(next) < max(runtime.NumCPU(), runtime.GOMAXPROCS(0)) {
		next = append(next, new(segment.Encoder))
	}
	for _, e := range next {
		e.Reset()
	}
	r.encoders = [...][]*segment.Encoder{r.encoders[1], next}
	return next
}

// fromLog returns nil unless the entry and its settlement say all that it needs.
func fromLog(e *entry.Entry, note *entry.Settlement) *job {
	if note == nil && e.Previous != 0 {
		return nil
	}
	if note == nil {
		note = &entry.Settlement{}
	}
	if inputs, ok := e.UnpackInputs(note.Inputs); ok {
		return &job{Work: &entry.Work{Entry: e, Inputs: inputs, Doomed: note.Verdict == entry.Void}, gas: note.GasUsed}
	}
	return nil
}

// fromOutcomes runs an entry on the outcomes of those before it.
func (r *replayer) fromOutcomes(ctx context.Context, e *entry.Entry, note *entry.Settlement) (*job, error) {
	w := &entry.Work{Entry: e, Inputs: make([]common.Hash, len(e.Claims)), Doomed: note != nil && note.Verdict == entry.Void}
	if note == nil && e.Previous != 0 {
		previous, err := r.outcome(ctx, e.Previous)
		if err != nil {
			return nil, err
		}
		w.Doomed = previous.Verdict == entry.Void
	}
	for i := range e.Claims {
		c := &e.Claims[i]
		if w.Inputs[i] = c.Value; c.Writer == 0 {
			continue
		}
		writer, err := r.outcome(ctx, c.Writer)
		if err != nil {
			return nil, err
		}
		change := writer.Find(&c.Key)
		if change == nil {
			return nil, fmt.Errorf("position %d takes a key from %d, which did not claim it", e.Position, c.Writer)
		}
		if w.Inputs[i] = change.After; c.Kind == entry.Code {
			w.Code = append(w.Code, writer.Code...)
		}
	}
	outcome, err := r.runner(0).Run(ctx, w)
	if err != nil {
		return nil, err
	}
	j := &job{Work: w}
	j.end(outcome)
	return j, nil
}

// outcome returns that of an earlier position. One from before the window, as after a restart, is run again from its record.
func (r *replayer) outcome(ctx context.Context, p entry.Position) (*entry.Outcome, error) {
	if o, isRecent := r.recent(p); o != nil {
		return o, nil
	} else if isRecent {
		return nil, errInputLost
	}
	if p > r.catalog.End().Last {
		if err := r.sealAll(ctx); err != nil {
			return nil, err
		}
	}
	return r.runSealed(ctx, p)
}

// recent reports whether a position is in the window. Its outcome may still not be known.
func (r *replayer) recent(p entry.Position) (*entry.Outcome, bool) {
	for _, block := range slices.Backward(r.window) {
		if p >= block.first && int(p-block.first) < len(block.outcomes) {
			if o := &block.outcomes[p-block.first]; o.verdict != 0 {
				return &entry.Outcome{Verdict: o.verdict, Changes: o.changes, Code: o.code}, true
			}
			return nil, true
		}
	}
	return nil, false
}

// runSealed returns only what later entries may need, since checkInputs keeps that of each of a block's writers.
func (r *replayer) runSealed(ctx context.Context, p entry.Position) (*entry.Outcome, error) {
	record, err := r.catalog.Record(ctx, p)
	if code := rpc.CodeOf(err); code == rpc.Pruned || code == rpc.NotReady {
		return nil, errInputLost
	} else if err != nil {
		return nil, err
	}
	o, err := r.runner(0).Run(ctx, record.Work())
	if err != nil {
		return nil, err
	}
	return &entry.Outcome{Verdict: o.Verdict, Changes: o.Changes, Code: o.Code}, nil
}
