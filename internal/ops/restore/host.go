package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/host/upload"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/platform/aside"
)

// restoringFolder has a restore's drafts, in the node's own folder.
const restoringFolder = "restoring"

// Group gives the folder of a stopped host its group's state as of the end of
// the history that the backup has, which it returns. The host takes it from there, and the other
// replicas copy it. It will follow no other log than the backup's. The backup is only read.
// It deletes no store that it finds in the folder.
func Group(ctx context.Context, b *backup.Backup, g entry.Group, disk vfs.FS, dir string) (entry.Position, error) {
	return restoreHost(ctx, b, cluster.Node{Role: cluster.Host, Group: g}, backup.Folder{FS: disk, Path: dir}, backup.Folder{})
}

// restoreHost takes an archive host's old state from its own folder, or else from its old one if that is given.
func restoreHost(ctx context.Context, b *backup.Backup, self cluster.Node, target, old backup.Folder) (entry.Position, error) {
	g := self.Group
	id, own, err := openFolder(ctx, b, cluster.Node{Role: cluster.Host, Group: g}, target.FS, target.Path)
	if err != nil {
		return 0, err
	}
	defer own.Close()
	l := b.LoadLedger(id) // before history's listing, and only once, since a running backup moves it on
	sealed, err := b.History(ctx, id)
	if err != nil {
		return 0, err
	}
	if b.Network != nil {
		b.Network.SetLog(id.Log)
	}
	work := target.In(restoringFolder)
	defer work.Remove()
	state := work.In("state")
	if err := work.Make(); err != nil {
		return 0, err
	}
	known := backup.Past{Backup: b, Sealed: sealed, Lineage: id.Lineage(), End: sealed.End(), GoesOn: true}
	position, err := takeOut(ctx, known, l, g, state, b.FindImport(work))
	if err == nil {
		err = checkPassed(ctx, b, id, sealed, l, g, position)
	}
	if err == nil {
		position, err = replay(ctx, b, id, sealed, l, g, state, position)
	}
	if err != nil {
		return 0, err
	}
	if err := adoptCopy(target); err != nil {
		return 0, err
	}
	present := target.In(host.StateFolder)
	if present.Exists() {
		if err := checkNotFurther(ctx, known, present, position); err != nil {
			return 0, err
		}
	}
	archives := []backup.Folder{present}
	if old.Path != "" {
		archives = append(archives, old.In(host.StateFolder))
	}
	isReplaced := false // the present store holds nothing that the new one lacks
	for _, archive := range archives {
		if !self.Archive || !archive.Exists() || !mayReachFurtherBack(archive, state) {
			continue
		}
		copied := work.In("archive")
		isRewound, err := carryArchive(ctx, known, id, l, g, archive, copied, state)
		if err != nil {
			return 0, fmt.Errorf("%s may be the last copy of old state, which the backup lacks, so nothing was changed. It can't go on as it is: "+
				"to do without it, move it away and run this again. The trouble: %w", archive.Path, err)
		}
		if err := errors.Join(state.Remove(), copied.MoveTo(state)); err != nil {
			return 0, err
		}
		isReplaced = isReplaced || archive == present && !isRewound
	}
	if err := ctx.Err(); err != nil {
		return 0, err
	}
	// From the first move on, a restore that is run again finds the new store, with any old state.
	copied := target.In(host.CopyFolder)
	earlier, err := aside.FreeName(target.FS, target.In(aside.State).Path) // where adoptCopy puts the present store
	if err != nil {
		return 0, err
	}
	if err := own.MarkAdopted(state.Path); err != nil {
		return 0, err
	}
	if err := state.MoveTo(copied); err != nil {
		return 0, err
	}
	if err := adoptCopy(target); err != nil {
		return 0, err
	}
	if err := own.Bind(); err != nil || !isReplaced {
		return position, err
	}
	return position, target.FS.RemoveAll(earlier)
}

