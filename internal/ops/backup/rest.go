package backup

import (
	"context"
	"errors"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/segment"
)

// keepRest saves the batches that history has not sealed, for a recovery. If it succeeds, the backup has at least all up to one.
func (k *keeper) keepRest(ctx context.Context, through uint64) (err error) {
	for {
		end, last := new(segment.Block), k.sealed.End()
		if last.LastBlock > 0 {
			if end, err = k.sealed.EndOf(ctx, last); err != nil {
				return err
			}
		}
		err = k.rest.Save(ctx, k.net, k.localStore(), k.id.Log, end, through)
		if !errors.Is(err, history.ErrRestPruned) {
			return err
		}
		if failure := k.follow(ctx); failure != nil || k.sealed.End() == last {
			return errors.Join(err, failure)
		}
	}
}

// keepRestIfDue is keepRest, unless each round brings new segments. Those are then as recent, and far smaller.
func (k *keeper) keepRestIfDue(ctx context.Context) error {
	end, before := k.sealed.End(), k.lastSealed
	k.lastSealed = [2]segment.Ref{end, before[0]}
	if end != before[0] && before[0] != before[1] || !k.followed.Load() {
		return nil
	}
	return k.keepRest(ctx, 0)
}
