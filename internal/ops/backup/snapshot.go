package backup

import (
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
)

var (
	errNoSource = errors.New("no host has a state to copy")
	errStranded = errors.New("no host has a state from which the log goes on")
)

// snapshot adds a snapshot of a group, but only one that is newer than the last, and whole.
func (k *keeper) snapshot(ctx context.Context, g entry.Group) (err error) {
	old, had, err := k.Root().newest(g)
	if err != nil {
		return err
	}
	sources, results, current := k.sources(ctx, g, entry.Position(old))
	if len(sources) == 0 {
		return errNoSource
	}
	if !current { // what they have is still worth copying
		defer func() { err = errors.Join(err, errStranded) }()
	}
	if before, ok := k.results[g]; had && ok && before == results && !k.needsSnapshot(ctx, g) {
		return nil // the group has run nothing since
	}
	k.damaged.Delete(g)
	delete(k.results, g)
	fetched := k.work.In(GroupPrefix(g) + "new")
	var origin store.Origin
	err = k.fetch(ctx, sources, fetched, func() (err error) {
		if _, results, err = InspectStore(ctx, fetched); err == nil {
			origin, err = store.OriginOf(fetched.FS, fetched.Path)
		}
		return err
	})
	if err != nil {
		return err
	}
	unprotected := fetched.Protect(ctx) // the snapshot is worth keeping without, and the scrub tries again
	if err := k.admit(ctx, g, fetched, origin); err != nil {
		return err
	}
	k.results[g] = results
	return unprotected
}

// admit gives a finished snapshot its name among those that wait, or removes it if the backup has that position already.
func (k *keeper) admit(ctx context.Context, g entry.Group, made Folder, origin store.Origin) error {
	old, had, err := k.Root().newest(g)
	switch position := uint64(origin.Position); {
	case err != nil:
		return err
	case !had || position > old:
	case position < old:
		return fmt.Errorf("the snapshot at position %d is too old", position)
	case k.isCutOff(ctx, g, old) && origin.Reached.Block > k.proofOf(g, old).Block:
		k.changing.Lock()
		err := k.Root().SetAside(g, old, LostPrefix)
		if k.changing.Unlock(); err != nil {
			return err
		}
	case made.IsUploaded():
		if isStillThere, err := k.renewUpload(ctx, g, old, made); isStillThere || err != nil {
			return errors.Join(err, made.Remove())
		}
	default:
		return made.Remove()
	}
	if err := made.MoveTo(k.work.Numbered(GroupPrefix(g), uint64(origin.Position))); err != nil {
		return err
	}
	k.noteProof(g, uint64(origin.Position), origin.Reached)
	return nil
}

// publishSnapshots publishes those up to a position that history and the saved ledger have reached, and removes the ones that they replace.
func (k *keeper) publishSnapshots(through entry.Position) (failures error) {
	k.changing.Lock()
	defer k.changing.Unlock()
	kept, unknown := k.expireManifests()
	for _, g := range k.net.Groups() {
		if last, isAny := k.publishable(g, through); isAny {
			published, err := k.Root().Publish(g, last)
			for _, position := range published {
				k.Log.Info("took a snapshot", "group", g, "position", position)
			}
			failures = errors.Join(failures, err)
		}
		if unknown == nil {
			failures = errors.Join(failures, k.Root().removeNeedless(g, through, k.neededForThePast(g, kept)))
		}
	}
	return errors.Join(failures, unknown)
}

// neededForThePast returns a group's snapshots that the manifests name. An uploaded one has no old state, so a restore
// needs one that is older than the retention: the oldest stays too, until a manifest is that old.
func (k *keeper) neededForThePast(g entry.Group, kept []Manifest) (needed []uint64) {
	for _, m := range kept {
		needed = append(needed, m.Snapshots[g])
	}
	if len(kept) > 0 && time.Since(kept[0].Time) >= min(k.Cluster.Retention(), k.Schedule.Keep) {
		return needed
	}
	published, _ := k.Root().Numbers(GroupPrefix(g)) // removeNeedless reports that
	if last := len(published) - 1; last >= 0 && k.Root().Snapshot(g, published[last]).IsUploaded() {
		needed = append(needed, published[last])
	}
	return needed
}

// awaitsLedger reports whether history has passed a snapshot that is not published yet.
func (k *keeper) awaitsLedger() bool {
	return slices.ContainsFunc(k.knownGroups(), func(g entry.Group) bool {
		_, isAny := k.publishable(g, k.sealed.End().Last)
		return isAny
	})
}

// needsSnapshot reports whether a group must not wait for its next round: it is new, or its last snapshot is damaged, before a gap or cut off.
func (k *keeper) needsSnapshot(ctx context.Context, g entry.Group) bool {
	_, damaged := k.damaged.Load(g)
	newest, had, _ := k.Root().newest(g) // taking one will fail in the same way
	return damaged || !had || CheckWhole(k.sealed, entry.Position(newest)) != nil || k.isCutOff(ctx, g, newest)
}

// fetch copies a snapshot that passes the check. A source may have damage that it has not yet noticed.
func (k *keeper) fetch(ctx context.Context, sources []*peers.Member, to Folder, check func() error) error {
	for shown := time.Now(); ; {
		if err := to.Remove(); err != nil {
			return err
		}
		var source string
		err := snapshot.Fetch(ctx, &node.Env{FS: to.FS}, sources, to.Path, func(p snapshot.Progress) {
			if source = p.Source; time.Since(shown) > ShowEvery {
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

// sources returns the hosts worth copying, the most results that one of them has, and whether one can still follow the log.
func (k *keeper) sources(ctx context.Context, g entry.Group, since entry.Position) (sources []*peers.Member, results uint64, current bool) {
	for _, m := range k.net.Hosts(g) {
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		stock, err := protocol.Stock.Call(ctx, m.Peer, &protocol.StockRequest{At: since})
		cancel()
		if err == nil && !stock.Disputed && stock.Stored >= since {
			sources, results, current = append(sources, m), max(results, stock.Results), current || !stock.Stranded
		}
	}
	return sources, results, current
}

// InspectStore reads a whole store, so that no damage goes unnoticed, and returns its position and how many results it has.
func InspectStore(ctx context.Context, f Folder) (_ entry.Position, results uint64, _ error) {
	s, err := store.Open(f.FS, f.Path, store.Options{})
	if err != nil {
		return 0, 0, err
	}
	position, started := s.Position()
	place, err := s.Scrub(nil)
	for place != nil && err == nil && ctx.Err() == nil {
		place, err = s.Scrub(place)
	}
	if err == nil && !started {
		err = fmt.Errorf("%s holds no state", f.Path)
	}
	results = s.Count()
	return position, results, errors.Join(err, ctx.Err(), s.Close(), database.CheckTables(f.FS, f.Path))
}
