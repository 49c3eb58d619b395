package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/host/upload"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/ops/backup"
)

// A start is the state from which a group will be restored: a snapshot, a surviving host's store, or the genesis if it is zero.
type start struct {
	position   entry.Position
	isSnapshot bool
	host       *survivingHost
}

func (s start) isGenesis() bool { return s == start{} }

// A survivingHost is the store of a stopped host. The original is never changed.
type survivingHost struct {
	state  backup.Folder
	group  entry.Group
	log    uint64
	origin store.Origin
	// copied is a checked copy, as of position, unless flaw says why that could not be made.
	copied   backup.Folder
	position entry.Position
	flaw     error
}

// hearHost notes how far a host had followed the log, which tells how much was saved, and that its state may be of use.
func (r *recovery) hearHost(from backup.Folder) {
	state := from.In(host.StateFolder)
	origin, err := store.OriginOf(state.FS, state.Path)
	if err != nil {
		r.Log.Warn("can't tell how far a host had got", "folder", from.Path, "error", err)
		return
	}
	proof := origin.Reached
	r.heard = append(r.heard, proof)
	r.reached[proof.Log] = max(r.reached[proof.Log], proof.Position)
	if g, log, isKnown := configOf(r.Backup, from).Folder().State(); isKnown {
		r.hosts = append(r.hosts, &survivingHost{state: state, group: g, log: cmp.Or(log, proof.Log), origin: origin})
	}
}

// checkStarts makes sure that history leads from the ledger, and from a start of each group, to the end. It returns the first of those positions.
func (p *plan) checkStarts(ctx context.Context) (entry.Position, error) {
	if err := p.findLedger(ctx); err != nil {
		return 0, err
	}
	first := p.saved.Head.Position
	clear(p.starts)
	p.emptied = nil
	atEnd := sync.OnceValues(func() (*ledger.Ledger, error) { return p.ledgerAtEnd(ctx) })
	for _, g := range p.groups() {
		s, err := p.startOf(ctx, g)
		_, isGap := errors.AsType[*backup.GapError](err)
		hasNoStart := isGap || errors.Is(err, backup.ErrUnlinked) || errors.Is(err, upload.ErrAway)
		hasArchive := slices.ContainsFunc(p.listed.Nodes, func(n cluster.Node) bool { return n.Archive && n.Group == g })
		if hasNoStart && !hasArchive { // an archive host still serves an empty group's old state
			if l, unread := atEnd(); unread == nil && !slices.Contains(backup.Occupied(p.Cluster, l), g) {
				p.emptied = append(p.emptied, g)
				continue
			}
		}
		if err != nil {
			return 0, err
		}
		after, _ := backup.CheckGroupFrom(ctx, p.sealed, p.saved, g, s.position)
		p.starts[g], first = s, min(first, after)
	}
	return first, nil
}

// startOf chooses a group's start: the newest snapshot that is whole and linked to history, else a host's store, else the genesis.
// If history does not lead on from any, the error is a question about one that only lacks a link, or else the gap.
func (p *plan) startOf(ctx context.Context, g entry.Group) (start, error) {
	var unlinked error // of the best state that the operator could vouch for
	var away error     // of the newest snapshot whose store can't be used
	isUsable := func(position entry.Position, linkErr error) (bool, error) {
		if !errors.Is(linkErr, backup.ErrUnlinked) {
			return linkErr == nil, linkErr
		}
		if _, gap := backup.CheckGroupFrom(ctx, p.sealed, p.saved, g, position); gap == nil && unlinked == nil {
			unlinked = linkErr
		}
		return false, nil
	}
	positions, err := p.Root().Snapshots(g)
	if err != nil {
		return start{}, err
	}
	position, isFound, err := backup.LastWhole(positions, p.certain.Last, func(position uint64) (bool, error) {
		snapshot := p.Root().Snapshot(g, position)
		if whole, err := p.readSnapshot(ctx, g, position); errors.Is(err, upload.ErrAway) {
			away = cmp.Or(away, err)
			return false, nil
		} else if !whole || err != nil {
			return false, err
		}
		return isUsable(entry.Position(position), p.past().CheckOrigin(ctx, g, snapshot, p.origins[snapshot]))
	})
	if err != nil {
		return start{}, err
	}
	if away != nil {
		p.Log.Warn("looking for another state of a group", "group", g, "why", away)
	}
	_, gap := backup.CheckGroupFrom(ctx, p.sealed, p.saved, g, position)
	if gap == nil && isFound {
		return start{position: position, isSnapshot: true}, nil
	}
	checkGenesis := sync.OnceValue(func() error { _, err := p.imports.OfGroup(ctx, g); return err })
	for _, h := range p.hostsOf(g) {
		at := min(h.origin.Position, p.certain.Last, p.doubtful-1)
		if _, gap := backup.CheckGroupFrom(ctx, p.sealed, p.saved, g, at); gap != nil || at == 0 && checkGenesis() == nil {
			continue
		}
		usable, err := isUsable(at, p.checkHost(ctx, h, at))
		if usable {
			return start{position: at, host: h}, nil
		} else if ctx.Err() != nil {
			return start{}, ctx.Err()
		} else if err != nil {
			p.Log.Warn("going without a host's state", "store", h.state.Path, "error", err)
		}
	}
	if gap != nil {
		return start{}, cmp.Or(away, unlinked, fmt.Errorf("%w, or give the folder of one of the group's hosts with --log", gap))
	}
	if err := checkGenesis(); err != nil {
		return start{}, cmp.Or(away, unlinked, fmt.Errorf("group %d has no snapshot, so give the folder of one of its hosts with --log, or else its import: %w", g, err))
	}
	if unlinked != nil {
		p.Log.Info("the group will be replayed from its beginning", "group", g, "why", unlinked)
	}
	return start{}, nil
}