// checkNotFurther refuses to replace a store that has more of the log than the backup, or may have.
func checkNotFurther(ctx context.Context, p backup.Past, present backup.Folder, end entry.Position) error {
	if err := present.Stat(); err != nil {
		return err
	}
	position, _, damage := backup.InspectStore(ctx, present)
	if damage != nil && (errors.Is(damage, compat.ErrUnknown) || !backup.IsDamagedSnapshot(ctx, damage)) { // the store may be whole, and further
		return damage
	} else if damage != nil || position <= end {
		return nil
	}
	origin, err := store.OriginOf(present.FS, present.Path)
	if _, isEnded := p.Lineage.Past[origin.Reached.Log]; err != nil || isEnded { // a recovery has given up the rest of that log
		return err
	}
	return fmt.Errorf("%s already has position %d, and the backup only %d: nothing was changed", present.FS.PathDir(present.Path), position, end)
}

// adoptCopy makes a finished copy of a replica the host's store. Otherwise its next start would put that in place of the restored one.
func adoptCopy(f backup.Folder) error {
	present, copied := f.In(host.StateFolder), f.In(host.CopyFolder)
	if !copied.Exists() {
		return nil
	}
	free, err := aside.FreeName(f.FS, f.In(aside.State).Path) // an earlier run may have put the last copy of something in the usual place
	if err := errors.Join(err, copied.Stat()); err != nil {
		return err
	}
	if err := aside.Folder(f.FS, present.Path, free); err != nil {
		return err
	}
	return copied.MoveTo(present)
}

// takeOut copies the group's newest snapshot that is whole or can be mended, or else makes its store at the genesis. It returns the position.
// A restore passes over those whose store is away, but a rehearsal is meant to show that.
// It passes over snapshots that no hash links to history, and asks about the first if history does not lead on from an earlier state.
func takeOut(ctx context.Context, p backup.Past, l *ledger.Ledger, g entry.Group, state backup.Folder, imports *backup.ImportFinder) (entry.Position, error) {
	root := p.Root()
	positions, err := root.Snapshots(g)
	if err != nil {
		return 0, err
	}
	if p.GoesOn {
		positions = coveringRetention(ctx, p, l, g, positions)
	}
	var unlinked, away error
	position, isFound, err := backup.LastWhole(positions, entry.Forever, func(number uint64) (bool, error) {
		snapshot := root.Snapshot(g, number)
		// An uploaded snapshot has no results, so history must have them all.
		if entry.Position(number) > p.End.Last && (snapshot.IsUploaded() || !p.GoesOn) {
			return false, nil
		}
		p.Log.Info("copying the snapshot", "group", g, "position", number)
		whole, err := p.CopyOrMend(ctx, snapshot, state)
		if published := root.Snapshot(g, number); !whole && published != snapshot { // by a backup that runs beside this
			whole, err = p.CopyOrMend(ctx, published, state)
		}
		if errors.Is(err, upload.ErrAway) && p.GoesOn {
			p.Log.Warn("looking for another state", "why", err)
			away = cmp.Or(away, err)
			return false, nil
		} else if !whole || err != nil {
			return false, err
		}
		if err = p.CheckSnapshot(ctx, g, snapshot, state); !errors.Is(err, backup.ErrUnlinked) {
			if err == nil {
				err = p.CheckResults(ctx, l, g, snapshot, state)
			}
			return true, err
		}
		p.Log.Warn("looking for an earlier state", "why", err)
		if _, gap := backup.CheckGroupFrom(ctx, p.Sealed, l, g, entry.Position(number)); gap == nil {
			unlinked = cmp.Or(unlinked, err)
		}
		return false, nil
	})
	if _, gap := backup.CheckGroupFrom(ctx, p.Sealed, l, g, position); err != nil || gap != nil {
		return 0, cmp.Or(err, away, unlinked, gap)
	} else if isFound {
		return position, nil
	}
	p.Log.Info("the group has no snapshot, so it is replayed from its beginning", "group", g)
	imported, err := imports.OfGroup(ctx, g)
	if err := errors.Join(err, state.Remove()); err != nil {
		return 0, errors.Join(away, err)
	}
	s, err := store.Open(state.FS, state.Path, store.Options{})
	if err != nil {
		return 0, err
	}
	return 0, errors.Join(s.Begin(ctx, p.Cluster, g, imported), s.Close())
}

