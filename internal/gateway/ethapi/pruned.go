package ethapi

import (
	"context"
	"fmt"
	"time"

	"weft.dev/weft/internal/model/protocol"
)

// namingTime bounds the search for the blocks that an error names. Only history may have them, and it may be away.
const namingTime = time.Second

// ReadState is whileLatest, and words the error for state that is pruned. Hosts speak of positions, and clients know blocks.
func ReadState[T any](ctx context.Context, b *Backend, r *BlockRef, read func() (T, error)) (T, error) {
	result, err := WhileLatest(r, read)
	oldest, isPruned := protocol.OldestState(err)
	if !isPruned {
		return result, err
	}
	ctx, cancel := context.WithTimeout(ctx, namingTime)
	defer cancel()
	what := "that state is pruned"
	if head, asked, err := b.NumberOf(ctx, OrLatest(r)); err == nil {
		if first, err := b.Chain.PointAt(ctx, head, oldest); err == nil {
			what = fmt.Sprintf("the state of block %d is pruned, and is kept from the end of block %d on", asked, first.Block)
		}
	}
	return result, fmt.Errorf("%s (%w). Only archive hosts keep all old state: the network's operator can add one to each group", what, err)
}
