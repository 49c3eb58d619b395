package recovery

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/ops/teamadmin"
	"weft.dev/weft/internal/relay/logstore"
	"weft.dev/weft/internal/sequencer/order"
	"weft.dev/weft/internal/sequencer/raftstore"
)

// firstTeams returns the teams at the genesis in place of lost ones. Unless history has every change since, that takes the operator's word,
// and they get no keys: a key's revocation may be among what is missing.
func (p *plan) firstTeams(ctx context.Context, loss error) (backup.SavedTeams, error) {
	_, hasAll, err := p.sealedTeams(ctx, 0)
	if err != nil {
		return backup.SavedTeams{}, err
	}
	// An earlier recovery may have taken a revocation from beyond its log's end, which no segment has.
	hadRecovery := slices.ContainsFunc(slices.Collect(maps.Values(p.base.Past)), func(last uint64) bool { return last > 0 })
	isKnown := hasAll && p.recordsTeams() && !hadRecovery
	if !isKnown && !p.WithoutTeams {
		return backup.SavedTeams{}, askWithoutTeams(loss)
	}
	p.Log.Info("making the teams again from history", "why", loss)
	return backup.SavedTeams{Export: raftstore.FirstTeams(p.Cluster), Log: p.base.Log, Keyless: !isKnown}, nil
}

// recordsTeams is false under rules 1, whose batches have no settings. The next batch has those of every team.
func (p *plan) recordsTeams() bool { return p.ledger.Head.Rules > compat.Version1 }

// updateTeams adds every change of the teams that history or a survivor has, so that no revoked key comes back.
// That includes changes beyond a gap: the transactions there are given up, but the operator's word still stands.
func (p *plan) updateTeams(ctx context.Context, teams backup.SavedTeams) (backup.SavedTeams, error) {
	from := teams.Export.Position
	var later []entry.TeamSettings
	if saved, err := p.KnownTeams(); err == nil { // a survivor's export may be further than the backup's
		if from = min(from, saved.Export.Position); saved.ChangesFrom != 0 {
			from = min(from, saved.ChangesFrom-1)
		}
		if saved.Log == teams.Log {
			later = saved.Later
		}
	}
	teams.ChangesFrom = from + 1
	sealed, hasAll, err := p.sealedTeams(ctx, from)
	if err != nil {
		return teams, err
	}
	unsealed, err := p.unsealedTeams(ctx)
	if err != nil {
		return teams, err
	}
	if teams.Later = entry.MergeTeams(later, slices.Concat(sealed, unsealed)...); teams.Later != nil {
		for i := 0; i < len(teams.Later) && teams.Keyless; i++ {
			teams.Later[i].Keys = nil
		}
		var leftOut []string
		if teams.Export, leftOut, err = order.UpdateTeams(teams.Export, teams.Later); err != nil {
			return teams, err
		}
		if leftOut != nil {
			p.Log.Warn("going without teams that were added after a gap in history: add them again", "teams", leftOut)
		}
	}
	for _, store := range p.stores {
		revocations, err := teamadmin.Preserved(ctx, store)
		if err == nil && revocations != nil {
			teams.Export, _, err = order.UpdateTeams(teams.Export, revocations)
		}
		if err != nil {
			return teams, fmt.Errorf("reading the revoked keys in %v: %w", store, err)
		}
	}
	if end := time.Unix(int64(p.ledger.Head.Time), 0); hasAll && p.recordsTeams() && end.After(teams.Time) {
		teams.Time = end
	}
	return teams, nil
}

// sealedTeams reads the footers of the segments from a position on. hasAll says that none is missing, up to the recovered log's end.
func (p *plan) sealedTeams(ctx context.Context, from entry.Position) (found []entry.TeamSettings, hasAll bool, _ error) {
	all := &backup.Union{Replicas: map[string][]*backup.Replica{}}
	for _, store := range p.stores { // p.all has dropped what is damaged or given up
		if err := all.Add(ctx, store, p.base.Lineage()); err != nil {
			return nil, false, err
		}
	}
	for _, o := range p.all.InUse() { // and has the drafts
		all.Replicas[o.Ref.Name()] = append([]*backup.Replica{o}, all.Replicas[o.Ref.Name()]...)
	}
	read := map[segment.Ref]bool{}
	for _, first := range all.InUse() {
		if first.Ref.Level > 0 || first.Ref.Last < from {
			continue
		}
		for _, o := range all.Replicas[first.Ref.Name()] {
			file, err := segment.Open(ctx, backup.Uncached{Store: o.Store, Ref: o.Ref}, o.Ref.Bytes)
			if backup.IsDamage(err) {
				continue
			} else if err != nil {
				return nil, false, fmt.Errorf("reading the teams from %s: %w", o.Ref.Name(), err)
			}
			found, read[o.Ref] = entry.MergeTeams(found, file.Teams()...), true
			break
		}
	}
	return found, p.covers(read, from), nil
}

