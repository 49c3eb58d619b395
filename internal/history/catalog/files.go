package catalog

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"time"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/platform/objects"
)

// readTimeout bounds one read of the store.
const readTimeout = 20 * time.Second

type pageKey struct {
	file   segment.Ref
	offset int64
}

// A source is one object of the store, behind the catalog's cache.
type source struct {
	*Catalog
	ref  segment.Ref
	name string
}

func (s *source) Read(ctx context.Context, offset int64, bytes int) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	return s.store.Read(ctx, s.name, offset, bytes)
}

func (s *source) Cached(ctx context.Context, offset int64, load func(context.Context) ([]byte, error)) ([]byte, error) {
	key := pageKey{s.ref, offset}
	if page, ok := s.pages.Get(key); ok {
		return page, nil
	}
	return once(ctx, s.Catalog, s.name+"@"+strconv.FormatInt(offset, 10), func(ctx context.Context) ([]byte, error) {
		page, err := load(ctx)
		if err == nil {
			s.pages.Add(key, page)
		}
		return page, err
	})
}

// once shares a load among all who want the same at the same time. It outlives those who give up.
func once[T any](ctx context.Context, c *Catalog, key string, load func(context.Context) (T, error)) (T, error) {
	select {
	case result := <-c.loading.DoChan(key, func() (any, error) { return load(context.WithoutCancel(ctx)) }):
		return result.Val.(T), result.Err
	case <-ctx.Done():
		return *new(T), ctx.Err()
	}
}

func (c *Catalog) open(ctx context.Context, ref segment.Ref) (*segment.File, error) {
	if f, ok := c.files.Get(ref); ok {
		return f, nil
	}
	name := ref.Name()
	return once(ctx, c, name, func(ctx context.Context) (*segment.File, error) {
		f, err := segment.Open(ctx, &source{c, ref, name}, ref.Bytes)
		if err == nil {
			c.files.Add(ref, f)
		}
		return f, err
	})
}

// read is readAny, but in the view of Linked only for an object that is linked.
func read[T any](ctx context.Context, c *Catalog, ref segment.Ref, use func(*segment.File) (T, error)) (value T, err error) {
	if c.linkedOnly {
		if err := c.link(ctx, c.current.Load(), ref); err != nil {
			return value, err
		}
	}
	return readAny(ctx, c, ref, use)
}

// readAny opens an object for a function, and notes any damage that it meets.
func readAny[T any](ctx context.Context, c *Catalog, ref segment.Ref, use func(*segment.File) (T, error)) (value T, err error) {
	f, err := c.open(ctx, ref)
	if err == nil {
		value, err = use(f)
	}
	return value, c.blame(ref, err)
}

func (c *Catalog) blame(ref segment.Ref, err error) error {
	if err == nil {
		return nil
	}
	if objects.IsUnreadable(err) {
		err = fmt.Errorf("%w: %w", segment.ErrDamaged, err)
	}
	if ref.OnlyAddresses {
		c.addresses.note(ref, err)
	} else if errors.Is(err, segment.ErrDamaged) {
		c.damaged.LoadOrStore(ref, false)
	}
	err = c.explain(fmt.Errorf("%s: %w", ref.Name(), err))
	if errors.Is(err, compat.ErrUnknown) {
		c.unknown.Store(&err)
	}
	return err
}

// Unknown returns compat.ErrUnknown once a read has met an object that is intact, but of a version that this binary does not know.
func (c *Catalog) Unknown() error {
	if err := c.unknown.Load(); err != nil {
		return *err
	}
	return nil
}

// persist answers from the current contents. If an object has gone, as indexes do once they are
// merged, it lists the store and tries once more.
func persist[T any](ctx context.Context, c *Catalog, answer func(*contents) (T, error)) (T, error) {
	known := c.current.Load()
	value, err := answer(known)
	if !errors.Is(err, fs.ErrNotExist) {
		return value, err
	}
	if c.current.Load() != known {
		return persist(ctx, c, answer)
	}
	if err := c.relist(ctx); err != nil {
		return value, err
	}
	return answer(c.current.Load())
}

// relist is a whole Refresh, which all share who want one at the same time.
func (c *Catalog) relist(ctx context.Context) error {
	_, err := once(ctx, c, "the listing", func(ctx context.Context) (bool, error) {
		ctx, cancel := context.WithTimeout(ctx, 10*readTimeout)
		defer cancel()
		return true, c.Refresh(ctx, true)
	})
	return err
}
