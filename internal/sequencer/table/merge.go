package table

import (
	"context"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
)

// A run is merged with all the newer ones once they are this many times its size. So 100 million
// keys lie in about ten runs, and each has been written about six times.
const mergeRatio = 2

func (t *Table) wakeMerger() {
	select {
	case t.mergeDue <- struct{}{}:
	default:
	}
}

// Merge keeps the runs few. It returns nil when the context ends, and Err if the table breaks first.
func (t *Table) Merge(ctx context.Context) error {
	var merges sync.WaitGroup
	defer merges.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A long merge must not hold up the short ones of the runs that come meanwhile.
	var merging sync.Map // *run
	for {
		select {
		case <-t.mergeDue:
		case <-t.broken.Done():
			return t.Err()
		case <-ctx.Done():
			return nil
		}
		inputs := t.pick(func(r *run) bool { _, taken := merging.Load(r); return taken })
		if inputs == nil {
			continue
		}
		for _, r := range inputs {
			merging.Store(r, true)
		}
		merges.Go(func() {
			if err := t.merge(ctx, inputs); err != nil && ctx.Err() == nil {
				t.fail(err)
			}
			for _, r := range inputs {
				merging.Delete(r)
			}
			t.release(filesOf(inputs)...)
		})
	}
}

// pick returns the newest runs, if they are due to be merged, and holds them.
func (t *Table) pick(taken func(*run) bool) (inputs []*run) {
	t.folder.Lock()
	defer t.folder.Unlock()
	t.mu.RLock()
	defer t.mu.RUnlock()
	var newer int64
	for i, r := range t.runs {
		if taken(r) {
			break
		}
		if newer >= mergeRatio*r.Bytes {
			inputs = t.runs[:i+1]
		}
		newer += r.Bytes
	}
	for _, r := range inputs {
		t.busy[r.ID]++
	}
	return inputs
}

// merge replaces neighbouring runs by one, unless the table has been restored meanwhile.
func (t *Table) merge(ctx context.Context, inputs []*run) error {
	merged, err := t.write(ctx, func(w *writer) error { return interleave(ctx, inputs, w) })
	if err != nil {
		return err
	}
	defer t.release(merged.File)
	t.mu.Lock()
	defer t.mu.Unlock()
	if i := slices.Index(t.runs, inputs[0]); i >= 0 && slices.Equal(t.runs[i:min(i+len(inputs), len(t.runs))], inputs) {
		t.runs = slices.Concat(t.runs[:i], []*run{merged}, t.runs[i+len(inputs):])
	}
	return nil
}

// interleave writes each key once, with its value in the first run that has it.
func interleave(ctx context.Context, runs []*run, w *writer) error {
	var cursors []*cursor
	for _, r := range runs {
		c := &cursor{run: r}
		if more, err := c.next(ctx); err != nil {
			return err
		} else if more {
			cursors = append(cursors, c)
		}
	}
	for len(cursors) > 0 {
		least := slices.MinFunc(cursors, func(a, b *cursor) int { return common.Hash.Cmp(a.key, b.key) })
		key := least.key
		if err := w.add(&key, least.value); err != nil {
			return err
		}
		for i := 0; i < len(cursors); i++ {
			if cursors[i].key != key {
				continue
			}
			if more, err := cursors[i].next(ctx); err != nil {
				return err
			} else if !more {
				cursors = slices.Delete(cursors, i, i+1)
				i--
			}
		}
	}
	return nil
}
