package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/model/protocol"
)

// restoringFolder has a restore's drafts, in the node's own folder.
const restoringFolder = "restoring"

// Restore gives the folder of a stopped host its group's state as of the end of
// the history that the backup has, which it returns. The host takes it from there, and the other
// replicas copy it. It will follow no other log than the backup's. The backup is only read.
// It deletes no store that it finds in the folder.
func (b *Backup) Restore(ctx context.Context, g entry.Group, disk vfs.FS, dir string) (entry.Position, error) {
	return b.restoreHost(ctx, cluster.Node{Role: cluster.Host, Group: g}, folder{disk, dir}, folder{})
}

// restoreHost takes an archive host's old state from its own folder, or else from its old one if that is given.
func (b *Backup) restoreHost(ctx context.Context, self cluster.Node, target, old folder) (entry.Position, error) {
	g := self.Group
	id, own, err := b.openFolder(ctx, cluster.Node{Role: cluster.Host, Group: g}, target.fs, target.path)
	if err != nil {
		return 0, err
	}
	defer own.Close()
	sealed, err := b.history(ctx, id)
	if err != nil {
		return 0, err
	}
	if b.Network != nil {
		b.Network.SetLog(id.Log)
	}
	work := target.in(restoringFolder)
	defer work.remove()
	state := work.in("state")
	if err := work.make(); err != nil {
		return 0, err
	}
	known := past{b, sealed, id.lineage(), sealed.End(), true}
	position, err := known.takeOut(ctx, id, g, state, b.findImport(work))
	if err == nil {
		err = b.checkPassed(ctx, id, sealed, g, position)
	}
	if err == nil {
		position, err = b.replay(ctx, id, sealed, g, state, position)
	}
	if err != nil {
		return 0, err
	}
	if err := target.adoptCopy(); err != nil {
		return 0, err
	}
	present := target.in(host.StateFolder)
	if present.exists() {
		if err := known.checkNotFurther(ctx, present, position); err != nil {
			return 0, err
		}
	}
	archives := []folder{present}
	if old.path != "" {
		archives = append(archives, old.in(host.StateFolder))
	}
	isReplaced := false // the present store holds nothing that the new one lacks
	for _, archive := range archives {
		if !self.Archive || !archive.exists() || !mayReachFurtherBack(archive, state) {
			continue
		}
		copied := work.in("archive")
		isRewound, err := known.carryArchive(ctx, id, g, archive, copied, state)
		if err != nil {
			return 0, fmt.Errorf("%s may be the last copy of old state, which the backup lacks, so nothing was changed. It can't go on as it is: "+
				"to do without it, move it away and run this again. The trouble: %w", archive.path, err)
		}
		if err := errors.Join(state.remove(), copied.moveTo(state)); err != nil {
			return 0, err
		}
		isReplaced = isReplaced || archive == present && !isRewound
	}
	if err := ctx.Err(); err != nil {
		return 0, err
	}
	// From the first move on, a restore that is run again finds the new store, with any old state.
	aside, copied := target.nextAside(), target.in(host.CopyFolder)
	if err := own.MarkAdopted(state.path); err != nil {
		return 0, err
	}
	if err := state.moveTo(copied); err != nil {
		return 0, err
	}
	if err := target.adoptCopy(); err != nil {
		return 0, err
	}
	if err := own.Bind(); err != nil || !isReplaced {
		return position, err
	}
	return position, aside.remove()
}

// checkNotFurther refuses to replace a store that has more of the log than the backup, or may have.
func (p past) checkNotFurther(ctx context.Context, present folder, end entry.Position) error {
	if err := present.stat(); err != nil {
		return err
	}
	position, _, damage := inspect(ctx, present)
	if damage != nil && (errors.Is(damage, compat.ErrUnknown) || !isDamagedSnapshot(ctx, damage)) { // the store may be whole, and further
		return damage
	} else if damage != nil || position <= end {
		return nil
	}
	origin, err := store.OriginOf(present.fs, present.path)
	if _, isEnded := p.lineage.Past[origin.Reached.Log]; err != nil || isEnded { // a recovery has given up the rest of that log
		return err
	}
	return fmt.Errorf("%s already has position %d, and the backup only %d: nothing was changed", present.fs.PathDir(present.path), position, end)
}

// nextAside returns where in a host's folder a store can be set aside. An earlier run may have put the last copy of something in the usual place.
func (f folder) nextAside() folder {
	aside := f.in(host.AsideFolder)
	for n := uint64(2); aside.stat() == nil; n++ {
		aside = f.numbered(host.AsideFolder+"-", n)
	}
	return aside
}

