package catalog

import (
	"context"
	"errors"
	"io/fs"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
)

// IsIdle reports whether the indexes show that a group has no entry after one position, up to another. They also have the blocks that were dropped.
// It is false where an index is missing, damaged, or not linked to the last segment. So an error says only that the store is away.
func (c *Catalog) IsIdle(ctx context.Context, g entry.Group, after, through entry.Position) (bool, error) {
	isIdle, err := persist(ctx, c, func(s *contents) (bool, error) {
		for shown := after; shown < through; {
			index, isIndexed := covering(s.indexes, shown+1)
			if !isIndexed {
				return false, nil
			}
			if has, err := c.Linked().hasEntryIn(ctx, index, g, after, through); has || err != nil {
				return false, err
			}
			shown = index.Last
		}
		return true, nil
	})
	isLost := errors.Is(err, segment.ErrDamaged) || errors.Is(err, fs.ErrNotExist)
	isUnlinked := errors.Is(err, errUnlinked) || errors.Is(err, entry.ErrFork) || rpc.CodeOf(err) == rpc.Pruned
	if isLost || isUnlinked {
		return false, nil
	}
	return isIdle, err
}

// hasEntryIn reports whether an index has an entry of a group after one position, up to another.
func (c *Catalog) hasEntryIn(ctx context.Context, index segment.Ref, g entry.Group, after, through entry.Position) (bool, error) {
	last, err := read(ctx, c, index, func(f *segment.File) (uint64, error) { return f.Last(ctx, segment.Participant(g), uint64(through)) })
	return err == nil && last > uint64(after), err
}