// coveringRetention moves the snapshot to the front from which a host gets back the old state of the retention.
// An uploaded one has no past, so that is the newest that is older than the retention, or else the oldest from which history leads on.
// The later ones follow, the oldest first.
func coveringRetention(ctx context.Context, p backup.Past, l *ledger.Ledger, g entry.Group, positions []uint64) []uint64 {
	chosen := 0
	for ; chosen+1 < len(positions); chosen++ {
		snapshot := p.Root().Snapshot(g, positions[chosen])
		_, gap := backup.CheckGroupFrom(ctx, p.Sealed, l, g, entry.Position(positions[chosen+1]))
		if gap != nil || !snapshot.IsUploaded() {
			break
		}
		origin, _, _ := p.Examine(ctx, snapshot, backup.Folder{}, nil) // whoever takes it out reports any trouble
		if time.Since(time.Unix(int64(origin.Reached.Time)+1, 0)) > p.Cluster.Retention() {
			break
		}
	}
	slices.Reverse(positions[:min(chosen+1, len(positions))])
	return positions
}

// replay brings a store from its position to the end of history, and returns that.
func replay(ctx context.Context, b *backup.Backup, id backup.Identity, sealed *catalog.Catalog, l *ledger.Ledger, g entry.Group, state backup.Folder, from entry.Position) (position entry.Position, err error) {
	if position, err = backup.CheckGroupFrom(ctx, sealed, l, g, from); err != nil {
		return 0, err
	}
	source, err := b.OpenStore()
	if err != nil {
		return 0, err
	}
	if err := errors.Join(backup.CheckStoresOneSide(ctx, id, position+1, source), b.CheckLedgerSide(ctx, sealed, l)); err != nil {
		return 0, err
	}
	s, err := store.Open(state.FS, state.Path, store.Options{Log: b.Log, Group: g})
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	if from < sealed.End().Last {
		if err := proveReplay(ctx, b, id, sealed, s); err != nil {
			return 0, err
		}
	}
	s.NoteChecked(from) // by checkResults, as far as anybody still can
	if position > from {
		if err := s.ApplyChecked(nil, position); err != nil {
			return 0, err
		}
	}
	runners, unchecked := b.NewRunners(sealed, l), FirstUnchecked(b, id)
	for end, shown := sealed.End().Last, time.Now(); position < end; {
		records, through, err := sealed.Share(ctx, g, position)
		if err != nil {
			return 0, err
		}
		results, err := backup.RunRecords(ctx, runners, g, records, unchecked)
		if err == nil {
			err = s.ApplyChecked(results, through)
		}
		if err != nil {
			return 0, err
		}
		if position = through; time.Since(shown) > backup.ShowEvery {
			b.Log.Info("replaying history", "position", position, "of", end)
			shown = time.Now()
		}
	}
	return position, nil
}

// proveReplay gives a store the proof of the history that it is about to take, so that its host follows no other side of the log.
func proveReplay(ctx context.Context, b *backup.Backup, id backup.Identity, sealed *catalog.Catalog, s *store.Store) error {
	segments, end := sealed.Segments(0), sealed.End().Last
	number := segments[slices.IndexFunc(segments, func(r segment.Ref) bool { return r.Last == end })].LastBlock // later ones have no entries
	if number < id.FirstBlock {                                                                                 // a recovery has made it part of every side that its log can have
		return nil
	}
	block, err := sealed.Block(ctx, number)
	if backup.IsDamage(err) { // the group may not need that segment
		b.Log.Warn("the host will not be able to tell whether the log is of the backup's side", "error", err)
		return nil
	} else if err != nil {
		return err
	}
	s.ReplaceProof(protocol.Proof{Log: id.Log, Seq: block.Seq, Hash: block.Hash, Tenure: block.Tenures.At(block.Seq), Position: block.Last, Block: number, Time: block.Time})
	return nil
}
