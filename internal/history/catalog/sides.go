package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"slices"
	"sort"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
)

// compareTimeout keeps a disk that hangs from holding up a listing, which otherwise comes from memory.
const compareTimeout = time.Second

// Add stores a segment that a node has sealed or copied, unless it is of another side of the log than its neighbours here. That is entry.ErrFork.
// That keeps a store usable. Readers do not rely on it: see Linked.
func (c *Catalog) Add(ctx context.Context, ref segment.Ref, data []byte) error {
	select {
	case c.adding <- struct{}{}:
		defer func() { <-c.adding }()
	case <-ctx.Done():
		return ctx.Err()
	}
	file, err := segment.Open(ctx, inMemory(data), ref.Bytes)
	if err != nil {
		return err
	}
	if err := c.admit(ctx, segment.Object{Ref: ref, File: file}); err != nil {
		return err
	}
	return c.Put(ctx, ref, data)
}

// admit must succeed before the store takes a segment or an index from elsewhere. It compares that with the objects that overlap it, and
// with the nearest before and after it. It passes over damage, which must not stop history. Any other failure may pass, and is an error.
func (c *Catalog) admit(ctx context.Context, o segment.Object) error {
	_, err := persist(ctx, c, func(s *contents) (bool, error) {
		for _, chained := range [][]segment.Ref{s.segments, s.indexes} {
			from := sort.Search(len(chained), func(i int) bool { return chained[i].LastBlock >= o.FirstBlock })
			for _, walk := range []iter.Seq2[int, segment.Ref]{slices.Backward(chained[:from]), slices.All(chained[from:])} {
				for _, own := range walk {
					_, compared, err := c.compare(ctx, own, o)
					if err != nil {
						return false, err
					}
					if overlaps := own.FirstBlock <= o.LastBlock && o.FirstBlock <= own.LastBlock; compared && !overlaps {
						break
					}
				}
			}
		}
		return true, nil
	})
	return cmp.Or(err, ctx.Err()) // the context may have cut a comparison short
}

// compare returns entry.ErrFork if one of the store's objects is of another side than another object. It compares nothing if its own is damaged.
func (c *Catalog) compare(ctx context.Context, own segment.Ref, o segment.Object) (_ segment.Side, compared bool, _ error) {
	if own.Name() == o.Name() {
		return segment.Unlinked, false, nil
	}
	side, err := readAny(ctx, c, own, func(f *segment.File) (segment.Side, error) {
		return segment.Compare(ctx, o, segment.Object{Ref: own, File: f})
	})
	if err != nil && !c.isDamaged(own) && !errors.Is(err, fs.ErrNotExist) {
		_ = c.verify(ctx, own, func() bool { return own.Level == 0 }) // it notes damage if the failure lasts; an index may be very large
	}
	switch {
	case side == segment.OtherSide:
		return side, true, fmt.Errorf("%w: %s is of another side than %s in %v", entry.ErrFork, o.Name(), own.Name(), c.store)
	case err != nil && c.isDamaged(own):
		return segment.Unlinked, false, nil
	}
	return side, true, err
}

// ContradictsBatch reports whether history is known to have gone through another tenure at a Seq than this one. It can tell in a gap too.
func (c *Catalog) ContradictsBatch(ctx context.Context, seq, tenure uint64) (bool, error) {
	return persist(ctx, c, func(s *contents) (bool, error) {
		if len(s.segments) == 0 || tenure == 0 {
			return false, nil
		}
		return read(ctx, c, s.end(), func(f *segment.File) (bool, error) { return f.SideOfBatch(seq, tenure) == segment.OtherSide, nil })
	})
}

// SideOfHash compares history with a batch that has this hash, anywhere in the block with this number. It can tell for dropped blocks too, by their index.
func (c *Catalog) SideOfHash(ctx context.Context, number, hash uint64) (segment.Side, error) {
	return persist(ctx, c, func(s *contents) (segment.Side, error) { return c.sideOfHash(ctx, s, number, hash) })
}

func (c *Catalog) sideOfHash(ctx context.Context, s *contents, number, hash uint64) (segment.Side, error) {
	ref, err := s.withBlock(number)
	if err != nil {
		i := slices.IndexFunc(s.indexes, func(r segment.Ref) bool { return r.FirstBlock <= number && number <= r.LastBlock })
		if i < 0 {
			return segment.Unlinked, nil
		}
		ref = s.indexes[i]
	}
	return read(ctx, c, ref, func(f *segment.File) (segment.Side, error) { return f.SideOfHash(ctx, number, hash) })
}

