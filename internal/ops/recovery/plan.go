package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/platform/objects"
)

// A plan is a recovery that has been checked, and has changed nothing yet but for a folder of drafts.
type plan struct {
	*recovery
	base backup.Identity // the log that it ends

	remnants remnants
	unsealed [][]*entry.Batch // from each store
	// unsealedOfRan is the same for the last log that ran, which is not the base if the plan builds on an earlier try.
	unsealedOfRan [][]*entry.Batch
	all           *backup.Union
	sealed        *catalog.Catalog // of all
	saved         *ledger.Ledger   // the backup's
	ledger        *ledger.Ledger   // at the end of sealed
	rescued       *ledger.Ledger   // a survivor's, at the end of sealed, if history does not lead there from saved
	// isEarlier says that saved is a manifest's or the genesis's, since the backup's newest is beyond the end or cut off.
	isEarlier bool
	// isCut says that all has been left out that follows Options.Until.
	isCut bool
	// certain is the last segment that is known to be of the old log. Later ones have the new log's name.
	certain segment.Ref
	// snapshots says of each that has been read whether a restore gets a whole copy of it.
	snapshots map[backup.Folder]bool
	origins   map[backup.Folder]store.Origin // of those copies
	away      map[backup.Folder]error        // why an uploaded one could not be read, which says nothing of it
	starts    map[entry.Group]start
	// emptied are the groups that have no start, and need none, since all has been moved out of them by the end. They count as removed.
	emptied []entry.Group
}

// plan gathers what the stores and the remnants have of a log, and makes sure that every group can be restored to its end.
// Of an earlier plan's drafts it takes those that are certain to be part of that log's past.
func (r *recovery) plan(ctx context.Context, base backup.Identity, earlier ...objects.Store) (*plan, error) {
	drafts := objects.Folder(r.FS, r.work.In(fmt.Sprintf("history-%016x", base.Log)).Path)
	p := &plan{recovery: r, base: base, saved: r.LoadLedger(base), snapshots: map[backup.Folder]bool{}, origins: map[backup.Folder]store.Origin{}, starts: map[entry.Group]start{}}
	p.away = map[backup.Folder]error{}
	p.all = &backup.Union{Store: drafts, Replicas: map[string][]*backup.Replica{}}
	if err := errors.Join(drafts.Create(ctx), p.gather(ctx)); err != nil {
		return nil, err
	}
	for _, store := range earlier {
		if err := p.all.Add(ctx, store, base.Lineage()); err != nil {
			return nil, err
		}
	}
	reached := p.all.LastBlock()
	// A restore copies all of a folder, but reads only the end of a bucket, which may be far larger.
	// That end has at least all blocks after the ledger's, with entries or without.
	needed := func(o *backup.Replica) bool {
		return o.Store != r.own || r.CopiesHistory() || o.Ref.Level == 0 && o.Ref.LastBlock > p.saved.Head.Block
	}
	if _, err := p.all.ReadThrough(ctx, needed); err != nil {
		return nil, err
	}
	isWhole := func(o *backup.Replica) bool { return o.Whole }
	if err := p.all.CheckOneSide(ctx, isWhole); err != nil { // before a splice is taken for a gap
		return nil, err
	}
	for changed := true; changed; {
		start, err := p.findEnd(ctx)
		if err != nil {
			return nil, err
		}
		if changed, err = p.all.ReadThrough(ctx, func(o *backup.Replica) bool { return o.Ref.Last > start }); err != nil {
			return nil, err
		}
	}
	if err := p.all.CheckOneSide(ctx, isWhole); err != nil { // now with the drafts, and a bucket's end
		return nil, err
	}
	p.warnOfOtherSides(ctx)
	switch end := p.sealed.End().LastBlock; {
	case end < reached && !r.UntilGap && !p.isCut:
		return nil, askUntilGap(fmt.Errorf("history's blocks %d to %d are damaged", end+1, reached))
	case end == 0:
		return nil, errors.New("nothing here has a block of the log, which hosts don't keep: give a sequencer's, a relay's or a history node's folder with --log")
	}
	var err error
	if p.ledger, err = p.ledgerAtEnd(ctx); err != nil {
		return nil, err
	}
	return p, nil
}

func (p *plan) ledgerAtEnd(ctx context.Context) (*ledger.Ledger, error) {
	l := p.rescued
	if l == nil {
		l = p.copyOfSaved()
	}
	return l, p.AdvanceLedger(ctx, l, p.sealed, p.all, nil)
}

