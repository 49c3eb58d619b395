package catalog

import (
	"context"
	"iter"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
)

// Header is Block, but also gives a dropped block, from its index. That has no Seq, Hash, Parent, Batches or Tenures.
func (c *Catalog) Header(ctx context.Context, number uint64) (*segment.Block, error) {
	b, err := c.Block(ctx, number)
	if rpc.CodeOf(err) != rpc.Pruned {
		return b, err
	}
	covers := func(r segment.Ref) bool { return r.FirstBlock <= number && number <= r.LastBlock }
	return c.indexedHeader(ctx, err, covers, func(f *segment.File) (*segment.Block, error) {
		if !f.HasHeaders(number, number) {
			return nil, nil
		}
		return f.Block(ctx, number)
	})
}

// HeaderAt is Header for the block with a position.
func (c *Catalog) HeaderAt(ctx context.Context, p entry.Position) (*segment.Block, error) {
	r, err := c.Record(ctx, p)
	if err == nil {
		return c.Header(ctx, r.Entry.Block)
	} else if rpc.CodeOf(err) != rpc.Pruned {
		return nil, err
	}
	covers := func(r segment.Ref) bool { return r.First <= p && p <= r.Last }
	return c.indexedHeader(ctx, err, covers, func(f *segment.File) (*segment.Block, error) { return f.HeaderAt(ctx, p) })
}

// indexedHeader fails with gone unless a merged index has the header.
func (c *Catalog) indexedHeader(ctx context.Context, gone error, covers func(segment.Ref) bool, get func(*segment.File) (*segment.Block, error)) (*segment.Block, error) {
	return persist(ctx, c, func(s *contents) (*segment.Block, error) {
		for _, index := range s.indexes {
			if index.Level > 0 && covers(index) {
				if b, err := read(ctx, c, index, get); b != nil || err != nil {
					return b, err
				}
			}
		}
		return nil, gone
	})
}

// headersOf yields those of a merge's parts. What an index lacks it takes from the segments that are still there. Address indexes have none.
func (c *Catalog) headersOf(ctx context.Context, s *contents, parts []segment.Ref, files []*segment.File) iter.Seq2[*segment.Block, error] {
	return func(yield func(*segment.Block, error) bool) {
		for i, number := 0, parts[0].FirstBlock; i < len(parts) && !parts[0].OnlyAddresses; i++ {
			for ; number <= parts[i].LastBlock; number++ {
				source := parts[i]
				if source.Level > 0 && !files[i].HasHeaders(number, number) {
					later := s.after(number - 1)
					for len(later) > 0 && c.isDamaged(later[0]) {
						later = later[1:]
					}
					if len(later) == 0 || later[0].FirstBlock > number {
						continue
					}
					source = later[0]
				}
				if !yield(readAny(ctx, c, source, func(f *segment.File) (*segment.Block, error) { return f.Block(ctx, number) })) {
					return
				}
			}
		}
	}
}

// lacksHeaders reports whether a merged index lacks some that only a dropped segment still has, as one of an earlier release does.
func (c *Catalog) lacksHeaders(ctx context.Context, s *contents, index segment.Ref) (bool, error) {
	for _, r := range s.after(index.FirstBlock - 1) {
		if r.LastBlock >= c.DroppedBefore() || r.FirstBlock > index.LastBlock {
			break
		}
		if c.isDamaged(r) {
			continue
		}
		if has, err := c.hasHeadersOf(ctx, index, r); !has || err != nil {
			return true, err
		}
	}
	return false, nil
}

// hasHeadersOf reports whether a merged index has those of the blocks that it shares with a segment.
func (c *Catalog) hasHeadersOf(ctx context.Context, index, r segment.Ref) (bool, error) {
	return readAny(ctx, c, index, func(f *segment.File) (bool, error) {
		return f.HasHeaders(max(r.FirstBlock, index.FirstBlock), min(r.LastBlock, index.LastBlock)), nil
	})
}
