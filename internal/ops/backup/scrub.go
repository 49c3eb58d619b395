package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/sector"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// slack is how much further history may trail the log than it takes to fill one segment and store another.
	slack = 10 * time.Second
	// newestPatience is how long one round waits for history to seal the very last blocks.
	newestPatience = 3 * time.Second
	pollPause      = 100 * time.Millisecond
)

// scrubSnapshots reads every snapshot through. It sets the damaged ones aside, and mends them or has new ones taken.
func (k *keeper) scrubSnapshots(ctx context.Context) (failures error) {
	for _, g := range k.net.Groups() {
		positions, err := k.Root().Snapshots(g)
		for i := 0; i < len(positions) && ctx.Err() == nil; i++ {
			err = errors.Join(err, k.scrubSnapshot(ctx, g, positions[i]))
		}
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("group %d: %w", g, err))
		}
	}
	return cmp.Or(ctx.Err(), failures)
}

func (k *keeper) scrubSnapshot(ctx context.Context, g entry.Group, position uint64) error {
	snapshot, copied := k.Root().Snapshot(g, position), k.work.In("scrubbed")
	if snapshot.IsUploaded() {
		return k.scrubUpload(ctx, g, position)
	}
	defer copied.Remove()
	whole, err := k.copyWhole(ctx, snapshot, copied)
	if whole {
		return k.renewParity(ctx, snapshot)
	}
	var mended bool
	if err == nil {
		if mended, err = k.copyMended(ctx, snapshot, copied); mended {
			err = copied.Protect(ctx)
		} else if snapshot.Exists() {
			defer k.damaged.Store(g, true)
		}
	}
	k.changing.Lock()
	defer k.changing.Unlock()
	switch {
	case !snapshot.Exists(): // it has become needless meanwhile
		return nil
	case mended:
		return errors.Join(err, k.Root().replace(g, position, copied))
	case err != nil:
		return err
	}
	return k.Root().SetAside(g, position, DamagedPrefix)
}

// copyWhole copies a snapshot, and reports whether the copy is whole. To open a snapshot is to change it, so that is done to a copy.
func (b *Backup) copyWhole(ctx context.Context, snapshot, to Folder) (bool, error) {
	if snapshot.IsUploaded() {
		return b.download(ctx, snapshot, to)
	}
	err := snapshot.CopyTo(to)
	if err != nil && !sector.IsBad(err) {
		return false, err
	}
	if err == nil {
		err = ReadStoreThrough(ctx, to)
	}
	if !IsDamagedSnapshot(ctx, err) {
		return err == nil, err
	}
	b.Log.Warn("a snapshot is damaged", "folder", snapshot.Path, "error", err)
	return false, nil
}

// Examine reports whether a snapshot is whole, and its origin. It gives a copied one to read, which is copyWhole or CopyOrMend.
// Of an uploaded one it only lists the objects: its host has read those, and whoever restores it does so again.
func (b *Backup) Examine(ctx context.Context, snapshot, scratch Folder, read func(context.Context, Folder, Folder) (bool, error)) (_ store.Origin, whole bool, err error) {
	if snapshot.IsUploaded() {
		return b.examineUpload(ctx, snapshot)
	}
	defer scratch.Remove()
	if whole, err = read(ctx, snapshot, scratch); !whole || err != nil {
		return store.Origin{}, false, err
	}
	origin, err := store.OriginOf(scratch.FS, scratch.Path)
	return origin, true, err
}

// ReadStoreThrough checks every file and every key of a snapshot's copy.
func ReadStoreThrough(ctx context.Context, copied Folder) error {
	if err := database.Verify(ctx, copied.FS, copied.Path); err != nil {
		return err
	}
	_, _, err := InspectStore(ctx, copied)
	return err
}

// IsDamagedSnapshot reports whether an error of inspect is the snapshot's fault. Of the system's errors, only a missing file and a bad sector are.
func IsDamagedSnapshot(ctx context.Context, err error) bool {
	return ctx.Err() == nil && (database.IsDamage(err) || sector.IsBad(err))
}

// scrubHistory reads all of the copy through, and has the history nodes replace what is damaged or missing.
// Of a bucket it reads what a restore would.
func (k *keeper) scrubHistory(ctx context.Context) error {
	if err := k.sealed.Refresh(ctx, true); err != nil {
		return err
	}
	if !k.CopiesHistory() {
		start, _ := k.checkStarts(ctx) // if that fails, check says so
		for _, ref := range k.sealed.Segments(0) {
			if ref.Last <= start {
				continue
			}
			if err := VerifyObject(ctx, k.store, ref); err != nil {
				return fmt.Errorf("%s in %v: %w", ref.Name(), k.store, err)
			}
		}
		return nil
	}
	if err := k.scrubSpares(ctx); err != nil {
		return err
	}
	if err := k.sealed.Scrub(ctx, func() bool { return ctx.Err() == nil }); err != nil || len(k.sealed.Damaged()) == 0 {
		return errors.Join(err, ctx.Err())
	}
	err := k.follow(ctx)
	for _, bad := range k.sealed.Damaged() {
		err = errors.Join(err, fmt.Errorf("%s in %v is damaged, and no history node has given a good copy", bad.Name(), k.store))
	}
	return err
}

