package history

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/stored"
	"weft.dev/weft/internal/model/version1"
	"weft.dev/weft/internal/platform/naming"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
)

// UnsealedDirectory has the batches that are not sealed yet, each object a run of them. If every relay and sequencer
// is lost, they are the only copy. Only a recovery reads them, so they may be stale, or of the wrong side of a fork.
const UnsealedDirectory = "unsealed"

// unsealedFormat names the log, the last batch, and the object's checksum.
const unsealedFormat = UnsealedDirectory + "/%016x-%016d-%016x"

// unsealedEvery is how long a writer holds a transaction only in memory, besides the time that its store takes.
const unsealedEvery = 200 * time.Millisecond

// unsealed are the batches that have come from the log, and that the store does not have yet.
type unsealed struct {
	mu      sync.Mutex
	batches []*entry.Batch // each follows the one before
	saved   []savedRun     // by save, and not yet sealed; the first has gone unread for longest
}

// A savedRun is an object with the batches from one Seq to another.
type savedRun struct {
	objects.Object
	first, last uint64
}

func (u *unsealed) add(b *entry.Batch) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if n := len(u.batches); n > 0 && u.batches[n-1].Seq+1 != b.Seq {
		u.batches = nil
	}
	u.batches = append(u.batches, b)
}

func (u *unsealed) dropThrough(seq uint64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.batches = slices.DeleteFunc(u.batches, func(b *entry.Batch) bool { return b.Seq <= seq })
}

// dropSealed forgets the batches up to a sealed one, and deletes the objects that have no others.
func (u *unsealed) dropSealed(ctx context.Context, store objects.Store, log, seq uint64) error {
	u.dropThrough(seq)
	isSealed := func(o objects.Object) bool { return o.Name < fmt.Sprintf(unsealedFormat, log, seq+1, 0) }
	u.mu.Lock()
	u.saved = slices.DeleteFunc(u.saved, func(run savedRun) bool { return run.last <= seq })
	u.mu.Unlock()
	listed, err := listUnsealed(ctx, store, log)
	for i := 0; i < len(listed) && isSealed(listed[i]) && err == nil; i++ {
		err = store.Delete(ctx, listed[i].Name)
	}
	return err
}

// hasNews is false while the log only makes empty blocks.
func (u *unsealed) hasNews() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.ContainsFunc(u.batches, (*entry.Batch).HasNews)
}

// save gives them to a store, as one more object.
func (u *unsealed) save(ctx context.Context, store objects.Store, log uint64) error {
	u.mu.Lock()
	batches := slices.Clone(u.batches)
	u.mu.Unlock()
	if len(batches) == 0 {
		return nil
	}
	if err := u.put(ctx, store, log, batches); err != nil {
		return err
	}
	u.dropThrough(batches[len(batches)-1].Seq)
	return nil
}

func (u *unsealed) put(ctx context.Context, store objects.Store, log uint64, batches []*entry.Batch) error {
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
	defer u.mu.Unlock()
	u.saved = append(u.saved, savedRun{objects.Object{Name: name, Bytes: int64(len(data))}, batches[0].Seq, last})
	return nil
}

// mendNext reads the saved object whose turn it is. If that is damaged or gone, it saves its batches again from the relays.
func (u *unsealed) mendNext(ctx context.Context, network *peers.Network, store objects.Store, log uint64) error {
	u.mu.Lock()
	if len(u.saved) == 0 {
		u.mu.Unlock()
		return nil
	}
	run := u.saved[0]
	u.saved = append(u.saved[1:], run)
	u.mu.Unlock()
	if _, err := readChecked(ctx, store, run.Object); !isLost(err) {
		return err
	}
	if !u.isSaved(run) { // it has just been sealed
		return nil
	}
	var batches []*entry.Batch
	for t, next := (tailer{network: network}), run.first; next <= run.last; next = run.first + uint64(len(batches)) {
		reply, err := t.fetch(ctx, next-1)
		if err != nil {
			return err
		} else if reply.Batches[0].Seq != next {
			return fmt.Errorf("%w batch %d", ErrRestPruned, next-1)
		}
		batches = append(batches, reply.Batches...)
	}
	if err := store.Delete(ctx, run.Name); err != nil { // first, since the new object may have the same name
		return err
	}
	if err := u.put(ctx, store, log, batches[:run.last+1-run.first]); err != nil {
		return err
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if i := slices.Index(u.saved, run); i >= 0 {
		u.saved = slices.Delete(u.saved, i, i+1)
	}
	return nil
}

func (u *unsealed) isSaved(run savedRun) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.Contains(u.saved, run)
}

