package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
)

// coveredChecked is how many of the newest segments that others hide are compared by CheckSides.
const coveredChecked = 16

// Linked returns a view of the catalog for answering clients. It reads an object only if batches' hashes link that to the
// last segment, which the caller must compare with the running log. So it does not matter how an object got into the store.
//
// Each object is compared with a later one that has its last block or the next. An index has the hash of every block that it
// covers, so the way to the last segment has about as many steps as a search has indexes. Nothing leads across a gap that has no
// index, so the blocks before it are errors until the operator vouches for them.
//
// Two steps have only the tenures to go by: over a damaged object, and from one index to the next if no segment is left where they meet.
func (c *Catalog) Linked() *Catalog { return &Catalog{state: c.state, linkedOnly: true} }

// Unlinked returns the last gap that cuts the blocks before it off from the last segment, or zero if there is none.
func (c *Catalog) Unlinked() Gap { return c.unlinked(c.current.Load()) }

func (c *Catalog) unlinked(s *contents) Gap {
	gaps := s.unindexed()
	if n := len(gaps); n > 0 && gaps[n-1].First > 1 && gaps[n-1].Last >= c.vouchedBefore {
		return gaps[n-1]
	}
	return Gap{}
}

// link fails unless an object is linked to the last segment.
func (c *Catalog) link(ctx context.Context, s *contents, ref segment.Ref) error {
	if _, ok := s.linked.Load(ref); ok {
		return nil
	}
	if gap := c.unlinked(s); ref.LastBlock < gap.First {
		return rpc.Errorf(rpc.Pruned, "pruned history unavailable: history lacks blocks %d to %d, so nothing shows that the blocks before them are this log's: "+
			"the operator may put those back, or vouch for the earlier ones by setting history.vouchedBeforeBlock to %d", gap.First, gap.Last, gap.Last+1)
	}
	var passed []segment.Ref
	for linked := false; !linked; _, linked = s.linked.Load(ref) {
		next, err := c.compareOnward(ctx, s, ref)
		if err != nil {
			return err
		}
		if passed = append(passed, ref); next == (segment.Ref{}) {
			break
		}
		ref = next
	}
	for _, ref := range passed {
		s.linked.Store(ref, true)
	}
	return nil
}

// compareOnward compares an object with the next one on the way to the last segment, and returns that, or zero at the end of the way.
func (c *Catalog) compareOnward(ctx context.Context, s *contents, ref segment.Ref) (next segment.Ref, _ error) {
	if ref == s.end() || len(s.segments) == 0 {
		return segment.Ref{}, nil
	}
	file, err := c.open(ctx, ref)
	if err != nil {
		return segment.Ref{}, c.blame(ref, err)
	}
	o, later := segment.Object{Ref: ref, File: file}, s.after(ref.LastBlock)
	if len(later) == 0 { // it reaches as far as the last segment
		_, err := c.compare(ctx, s.end(), o)
		return segment.Ref{}, err
	}
	index := s.indexes[sort.Search(len(s.indexes), func(i int) bool { return s.indexes[i].LastBlock > ref.LastBlock })]
	// An index lacks the hash of the block before its first, which only a segment has.
	if index.FirstBlock <= ref.LastBlock || index.FirstBlock < later[0].FirstBlock {
		if compared, err := c.compare(ctx, index, o); compared || err != nil {
			return index, err
		}
	}
	for _, next := range later {
		if compared, err := c.compare(ctx, next, o); compared || err != nil {
			return next, err
		}
	}
	return segment.Ref{}, nil
}

// linkedIndexes returns those that a view may search, and why it has left any out.
func (c *Catalog) linkedIndexes(ctx context.Context, s *contents) (indexes []segment.Ref, unlinked error) {
	if !c.linkedOnly {
		return s.indexes, nil
	}
	return slices.DeleteFunc(slices.Clone(s.indexes), func(index segment.Ref) bool {
		err := c.link(ctx, s, index)
		if err != nil {
			unlinked = err
		}
		return err != nil
	}), unlinked
}

// CheckSides returns entry.ErrFork if it finds two sides of the log in the store, which takes a merge by hand.
// It compares the indexes, and the newest segments that others hide. What can't be read at once is left to the next call.
func (c *Catalog) CheckSides(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, compareTimeout)
	defer cancel()
	s := c.current.Load()
	for _, ref := range slices.Backward(slices.Concat(s.indexes, s.covered)) {
		if _, ok := s.linked.Load(ref); ok || ctx.Err() != nil {
			continue
		}
		if _, err := c.compareOnward(ctx, s, ref); errors.Is(err, entry.ErrFork) {
			return fmt.Errorf("%w. Move one side's objects out of that store", err)
		}
	}
	return nil
}

// newestCovered returns the newest of some segments that are not among the chained ones.
func newestCovered(all, chained []segment.Ref) []segment.Ref {
	covered := slices.DeleteFunc(all, func(r segment.Ref) bool {
		i := sort.Search(len(chained), func(i int) bool { return chained[i].LastBlock >= r.LastBlock })
		return chained[i] == r
	})
	sort.Slice(covered, func(i, k int) bool { return covered[i].LastBlock > covered[k].LastBlock })
	return slices.Clone(covered[:min(len(covered), coveredChecked)])
}
