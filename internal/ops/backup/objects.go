package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/cespare/xxhash/v2"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/platform/objects"
)

// CopyObjects copies those of the wanted objects that a store lacks, or has with damage. It returns them, also if it fails.
func (b *Backup) CopyObjects(ctx context.Context, from, to objects.Store, wanted func(segment.Ref) bool) (copied []segment.Ref, _ error) {
	offered, err := ListRefs(ctx, from, segment.Segments, segment.Indexes)
	if err != nil {
		return nil, err
	}
	present, err := ListRefs(ctx, to, segment.Segments, segment.Indexes)
	if err != nil {
		return nil, err
	}
	has, shown := map[segment.Ref]bool{}, time.Now()
	for _, ref := range present {
		has[ref] = true
	}
	for _, ref := range offered {
		if !wanted(ref) || has[ref] && VerifyObject(ctx, to, ref) == nil {
			continue
		}
		if err := CopyObject(ctx, from, to, ref); err != nil {
			return copied, fmt.Errorf("copying %s from %v: %w", ref.Name(), from, err)
		}
		if copied = append(copied, ref); time.Since(shown) > ShowEvery {
			b.Log.Info("copying history", "from", from, "block", ref.LastBlock)
			shown = time.Now()
		}
	}
	return copied, ctx.Err()
}

func CopyObject(ctx context.Context, from, to objects.Store, ref segment.Ref) error {
	if ref.Level > 0 { // it may be too large for memory, and only its pages have checksums
		if err := VerifyObject(ctx, from, ref); err != nil {
			return err
		}
		return to.Put(ctx, ref.Name(), &objectReader{ctx: ctx, store: from, ref: ref}, ref.Bytes)
	}
	data, err := ReadSegment(ctx, from, ref)
	if err != nil {
		return err
	}
	return to.Put(ctx, ref.Name(), bytes.NewReader(data), ref.Bytes)
}

// ReadSegment returns a whole one, unless it is damaged.
func ReadSegment(ctx context.Context, store objects.Store, ref segment.Ref) ([]byte, error) {
	data, err := store.Read(ctx, ref.Name(), 0, int(ref.Bytes))
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return nil, err
	}
	if xxhash.Sum64(data) != ref.ID {
		return nil, segment.ErrDamaged
	}
	return data, nil
}

// An objectReader reads one object from its start.
type objectReader struct {
	ctx    context.Context
	store  objects.Store
	ref    segment.Ref
	offset int64
}

func (r *objectReader) Read(into []byte) (int, error) {
	left := r.ref.Bytes - r.offset
	if left == 0 {
		return 0, io.EOF
	}
	data, err := r.store.Read(r.ctx, r.ref.Name(), r.offset, int(min(left, int64(len(into)))))
	if err != nil {
		return 0, err
	}
	r.offset += int64(len(data))
	return copy(into, data), nil
}

func ListRefs(ctx context.Context, store objects.Store, directories ...string) (refs []segment.Ref, _ error) {
	for _, directory := range directories {
		listed, err := store.List(ctx, directory, "")
		if err != nil {
			return nil, fmt.Errorf("history's store, %v: %w", store, err)
		}
		for _, object := range listed {
			if ref, ok := segment.ParseRef(object.Name, object.Bytes); ok {
				refs = append(refs, ref)
			}
		}
	}
	return refs, nil
}

// VerifyObject reads a whole segment or merged index, and compares it with its checksums.
func VerifyObject(ctx context.Context, store objects.Store, ref segment.Ref) error {
	if ref.Level > 0 {
		return segment.VerifyIndex(ctx, Uncached{store, ref}, ref.Bytes, nil)
	}
	_, err := ReadSegment(ctx, store, ref)
	return err
}

// IsDamage tells an object that is bad from a store that is away.
func IsDamage(err error) bool {
	return errors.Is(err, segment.ErrDamaged) || errors.Is(err, fs.ErrNotExist) || objects.IsUnreadable(err)
}

// Uncached is an object as a segment.Source.
type Uncached struct {
	Store objects.Store
	Ref   segment.Ref
}

func (o Uncached) Read(ctx context.Context, offset int64, bytes int) ([]byte, error) {
	return o.Store.Read(ctx, o.Ref.Name(), offset, bytes)
}

func (Uncached) Cached(ctx context.Context, _ int64, load func(context.Context) ([]byte, error)) ([]byte, error) {
	return load(ctx)
}
