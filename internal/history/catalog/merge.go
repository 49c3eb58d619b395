package catalog

import (
	"bufio"
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"slices"

	"weft.dev/weft/internal/history/segment"
)

const (
	// fanIn is how many indexes one merge joins. A search reads fewer than that at each level.
	fanIn = 4
	// An index that is larger than this is merged no further, as an object's size has a limit.
	mostPartBytes = 100 << 30
)

// Levels are those of the indexes that a merge may take.
type Levels struct{ Lowest, Highest int }

// A merge of large indexes may take an hour, so small ones are best merged beside it.
var (
	Small = Levels{0, 3}
	Large = Levels{4, math.MaxInt}
	All   = Levels{0, math.MaxInt}
)

// Merge joins a few indexes into one, and reports whether there were any to join.
// It also deletes those that others have replaced, and damaged ones, which are then made again from the segments.
func (c *Catalog) Merge(ctx context.Context, levels Levels) (merged bool, err error) {
	if err := c.tidy(ctx); err != nil {
		return false, err
	}
	return persist(ctx, c, func(s *contents) (bool, error) {
		parts := c.mergeable(s.indexes, levels)
		if parts == nil {
			return false, nil
		}
		return true, c.merge(ctx, parts)
	})
}

// mergeable returns the first few whole indexes of one level with no gap between them.
func (c *Catalog) mergeable(indexes []segment.Ref, levels Levels) []segment.Ref {
	for start, i := 0, 0; i < len(indexes); i++ {
		_, bad := c.damaged.Load(indexes[i])
		if r := indexes[i]; bad || r.Level < levels.Lowest || r.Level > levels.Highest || r.Bytes > mostPartBytes {
			start = i + 1
		} else if i > start && (indexes[i].Level != indexes[start].Level || indexes[i].FirstBlock > indexes[i-1].LastBlock+1) {
			start = i
		} else if i+1-start == fanIn {
			return indexes[start : i+1]
		}
	}
	return nil
}

func (c *Catalog) merge(ctx context.Context, parts []segment.Ref) (err error) {
	files := make([]*segment.File, len(parts))
	for i, part := range parts {
		if files[i], err = c.open(ctx, part); err != nil {
			return c.blame(part, err)
		}
	}
	first, last := parts[0], parts[len(parts)-1]
	ref := segment.Ref{FirstBlock: first.FirstBlock, LastBlock: last.LastBlock, First: first.First, Last: last.Last, Level: first.Level + 1, ID: rand.Uint64()}
	data, pipe := io.Pipe()
	written := make(chan error, 1)
	go func() {
		out := bufio.NewWriterSize(pipe, 1<<20)
		err := segment.Merge(ctx, out, files)
		if err == nil {
			err = out.Flush()
		}
		pipe.CloseWithError(err)
		written <- err
	}()
	err = c.store.Put(ctx, ref.Name(), data, -1)
	data.Close()
	if bad, ok := errors.AsType[*segment.PartError](<-written); ok {
		return c.blame(parts[bad.Part], bad.Err)
	}
	if err != nil {
		return c.explain(err)
	}
	return c.refreshMerged(ctx)
}

func (c *Catalog) refreshMerged(ctx context.Context) error {
	c.update.Lock()
	defer c.update.Unlock()
	merged, err := c.list(ctx, segment.Indexes, "")
	if err == nil {
		c.install(c.current.Load(), nil, merged)
	}
	return err
}

func (c *Catalog) tidy(ctx context.Context) error {
	s, deleted := c.current.Load(), false
	for _, ref := range s.merged {
		if _, bad := c.damaged.Load(ref); bad || !slices.Contains(s.indexes, ref) {
			if err := c.store.Delete(ctx, ref.Name()); err != nil {
				return c.explain(err)
			}
			c.damaged.Delete(ref)
			deleted = true
		}
	}
	if !deleted {
		return nil
	}
	return c.refreshMerged(ctx)
}
