package recovery

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/platform/objects"
)

// This file carries dropped history through a recovery: the indexes, which are all that is left of it, and the operator's word.

// historySettings returns those of the new log. What the operator has said of the old log's blocks does not hold for the new log's own.
func (p *plan) historySettings(ctx context.Context) (cluster.HistorySettings, error) {
	last := p.ledger.Head.Block
	settings := p.vouching(last).History
	for _, store := range p.stores {
		noted, err := catalog.NotedDrop(ctx, p.base.Lineage().In(store))
		if err != nil {
			return settings, fmt.Errorf("history's store, %v: %w", store, err)
		}
		settings.DroppedBeforeBlock = max(settings.DroppedBeforeBlock, noted)
	}
	settings.DroppedBeforeBlock = min(settings.DroppedBeforeBlock, last+1)
	settings.VouchedBeforeBlock = min(settings.VouchedBeforeBlock, last+1)
	return settings, nil
}

// takeTriedIndexes drafts the indexes that only an earlier try at this recovery still has. A history
// node that was started on that try may have merged them into an index with the name of the try's log.
func (p *plan) takeTriedIndexes(ctx context.Context) error {
	sealed := catalog.New(p.all, p.Cluster)
	for _, try := range p.tries {
		tried := &backup.Union{Replicas: map[string][]*backup.Replica{}}
		for _, store := range p.stores {
			if err := tried.Add(ctx, store, catalog.Lineage{Log: try.Log}); err != nil {
				return err
			}
		}
		for _, o := range tried.InUse() {
			if err := sealed.Refresh(ctx, true); err != nil {
				return err
			}
			if o.Ref.Level == 0 || !overlapsAny(o.Ref, sealed.Unindexed()) {
				continue
			}
			if err := cutIndex(ctx, o, sealed, sealed.Before(try.Past[p.base.Log]+1), p.all); backup.IsDamage(err) {
				p.Log.Warn("going without an index of dropped blocks", "index", o, "error", err)
			} else if err != nil {
				return fmt.Errorf("copying %v: %w", o, err)
			}
		}
	}
	return nil
}

func overlapsAny(ref segment.Ref, gaps []catalog.Gap) bool {
	return slices.ContainsFunc(gaps, func(gap catalog.Gap) bool { return ref.FirstBlock <= gap.Last && gap.First <= ref.LastBlock })
}

// cutIndex gives a store an index's part up to the end of one of a catalog's segments.
func cutIndex(ctx context.Context, whole *backup.Replica, sealed *catalog.Catalog, last segment.Ref, to objects.Store) error {
	if whole.Ref.FirstBlock > last.LastBlock {
		return nil
	}
	file, err := segment.Open(ctx, &lastPage{Uncached: backup.Uncached{Store: whole.Store, Ref: whole.Ref}}, whole.Ref.Bytes)
	if err != nil {
		return err
	}
	end, err := sealed.EndOf(ctx, last)
	if backup.IsDamage(err) { // a restore may not need that segment
		end = new(segment.Block)
	} else if err != nil {
		return err
	}
	ref := whole.Ref
	if ref.LastBlock < last.LastBlock { // all of it comes before
		end = file.End()
	}
	ref.LastBlock, ref.Last, ref.Log, ref.ID = min(ref.LastBlock, last.LastBlock), min(ref.Last, last.Last), last.Log, rand.Uint64()
	data, pipe := io.Pipe()
	defer data.Close()
	go func() { pipe.CloseWithError(segment.Cut(ctx, pipe, file, ref.LastBlock, ref.Last, end)) }()
	return to.Put(ctx, ref.Name(), data, -1)
}

// lastPage is a segment.Source for one goroutine that reads in order.
type lastPage struct {
	backup.Uncached
	offset int64
	page   []byte
}

func (s *lastPage) Cached(ctx context.Context, offset int64, load func(context.Context) ([]byte, error)) (_ []byte, err error) {
	if s.page == nil || s.offset != offset {
		s.offset = offset
		s.page, err = load(ctx)
	}
	return s.page, err
}
