package recovery

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/sequencer/order"
	"weft.dev/weft/internal/sequencer/raftstore"
)

// isTrys reports whether the accounts are those that an earlier try at this recovery has counted. They are right only for the log that it has made.
func (p *plan) isTrys(teams backup.SavedTeams, former backup.Identity) bool {
	if teams.CountedFor != 0 {
		return former.Rank(teams.CountedFor) == 0
	}
	// Version 4 left no note. It gave its end's position also to accounts from beyond that.
	return len(p.tries) > 0 && teams.ChangesFrom > teams.Export.Position+1
}

// uncounted returns the backup's exports whose accounts are those of the old log at their positions.
func (p *plan) uncounted(former backup.Identity) []*protocol.TeamsExport {
	saved, err := p.KnownTeams()
	switch {
	case err != nil: // the teams are a survivor's
		return nil
	case p.isTrys(saved, former):
		return saved.Uncounted
	case saved.Passed == nil:
		return []*protocol.TeamsExport{saved.Export}
	}
	return []*protocol.TeamsExport{saved.Passed, saved.Export}
}

// baseOf returns the accounts from which the count goes on: the last ones up to the log's end, or else those of the genesis.
// If history does not lead on from there either, they are later ones, and no entry that they have is charged again.
func (p *plan) baseOf(teams backup.SavedTeams, isTrys bool) *protocol.TeamsExport {
	end := p.ledger.Head.Position
	base := backup.LastUpTo(end, append([]*protocol.TeamsExport{p.keptTeams(end)}, teams.Uncounted...)...)
	if !isTrys { // they may be of an earlier log, which has run beyond where it was ended
		base = cmp.Or(base, backup.LastUpTo(end, teams.Export))
	}
	if base != nil {
		return base
	} else if backup.CheckWhole(p.sealed, 0) == nil {
		return raftstore.FirstTeams(p.Cluster)
	}
	base = new(*teams.Export)
	if len(teams.Uncounted) > 0 {
		base = slices.MinFunc(teams.Uncounted, func(a, b *protocol.TeamsExport) int { return cmp.Compare(a.Position, b.Position) })
	} else if saved, err := p.KnownTeams(); isTrys && err == nil {
		base.Position = max(base.Position+1, saved.ChangesFrom) - 1
	}
	p.Log.Warn("the teams' accounts may include transactions that are lost", "upTo", base.Position)
	return base
}

// recount returns the teams with the accounts as of the recovered log's end. It is done once, and not by each restore, so that all sequencers get the same.
// isTrys is as of before the teams were updated.
//
// No outcome depends on the accounts, so no recovery fails for their sake: it warns, and goes on with what it has.
func (p *plan) recount(ctx context.Context, teams backup.SavedTeams, former backup.Identity, isTrys bool) backup.SavedTeams {
	end := p.ledger.Head.Position
	saved, _ := p.KnownTeams() // if that fails, the teams are a survivor's
	teams.LastNumber, teams.Uncounted = max(teams.LastNumber, saved.LastNumber), p.uncounted(former)
	if !isTrys && teams.Log == p.base.Log {
		teams.Uncounted = slices.DeleteFunc(teams.Uncounted, func(e *protocol.TeamsExport) bool { return e.Position == teams.Export.Position })
		teams.Uncounted = append(teams.Uncounted, teams.Export)
	}
	base := p.baseOf(teams, isTrys)
	recount, err := order.NewRecount(teams.Export, base)
	if err != nil {
		p.Log.Warn("the teams' accounts stay as they were saved", "error", err)
		return teams
	}
	positions := func(yield func(entry.Position) bool) {
		for _, at := range base.Unsettled {
			if at > end || !yield(at) {
				return
			}
		}
		for at := base.Position + 1; at <= end && yield(at); at++ {
		}
	}
	library := history.NewLibrary(p.sealed, nil)
	library.Known = p.ledger.Code
	runner := history.NewRunner(p.Cluster.ChainID, library)
	var file *segment.File // of segments[0], once it is opened
	var unread int
	segments, opened := p.sealed.Segments(0), false
	for at := range positions {
		if i := slices.IndexFunc(segments, func(ref segment.Ref) bool { return ref.Last >= at }); i > 0 {
			segments, opened = segments[i:], false
		}
		if !opened {
			file, opened = p.openWhole(ctx, segments[0]), true
		}
		if file == nil || at < segments[0].First {
			unread++
		} else if r, err := file.Record(ctx, at); err != nil {
			unread++
		} else {
			teams.LastNumber = max(teams.LastNumber, r.Entry.Payer)
			recount.Charge(r.Entry, r.Verdict, r.GasUsed, &r.Growth)
			if err := rememberCreations(ctx, recount, runner, r); err != nil {
				p.Log.Warn(`a team can't sponsor the contracts that this entry has created: use "weft team sponsor"`, "position", at, "error", err)
			}
		}
	}
	if unread > 0 {
		p.Log.Warn("the teams' accounts lack entries that history has lost or dropped", "entries", unread)
		teams.LastNumber = max(teams.LastNumber, p.lastOwner(ctx))
	}
	teams.Export, teams.Passed, teams.CountedFor = recount.Export(end), nil, p.newLog
	return teams
}