// tendUnsealed saves a writer's transactions as they come, and deletes them once they are sealed, until the context ends.
func (h *historian) tendUnsealed(ctx context.Context, r *running) {
	roster, _ := h.env.Roster()
	repeat := func(complaint string, task func(context.Context) error) {
		for failed := false; wait.For(ctx, unsealedEvery); {
			call, cancel := context.WithTimeout(ctx, putTimeout)
			err := task(call)
			if cancel(); err != nil && !failed && ctx.Err() == nil {
				h.env.Log.Warn(complaint, "error", err)
			}
			failed = err != nil
		}
	}
	var saving sync.WaitGroup // apart, since a bucket takes long to delete a minute's objects
	defer saving.Wait()
	saving.Go(func() {
		repeat("can't save the batches that are not sealed yet", func(ctx context.Context) error {
			if !r.unsealed.hasNews() {
				return nil
			}
			return r.unsealed.save(ctx, h.store, roster.Log)
		})
	})
	saving.Go(func() {
		repeat("can't check or mend the saved batches that are not sealed yet", func(ctx context.Context) error {
			return r.unsealed.mendNext(ctx, h.env.Network, h.store, roster.Log)
		})
	})
	var dropped segment.Ref
	repeat("can't delete the batches that are sealed", func(ctx context.Context) error {
		last := h.catalog.End()
		if last == dropped {
			return nil
		}
		dropped = last // after a failure, the next segment is soon enough
		end, err := h.catalog.EndOf(ctx, last)
		if err != nil {
			return err
		}
		return r.unsealed.dropSealed(ctx, h.store, roster.Log, end.Seq)
	})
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
	return slices.DeleteFunc(listed, func(o objects.Object) bool {
		var its uint64
		return !naming.Scan(o.Name, unsealedFormat, &its, new(uint64), new(uint64)) || its != log
	}), err
}

// ReadUnsealed returns all of a log's unsealed batches in a store, in the order of their Seq, which may have gaps and repeats.
// If an object is damaged, it returns the others' batches with the error.
func ReadUnsealed(ctx context.Context, store objects.Store, log uint64) (all []*entry.Batch, damage error) {
	listed, err := listUnsealed(ctx, store, log)
	if err != nil {
		return nil, err
	}
	for _, object := range slices.Backward(listed) {
		batches, err := readRun(ctx, store, object)
		if err != nil && !isLost(err) {
			return nil, err
		}
		all, damage = append(all, batches...), errors.Join(damage, err)
	}
	slices.SortStableFunc(all, func(a, b *entry.Batch) int { return cmp.Compare(a.Seq, b.Seq) })
	return all, damage
}

func isLost(err error) bool {
	return errors.Is(err, segment.ErrDamaged) || errors.Is(err, fs.ErrNotExist) || objects.IsUnreadable(err)
}

func readChecked(ctx context.Context, store objects.Store, object objects.Object) ([]byte, error) {
	data, err := store.Read(ctx, object.Name, 0, int(object.Bytes))
	if err == nil && (len(data) == 0 || !strings.HasSuffix(object.Name, fmt.Sprintf("-%016x", xxhash.Sum64(data)))) {
		err = fmt.Errorf("%s: %w", object.Name, segment.ErrDamaged)
	}
	return data, err
}

func readRun(ctx context.Context, store objects.Store, object objects.Object) ([]*entry.Batch, error) {
	data, err := readChecked(ctx, store, object)
	if err != nil {
		return nil, err
	}
	if err := compat.Unsealed.Check(compat.Version(data[0])); err != nil {
		return nil, fmt.Errorf("%s: %w", object.Name, err)
	}
	var batches []*entry.Batch
	var compressed entry.CompressedBatches
	switch compat.Version(data[0]) {
	case compat.Version1:
		err = stored.From1(data[1:], &batches, func(old *version1.Unsealed) []*entry.Batch {
			return stored.EachPointer(old.Batches, stored.BatchFrom1)
		})
	case compat.Version2:
		batches, err = stored.Tail(data[1:])
	default:
		if err = stored.Whole(compressed.UnmarshalMsg(data[1:])); err == nil {
			batches, err = compressed.Unpack()
			err = compat.UnknownShape(err)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", object.Name, err)
	}
	return batches, nil
}
