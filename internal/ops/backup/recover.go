package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/objects"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// fenceTime is how long a history node may take to notice another log's label, and to finish the segment that it is storing.
	fenceTime    = 5 * time.Second
	probeTimeout = 2 * time.Second
	// lostPrefix goes before the name of a snapshot that is further than a recovered log.
	lostPrefix = "lost-"
)

// A Recovery says where a recovered log goes on. Whatever the old log had after that is lost.
type Recovery struct {
	Position entry.Position
	Block    uint64
	Time     time.Time // of that block
	// Unfinished counts the transactions up to Position that had only been void. They will still run.
	Unfinished int
	// TeamsTime is when the teams were last saved.
	TeamsTime time.Time
	// Known is the furthest position of any snapshot. If that is beyond Position, something is certainly lost.
	Known entry.Position
}

// Recover prepares the backup for bringing back a whole network, after which RestoreNode fills each node's folder.
//
// It ends the old log where history does, and makes the backup and history's shared store those of a new log,
// which begins with the same entries. Since the new log has another name, the nodes of the old one can't take part in it.
// It first adds the segments that the shared store or the surviving stores have, and the backup lacks.
//
// It deletes no data. If it finds that the backup is not enough, the old log's name stands. It may be repeated.
func (b *Backup) Recover(ctx context.Context, surviving []objects.Store) (*Recovery, error) {
	old, err := b.identity()
	if err != nil {
		return nil, err
	}
	lock, err := b.lock()
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if err := b.checkStopped(ctx); err != nil {
		return nil, err
	}
	teams, err := b.loadTeams()
	if err != nil {
		return nil, err
	}
	own, err := b.segments()
	if err != nil {
		return nil, err
	}
	stores := []objects.Store{own} // those that the new log takes over
	if shared := b.sharedFolder(ctx, old); shared != nil {
		stores, surviving = append(stores, shared), append(slices.Clip(surviving), shared)
	}
	if _, err := b.findEnd(ctx, old, surviving); err != nil {
		return nil, err
	}

	// A history node that could not be reached may still be writing. A second label stops it.
	next := identity{Settings: old.Settings, Log: rand.Uint64() | 1}
	for _, store := range stores {
		if err := history.AddLabel(ctx, store, next.Log); err != nil {
			return nil, err
		}
	}
	if b.Cluster.History.Store != "" && !wait.For(ctx, min(fenceTime, b.Cluster.Retention()/2)) {
		return nil, ctx.Err()
	}
	l, err := b.findEnd(ctx, old, surviving)
	if err != nil {
		return nil, err
	}

	r := &Recovery{Position: l.Head.Position, Block: l.Head.Block, Time: time.Unix(int64(l.Head.Time), 0), TeamsTime: teams.Time}
	for _, unfinished := range l.Unfinished {
		r.Unfinished += len(unfinished)
	}
	if r.Known, err = b.setAsideAfter(r.Position); err != nil {
		return nil, err
	}
	next.FirstBlock = r.Block + 1
	if err := b.saveIdentity(next); err != nil {
		return nil, err
	}
	for _, store := range stores {
		if err := history.RemoveOtherLabels(ctx, store, next.Log); err != nil {
			return nil, err
		}
	}
	return r, nil
}

// checkStopped fails if a node that could extend the old log or its history takes a connection.
// It needs no certificate, and also finds a process that is paused.
func (b *Backup) checkStopped(ctx context.Context) error {
	var probes errgroup.Group
	for _, n := range slices.Concat(b.Cluster.WithRole(cluster.Sequencer), b.Cluster.WithRole(cluster.History)) {
		probes.Go(func() error {
			conn, err := (&net.Dialer{Timeout: probeTimeout}).DialContext(ctx, "tcp", n.Addr)
			if err != nil {
				return nil
			}
			conn.Close()
			return fmt.Errorf("%s still runs, at %s: stop the old network first. Nothing was changed", n.Name, n.Addr)
		})
	}
	return probes.Wait()
}

// sharedFolder returns the history nodes' shared store, if that is a folder which is here and holds the backup's log.
func (b *Backup) sharedFolder(ctx context.Context, id identity) objects.Store {
	if b.Cluster.History.Store == "" || !b.copiesHistory() {
		return nil
	}
	store, err := objects.Open(b.Cluster.HistoryStore())
	if err == nil {
		err = id.checkLabel(ctx, store)
	}
	if err != nil {
		b.Log.Warn("going by the backup's copy of history alone", "why", err)
		return nil
	}
	return store
}

// findEnd gathers all segments, and returns the ledger at their end. It fails unless every group can be restored to there.
func (b *Backup) findEnd(ctx context.Context, id identity, surviving []objects.Store) (*ledger.Ledger, error) {
	own, err := b.segments()
	if err != nil {
		return nil, err
	}
	for _, store := range surviving {
		if err := id.checkLabel(ctx, store); err != nil {
			return nil, err
		}
		if err := b.copyObjects(ctx, store, own, segment.Segments); err != nil {
			return nil, err
		}
	}
	sealed, err := b.history(ctx, id)
	if err != nil {
		return nil, err
	}
	if sealed.End().LastBlock == 0 {
		return nil, errors.New("history has no block yet, so there is nothing to recover")
	}
	l, err := b.updateLedger(ctx, sealed)
	if err != nil {
		return nil, err
	}
	groups := b.groups()
	for g := range l.LastEntries {
		if !slices.Contains(groups, g) {
			return nil, fmt.Errorf("group %d was added after the list of nodes was last saved: add its hosts to the backup's %s", g, cluster.FileName)
		}
	}
	for _, g := range groups {
		if err := b.checkGroup(sealed, g); err != nil {
			return nil, err
		}
	}
	return l, nil
}

// checkGroup makes sure that a snapshot, or the genesis, and history lead to a group's state at history's end.
func (b *Backup) checkGroup(sealed *catalog.Catalog, g entry.Group) error {
	snapshots, err := b.root().numbers(groupPrefix(g))
	if err != nil {
		return err
	}
	var start entry.Position
	if i := firstUpTo(snapshots, sealed.End().Last); i < len(snapshots) {
		start = entry.Position(snapshots[i])
	}
	return checkGroupFrom(sealed, g, start)
}

// groups returns those that have hosts in the cluster file.
func (b *Backup) groups() (groups []entry.Group) {
	for _, n := range b.Cluster.WithRole(cluster.Host) {
		groups = append(groups, n.Group)
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

// setAsideAfter renames the snapshots beyond a position, and returns the furthest position of any.
func (b *Backup) setAsideAfter(end entry.Position) (furthest entry.Position, _ error) {
	root := b.root()
	for _, g := range b.groups() {
		snapshots, err := root.numbers(groupPrefix(g))
		if err != nil {
			return 0, err
		}
		if len(snapshots) > 0 {
			furthest = max(furthest, entry.Position(snapshots[0]))
		}
		for _, position := range snapshots[:firstUpTo(snapshots, end)] {
			aside := root.numbered(lostPrefix+groupPrefix(g), position)
			if err := errors.Join(aside.remove(), root.numbered(groupPrefix(g), position).moveTo(aside)); err != nil {
				return 0, err
			}
		}
	}
	return furthest, nil
}