// covers reports whether the segments that were read are all that the recovered log has from a position on.
func (p *plan) covers(read map[segment.Ref]bool, from entry.Position) bool {
	next := p.sealed.FirstBlock()
	for _, ref := range p.sealed.Segments(0) {
		followsGap := ref.FirstBlock > next && ref.First > from
		if followsGap || ref.Last >= from && !read[ref] {
			return false
		}
		next = ref.LastBlock + 1
	}
	return true
}

// unsealedTeams returns the settings of the committed batches beyond the recovered log's end, which exist only after a gap,
// and the revocations of batches that may never have been committed.
func (p *plan) unsealedTeams(ctx context.Context) (found []entry.TeamSettings, _ error) {
	runs, err := p.readUnsealed(ctx, p.base.Log)
	if err != nil {
		return nil, err
	}
	take := func(batches []*entry.Batch) {
		for _, b := range batches {
			found = entry.MergeTeams(found, b.Teams...)
		}
	}
	take(slices.Concat(runs...))
	for _, r := range p.remnants {
		if r.log != p.base.Log { // without a label it may be of any log
			continue
		}
		for _, b := range r.raft.Batches {
			if b.Seq <= r.raft.Committed {
				found = entry.MergeTeams(found, b.Teams...)
			} else {
				found = entry.MergeTeams(found, onlyRevocations(b.Teams)...)
			}
		}
		for after := p.ledger.Head.Seq; after < r.archive.Head().Seq && ctx.Err() == nil; {
			var page []*entry.Batch
			err := r.archive.Read(func(v *logstore.View) (err error) {
				page, err = v.Batches(max(after+1, v.Eras[0].Seq) - 1)
				return err
			})
			if take(page); err != nil || len(page) == 0 {
				p.Log.Warn("can't read all of a survivor's changes of teams", "folder", r.origin, "error", err)
				break
			}
			after = page[len(page)-1].Seq
		}
	}
	return found, ctx.Err()
}

// onlyRevocations keeps what is safe to take from changes that may have been replaced: the operator did ask to revoke those keys.
func onlyRevocations(changes []entry.TeamSettings) (revocations []entry.TeamSettings) {
	for _, t := range changes {
		if len(t.Revoked) > 0 {
			revocations = append(revocations, entry.TeamSettings{Number: t.Number, Name: t.Name, Revoked: t.Revoked})
		}
	}
	return revocations
}

// newestTeams returns the backup's teams, or a surviving sequencer's if those are newer.
// former is the last log that is known to have run. A survivor of one before it counts too.
func (p *plan) newestTeams(former backup.Identity) (backup.SavedTeams, error) {
	teams, err := p.KnownTeams()
	for _, r := range p.survivors {
		beaten := slices.ContainsFunc(p.survivors, func(o *remnant) bool { return o.log == r.log && isFurther(o.raft.End, r.raft.End) }) // a deposed leader's clock may be ahead
		if export := r.raft.Teams; export != nil && r.log != 0 && !beaten && (err != nil || yieldTo(teams, r, former)) {
			teams, err = backup.SavedTeams{Time: r.raft.TeamsTime, Export: export, Log: r.log, End: r.raft.End}, nil
		}
	}
	return teams, err
}

// yieldTo reports whether a survivor's teams are newer. Clocks don't tell which of two logs is the later:
// a recovered log's goes on from the teams that it was given, and a survivor of the old one may have run far beyond those.
func yieldTo(teams backup.SavedTeams, r *remnant, former backup.Identity) bool {
	switch saved, offered := former.Rank(teams.Log), former.Rank(r.log); {
	case teams.Log == r.log && teams.End != protocol.LogEnd{}:
		return isFurther(r.raft.End, teams.End)
	case teams.Log != 0 && saved != offered:
		return offered > saved
	}
	return r.raft.Teams.ClockMs > teams.Export.ClockMs
}