// A BlockEnd names a block on one side of the log.
type BlockEnd struct {
	Number uint64
	Hash   uint64 // of its last batch
}

// SidesOf is SideOfHash for several blocks, which it compares with the same segments whatever happens to the store meanwhile.
func (c *Catalog) SidesOf(ctx context.Context, ends []BlockEnd) ([]segment.Side, error) {
	return persist(ctx, c, func(s *contents) (sides []segment.Side, err error) {
		sides = make([]segment.Side, len(ends))
		for i := 0; i < len(ends) && err == nil; i++ {
			sides[i], err = c.sideOfHash(ctx, s, ends[i].Number, ends[i].Hash)
		}
		return sides, err
	})
}

// EndOf returns what File.End does, for one of the store's objects.
func (c *Catalog) EndOf(ctx context.Context, ref segment.Ref) (*segment.Block, error) {
	return read(ctx, c, ref, func(f *segment.File) (*segment.Block, error) { return f.End(), nil })
}

// inMemory is a whole segment as a segment.Source.
type inMemory []byte

func (m inMemory) Read(_ context.Context, offset int64, bytes int) ([]byte, error) {
	return m[offset:][:bytes], nil
}

func (inMemory) Cached(ctx context.Context, _ int64, load func(context.Context) ([]byte, error)) ([]byte, error) {
	return load(ctx)
}

// Contradicts reports whether history is known to have another block under a number than the one with this hash.
// It can tell for dropped blocks too, by their index.
func (c *Catalog) Contradicts(ctx context.Context, number uint64, hash common.Hash) (bool, error) {
	return c.contradicts(ctx, number, hash, 0)
}

// contradicts also goes by the hash of that block's last batch, unless it is 0.
func (c *Catalog) contradicts(ctx context.Context, number uint64, hash common.Hash, batch uint64) (bool, error) {
	if number == 0 {
		return false, nil
	}
	return persist(ctx, c, func(s *contents) (bool, error) {
		later := s.after(number - 1)
		if len(later) == 0 {
			return false, nil
		}
		nearest := later[0]
		covers := func(r segment.Ref) bool { return r.FirstBlock <= number && number <= r.LastBlock }
		if i := slices.IndexFunc(s.indexes, covers); i >= 0 && !covers(nearest) {
			nearest = s.indexes[i]
		}
		side, err := read(ctx, c, nearest, func(f *segment.File) (segment.Side, error) {
			o := segment.Object{Ref: nearest, File: f}
			if side, err := o.SideOfEnd(ctx, number, batch); side == segment.OtherSide || err != nil {
				return side, err
			}
			return o.SideOf(ctx, number, hash)
		})
		return side == segment.OtherSide, err
	})
}

// HasEntry reports whether any index shows an entry of a group after one position, and up to another.
func (c *Catalog) HasEntry(ctx context.Context, g entry.Group, after, through entry.Position) (bool, error) {
	return persist(ctx, c, func(s *contents) (bool, error) {
		for _, index := range s.indexes {
			if index.Last <= after || index.First > through || after >= through {
				continue
			}
			if has, err := c.hasEntryIn(ctx, index, g, after, through); has || err != nil {
				return has, err
			}
		}
		return false, nil
	})
}

// tip returns the number and the hash of the last block, and the hash of its last batch; or zeros if there is none that can be read at once.
func (c *Catalog) tip(ctx context.Context) (uint64, common.Hash, uint64) {
	ctx, cancel := context.WithTimeout(ctx, compareTimeout)
	defer cancel()
	if end := c.End().LastBlock; end > 0 {
		if b, err := c.Block(ctx, end); err == nil {
			return end, b.Ancestry.Hash(), b.Hash
		}
	}
	return 0, common.Hash{}, 0
}

// contradictsTip is Contradicts for another store's tip. If it can't tell at once, Add is left to compare the segments.
func (c *Catalog) contradictsTip(ctx context.Context, number uint64, hash common.Hash, batch uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, compareTimeout)
	defer cancel()
	differs, _ := c.contradicts(ctx, number, hash, batch)
	return differs
}
