package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/model/protocol"
)

// ComparedPositions bounds how far back a routine check runs entries again. A host that computes wrongly is usually found within seconds.
const ComparedPositions = 1 << 18

// An otherResult is the position at which a store differs from history.
type otherResult entry.Position

func (p otherResult) Error() string {
	return fmt.Sprintf("has another result at position %d than history", entry.Position(p))
}

// CheckResults runs a store's entries again, and refuses the store if a result differs. It opens a copy, which it may change.
// If history's hashes confirm the store's last batch, it runs only those that no second node had confirmed.
func (p Past) CheckResults(ctx context.Context, l *ledger.Ledger, g entry.Group, original, copied Folder) error {
	return p.checkLastResults(ctx, l, g, original, copied, entry.Forever)
}

// checkLastResults is checkResults for only so many positions.
func (p Past) checkLastResults(ctx context.Context, l *ledger.Ledger, g entry.Group, original, copied Folder, positions entry.Position) (err error) {
	origin, err := store.OriginOf(copied.FS, copied.Path)
	if err != nil || origin.LastResult == 0 {
		return err
	}
	var confirmed entry.Position
	if side, _ := p.Sealed.SideOfHash(ctx, origin.Reached.Block, origin.Reached.Hash); side == segment.SameSide {
		isEarlierRelease := origin.Checks.Keeper == 0
		if confirmed = origin.Checks.Through; isEarlierRelease || confirmed >= origin.LastResult {
			return nil
		}
	}
	s, err := store.Open(copied.FS, copied.Path, store.Options{Log: p.Log, Group: g})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Close()) }()

	last := min(origin.LastResult, p.End.Last)
	after := PastGaps(p.Sealed, max(confirmed, s.Oldest(), last-min(last, positions)))
	for runners, shown := p.NewRunners(p.Sealed, l), time.Now(); after < last; {
		records, through, err := p.Sealed.Share(ctx, g, after)
		records = slices.DeleteFunc(records, func(r *segment.Record) bool { return r.Entry.Position > last })
		// A record of version 1 may be wrong though the hosts were right.
		for ; len(records) > 0 && records[0].Entry.Rules == compat.Version1; records = records[1:] {
			after = records[0].Entry.Position
		}
		results, failure := RunRecords(ctx, runners, g, records, entry.Forever)
		if ctx.Err() != nil {
			return ctx.Err()
		} else if err := cmp.Or(err, failure); err != nil { // the restore does not need these entries
			p.Log.Warn("can't compare some of a store's results with history", "store", original.Path, "after", after, "error", err)
			after = p.endOfSegment(after + 1)
			continue
		}
		if other, err := s.FirstDifference(results, after, min(through, last)); err != nil {
			return err
		} else if other != 0 {
			return fmt.Errorf("%w: %s %w. Move it away, or leave out that side of history", entry.ErrFork, original.Path, otherResult(other))
		}
		if after = through; time.Since(shown) > ShowEvery {
			p.Log.Info("comparing a store's results with history", "store", original.Path, "position", after, "of", last)
			shown = time.Now()
		}
	}
	return nil
}

// endOfSegment returns the last position of the first segment that reaches one.
func (p Past) endOfSegment(position entry.Position) entry.Position {
	for _, ref := range p.Sealed.Segments(0) {
		if ref.Last >= position {
			return ref.Last
		}
	}
	return entry.Forever
}

// rejectMiscomputed sets aside the snapshots that are about to be published, and have a result that differs from history's.
// Their host was faulty, and had no replica to outvote it. The snapshot before must stay, since history may be dropped up to there.
func (k *keeper) rejectMiscomputed(ctx context.Context) (failures error) {
	for _, g := range k.net.Groups() {
		waiting, _ := k.work.Numbers(GroupPrefix(g)) // publishing reports that
		for _, position := range waiting[firstUpTo(waiting, k.ledgerHead.Position):] {
			if !k.isReached(g, position) {
				continue
			}
			err := k.compareWaiting(ctx, g, position)
			if other, differs := errors.AsType[otherResult](err); differs {
				k.changing.Lock()
				failures = errors.Join(failures, fmt.Errorf("a host of group %d has computed wrongly, and its snapshot is set aside: it %w", g, other),
					k.Root().SetAside(g, position, DamagedPrefix))
				k.damaged.Store(g, true)
				k.changing.Unlock()
			} else if err != nil { // a restore compares it again
				k.Log.Warn("can't compare a snapshot with history", "group", g, "error", err)
			}
		}
	}
	return failures
}

// compareWaiting leaves it to a restore to judge a snapshot that may be of another side of the log.
func (k *keeper) compareWaiting(ctx context.Context, g entry.Group, position uint64) error {
	snapshot, scratch := k.work.Numbered(GroupPrefix(g), position), k.work.In("compared")
	defer scratch.Remove()
	if !snapshot.IsUploaded() {
		if err := snapshot.CopyTo(scratch); err != nil {
			return err
		}
	} else if uploaded, err := k.readUpload(snapshot); err != nil || uploaded.Origin.Checks.Through >= uploaded.Origin.LastResult {
		return err
	} else if whole, err := k.download(ctx, snapshot, scratch); !whole { // its host has an earlier release's results, which no replica has confirmed
		return err
	}
	origin, err := store.OriginOf(scratch.FS, scratch.Path)
	if err != nil {
		return err
	}
	if side, _ := k.sealed.SideOfHash(ctx, origin.Reached.Block, origin.Reached.Hash); side == segment.OtherSide {
		return nil
	}
	return k.past().checkLastResults(ctx, k.LoadLedger(k.id), g, snapshot, scratch, ComparedPositions)
}

// NewRunners returns one for each core.
func (b *Backup) NewRunners(sealed *catalog.Catalog, l *ledger.Ledger) []*history.Runner {
	runners, code := make([]*history.Runner, runtime.GOMAXPROCS(0)), history.NewLibrary(sealed, b.Network)
	code.Known = l.Code
	for i := range runners {
		runners[i] = history.NewRunner(b.Cluster.ChainID, code)
	}
	return runners
}

// RunRecords returns what a group stores of some records. Each has its own inputs, so they run on all cores.
// It fails if a receipt differs. unchecked is from firstUnchecked.
func RunRecords(ctx context.Context, runners []*history.Runner, g entry.Group, records []*segment.Record, unchecked entry.Position) ([]protocol.Result, error) {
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