// leastEnd returns the block that the backup's history must reach, and the log's end.
func (k *keeper) leastEnd(ctx context.Context) (least uint64, latest protocol.Head, _ error) {
	ctx, cancel := context.WithTimeout(ctx, patience/3)
	defer cancel()
	head, err := k.net.Latest(ctx)
	if err != nil {
		return 0, latest, fmt.Errorf("asking how far the log is: %w", err)
	}
	allowed := uint64((2*history.SealInterval(k.Cluster) + slack) / entry.BlockInterval)
	least = max(head.Block, k.Cluster.GenesisBlock+allowed+1) - allowed
	for _, sealed := range health.AskAll(k.net.History(), protocol.Sealed, &protocol.None{}) {
		if sealed != nil {
			least = max(least, sealed.EndBlock)
		}
	}
	return least, *head, nil
}

// awaitHistory asks history to seal a block at once, and follows it until it has. It goes on waiting for as long as history advances.
func (k *keeper) awaitHistory(ctx context.Context, block uint64, limit time.Duration) error {
	for deadline, end := time.Now().Add(limit), k.sealed.End().LastBlock; end < block; {
		if time.Now().After(deadline) || !wait.For(ctx, pollPause) {
			return errors.Join(ctx.Err(), fmt.Errorf("%w: the backup has it up to block %d, and needs block %d", errBehind, end, block))
		}
		wanted := block
		if k.CopiesHistory() { // and so passes over the dropped segments
			wanted = max(block, k.sealed.DroppedBefore())
		}
		health.AskAll(k.net.History(), protocol.SealThrough, &protocol.BlockRequest{Number: wanted})
		if err := k.follow(ctx); err != nil {
			return err
		}
		if now := k.sealed.End().LastBlock; now > end {
			deadline, end = time.Now().Add(limit), now
		}
	}
	return nil
}

var errBehind = errors.New("history is too far behind the log")

// catchUp follows history to the log's present end if that is quick. It fails unless it gets near.
// Either way it saves the batches that history has not sealed by then.
func (k *keeper) catchUp(ctx context.Context) error {
	least, latest, err := k.leastEnd(ctx)
	if failure := k.follow(ctx); err != nil {
		return errors.Join(err, failure)
	} else if failure != nil {
		return errors.Join(failure, k.keepRest(ctx, latest.Seq))
	}
	if err := k.awaitHistory(ctx, least, slack); errors.Is(err, errBehind) {
		return errors.Join(err, k.keepRest(ctx, latest.Seq))
	} else if err != nil {
		return err
	}
	if err := k.awaitHistory(ctx, latest.Block, newestPatience); !errors.Is(err, errBehind) {
		return err
	}
	k.Log.Warn("history has not sealed the last blocks yet, so only a recovery can use them", "sealed", k.sealed.End().LastBlock, "latest", latest.Block)
	return k.keepRest(ctx, latest.Seq)
}

// check makes sure that the backup could bring the network back now. If history has yet to pass a snapshot for that, it waits.
func (k *keeper) check(ctx context.Context) error {
	if _, err := k.checkStarts(ctx); err == nil {
		return nil
	}
	_, latest, err := k.leastEnd(ctx)
	if err == nil {
		err = k.awaitHistory(ctx, latest.Block, patience)
	}
	_, failure := k.checkStarts(ctx)
	if failure == nil {
		return nil
	}
	return errors.Join(failure, err)
}

// watch is check for a backup that keeps running. It also notices that history has stopped.
func (k *keeper) watch(ctx context.Context) error {
	least, _, err := k.leastEnd(ctx)
	if err == nil {
		err = k.awaitHistory(ctx, least, slack)
	}
	if _, failure := k.checkStarts(ctx); err == nil {
		err = failure
	}
	return errors.Join(err, k.checkLinks(ctx))
}

// checkLinks fails if a recovery would refuse the backup's history for having two sides.
func (k *keeper) checkLinks(ctx context.Context) error {
	if err := k.sealed.CheckSides(ctx); err != nil {
		return fmt.Errorf("a recovery from this backup would stop: %w", err)
	}
	return nil
}

// checkStarts makes sure that history leads from the ledger, and from a snapshot or the beginning of each scheduled group, to its end.
// It returns the first of those positions.
func (k *keeper) checkStarts(ctx context.Context) (first entry.Position, failures error) {
	l := k.LoadLedger(k.id)
	first, failures = l.Head.Position, CheckLedger(k.sealed, l, k.sealed.End())
	if failures == nil {
		failures = k.CheckLedgerSide(ctx, k.sealed, l)
	}
	groups := k.Groups
	if groups == nil {
		groups = unite(k.net.Groups(), Occupied(k.Cluster, l))
	}
	for _, g := range groups {
		positions, err := k.Root().Snapshots(g)
		var unlinked error
		start, isSaved, _ := LastWhole(positions, k.sealed.End().Last, func(position uint64) (bool, error) {
			err := k.past().CheckLinked(ctx, k.proofOf(g, position))
			if err != nil && unlinked == nil {
				unlinked = fmt.Errorf("%s: %w", k.Root().Snapshot(g, position).Path, err)
			}
			return err == nil, nil
		})
		if err == nil {
			if start, err = CheckGroupFrom(ctx, k.sealed, l, g, start); err == nil && !isSaved {
				err = k.checkGenesis(ctx, g)
			}
			if err != nil {
				err = cmp.Or(unlinked, err)
			}
		}
		first, failures = min(first, start), errors.Join(failures, err)
	}
	return first, failures
}