// adoptCopy makes a finished copy of a replica the host's store. Otherwise its next start would put that in place of the restored one.
func (f folder) adoptCopy() error {
	present, copied := f.in(host.StateFolder), f.in(host.CopyFolder)
	if !copied.exists() {
		return nil
	}
	err := copied.stat()
	if err == nil && present.exists() {
		err = present.moveTo(f.nextAside())
	}
	if err != nil {
		return err
	}
	return copied.moveTo(present)
}

// history returns the segments of the backup's log.
func (b *Backup) history(ctx context.Context, id identity) (*catalog.Catalog, error) {
	store, err := b.segments(id)
	if err != nil {
		return nil, err
	}
	if err := id.checkLabel(ctx, store); err != nil {
		return nil, err
	}
	sealed := catalog.New(store, b.Cluster)
	return sealed, sealed.Refresh(ctx, true)
}

// A gapError says that history lacks positions, or lacks the blocks that would link some positions to its end.
type gapError struct {
	first  entry.Position
	after  segment.Ref // the segment before them, or zero
	before segment.Ref
}

func (e *gapError) Error() string {
	if e.first >= e.before.First {
		why := fmt.Errorf("history lacks blocks %d to %d, so nothing shows that the entries before them are of the same log as its end", e.after.LastBlock+1, e.before.FirstBlock-1)
		return askOneSide(why, e.before.FirstBlock, "put their segments back").Error()
	}
	return fmt.Sprintf("history lacks positions %d to %d, which came before block %d: put their segments back", e.first, e.before.First-1, e.before.FirstBlock)
}

// checkWhole makes sure that history has every position after one, up to its end, and that no gap cuts one of them off from that end.
// It goes by the segments alone, so it makes no difference whether a gap was lost or dropped on purpose.
func checkWhole(sealed *catalog.Catalog, after entry.Position) error {
	var previous segment.Ref
	start, unlinked := after, sealed.Unlinked()
	for _, ref := range sealed.Segments(0) {
		isCutOff := previous.Last > start && previous.LastBlock < unlinked.First && unlinked.Last < ref.FirstBlock
		if ref.First > after+1 || isCutOff {
			return &gapError{after + 1, previous, ref}
		}
		after, previous = max(after, ref.Last), ref
	}
	return nil
}

// checkGroupFrom makes sure that history leads from a group's state at a position to its end.
// It returns the position after which the group's entries have to be looked for.
func checkGroupFrom(sealed *catalog.Catalog, l *ledger.Ledger, g entry.Group, state entry.Position) (entry.Position, error) {
	start := l.IdleThrough(g, state)
	if err := checkWhole(sealed, start); err != nil {
		return start, fmt.Errorf("the backup has the state of group %d only as of position %d, and %w", g, state, err)
	}
	return start, nil
}

// takeOut copies the group's newest snapshot that is whole or can be mended, or else makes its store at the genesis. It returns the position.
// It passes over snapshots that no hash links to history, and asks about the first if history does not lead on from an earlier state.
func (p past) takeOut(ctx context.Context, id identity, g entry.Group, state folder, imports *importFinder) (entry.Position, error) {
	root, l := p.root(), p.loadLedger(id)
	positions, err := root.snapshots(g)
	if err != nil {
		return 0, err
	}
	var unlinked error
	position, err := lastWhole(positions, entry.Forever, func(number uint64) (bool, error) {
		p.Log.Info("copying the snapshot", "group", g, "position", number)
		snapshot := root.snapshot(g, number)
		whole, err := p.copyOrMend(ctx, snapshot, state)
		if published := root.snapshot(g, number); !whole && published != snapshot { // by a backup that runs beside this
			whole, err = p.copyOrMend(ctx, published, state)
		}
		if !whole || err != nil {
			return false, err
		}
		if err = p.checkSnapshot(ctx, g, snapshot, state); !errors.Is(err, errUnlinked) {
			if err == nil {
				err = p.checkResults(ctx, l, g, snapshot, state)
			}
			return true, err
		}
		p.Log.Warn("looking for an earlier state", "why", err)
		if _, gap := checkGroupFrom(p.sealed, l, g, entry.Position(number)); gap == nil {
			unlinked = cmp.Or(unlinked, err)
		}
		return false, nil
	})
	if _, gap := checkGroupFrom(p.sealed, l, g, position); err != nil || gap != nil {
		return 0, cmp.Or(err, unlinked, gap)
	} else if position > 0 {
		return position, nil
	}
	p.Log.Info("the group has no snapshot, so it is replayed from its beginning", "group", g)
	imported, err := imports.ofGroup(ctx, g)
	if err := errors.Join(err, state.remove()); err != nil {
		return 0, err
	}
	s, err := store.Open(state.fs, state.path, store.Options{})
	if err != nil {
		return 0, err
	}
	return 0, errors.Join(s.Begin(ctx, p.Cluster, g, imported), s.Close())
}