// groups returns those of the newest list of nodes, and any that were added after it was saved and are known to have entries.
// A group that the list has as removed counts only if the ledger ends before it was empty.
func (p *plan) groups() (groups []entry.Group) {
	count := int(p.listed.NextGroup())
	for _, h := range p.hosts {
		if h.log == p.base.Log {
			count = max(count, int(h.group)+1)
		}
	}
	l := cmp.Or(p.ledger, p.rescued, p.saved)
	for g := range l.LastEntries {
		count = max(count, int(g)+1)
	}
	occupied := backup.Occupied(p.Cluster, l)
	for g := range entry.Group(count) {
		isRemoved := slices.Contains(p.listed.RemovedGroups, g) && !slices.Contains(occupied, g)
		if !isRemoved && !slices.Contains(p.emptied, g) {
			groups = append(groups, g)
		}
	}
	return groups
}

// gather lists what the stores and the survivors have of the base.
func (p *plan) gather(ctx context.Context) error {
	for _, store := range p.stores {
		if err := p.all.Add(ctx, store, p.base.Lineage()); err != nil {
			return err
		}
	}
	p.addSpares(ctx)
	if err := p.takeTriedIndexes(ctx); err != nil {
		return err
	}
	p.remnants = p.survivors.of(p.base.Log)
	var err error
	p.unsealed, err = p.readUnsealed(ctx, p.base.Log)
	return err
}

// readUnsealed returns the last batches that the stores have of a log. Those that are damaged are left out.
func (r *recovery) readUnsealed(ctx context.Context, log uint64) (runs [][]*entry.Batch, _ error) {
	for i, store := range slices.Concat(r.stores, r.recent) {
		run, err := history.ReadUnsealed(ctx, store, log)
		if backup.IsDamage(err) {
			r.Log.Warn("going without some batches that history had not sealed", "store", store, "error", err)
			if len(run) > 0 {
				r.pastDamage = append(r.pastDamage, protocol.Proof{Log: log, Position: run[len(run)-1].Last})
			}
		} else if err != nil {
			return nil, fmt.Errorf("history's store, %v: %w", store, err)
		}
		if len(run) > 0 {
			runs = append(runs, run)
			if isCopy := i >= len(r.stores) || i == 0 && r.CopiesHistory(); !isCopy {
				r.fromSealed = append(r.fromSealed, series{log, run})
			}
		}
	}
	return runs, nil
}

// findEnd seals what the remnants have and history lacks. It returns the position after which a restore needs all of history.
func (p *plan) findEnd(ctx context.Context) (first entry.Position, err error) {
	for {
		p.sealed = catalog.New(p.all, p.vouching(math.MaxUint64))
		if err := p.sealed.Refresh(ctx, true); err != nil {
			return 0, err
		}
		if changed, err := p.cut(ctx); err != nil {
			return 0, err
		} else if changed {
			continue
		}
		if changed, err := p.checkEdges(ctx); err != nil {
			return 0, err
		} else if changed {
			continue
		}
		if err := p.salvage(ctx); errors.Is(err, history.ErrNoCulprit) {
			return 0, askRecompute(err)
		} else if err != nil {
			return 0, err
		}
		if changed, err := p.cut(ctx); err != nil { // the survivors may have led there
			return 0, err
		} else if changed {
			continue
		} else if !p.Until.IsZero() && !p.isCut {
			return 0, p.notReached(ctx)
		}
		for _, ref := range p.sealed.Segments(0) {
			if ref.Log != p.newLog {
				p.certain = ref
			}
		}
		first, err = p.checkStarts(ctx)
		gap, isGap := errors.AsType[*backup.GapError](err)
		switch {
		case isGap && p.isCut && !p.UntilGap:
			return 0, fmt.Errorf(`can't go back to %v: %w. "weft backup list" shows how far back the backup reaches`, p.Until, err)
		case !isGap || gap.After.LastBlock == 0:
			return first, err
		case !p.UntilGap:
			return 0, askUntilGap(err)
		}
		p.all.DropAfter(gap.After.LastBlock)
	}
}

// vouching returns the cluster file, with the operator's word for the gaps before a block if that was given.
func (r *recovery) vouching(before uint64) *cluster.File {
	if !r.JoinGaps {
		return r.Cluster
	}
	file := *r.Cluster
	file.History.VouchedBeforeBlock = before
	return &file
}

