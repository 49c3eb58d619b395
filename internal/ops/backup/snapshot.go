package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/snapshot"
	"weft.dev/weft/internal/relay/logstore"
)

// snapshot replaces a group's snapshot, but only with one that is newer, whole and joins the archive.
func (k *keeper) snapshot(ctx context.Context, g entry.Group) error {
	old, had, err := k.series.newest(groupPrefix(g))
	if err != nil {
		return err
	}
	sources, idle := k.sources(ctx, g, entry.Position(old))
	if had && idle {
		return nil
	}
	if len(sources) == 0 {
		return errors.New("no host has a state that the archived log continues")
	}
	fetched := k.work.in(groupPrefix(g) + "new")
	var position entry.Position
	err = k.fetch(ctx, sources, fetched, func() (err error) {
		position, err = inspect(ctx, fetched)
		return err
	})
	if err != nil {
		return err
	}
	if had && uint64(position) <= old || !k.continues(g, position) {
		return fmt.Errorf("the snapshot at position %d is too old", position)
	}
	if err := fetched.moveTo(k.series.numbered(groupPrefix(g), uint64(position))); err != nil {
		return err
	}
	k.Log.Info("took a snapshot", "group", g, "position", position)
	return k.series.keepNewest(groupPrefix(g), 1)
}

// fetch copies a snapshot that passes the check. A source may have damage that it has not yet noticed.
func (k *keeper) fetch(ctx context.Context, sources []*peers.Member, to folder, check func() error) error {
	for shown := time.Now(); ; {
		if err := to.remove(); err != nil {
			return err
		}
		var source string
		err := snapshot.Fetch(ctx, &node.Env{FS: to.fs}, sources, to.path, func(p snapshot.Progress) {
			if source = p.Source; time.Since(shown) > publishEvery {
				k.Log.Info(p.String())
				shown = time.Now()
			}
		})
		if err != nil {
			return err
		}
		if err = check(); err == nil || ctx.Err() != nil {
			return err
		}
		k.Log.Warn("a copy is damaged", "source", source, "error", err)
		if sources = slices.DeleteFunc(slices.Clone(sources), func(m *peers.Member) bool { return m.Name == source }); len(sources) == 0 {
			return err
		}
	}
}

// inspectLog reads a whole archive.
func (k *keeper) inspectLog(f folder) error {
	a, err := k.openLog(f, 0, func(error) {}) // the read fails too
	if err != nil {
		return err
	}
	it, err := a.DB().NewIter(nil)
	if err == nil {
		for ok := it.First(); ok && err == nil; ok = it.Next() {
			_, err = it.ValueAndErr()
		}
		err = cmp.Or(err, it.Close())
	}
	return errors.Join(err, a.Close(), database.CheckTables(f.fs, f.path))
}

// sources returns the hosts worth copying, and whether the group has run nothing since a position.
func (k *keeper) sources(ctx context.Context, g entry.Group, since entry.Position) (sources []*peers.Member, idle bool) {
	for _, m := range k.net.Hosts(g) {
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		stock, err := protocol.Stock.Call(ctx, m.Peer, &protocol.StockRequest{At: since})
		cancel()
		if err == nil && !stock.Disputed && stock.Stored >= since && k.continues(g, stock.Stored) {
			sources = append(sources, m)
		}
	}
	_ = k.log.Read(func(v *logstore.View) error { // in doubt, it is not idle
		entries, _, err := v.Follow(g, since)
		idle = err == nil && len(entries) == 0
		return nil
	})
	return sources, idle
}

// continues reports whether the archive has all of a group's entries after a position.
func (k *keeper) continues(g entry.Group, p entry.Position) bool {
	return k.log.Read(func(v *logstore.View) error {
		_, _, err := v.Follow(g, p)
		return err
	}) == nil
}

// inspect reads a whole store, so that no damage goes unnoticed, and returns its position.
func inspect(ctx context.Context, f folder) (entry.Position, error) {
	s, err := store.Open(f.fs, f.path, store.Options{})
	if err != nil {
		return 0, err
	}
	position, started := s.Position()
	place, err := s.Scrub(nil)
	for place != nil && err == nil && ctx.Err() == nil {
		place, err = s.Scrub(place)
	}
	if err == nil && !started {
		err = fmt.Errorf("%s holds no state", f.path)
	}
	return position, errors.Join(err, ctx.Err(), s.Close(), database.CheckTables(f.fs, f.path))
}