// replay brings a store from its position to the end of history, and returns that.
func (b *Backup) replay(ctx context.Context, id identity, sealed *catalog.Catalog, g entry.Group, state folder, from entry.Position) (position entry.Position, err error) {
	l := b.loadLedger(id)
	if position, err = checkGroupFrom(sealed, l, g, from); err != nil {
		return 0, err
	}
	source, err := b.openStore()
	if err != nil {
		return 0, err
	}
	if err := errors.Join(checkStoresOneSide(ctx, id, position+1, source), b.checkLedgerSide(ctx, sealed, l)); err != nil {
		return 0, err
	}
	s, err := store.Open(state.fs, state.path, store.Options{Log: b.Log, Group: g})
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	if from < sealed.End().Last {
		if err := b.proveReplay(ctx, id, sealed, s); err != nil {
			return 0, err
		}
	}
	s.NoteChecked(from) // by checkResults, as far as anybody still can
	if position > from {
		if err := s.ApplyChecked(nil, position); err != nil {
			return 0, err
		}
	}
	runners, unchecked := b.newRunners(sealed, l), b.firstUnchecked(id)
	for end, shown := sealed.End().Last, time.Now(); position < end; {
		records, through, err := sealed.Share(ctx, g, position)
		if err != nil {
			return 0, err
		}
		results, err := run(ctx, runners, g, records, unchecked)
		if err == nil {
			err = s.ApplyChecked(results, through)
		}
		if err != nil {
			return 0, err
		}
		if position = through; time.Since(shown) > showEvery {
			b.Log.Info("replaying history", "position", position, "of", end)
			shown = time.Now()
		}
	}
	return position, nil
}

// proveReplay gives a store the proof of the history that it is about to take, so that its host follows no other side of the log.
func (b *Backup) proveReplay(ctx context.Context, id identity, sealed *catalog.Catalog, s *store.Store) error {
	segments, end := sealed.Segments(0), sealed.End().Last
	number := segments[slices.IndexFunc(segments, func(r segment.Ref) bool { return r.Last == end })].LastBlock // later ones have no entries
	if number < id.FirstBlock {                                                                                 // a recovery has made it part of every side that its log can have
		return nil
	}
	block, err := sealed.Block(ctx, number)
	if isDamage(err) { // the group may not need that segment
		b.Log.Warn("the host will not be able to tell whether the log is of the backup's side", "error", err)
		return nil
	} else if err != nil {
		return err
	}
	s.ReplaceProof(protocol.Proof{Log: id.Log, Seq: block.Seq, Hash: block.Hash, Tenure: block.Tenures.At(block.Seq), Position: block.Last, Block: number, Time: block.Time})
	return nil
}

// newRunners returns one for each core.
func (b *Backup) newRunners(sealed *catalog.Catalog, l *ledger.Ledger) []*history.Runner {
	runners, code := make([]*history.Runner, runtime.GOMAXPROCS(0)), history.NewLibrary(sealed, b.Network)
	code.Known = l.Code
	for i := range runners {
		runners[i] = history.NewRunner(b.Cluster.ChainID, code)
	}
	return runners
}

// run returns what a group stores of some records. Each has its own inputs, so they run on all cores.
// It fails if a receipt differs. unchecked is from firstUnchecked.
func run(ctx context.Context, runners []*history.Runner, g entry.Group, records []*segment.Record, unchecked entry.Position) ([]protocol.Result, error) {
	results := make([]protocol.Result, len(records))
	group, ctx := errgroup.WithContext(ctx)
	for first, runner := range runners {
		group.Go(func() error {
			for i := first; i < len(records); i += len(runners) {
				outcome, err := runner.Run(ctx, records[i].Work())
				if err != nil {
					return err
				}
				// The first release sealed before it compared, so its records may be wrong though clients and hosts were right. History disputes those.
				isExcused := records[i].Entry.Rules == compat.Version1 && records[i].Entry.Position < unchecked
				if err := history.CheckRecord(records[i], outcome); err != nil && !isExcused {
					return fmt.Errorf(`%w. If another machine says the same, take the segments from that block on out of history's stores, and run "weft recover" on a sound machine`, err)
				}
				results[i] = protocol.ResultOf(records[i].Entry, outcome, g)
			}
			return ctx.Err()
		})
	}
	return results, group.Wait()
}