func (p *plan) maySalvage() bool { return len(p.remnants) > 0 || len(p.unsealed) > 0 }

// checkEdges reads through each segment that a salvage would go on from, if its last block is damaged. In a bucket,
// nothing else may have called for that. It reports whether one was replaced or left out.
func (p *plan) checkEdges(ctx context.Context) (changed bool, _ error) {
	if !p.maySalvage() {
		return false, nil
	}
	damaged, end := map[uint64]bool{}, p.sealed.End().LastBlock
	for _, gap := range append(backup.GapsOf(p.sealed), catalog.Gap{First: end + 1}) {
		if edge := gap.First - 1; edge > 0 {
			_, err := p.sealed.Block(ctx, edge) // the salvage reports any other error
			damaged[edge] = backup.IsDamage(err)
		}
	}
	return p.all.ReadThrough(ctx, func(o *backup.Replica) bool { return o.Ref.Level == 0 && damaged[o.Ref.LastBlock] })
}

// salvage fills each gap as far as the remnants allow, and then adds all that they have after history's end.
func (p *plan) salvage(ctx context.Context) error {
	if !p.maySalvage() {
		return nil
	}
	mayEnd := true
	s := &history.Salvage{Cluster: p.Cluster, Catalog: p.sealed, Code: p.knownCode(), OldLog: p.base.Log, NewLog: p.newLog}
	s.IsFaulty = p.isFaulty
	defer func() {
		p.overruled, p.unchecked = append(p.overruled, s.Overruled...), min(p.unchecked, cmp.Or(s.FirstUnchecked, entry.Forever))
		p.doubtful = min(p.doubtful, cmp.Or(s.FirstDoubtful, entry.Forever))
	}()
	s.Next = func(head protocol.Head) ([]*entry.Batch, bool, error) {
		batches, committed, err := p.remnants.next(head, p.unsealed...)
		if batches == nil && err == nil {
			err = p.checkBeyond(head)
		}
		switch {
		case !errors.Is(err, errUnreachable):
			return batches, committed, err
		case mayEnd:
			return nil, false, nil
		}
		return nil, false, askUntilGap(err)
	}
	for _, gap := range backup.GapsOf(p.sealed) {
		if err := s.Seal(ctx, gap.First); err != nil {
			return err
		}
	}
	if p.isCut {
		return nil
	}
	mayEnd = p.UntilGap
	err := s.Seal(ctx, p.nextBlock())
	if errors.Is(err, errUnreachable) && len(p.hosts) > 0 { // the hosts and a sequencer may have all that the missing blocks have led to
		if pruned := p.remnants.withLedger().lastPruned(); pruned != nil && pruned.Number >= p.nextBlock() {
			p.Log.Warn("nothing has the blocks after history's end, so the log is sealed from where a sequencer's archive begins", "block", pruned.Number+1)
			s.Code = p.allCode()
			return s.SealAfter(ctx, pruned)
		}
	}
	if err == nil || len(p.unsealed) == 0 || !p.UntilGap {
		return err
	}
	p.Log.Warn("going without the batches that history had not sealed", "error", err) // its writer may have failed at them too
	p.unsealed = nil
	return s.Seal(ctx, p.nextBlock())
}

// nextBlock returns the first after history's end. An imported chain's log does not begin with block 1.
func (p *plan) nextBlock() uint64 { return max(p.sealed.End().LastBlock+1, p.sealed.FirstBlock()) }

// next returns the new log's lineage.
func (p *plan) next() catalog.Lineage {
	ends := catalog.Ends{p.base.Log: p.certain.LastBlock}
	for log, last := range p.base.Past {
		ends[log] = min(last, p.certain.LastBlock)
	}
	return catalog.Lineage{Log: p.newLog, Past: ends}
}

