package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/objects"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/model/protocol"
)

// checkOneSide refuses objects from both sides of a fork, or of a log that has gone back. Those have one log's name, and a catalog would splice them.
// It goes back from the last segment, and compares each object that is worth reading with those that have passed.
func (u *union) checkOneSide(ctx context.Context, worthReading func(*replica) bool) error {
	end := u.lastBlock()
	all := slices.DeleteFunc(u.inUse(), func(r *replica) bool { return r.ref.FirstBlock > end })
	slices.SortStableFunc(all, func(a, b *replica) int {
		return cmp.Or(cmp.Compare(min(b.ref.LastBlock, end), min(a.ref.LastBlock, end)), cmp.Compare(a.ref.Level, b.ref.Level))
	})
	var passed []*opened // the segment that begins first, and then the indexes
	for _, r := range all {
		next := &opened{replica: r}
		for i := 0; i < len(passed) && worthReading(r); i++ {
			if u.mayDiffer(r, passed[i].replica) || u.mayDiffer(passed[i].replica, r) {
				continue
			}
			if side, err := next.compare(ctx, passed[i]); err != nil {
				return err
			} else if side == segment.OtherSide {
				return fmt.Errorf("%w: %v and %v are of different sides. Choose one, and leave out the other's stores and folders, or move its objects out of them",
					entry.ErrFork, next, passed[i])
			}
		}
		switch {
		case passed == nil || r.ref.Level > 0:
			passed = append(passed, next)
		case r.ref.FirstBlock < passed[0].ref.FirstBlock:
			passed[0] = next
		}
	}
	return nil
}

// mayDiffer reports whether a draft and an index may differ though they are of one side. A recovery may
// end its last block early, or with records that were never saved. The lost log's index then has that block otherwise.
func (u *union) mayDiffer(draft, index *replica) bool {
	return draft.store == u.Store && index.ref.Level > 0 && draft.ref.Log != index.ref.Log && index.ref.LastBlock >= draft.ref.FirstBlock
}

// checkStoresOneSide is checkOneSide for a restore, which reads the objects from a position on. No recovery may have come before it.
func checkStoresOneSide(ctx context.Context, id identity, first entry.Position, stores ...objects.Store) error {
	u := &union{replicas: map[string][]*replica{}}
	for _, s := range stores {
		if err := u.add(ctx, s, id.lineage()); err != nil {
			return err
		}
	}
	return u.checkOneSide(ctx, func(r *replica) bool { return r.ref.Last >= first })
}

// An opened replica has its footer read once, when that is first needed.
type opened struct {
	*replica
	file *segment.File
}

func (o *opened) object(ctx context.Context) (_ segment.Object, err error) {
	if o.file == nil {
		if o.file, err = segment.Open(ctx, uncached{o.store, o.ref}, o.ref.Bytes); err != nil {
			return segment.Object{}, err
		}
	}
	return segment.Object{Ref: o.ref, File: o.file}, nil
}

// compare takes damage for no evidence, unless both have been read through: a restore may not need that object.
func (o *opened) compare(ctx context.Context, later *opened) (side segment.Side, _ error) {
	own, err := o.object(ctx)
	theirs, failure := later.object(ctx)
	if err = cmp.Or(err, failure); err == nil {
		side, err = segment.Compare(ctx, own, theirs)
	}
	if err != nil && (!isDamage(err) || o.whole && later.whole) {
		return side, fmt.Errorf("comparing %v with %v: %w", o, later, err)
	}
	return side, nil
}

func (r *replica) String() string { return fmt.Sprintf("%s in %v", r.ref.Name(), r.store) }

// A past is a log's history up to a segment, with which snapshots, ledgers and survivors are compared.
type past struct {
	*Backup
	sealed  *catalog.Catalog
	lineage catalog.Lineage
	end     segment.Ref
	goesOn  bool // the log keeps its name, unlike in a recovery
}

