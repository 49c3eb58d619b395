package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/objects"
)

// CheckOneSide refuses objects from both sides of a fork, or of a log that has gone back. Those have one log's name, and a catalog would splice them.
// It goes back from the last segment, and compares each object that is worth reading with those that have passed.
func (u *Union) CheckOneSide(ctx context.Context, worthReading func(*Replica) bool) error {
	end := u.LastBlock()
	all := slices.DeleteFunc(u.InUse(), func(r *Replica) bool { return r.Ref.FirstBlock > end })
	slices.SortStableFunc(all, func(a, b *Replica) int {
		return cmp.Or(cmp.Compare(min(b.Ref.LastBlock, end), min(a.Ref.LastBlock, end)), cmp.Compare(a.Ref.Level, b.Ref.Level))
	})
	var passed []*Opened // the segment that begins first, and then the indexes
	for _, r := range all {
		next := &Opened{Replica: r}
		for i := 0; i < len(passed) && worthReading(r); i++ {
			if u.mayDiffer(r, passed[i].Replica) || u.mayDiffer(passed[i].Replica, r) {
				continue
			}
			if side, err := next.Compare(ctx, passed[i]); err != nil {
				return err
			} else if side == segment.OtherSide {
				return fmt.Errorf("%w: %v and %v are of different sides. Choose one, and leave out the other's stores and folders, or move its objects out of them",
					entry.ErrFork, next, passed[i])
			}
		}
		switch {
		case passed == nil || r.Ref.Level > 0:
			passed = append(passed, next)
		case r.Ref.FirstBlock < passed[0].Ref.FirstBlock:
			passed[0] = next
		}
	}
	return nil
}

// mayDiffer reports whether a draft and an index may differ though they are of one side. A recovery may
// end its last block early, or with records that were never saved. The lost log's index then has that block otherwise.
func (u *Union) mayDiffer(draft, index *Replica) bool {
	return draft.Store == u.Store && index.Ref.Level > 0 && draft.Ref.Log != index.Ref.Log && index.Ref.LastBlock >= draft.Ref.FirstBlock
}

// CheckStoresOneSide is checkOneSide for a restore, which reads the objects from a position on. No recovery may have come before it.
func CheckStoresOneSide(ctx context.Context, id Identity, first entry.Position, stores ...objects.Store) error {
	u := &Union{Replicas: map[string][]*Replica{}}
	for _, s := range stores {
		if err := u.Add(ctx, s, id.Lineage()); err != nil {
			return err
		}
	}
	return u.CheckOneSide(ctx, func(r *Replica) bool { return r.Ref.Last >= first })
}

// An Opened replica has its footer read once, when that is first needed.
type Opened struct {
	*Replica
	file *segment.File
}

func (o *Opened) object(ctx context.Context) (_ segment.Object, err error) {
	if o.file == nil {
		if o.file, err = segment.Open(ctx, Uncached{o.Store, o.Ref}, o.Ref.Bytes); err != nil {
			return segment.Object{}, err
		}
	}
	return segment.Object{Ref: o.Ref, File: o.file}, nil
}

// Compare takes damage for no evidence, unless both have been read through: a restore may not need that object.
func (o *Opened) Compare(ctx context.Context, later *Opened) (side segment.Side, _ error) {
	own, err := o.object(ctx)
	theirs, failure := later.object(ctx)
	if err = cmp.Or(err, failure); err == nil {
		side, err = segment.Compare(ctx, own, theirs)
	}
	if err != nil && (!IsDamage(err) || o.Whole && later.Whole) {
		return side, fmt.Errorf("comparing %v with %v: %w", o, later, err)
	}
	return side, nil
}

func (r *Replica) String() string { return fmt.Sprintf("%s in %v", r.Ref.Name(), r.Store) }

// A Past is a log's history up to a segment, with which snapshots, ledgers and survivors are compared.
type Past struct {
	*Backup
	Sealed  *catalog.Catalog
	Lineage catalog.Lineage
	End     segment.Ref
	GoesOn  bool // the log keeps its name, unlike in a recovery
}

