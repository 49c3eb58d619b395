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
	"weft.dev/weft/internal/platform/objects"
)

const (
	// fanIn is how many indexes one merge joins. A search reads fewer than that at each level.
	fanIn = 4
	// An index that is larger than this is merged no further, as an object's size has a limit.
	mostPartBytes = 100 << 30
)

// Levels are those of the indexes that a merge may take.
type Levels struct{ Lowest, Highest int }

func (l Levels) have(ref segment.Ref) bool { return l.Lowest <= ref.Level && ref.Level <= l.Highest }

// A merge of large indexes may take an hour, so small ones are best merged beside it.
var (
	Small = Levels{0, 3}
	Large = Levels{4, math.MaxInt}
	All   = Levels{0, math.MaxInt}
)

// Merge joins a few indexes into one, and reports whether there were any to join. If not, it adds missing headers to one.
// First it deletes the indexes of those levels that are no longer needed.
func (c *Catalog) Merge(ctx context.Context, levels Levels) (merged bool, err error) {
	if _, err := persist(ctx, c, func(*contents) (bool, error) { return true, c.tidy(ctx, levels) }); err != nil {
		return false, err
	}
	return persist(ctx, c, func(s *contents) (bool, error) {
		parts := c.mergeable(s.indexes, levels)
		if parts == nil {
			var err error
			if parts, err = c.withoutHeaders(ctx, s, levels); parts == nil || err != nil {
				return parts != nil, err
			}
		}
		if err := c.mergeInto(ctx, c.store, s, parts); err != nil {
			return true, err
		}
		return true, c.refreshMerged(ctx)
	})
}

// mergeable returns the first few whole indexes of one level with no gap between them. If there are none, it returns a segment that merges
// have passed over, because of damage or a gap beside it: an operator may delete every segment before the end of the last merged index.
// Or else it returns one that the operator is about to delete.
func (c *Catalog) mergeable(indexes []segment.Ref, levels Levels) []segment.Ref {
	for start, i := 0, 0; i < len(indexes); i++ {
		if r := indexes[i]; c.isDamaged(r) || !levels.have(r) || r.Bytes > mostPartBytes {
			start = i + 1
		} else if i > start && (indexes[i].Level != indexes[start].Level || indexes[i].FirstBlock > indexes[i-1].LastBlock+1) {
			start = i
		} else if i+1-start == fanIn {
			return indexes[start : i+1]
		}
	}
	i := slices.IndexFunc(indexes, func(r segment.Ref) bool { return r.Level == 0 && levels.have(r) && !c.isDamaged(r) })
	if i >= 0 && (indexes[i].LastBlock < c.DroppedBefore() || slices.ContainsFunc(indexes[i:], func(r segment.Ref) bool { return r.Level > 0 })) {
		return indexes[i : i+1]
	}
	return nil
}

// mergeInto writes one index of the parts. Of a single merged index it makes one that takes its place.
func (c *Catalog) mergeInto(ctx context.Context, to objects.Store, s *contents, parts []segment.Ref) (err error) {
	files := make([]*segment.File, len(parts))
	for i, part := range parts {
		if files[i], err = c.open(ctx, part); err != nil {
			return c.blame(part, err)
		}
	}
	for _, part := range parts[:len(parts)-1] { // an index vouches for all its blocks
		if _, err := c.compareOnward(ctx, c.current.Load(), part); err != nil {
			return err
		}
	}
	first, last := parts[0], parts[len(parts)-1]
	ref := segment.Ref{FirstBlock: first.FirstBlock, LastBlock: last.LastBlock, First: first.First, Last: last.Last, Level: first.Level + 1, ID: rand.Uint64(), Log: last.Log}
	ref.OnlyAddresses = first.OnlyAddresses
	if len(parts) == 1 && first.Level > 0 {
		ref.Level, ref.ID = first.Level, rand.N(max(first.ID, 1)) // chain prefers the lower ID
	}
	data, pipe := io.Pipe()
	written := make(chan error, 1)
	go func() {
		out := bufio.NewWriterSize(pipe, 1<<20)
		err := segment.Merge(ctx, out, files, c.headersOf(ctx, s, parts, files))
		if err == nil {
			err = out.Flush()
		}
		pipe.CloseWithError(err)
		written <- err
	}()
	err = to.Put(ctx, ref.Name(), data, -1)
	data.Close()
	unwritten := <-written
	if bad, ok := errors.AsType[*segment.PartError](unwritten); ok {
		return c.blame(parts[bad.Part], bad.Err)
	} else if unwritten != nil && !errors.Is(unwritten, io.ErrClosedPipe) { // a header could not be read
		return unwritten
	}
	return c.explain(err)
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

// tidy deletes the merged indexes that searches no longer use, because they are damaged or part of a larger one.
// Once segments have been dropped an index may be the only record of their transactions. So it goes only if
// other objects cover all its blocks, and those have just been read through without finding damage.
func (c *Catalog) tidy(ctx context.Context, levels Levels) error {
	s := c.current.Load()
	if slices.ContainsFunc(s.indexes, func(r segment.Ref) bool { return r.Level > 0 && c.isDamaged(r) }) {
		if err := c.refreshMerged(ctx); err != nil { // which puts other objects in its place, if there are any
			return err
		}
		s = c.current.Load()
	}
	verified, deleted := map[segment.Ref]bool{}, false
	for _, ref := range s.merged {
		heirs := slices.DeleteFunc(slices.Clone(s.indexes), func(r segment.Ref) bool {
			return r == ref || r.LastBlock < ref.FirstBlock || r.FirstBlock > ref.LastBlock || c.isDamaged(r)
		})
		if !levels.have(ref) || slices.Contains(s.indexes, ref) || len(gapsIn(heirs, ref.FirstBlock, ref.LastBlock)) > 0 {
			continue
		}
		for _, heir := range heirs {
			if verified[heir] {
				continue
			}
			if err := c.verifyIndex(ctx, heir); err != nil {
				return err
			}
			verified[heir] = true
		}
		if err := c.store.Delete(ctx, ref.Name()); err != nil {
			return c.explain(err)
		}
		c.damaged.Delete(ref)
		deleted = true
	}
	if !deleted {
		return nil
	}
	return c.refreshMerged(ctx)
}