// fill gives the backup's store the objects that it lacks, and replaces its damaged ones. The old log can still go on afterwards:
// what is added is either part of it, or has the new log's name, which is no part of the old one's lineage.
func (p *plan) fill(ctx context.Context) error {
	gaps, next := backup.GapsOf(p.sealed), p.next()
	for _, store := range p.stores[1:] {
		if err := catalog.CopyDisputes(ctx, next.In(store), p.own); err != nil {
			return fmt.Errorf("copying the notes of %v: %w", store, err)
		}
	}
	for _, o := range p.all.InUse() {
		// The index of dropped blocks is their only record. Other indexes can be merged again.
		needed := o.Ref.Level == 0 || overlapsAny(o.Ref, gaps)
		var err error
		switch {
		case needed && o.Ref.Level > 0 && !next.Has(o.Ref):
			err = cutIndex(ctx, o, p.sealed, p.certain, p.own)
		case needed && o.Store != p.own:
			err = backup.CopyObject(ctx, o.Store, p.own, o.Ref)
		default:
			continue
		}
		if err != nil {
			return fmt.Errorf("copying %s from %v: %w", o.Ref.Name(), o.Store, err)
		}
	}
	for _, bad := range p.all.Damaged {
		if !slices.Contains(p.takenOver, bad.Store) {
			continue
		}
		p.Log.Warn("an object of history is damaged", "store", bad.Store, "name", bad.Ref.Name())
		var err error
		if good := p.all.Replicas[bad.Ref.Name()]; good != nil {
			err = backup.CopyObject(ctx, good[0].Store, bad.Store, good[0].Ref)
		} else {
			err = backup.SetObjectAside(ctx, bad)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// setSnapshotsAside renames those that are damaged, or were passed over for a group's start, and publishes the rest.
// It returns the furthest position of any.
func (p *plan) setSnapshotsAside(ctx context.Context) (furthest entry.Position, _ error) {
	root := p.Root()
	groups, err := root.Groups() // not p.groups: a group may have been added just before the loss
	if err != nil {
		return 0, err
	}
	for _, g := range groups {
		positions, err := root.Snapshots(g)
		if err != nil {
			return 0, err
		}
		for _, position := range positions {
			furthest = max(furthest, entry.Position(position))
			switch whole, read := p.snapshots[root.Snapshot(g, position)]; {
			case entry.Position(position) <= p.certain.Last && read && !whole:
				err = root.SetAside(g, position, backup.DamagedPrefix)
			case p.isLost(ctx, g, position):
				err = root.SetAside(g, position, backup.LostPrefix)
			}
			if err != nil {
				return 0, err
			}
		}
		if _, err := root.Publish(g, p.certain.Last); err != nil {
			return 0, err
		}
	}
	return furthest, nil
}

// isLost reports whether a snapshot is no part of the new log's past, or may not be. Later checks trust those that are left.
func (p *plan) isLost(ctx context.Context, g entry.Group, position uint64) bool {
	at, snapshot := entry.Position(position), p.Root().Snapshot(g, position)
	chosen, hasStart := p.starts[g]
	if isReplaced := chosen.host != nil && at == chosen.position; p.away[snapshot] != nil && !isReplaced { // its store may come back
		return at > p.certain.Last || p.past().CheckOrigin(ctx, g, snapshot, p.origins[snapshot]) != nil
	} else if hasStart {
		return at > chosen.position || at == chosen.position && !chosen.isSnapshot
	}
	// The group has been removed, but a recovery to an earlier time needs its snapshots.
	seen, _ := p.ReadProof(snapshot, p.work.In("proof")) // whoever uses a damaged one passes it over
	return at > p.certain.Last || seen.Block > p.certain.LastBlock
}

// isFaulty reports whether more than the recovery's own run speaks against a settlement: the hosts' verdict on its node, or the operator's word.
func (p *plan) isFaulty(e *entry.Entry, s *entry.Settlement) bool {
	wasStopped := slices.ContainsFunc(p.quarantines[p.base.Log].List, func(q protocol.Quarantine) bool {
		return entry.NodeIDOf(q.Node) == cmp.Or(s.Answerer, s.Source) && (!q.Cleared || e.Position <= q.Position)
	})
	return wasStopped || p.Recompute || e.Block < p.Cluster.History.DroppedBeforeBlock
}

func (p *plan) past() backup.Past {
	return backup.Past{Backup: p.Backup, Sealed: p.sealed, Lineage: p.base.Lineage(), End: p.certain, GoesOn: false}
}

// addSpares gives the plan's segments their second copies. A segment that the operator has taken out stays out.
func (p *plan) addSpares(ctx context.Context) {
	refs, err := p.ListSpares(ctx)
	if err != nil {
		p.Log.Warn("going without the spare segments", "error", err)
	}
	spares := p.SpareStore()
	for _, ref := range refs {
		if others := p.all.Replicas[ref.Name()]; others != nil {
			p.all.Replicas[ref.Name()] = append(others, &backup.Replica{Store: spares, Ref: ref})
		}
	}
}
