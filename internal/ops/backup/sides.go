package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// checkOneSide refuses segments from both sides of a fork, or of a log that has gone back. Those have one log's name, and a catalog would splice them.
// It compares each that has been read through with the one that reaches furthest before it. A block's hashes vouch for all before it.
func (u *union) checkOneSide(ctx context.Context) error {
	segments := slices.DeleteFunc(u.inUse(), func(r *replica) bool { return r.ref.Level > 0 || !r.whole })
	slices.SortStableFunc(segments, func(a, b *replica) int { return cmp.Compare(a.ref.FirstBlock, b.ref.FirstBlock) })
	var furthest *replica
	for _, next := range segments {
		if furthest != nil && next.ref.FirstBlock <= furthest.ref.LastBlock+1 {
			if fits, err := next.fits(ctx, furthest); err != nil {
				return err
			} else if !fits {
				return fmt.Errorf("%w: %v and %v are of different sides. Choose one, and leave out the other's stores and folders, or move its objects out of them",
					entry.ErrFork, furthest, next)
			}
		}
		if furthest == nil || next.ref.LastBlock > furthest.ref.LastBlock {
			furthest = next
		}
	}
	return nil
}

// fits reports whether a segment agrees with one that it overlaps, or continues one that ends just before it.
func (r *replica) fits(ctx context.Context, earlier *replica) (bool, error) {
	shared := min(r.ref.LastBlock, earlier.ref.LastBlock)
	theirs, err := earlier.block(ctx, shared)
	if err != nil {
		return false, err
	}
	own, err := r.block(ctx, max(shared, r.ref.FirstBlock))
	switch {
	case err != nil:
		return false, err
	case own.Number == shared:
		return own.Hash == theirs.Hash, nil
	}
	return own.First == theirs.Last+1 && own.Ancestry.Parent().Hash() == theirs.Ancestry.Hash(), nil
}

func (r *replica) block(ctx context.Context, number uint64) (block *segment.Block, _ error) {
	file, err := segment.Open(ctx, uncached{r.store, r.ref}, r.ref.Bytes)
	if err == nil {
		block, err = file.Block(ctx, number)
	}
	if err != nil {
		return nil, fmt.Errorf("reading %v: %w", r, err)
	}
	return block, nil
}

func (r *replica) String() string { return fmt.Sprintf("%s in %v", r.ref.Name(), r.store) }

// contradicts reports whether history can't be of the same side as a batch that a node has seen. Sides that ran one after the other differ in their blocks' times.
func (p *plan) contradicts(ctx context.Context, seen protocol.Proof) (bool, error) {
	switch {
	case seen.Block == 0 || !p.base.lineage().Has(segment.Ref{Log: seen.Log, LastBlock: seen.Block}):
		return false, nil
	case seen.Block > p.certain.LastBlock:
		return seen.Position < p.certain.Last, nil
	case !p.sealed.Has(seen.Block):
		return false, nil
	}
	b, err := p.sealed.Block(ctx, seen.Block)
	if err != nil {
		return false, err
	}
	return b.Time != seen.Time || seen.Seq > b.Seq || seen.Seq == b.Seq && seen.Hash != b.Hash, nil
}

// checkSnapshotsSide refuses a snapshot, among those that a restore will begin from, whose host had followed another side than history has.
func (p *plan) checkSnapshotsSide(ctx context.Context) error {
	for snapshot, whole := range p.snapshots {
		if !whole {
			continue
		}
		seen, err := store.ReachedBy(snapshot.fs, snapshot.path)
		if err != nil {
			return err
		}
		if differs, err := p.contradicts(ctx, seen); isDamage(err) { // all that a restore needs has been read through
			p.Log.Warn("can't tell whether a snapshot is of history's side of the log", "snapshot", snapshot.path, "error", err)
		} else if err != nil {
			return err
		} else if differs {
			return fmt.Errorf("%w: the snapshot %s is of another side than history. Move it out of the backup, or leave out that side of history", entry.ErrFork, snapshot.path)
		}
	}
	return nil
}

// warnOfOtherSides names the survivors whose side is given up. One that reaches beyond history has been refused already.
func (p *plan) warnOfOtherSides(ctx context.Context) {
	for _, r := range p.remnants {
		head := r.archive.Head()
		seen := head.Proof()
		seen.Log = r.log
		if differs, _ := p.contradicts(ctx, seen); differs { // a restore may not need that block
			p.Log.Warn("a survivor has another side of the log than history, and what only that side has is lost", "survivor", r)
		}
	}
}
