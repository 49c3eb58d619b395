package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/peers"
)

// A Need is what a backup needs of history: every entry after a position, and every block from one on.
type Need struct {
	After     entry.Position
	FromBlock uint64
	Unsaved   []entry.Group // have entries but no usable snapshot, and so need history from their beginning
}

// Needs returns what the backup needs of a running network's history. It may run beside Keep.
// It reads the ledger and the snapshots through, and fails if the backup could not bring that network back.
func (b *Backup) Needs(ctx context.Context, net *peers.Network) (Need, error) {
	id, err := b.Identity()
	if err != nil {
		return Need{}, err
	}
	if live, err := lineageOf(ctx, net); err != nil {
		return Need{}, err
	} else if live.Log != id.Log {
		return Need{}, fmt.Errorf("it is the backup of log %016x, but the network follows log %016x", id.Log, live.Log)
	}
	// These come before history's listing, since a running backup moves them on.
	l := b.LoadLedger(id)
	teams, err := b.LoadTeams()
	if err != nil {
		return Need{}, err
	}
	sealed, err := b.History(ctx, id)
	if err != nil {
		return Need{}, err
	}
	if err := errors.Join(CheckLedger(sealed, l, sealed.End()), b.CheckLedgerSide(ctx, sealed, l)); err != nil {
		return Need{}, err
	}
	first := l.Head.Position
	if accounts := LastUpTo(sealed.End().Last, teams.Passed, teams.Export); accounts != nil {
		first = min(first, accounts.Position)
	}
	var unsaved []entry.Group
	for _, g := range unite(net.Groups(), Occupied(b.Cluster, l)) {
		saved, isSaved, err := Past{b, sealed, id.Lineage(), sealed.End(), false}.lastUsable(ctx, g)
		if err != nil {
			return Need{}, err
		}
		start, err := CheckGroupFrom(ctx, sealed, l, g, saved)
		if err != nil {
			return Need{}, err
		}
		if !isSaved && start < l.Head.Position {
			unsaved = append(unsaved, g)
		}
		first = min(first, start)
	}
	// The teams may have changed since they were saved, in blocks without entries.
	sinceTeams := uint64(max(int64(l.Head.Time+1)-teams.Time.Unix(), 0)) * entry.BlocksPerSecond
	need := Need{first, l.Head.Block + 1 - min(l.Head.Block, sinceTeams), unsaved}
	kept, err := b.Manifests(id)
	for _, m := range kept {
		if b.isBeyondRescue(ctx, id, sealed, m) {
			b.Log.Warn("history has lost what an earlier backup needs, so nothing is kept for that", "time", m.Time.UTC())
			continue
		}
		if gap, isGap := errors.AsType[*GapError](CheckWhole(sealed, m.NeedsAfter)); isGap && gap.first == m.NeedsAfter+1 {
			m.NeedsAfter = gap.before.First - 1 // it can do without those
		}
		need.After, need.FromBlock = min(need.After, m.NeedsAfter), min(need.FromBlock, m.Block+1)
	}
	return need, err
}

// isBeyondRescue reports whether history leads from a manifest to no time at all, not even to its own.
func (b *Backup) isBeyondRescue(ctx context.Context, id Identity, sealed *catalog.Catalog, m Manifest) bool {
	hasItsBlock := sealed.Has(m.Block)
	if isUnlinked := sealed.GapFrom(m.Block+1).Last > 0; isUnlinked && !hasItsBlock {
		return true
	} else if CheckWhole(sealed, m.NeedsAfter) == nil {
		return false
	}
	l := b.KeptLedger(id, m.Block)
	for g, position := range m.Snapshots {
		_, err := CheckGroupFrom(ctx, sealed, l, g, entry.Position(position))
		if gap, isGap := errors.AsType[*GapError](err); isGap && (gap.first <= m.Position || !hasItsBlock) {
			return true
		}
	}
	return false
}

// lastUsable returns the position of a group's last whole snapshot that history has passed and confirms.
func (p Past) lastUsable(ctx context.Context, g entry.Group) (start entry.Position, isFound bool, err error) {
	b, sealed := p.Backup, p.Sealed
	const tries = 3 // a running backup may replace a snapshot while it is copied
	const prefix = "read-"
	work := b.Root().In(WorkFolder)
	left, _ := work.Numbers(prefix) // by a command that was killed; the next one tries again
	for _, number := range left {
		_ = work.Numbered(prefix, number).Remove() // likewise
	}
	scratch := work.Numbered(prefix, rand.Uint64())
	for i, isReplaced := 0, true; i < tries && isReplaced; i++ {
		positions, unlisted := b.Root().Numbers(GroupPrefix(g))
		if err := errors.Join(unlisted, sealed.Refresh(ctx, false)); err != nil {
			return 0, false, err
		}
		isReplaced = false
		start, isFound, err = LastWhole(positions, sealed.End().Last, func(position uint64) (bool, error) {
			snapshot := b.Root().Snapshot(g, position)
			origin, whole, err := b.Examine(ctx, snapshot, scratch, b.copyWhole)
			if isReplaced = isReplaced || !whole && !snapshot.Exists(); !whole || err != nil {
				return false, err
			}
			p.End = sealed.End()
			if err = p.CheckOrigin(ctx, g, snapshot, origin); errors.Is(err, ErrUnlinked) {
				return false, nil
			}
			return err == nil, err
		})
	}
	return start, isFound, err
}
