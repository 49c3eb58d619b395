package catalog

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"weft.dev/weft/internal/history/segment"
)

const (
	scrubBytes = 1 << 20
	// Somebody waits for a reading that does not rest, so it hides the latency of a remote store.
	hurriedBytes = 8 << 20
)

var errStopped = errors.New("the reading was stopped")

// Scrub reads every segment and merged index and compares them with their checksums, so that damage is found while there
// is still a good copy. It calls rest after each megabyte, and stops if that returns false.
// An object that the store does not give is not damaged. The scrub goes on past it while listings work, and then fails.
// It begins anywhere, so that no object is left out by a node that is restarted more often than a pass ends.
func (c *Catalog) Scrub(ctx context.Context, rest func() bool) error {
	s := c.current.Load()
	refs := slices.Concat(s.segments, s.merged)
	start, lost := rand.IntN(len(refs)+1), false
	var unread error
	for _, ref := range slices.Concat(refs[start:], refs[:start]) {
		c.withheld.Delete(ref)
		switch err := c.verify(ctx, ref, rest); {
		case errors.Is(err, errStopped):
			return nil
		case errors.Is(err, fs.ErrNotExist):
			lost = lost || ref.Level == 0 // an index may have been merged away meanwhile
		case err != nil && !errors.Is(err, segment.ErrDamaged): // Damaged tells of that
			if _, away := c.listNotes(ctx); away != nil || !rest() {
				return err
			}
			if unread = err; ref.Level == 0 {
				c.withheld.Store(ref, true)
			}
		}
	}
	if lost {
		return errors.Join(unread, c.relist(ctx)) // Gaps tells of it
	}
	return unread
}

// ReadThrough makes sure that the store has a block whole, by reading its segment, unless it has within maxAge.
// It returns the last block of which that is then known. A block that the operator has dropped passes unread.
func (c *Catalog) ReadThrough(ctx context.Context, block uint64, maxAge time.Duration) (through uint64, _ error) {
	if block < c.DroppedBefore() {
		return c.DroppedBefore() - 1, nil
	}
	return persist(ctx, c, func(s *contents) (uint64, error) {
		ref, err := s.withBlock(block)
		if err != nil {
			return 0, err
		}
		return ref.LastBlock, c.confirm(ctx, ref, maxAge)
	})
}

// ReadDropped is ReadThrough for the index of a block that the operator has dropped.
// It passes over blocks that have no index, of which Unindexed tells, and returns less than block if that is not dropped.
func (c *Catalog) ReadDropped(ctx context.Context, block uint64, maxAge time.Duration) (through uint64, _ error) {
	return persist(ctx, c, func(s *contents) (uint64, error) {
		i := slices.IndexFunc(s.indexes, func(r segment.Ref) bool { return r.LastBlock >= block })
		if block >= c.DroppedBefore() || i < 0 || s.indexes[i].FirstBlock >= c.DroppedBefore() {
			return c.DroppedBefore() - 1, nil
		}
		return min(s.indexes[i].LastBlock, c.DroppedBefore()-1), c.confirm(ctx, s.indexes[i], maxAge)
	})
}

// confirm succeeds if an object has been read through and found whole, now or within maxAge. The reading outlasts the context.
func (c *Catalog) confirm(ctx context.Context, ref segment.Ref, maxAge time.Duration) error {
	if c.isDamaged(ref) {
		return c.explain(fmt.Errorf("%s: %w", ref.Name(), segment.ErrDamaged))
	}
	if at, ok := c.wholeAt.Get(ref); ok && time.Since(at) < maxAge {
		return nil
	}
	_, err := once(ctx, c, "all of "+ref.Name(), func(ctx context.Context) (bool, error) {
		err := c.verify(ctx, ref, nil)
		if err == nil {
			c.wholeAt.Add(ref, time.Now())
		}
		return true, err
	})
	return err
}

// verify reads a whole object from the store, and notes any damage. rest is as for Scrub, or nil.
func (c *Catalog) verify(ctx context.Context, ref segment.Ref, rest func() bool) error {
	return c.blame(ref, c.readWhole(ctx, ref, rest))
}

func (c *Catalog) readWhole(ctx context.Context, ref segment.Ref, rest func() bool) error {
	object, step, stopped := &source{c, ref, ref.Name()}, int64(scrubBytes), false
	if rest == nil {
		step, rest = hurriedBytes, func() bool { return true }
	}
	if ref.Level > 0 {
		err := segment.VerifyIndex(ctx, object, ref.Bytes, func() bool { stopped = !rest(); return !stopped })
		if stopped {
			return errStopped
		}
		return err
	}
	sum := xxhash.New()
	for offset := int64(0); offset < ref.Bytes; offset += step {
		data, err := object.Read(ctx, offset, int(min(step, ref.Bytes-offset)))
		if err != nil {
			return err
		}
		if !rest() {
			return errStopped
		}
		_, _ = sum.Write(data) // a hash takes everything
	}
	if sum.Sum64() != ref.ID {
		return segment.ErrDamaged
	}
	return nil
}

// verifyIndex reads an object's whole index from the store, and notes any damage.
func (c *Catalog) verifyIndex(ctx context.Context, ref segment.Ref) error {
	return c.blame(ref, segment.VerifyIndex(ctx, &source{c, ref, ref.Name()}, ref.Bytes, nil))
}
