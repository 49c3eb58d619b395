package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sort"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
)

// overlappingChecked is how many of the newest segments that share blocks with others are compared by CheckSides.
const overlappingChecked = 32

var errUnlinked = errors.New("nothing shows that these blocks are this log's")

// Linked returns a view of the catalog for answering clients. It reads an object only if batches' hashes link that to the
// last segment, which the caller must compare with the running log. So it does not matter how an object got into the store.
//
// Each object is compared with a later one that has its last block or the next. An index has the hash of every block that it
// covers, so the way to the last segment has about as many steps as a search has indexes. Nothing leads across a gap that has no
// index, or across a segment that has no index and whose footer is damaged. The blocks before those are errors until the operator vouches for them.
//
// One step has only the tenures to go by: into an index of version 1 whose first segment is gone. Such an index lacks its parent's hash.
func (c *Catalog) Linked() *Catalog { return &Catalog{state: c.state, linkedOnly: true} }

// Unlinked returns the last gap that cuts the blocks before it off from the last segment, or zero if there is none.
func (c *Catalog) Unlinked() Gap { return c.unlinked(c.current.Load()) }

func (c *Catalog) unlinked(s *contents) Gap {
	if gap := c.gapFrom(s, 0); gap.First > 1 {
		return gap
	}
	return Gap{}
}

// GapFrom returns the last gap without an index that has a block or follows it, or zero if there is none that the operator has not vouched for.
func (c *Catalog) GapFrom(block uint64) Gap { return c.gapFrom(c.current.Load(), block) }

func (c *Catalog) gapFrom(s *contents, block uint64) Gap {
	gaps := s.unindexed()
	if n := len(gaps); n > 0 && gaps[n-1].Last >= max(block, c.vouchedBefore) {
		return gaps[n-1]
	}
	return Gap{}
}

// IsVouchedFor reports whether the operator has said that the log has only one side up to a block.
func (c *Catalog) IsVouchedFor(block uint64) bool { return block < c.vouchedBefore }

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
	if _, ok := c.anchors.Load(file.End().Hash); ok {
		return segment.Ref{}, nil
	}
	o := segment.Object{Ref: ref, File: file}
	var readable segment.Ref // the first that could be compared
	for next := range s.onward(ref) {
		side, compared, err := c.compare(ctx, next, o)
		if side == segment.SameSide || err != nil {
			return next, err
		}
		if compared {
			if readable = cmp.Or(readable, next); next.Level == 0 {
				break
			}
		}
	}
	resumes := readable.FirstBlock
	if readable == (segment.Ref{}) {
		resumes = s.end().LastBlock + 1
	}
	if isOldIndex := readable.Level > 0 && resumes == ref.LastBlock+1; isOldIndex || resumes <= c.vouchedBefore {
		return readable, nil
	}
	return segment.Ref{}, fmt.Errorf("%w: what follows block %d in history's store is damaged or missing. The operator may put a good copy back, "+
		"or vouch for the earlier blocks by setting history.vouchedBeforeBlock to %d", errUnlinked, ref.LastBlock, resumes)
}

// onward yields the objects that may have the hash of an object's last batch: the next index, and then the later segments.
// Nothing is later than an object that reaches as far as the last segment, so that segment stands in.
func (s *contents) onward(ref segment.Ref) iter.Seq[segment.Ref] {
	return func(yield func(segment.Ref) bool) {
		later := s.after(ref.LastBlock)
		if len(later) == 0 {
			yield(s.end())
			return
		}
		more := yield(s.indexes[sort.Search(len(s.indexes), func(i int) bool { return s.indexes[i].LastBlock > ref.LastBlock })])
		for i := 0; more && i < len(later); i++ {
			more = yield(later[i])
		}
	}
}

// Anchor links the objects that damage has cut off from the last segment straight to the running log, which keeps all that follows
// a segment that is known to be damaged. The function goesOn reports whether that log has a batch after a block's last.
func (c *Catalog) Anchor(ctx context.Context, goesOn func(end *segment.Block) bool) {
	if len(c.Damaged()) == 0 {
		return
	}
	s := c.current.Load()
	for _, ref := range s.indexes {
		if _, err := c.compareOnward(ctx, s, ref); !errors.Is(err, errUnlinked) {
			continue
		}
		if end, err := c.EndOf(ctx, ref); err == nil && end.Hash != 0 && goesOn(end) {
			c.anchors.Store(end.Hash, true)
		}
	}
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
// It compares the indexes, and the newest segments that share blocks with others. What can't be read at once is left to the next call.
func (c *Catalog) CheckSides(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, compareTimeout)
	defer cancel()
	s := c.current.Load()
	for _, ref := range slices.Backward(slices.Concat(s.indexes, s.overlapping)) {
		if _, ok := s.linked.Load(ref); ok || ctx.Err() != nil {
			continue
		}
		if _, err := c.compareOnward(ctx, s, ref); errors.Is(err, entry.ErrFork) {
			return fmt.Errorf("%w. Move one side's objects out of that store", err)
		}
	}
	return nil
}

// newestOverlapping returns the newest of some segments that share blocks with one of the chained segments, and those chained ones too.
func newestOverlapping(some, chained []segment.Ref) (found []segment.Ref) {
	for _, r := range some {
		switch i := sort.Search(len(chained), func(i int) bool { return chained[i].LastBlock >= r.LastBlock }); {
		case chained[i] != r:
			found = append(found, r, chained[i])
		case i > 0 && chained[i-1].LastBlock >= r.FirstBlock:
			found = append(found, r, chained[i-1])
		}
	}
	slices.SortFunc(found, func(a, b segment.Ref) int {
		return cmp.Or(cmp.Compare(b.LastBlock, a.LastBlock), cmp.Compare(a.ID, b.ID))
	})
	found = slices.Compact(found)
	return slices.Clone(found[:min(len(found), overlappingChecked)])
}
