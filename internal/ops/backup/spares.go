package backup

import (
	"context"
	"errors"
	"slices"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/platform/objects"
)

// A backup with all of history can make its ledger and snapshots again, so damage in a segment costs at most what follows it.
// Without history's start it would cost everything. Such a backup keeps a second copy of the segments that a recovery reads.

const spareHistory = "history" + spareSuffix

func (b *Backup) SpareStore() objects.Store {
	return objects.Folder(b.FS, b.Root().In(spareHistory).Path)
}

// aimSpares follows a change of the ledger or the snapshots.
func (k *keeper) aimSpares(ctx context.Context) error {
	if !k.CopiesHistory() || len(GapsOf(k.sealed)) == 0 {
		return nil
	}
	start, err := k.checkStarts(ctx)
	if err != nil { // check says so
		return nil
	}
	k.changing.Lock()
	defer k.changing.Unlock()
	k.spareFrom = k.ledgerHead.Block
	segments := k.sealed.Segments(0)
	if i := slices.IndexFunc(segments, func(ref segment.Ref) bool { return ref.Last >= start }); i >= 0 {
		k.spareFrom = min(k.spareFrom, segments[i].LastBlock)
	}
	return k.keepSpares(ctx)
}

// keepSpares makes the spares those of the segments from spareFrom on. The caller holds changing.
func (k *keeper) keepSpares(ctx context.Context) error {
	if k.spareFrom == 0 {
		return nil
	}
	spares, wanted := k.SpareStore(), k.sealed.Segments(k.spareFrom-1)
	if err := spares.Create(ctx); err != nil {
		return err
	}
	present, failures := ListRefs(ctx, spares, segment.Segments)
	if failures != nil {
		return failures
	}
	needless := map[segment.Ref]bool{}
	for _, ref := range present {
		needless[ref] = true
	}
	for _, ref := range wanted {
		if needless[ref] {
			delete(needless, ref)
		} else if err := CopyObject(ctx, k.store, spares, ref); !IsDamage(err) { // the scrub mends that, or says so
			failures = errors.Join(failures, err)
		}
	}
	for ref := range needless {
		failures = errors.Join(failures, spares.Delete(ctx, ref.Name()))
	}
	return failures
}

// ListSpares returns none if the backup has never needed any.
func (b *Backup) ListSpares(ctx context.Context) ([]segment.Ref, error) {
	if !b.Root().In(spareHistory).Exists() {
		return nil, nil
	}
	return ListRefs(ctx, b.SpareStore(), segment.Segments)
}

// scrubSpares deletes the damaged ones, so that they are made again.
func (k *keeper) scrubSpares(ctx context.Context) error {
	refs, err := k.ListSpares(ctx)
	for i := 0; i < len(refs) && err == nil; i++ {
		if err = VerifyObject(ctx, k.SpareStore(), refs[i]); IsDamage(err) {
			err = k.SpareStore().Delete(ctx, refs[i].Name())
		}
	}
	return err
}