// readSnapshot reports whether a restore gets a whole copy of a snapshot, and notes its origin.
func (p *plan) readSnapshot(ctx context.Context, g entry.Group, position uint64) (whole bool, _ error) {
	snapshot := p.Root().Snapshot(g, position)
	// History had stopped at that fault, so the snapshot before it is still there. A published one may be the only one.
	if isWaiting := snapshot != p.Root().Numbered(backup.GroupPrefix(g), position); isWaiting && entry.Position(position) >= p.doubtful {
		p.snapshots[snapshot] = false
	} else if _, read := p.snapshots[snapshot]; !read && p.away[snapshot] == nil {
		origin, whole, err := p.Examine(ctx, snapshot, p.work.In("snapshot"), p.CopyOrMend)
		if p.origins[snapshot] = origin; errors.Is(err, upload.ErrAway) {
			p.away[snapshot] = err
		} else if p.snapshots[snapshot] = whole; err != nil {
			return false, err
		}
	}
	return p.snapshots[snapshot], p.away[snapshot]
}

// hostsOf returns a group's survivors from the plan's log, the furthest first. Archives come last, since they are far larger.
func (p *plan) hostsOf(g entry.Group) []*survivingHost {
	hosts := slices.DeleteFunc(slices.Clone(p.hosts), func(h *survivingHost) bool { return h.group != g || h.log != p.base.Log })
	slices.SortStableFunc(hosts, func(a, b *survivingHost) int {
		return cmp.Or(cmp.Compare(min(b.origin.Oldest, 1), min(a.origin.Oldest, 1)), cmp.Compare(b.origin.Position, a.origin.Position))
	})
	return hosts
}

// checkHost makes sure that a survivor has a whole copy as of a position, which history confirms.
func (p *plan) checkHost(ctx context.Context, h *survivingHost, at entry.Position) error {
	if h.copied.Path == "" || h.position != at {
		if err := p.past().CheckStoreLinked(ctx, h.state, h.origin); errors.Is(err, backup.ErrUnlinked) && p.hasAllFor(ctx, h.group) {
			return err // and spare the copy
		}
		h.copied, h.position = p.work.Numbered("host-", uint64(slices.Index(p.hosts, h))), at
		h.flaw = p.copyHost(ctx, h)
	}
	if h.flaw != nil {
		return h.flaw
	}
	origin, err := store.OriginOf(h.copied.FS, h.copied.Path)
	if err != nil {
		return err
	}
	return p.past().CheckOrigin(ctx, h.group, h.state, origin)
}

// hasAllFor reports whether a group can be replayed from its beginning.
func (p *plan) hasAllFor(ctx context.Context, g entry.Group) bool {
	_, gap := backup.CheckGroupFrom(ctx, p.sealed, p.saved, g, 0)
	return gap == nil
}

func (p *plan) copyHost(ctx context.Context, h *survivingHost) error {
	p.Log.Info("copying a host's state", "store", h.state.Path, "position", h.position)
	if err := h.state.CopyTo(h.copied); err != nil {
		return err
	}
	if err := backup.ReadStoreThrough(ctx, h.copied); err != nil {
		return err
	}
	if err := store.Rewind(h.copied.FS, h.copied.Path, h.group, h.position); err != nil {
		return err
	}
	return p.past().CheckResults(ctx, cmp.Or(p.rescued, p.saved), h.group, h.state, h.copied)
}

// adoptHosts makes snapshots of the hosts' stores that are starts. Any other snapshot of the same position has been set aside.
func (p *plan) adoptHosts(ctx context.Context) error {
	for g, s := range p.starts {
		if s.host == nil {
			continue
		}
		if err := s.host.copied.Protect(ctx); err != nil {
			return err
		}
		if err := s.host.copied.MoveTo(p.Root().Numbered(backup.GroupPrefix(g), uint64(s.position))); err != nil {
			return err
		}
	}
	return nil
}