func (p *plan) past() past { return past{p.Backup, p.sealed, p.base.lineage(), p.certain, false} }

// contradicts reports whether history can't be of the same side as a batch that a node has seen.
func (p past) contradicts(ctx context.Context, seen protocol.Proof) (bool, error) {
	switch {
	case seen.Block == 0 || !p.lineage.Has(segment.Ref{Log: seen.Log, LastBlock: seen.Block}):
		return false, nil
	case seen.Block > p.end.LastBlock:
		return seen.Position < p.end.Last, nil
	}
	return contradictsBatch(ctx, p.sealed, seen)
}

// contradictsBatch goes by the batch's hash wherever history has those of its block, and otherwise by its tenure or its block's time and end.
func contradictsBatch(ctx context.Context, sealed *catalog.Catalog, seen protocol.Proof) (bool, error) {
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
func (p past) contradictsState(ctx context.Context, g entry.Group, o store.Origin) (bool, error) {
	if o.LastResult <= p.end.Last && o.LastBlock > p.end.LastBlock {
		return true, nil
	}
	unseen, err1 := p.contradicts(ctx, o.Reached)
	differs, err2 := p.sealed.Contradicts(ctx, o.LastBlock, o.LastBlockHash)
	skipped, err3 := p.sealed.HasEntry(ctx, g, o.LastResult, min(o.Position, p.end.Last))
	if unseen || differs || skipped {
		return true, nil
	}
	return false, cmp.Or(err1, err2, err3)
}

// checkSnapshot refuses one whose host had followed another side than history has, or may have: that is errUnlinked.
// It reads that from a copy, which may be the snapshot itself.
func (p past) checkSnapshot(ctx context.Context, g entry.Group, snapshot, copied folder) error {
	origin, err := store.OriginOf(copied.fs, copied.path)
	if err != nil {
		return err
	}
	return p.checkOrigin(ctx, g, snapshot, origin)
}

func (p past) checkOrigin(ctx context.Context, g entry.Group, snapshot folder, origin store.Origin) error {
	if differs, err := p.contradictsState(ctx, g, origin); err != nil && !isDamage(err) { // the link does not need all that this reads
		return err
	} else if differs {
		return fmt.Errorf("%w: the snapshot %s is of another side than history. Move it out of the backup, or leave out that side of history", entry.ErrFork, snapshot.path)
	}
	return p.checkStoreLinked(ctx, snapshot, origin)
}

// checkLedgerSide refuses a ledger that was read from another side than history has now, or may have been: that is errUnlinked.
func (b *Backup) checkLedgerSide(ctx context.Context, sealed *catalog.Catalog, l *ledger.Ledger) error {
	last := l.Head.Proof()
	last.Tenure = cmp.Or(last.Tenure, l.Tenures.At(last.Seq))
	differs, err := sealed.Contradicts(ctx, l.Head.Block, l.Head.Ancestry.Hash())
	if err == nil && !differs {
		differs, err = contradictsBatch(ctx, sealed, last)
	}
	if differs {
		return fmt.Errorf("%w: the backup's ledger is of another side than history. Delete the file %q and its spare to have it made again from the genesis, or leave out that side of history", entry.ErrFork, ledgerFile)
	} else if err != nil && !isDamage(err) {
		return err
	}
	if err := (past{Backup: b, sealed: sealed, end: sealed.End()}).checkLinked(ctx, last); err != nil {
		return fmt.Errorf("the backup's ledger: %w", err)
	}
	return nil
}

// warnOfOtherSides names the survivors whose side is given up. One that reaches beyond history has been refused already.
func (p *plan) warnOfOtherSides(ctx context.Context) {
	for _, r := range p.remnants {
		head := r.archive.Head()
		seen := head.Proof()
		seen.Log = r.log
		if differs, _ := p.past().contradicts(ctx, seen); differs { // a restore may not need that block
			p.Log.Warn("a survivor has another side of the log than history, and what only that side has is lost", "survivor", r)
		}
	}
}