// keptTeams returns those of the last manifest up to a position, or nil.
func (p *plan) keptTeams(end entry.Position) (last *protocol.TeamsExport) {
	kept, _ := p.Manifests(p.base) // the caller warns if it finds no accounts
	for _, m := range kept {
		last = backup.LastUpTo(end, last, m.Teams)
	}
	return last
}

// lastOwner returns the highest number of a team that has state in the plan's snapshots, or an unfinished transaction.
func (p *plan) lastOwner(ctx context.Context) (last uint16) {
	for _, unfinished := range p.ledger.Unfinished {
		for _, e := range unfinished {
			last = max(last, e.Payer)
		}
	}
	states := maps.Clone(p.snapshots)
	for _, s := range p.starts {
		if s.host != nil {
			states[s.host.copied] = true
		}
	}
	for snapshot, isWhole := range states {
		if !isWhole {
			continue
		}
		owner, err := p.lastOwnerIn(ctx, snapshot, p.work.In("snapshot"))
		if last = max(last, owner); err != nil {
			p.Log.Warn("a new team may be credited for a lost team's state", "snapshot", snapshot.Path, "error", err)
		}
	}
	return last
}

func (p *plan) lastOwnerIn(ctx context.Context, snapshot, scratch backup.Folder) (uint16, error) {
	defer scratch.Remove()
	if _, err := p.CopyOrMend(ctx, snapshot, scratch); err != nil {
		return 0, err
	}
	s, err := store.Open(scratch.FS, scratch.Path, store.Options{})
	if err != nil {
		return 0, err
	}
	last, err := s.LastOwner()
	return last, errors.Join(err, s.Close())
}

// rememberCreations runs an entry again if it may have created contracts, since its record does not name them.
func rememberCreations(ctx context.Context, recount *order.Recount, runner *history.Runner, r *segment.Record) error {
	if r.Verdict != entry.Committed || !slices.ContainsFunc(r.Entry.Claims, func(c entry.Claim) bool { return c.Write && c.Kind == entry.Code }) {
		return nil
	}
	outcome, err := runner.Run(ctx, r.Work())
	if err != nil || len(outcome.Growth.Created) == 0 {
		return err
	}
	tx, err := evm.Decode(r.Entry.Raw, r.Entry.Sender)
	if err == nil {
		recount.Remember(r.Entry, outcome.Growth.Created, tx.To, tx.To == nil && !evm.IsUnprotected(tx.Raw))
	}
	return err
}

// openWhole returns nil if the segment can't be read.
func (p *plan) openWhole(ctx context.Context, ref segment.Ref) (file *segment.File) {
	data, err := backup.ReadSegment(ctx, p.all, ref)
	if err == nil {
		file, err = segment.Open(ctx, &backup.WholeSegment{Data: data, Pages: map[int64][]byte{}}, ref.Bytes)
	}
	if err != nil {
		p.Log.Warn("can't read a segment for the teams' accounts", "name", ref.Name(), "error", err)
		return nil
	}
	return file
}
