package recovery

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
)

// choose returns the plan that keeps the most, the last log that is known to have run, and the logs that were made after that one.
//
// If the backup's log came from a recovery and shows no sign of having run, that recovery is being repeated.
// Survivors of a log before it may then lead further.
func (r *recovery) choose(ctx context.Context, id backup.Identity) (_ *plan, former backup.Identity, tries []backup.Identity, _ error) {
	if former = id.Alone(); id.Former != nil {
		former, tries = *id.Former, append(slices.Clone(id.Tries), former)
	}
	for i, try := range slices.Backward(tries) {
		if hasRun, err := r.hasRun(ctx, try); err != nil {
			return nil, former, nil, err
		} else if hasRun {
			former, tries = try, tries[i+1:]
			break
		}
	}
	if len(tries) == 0 {
		p, err := r.plan(ctx, former)
		if err != nil {
			return nil, former, nil, err
		}
		return p, p.base, nil, nil
	}
	r.tries = tries
	base := former
	base.Past = catalog.Ends{id.Log: 0}
	for log := range id.Past { // those of earlier tries count for nothing
		base.Past[log] = 0
	}
	maps.Copy(base.Past, former.Past)
	delete(base.Past, former.Log)
	p, err := r.plan(ctx, base)
	if err != nil {
		return nil, former, nil, err
	}
	if p.isCut { // the operator has chosen the end
		return p, former, tries, nil
	}
	if replaces, err := p.replaces(ctx, id); err != nil || replaces {
		return p, former, tries, err
	}
	p, err = r.plan(ctx, id, p.all.Store) // the survivors may still have filled a gap
	return p, former, tries, err
}

// replaces reports whether a plan is better than the last try at the same recovery. The longer is, by entries and then by batches, unless they differ:
// one of them then ends with records that a deposed leader never committed, and the other's may have had receipts.
func (p *plan) replaces(ctx context.Context, try backup.Identity) (bool, error) {
	own := &backup.Union{Replicas: map[string][]*backup.Replica{}}
	if err := own.Add(ctx, p.own, try.Lineage()); err != nil {
		return false, err
	}
	tried := catalog.New(own, p.Cluster)
	if err := tried.Refresh(ctx, true); err != nil {
		return false, err
	}
	shared := tried.Before(max(try.Past[p.base.Log]+1, p.base.FirstBlock)).Last
	for at := shared + 1; at <= min(tried.End().Last, p.ledger.Head.Position); at++ {
		old, err := tried.Record(ctx, at)
		if err != nil {
			break // then nothing can be restored from the try either, and a plan on it says so
		}
		now, err := p.sealed.Record(ctx, at)
		if err != nil {
			return false, err
		}
		if now.Entry.Hash == old.Entry.Hash && now.Entry.Ancestry == old.Entry.Ancestry && now.Verdict == old.Verdict { // other claims may void it
			continue
		}
		return p.beats(ctx, tried, at, at <= p.certain.Last)
	}
	// Batches may be empty, so the one with more of them can lack the other's last entries.
	switch next, longer := p.ledger.Head.Position+1, p.ledger.Head.Seq >= try.FirstSeq; {
	case p.ledger.Head.Position > tried.End().Last:
		return true, nil
	case longer && next <= tried.End().Last:
		old, err := tried.Record(ctx, next)
		if err != nil {
			return true, nil // as above
		}
		return p.beats(ctx, tried, next, old.Entry.Block <= p.certain.LastBlock)
	default:
		return longer, nil
	}
}

// beats succeeds if the plan is right where it differs from a try: its side is committed there, or has won against the other as in an election.
func (p *plan) beats(ctx context.Context, tried *catalog.Catalog, at entry.Position, committed bool) (bool, error) {
	if last, err := tried.Block(ctx, tried.End().LastBlock); committed || err == nil && p.remnants.hold(last.Seq, last.Hash) {
		return true, nil
	}
	return false, fmt.Errorf("from position %d on, these survivors differ from those of the last recovery: give all of them together, so that it can tell which were right", at)
}

// hasRun reports whether anything at hand shows that a log which a recovery has made was started.
func (r *recovery) hasRun(ctx context.Context, id backup.Identity) (bool, error) {
	if slices.ContainsFunc(r.survivors, func(s *remnant) bool { return s.log == id.Log && s.lastSeq() >= id.FirstSeq }) ||
		slices.ContainsFunc(r.heard, func(host protocol.Proof) bool { return host.Log == id.Log && host.Seq >= id.FirstSeq }) {
		return true, nil
	}
	for _, store := range r.stores {
		refs, err := backup.ListRefs(ctx, store, segment.Segments)
		if err != nil || slices.ContainsFunc(refs, func(ref segment.Ref) bool { return ref.Log == id.Log && ref.LastBlock >= id.FirstBlock }) {
			return true, err
		}
	}
	unsealed, err := r.readUnsealed(ctx, id.Log)
	return len(unsealed) > 0, err
}