// Contradicts reports whether history can't be of the same side as a batch that a node has seen.
func (p Past) Contradicts(ctx context.Context, seen protocol.Proof) (bool, error) {
	switch {
	case seen.Block == 0 || !p.Lineage.Has(segment.Ref{Log: seen.Log, LastBlock: seen.Block}):
		return false, nil
	case seen.Block > p.End.LastBlock:
		return seen.Position < p.End.Last, nil
	}
	return ContradictsBatch(ctx, p.Sealed, seen)
}

// ContradictsBatch goes by the batch's hash wherever history has those of its block, and otherwise by its tenure or its block's time and end.
func ContradictsBatch(ctx context.Context, sealed *catalog.Catalog, seen protocol.Proof) (bool, error) {
	if seen.Block == 0 {
		return false, nil
	}
	side, failure := sealed.SideOfHash(ctx, seen.Block, seen.Hash)
	if side != segment.Unlinked {
		return side == segment.OtherSide, nil
	}
	if !sealed.Has(seen.Block) {
		differs, err := sealed.ContradictsBatch(ctx, seen.Seq, seen.Tenure)
		return differs, cmp.Or(err, failure)
	}
	b, err := sealed.Block(ctx, seen.Block)
	if err != nil {
		return false, err
	}
	return b.Time != seen.Time || seen.Seq > b.Seq || seen.Seq == b.Seq && seen.Hash != b.Hash, failure
}

// contradictsState reports whether a group's state is not one that history leads through. Its proof may lie beyond history or in a gap,
// so this also goes by what the host has run: history must have the block of its last result, and no later entry that it has passed over.
func (p Past) contradictsState(ctx context.Context, g entry.Group, o store.Origin) (bool, error) {
	if o.LastResult <= p.End.Last && o.LastBlock > p.End.LastBlock {
		return true, nil
	}
	unseen, err1 := p.Contradicts(ctx, o.Reached)
	differs, err2 := p.Sealed.Contradicts(ctx, o.LastBlock, o.LastBlockHash)
	skipped, err3 := p.Sealed.HasEntry(ctx, g, o.LastResult, min(o.Position, p.End.Last))
	if unseen || differs || skipped {
		return true, nil
	}
	return false, cmp.Or(err1, err2, err3)
}

// CheckSnapshot refuses one whose host had followed another side than history has, or may have: that is errUnlinked.
// It reads that from a copy, which may be the snapshot itself.
func (p Past) CheckSnapshot(ctx context.Context, g entry.Group, snapshot, copied Folder) error {
	origin, err := store.OriginOf(copied.FS, copied.Path)
	if err != nil {
		return err
	}
	return p.CheckOrigin(ctx, g, snapshot, origin)
}

func (p Past) CheckOrigin(ctx context.Context, g entry.Group, snapshot Folder, origin store.Origin) error {
	if differs, err := p.contradictsState(ctx, g, origin); err != nil && !IsDamage(err) { // the link does not need all that this reads
		return err
	} else if differs {
		return fmt.Errorf("%w: the snapshot %s is of another side than history. Move it out of the backup, or leave out that side of history", entry.ErrFork, snapshot.Path)
	}
	return p.CheckStoreLinked(ctx, snapshot, origin)
}

// CheckLedgerSide refuses a ledger that was read from another side than history has now, or may have been: that is errUnlinked.
func (b *Backup) CheckLedgerSide(ctx context.Context, sealed *catalog.Catalog, l *ledger.Ledger) error {
	last := l.Head.Proof()
	last.Tenure = cmp.Or(last.Tenure, l.Tenures.At(last.Seq))
	differs, err := sealed.Contradicts(ctx, l.Head.Block, l.Head.Ancestry.Hash())
	if err == nil && !differs {
		differs, err = ContradictsBatch(ctx, sealed, last)
	}
	if differs {
		return fmt.Errorf("%w: the backup's ledger is of another side than history. Delete the file %q and its spare to have it made again from the genesis, or leave out that side of history", entry.ErrFork, LedgerFile)
	} else if err != nil && !IsDamage(err) {
		return err
	}
	if err := (Past{Backup: b, Sealed: sealed, End: sealed.End()}).CheckLinked(ctx, last); err != nil {
		return fmt.Errorf("the backup's ledger: %w", err)
	}
	return nil
}
