package history

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"weft.dev/weft/internal/history/objects"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/stored"
	"weft.dev/weft/internal/model/version1"
)

// UnsealedDirectory has the batches that a writer had not sealed when the log fell silent or its node stopped. If every relay
// and sequencer is lost, they are the only copy. Only a recovery reads them, so they may be stale, or of the wrong side of a fork.
const UnsealedDirectory = "unsealed"

// unsealedFormat names the log, the last batch, and the object's checksum.
const unsealedFormat = UnsealedDirectory + "/%016x-%016d-%016x"

// unsealed are the batches that a writer has had from the log, and that are in none of its drafts.
type unsealed struct {
	mu      sync.Mutex
	batches []*entry.Batch // each follows the one before
	saved   uint64         // the last that the store has
}

func (u *unsealed) add(b *entry.Batch) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if n := len(u.batches); n > 0 && u.batches[n-1].Seq+1 != b.Seq {
		u.batches = nil
	}
	u.batches = append(u.batches, b)
}

func (u *unsealed) dropThrough(block uint64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.batches = slices.DeleteFunc(u.batches, func(b *entry.Batch) bool { return b.Block <= block })
}

// save gives them to a store in place of the log's earlier ones, unless it has them.
func (u *unsealed) save(ctx context.Context, store objects.Store, log uint64) error {
	u.mu.Lock()
	batches, saved := slices.Clone(u.batches), u.saved
	u.mu.Unlock()
	if len(batches) == 0 || batches[len(batches)-1].Seq == saved {
		return nil
	}
	last := batches[len(batches)-1].Seq
	data, err := entry.CompressAll(batches).MarshalMsg([]byte{byte(compat.Written)})
	if err != nil {
		return err
	}
	name := fmt.Sprintf(unsealedFormat, log, last, xxhash.Sum64(data))
	if err := store.Put(ctx, name, bytes.NewReader(data), int64(len(data))); err != nil {
		return err
	}
	u.mu.Lock()
	u.saved = last
	u.mu.Unlock()
	listed, err := listUnsealed(ctx, store, log)
	for i := 0; i < len(listed) && listed[i].Name < name && err == nil; i++ {
		err = store.Delete(ctx, listed[i].Name)
	}
	return err
}

// keepUnsealed saves a writer's. To fail at that must not keep it from sealing.
func (h *historian) keepUnsealed(ctx context.Context, r *running) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	roster, _ := h.env.Roster()
	if err := r.unsealed.save(ctx, h.store, roster.Log); err != nil {
		h.env.Log.Warn("can't save the batches that are not sealed yet", "error", err)
	}
}

func listUnsealed(ctx context.Context, store objects.Store, log uint64) ([]objects.Object, error) {
	listed, err := store.List(ctx, UnsealedDirectory, "")
	prefix := fmt.Sprintf("%s/%016x-", UnsealedDirectory, log)
	return slices.DeleteFunc(listed, func(o objects.Object) bool { return !strings.HasPrefix(o.Name, prefix) }), err
}

// ReadUnsealed returns the newest of a log's unsealed batches in a store, if it has any. Each follows the one before.
func ReadUnsealed(ctx context.Context, store objects.Store, log uint64) ([]*entry.Batch, error) {
	listed, err := listUnsealed(ctx, store, log)
	if err != nil || len(listed) == 0 {
		return nil, err
	}
	newest := listed[len(listed)-1]
	data, err := store.Read(ctx, newest.Name, 0, int(newest.Bytes))
	if err != nil {
		return nil, err
	}
	if len(data) == 0 || !strings.HasSuffix(newest.Name, fmt.Sprintf("-%016x", xxhash.Sum64(data))) {
		return nil, fmt.Errorf("%s: %w", newest.Name, segment.ErrDamaged)
	}
	if err := compat.Unsealed.Check(compat.Version(data[0])); err != nil {
		return nil, fmt.Errorf("%s: %w", newest.Name, err)
	}
	var batches []*entry.Batch
	var compressed entry.CompressedBatches
	if compat.Version(data[0]) == compat.Version1 {
		err = stored.From1(data[1:], &batches, func(old *version1.Unsealed) []*entry.Batch {
			return stored.EachPointer(old.Batches, stored.BatchFrom1)
		})
	} else if err = stored.Whole(compressed.UnmarshalMsg(data[1:])); err == nil {
		batches, err = compressed.Unpack()
		err = compat.UnknownShape(err)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", newest.Name, err)
	}
	return batches, nil
}
