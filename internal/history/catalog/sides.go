package catalog

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
)

// compareTimeout keeps a disk that hangs from holding up a listing, which otherwise comes from memory.
const compareTimeout = time.Second

// Add stores a segment that a node has sealed or copied, unless it is of another side of the log than its neighbours here. That is entry.ErrFork.
// So a store holds one side between its seams, which readers and recoveries rely on. A neighbour that can't be read is not compared: damage must not stop history.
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
	linked := false
	for _, own := range c.current.Load().around(ref) {
		side, _ := read(ctx, c, own, func(f *segment.File) (segment.Side, error) {
			return segment.Compare(ctx, segment.Object{Ref: own, File: f}, segment.Object{Ref: ref, File: file})
		})
		if side == segment.OtherSide {
			return fmt.Errorf("%w: %s is of another side than %s in %v", entry.ErrFork, ref.Name(), own.Name(), c.store)
		}
		linked = linked || side == segment.SameSide
	}
	if err := ctx.Err(); err != nil { // it may have cut a comparison short
		return err
	}
	if !linked {
		if err := c.noteSeam(ctx, ref); err != nil {
			return err
		}
	}
	return c.Put(ctx, ref, data)
}

// around returns the other segments that overlap one, and the nearest before and after it.
func (s *contents) around(ref segment.Ref) (others []segment.Ref) {
	if before := s.before(ref.FirstBlock); before.LastBlock > 0 {
		others = append(others, before)
	}
	for _, r := range s.after(ref.FirstBlock - 1) {
		if r.Name() != ref.Name() {
			others = append(others, r)
		}
		if r.FirstBlock > ref.LastBlock {
			break
		}
	}
	return others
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
			return segment.Object{Ref: nearest, File: f}.SideOf(ctx, number, hash)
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
			last, err := read(ctx, c, index, func(f *segment.File) (uint64, error) { return f.Last(ctx, segment.Participant(g), uint64(through)) })
			if err != nil || last > uint64(after) {
				return err == nil, err
			}
		}
		return false, nil
	})
}

// tip returns the number and the hash of the last block, or zeros if there is none that can be read at once.
func (c *Catalog) tip(ctx context.Context) (uint64, common.Hash) {
	ctx, cancel := context.WithTimeout(ctx, compareTimeout)
	defer cancel()
	if end := c.End().LastBlock; end > 0 {
		if b, err := c.Block(ctx, end); err == nil {
			return end, b.Ancestry.Hash()
		}
	}
	return 0, common.Hash{}
}

// contradictsTip is Contradicts for another store's tip. If it can't tell at once, Add is left to compare the segments.
func (c *Catalog) contradictsTip(ctx context.Context, number uint64, hash common.Hash) bool {
	ctx, cancel := context.WithTimeout(ctx, compareTimeout)
	defer cancel()
	differs, _ := c.Contradicts(ctx, number, hash)
	return differs
}
