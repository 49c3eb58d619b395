package catalog

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
)

const (
	listedAtOnce = 1024
	chunkBytes   = 256 << 10
	chunksAtOnce = 4
	copyTimeout  = 2 * time.Minute // for one segment
)

// ErrSource means that a copy failed through no fault of this store.
var ErrSource = errors.New("the source fails")

// ServeCopies lets others copy the store's segments.
func (c *Catalog) ServeCopies(s *rpc.Server) {
	protocol.ListSegments.Handle(s, func(_ context.Context, request *protocol.SegmentsRequest) (*protocol.SegmentsReply, error) {
		reply, refs := &protocol.SegmentsReply{}, c.Segments(request.AfterBlock)
		for _, ref := range refs[:min(len(refs), listedAtOnce)] {
			reply.Segments = append(reply.Segments, protocol.SnapshotFile{Name: ref.Name(), Bytes: ref.Bytes})
		}
		return reply, nil
	})
	protocol.ReadSegment.Handle(s, func(ctx context.Context, request *protocol.ChunkRequest) (*protocol.Chunk, error) {
		ref, ok := segment.ParseRef(request.Name, 0)
		if !ok || request.Offset < 0 || request.Bytes <= 0 || request.Bytes > chunkBytes {
			return nil, rpc.Errorf(rpc.Invalid, "no segment has %d bytes at %d of %q", request.Bytes, request.Offset, request.Name)
		}
		data, err := (&source{c, ref, request.Name}).Read(ctx, request.Offset, request.Bytes)
		return &protocol.Chunk{Data: data}, c.explain(err)
	})
}

// Copy fetches from a history node what this store lacks: the segments after its end, those in
// its gaps, and good copies of damaged ones. It calls progress before each.
func (c *Catalog) Copy(ctx context.Context, from *rpc.Peer, progress func(segment.Ref)) error {
	wanted := append([]Gap{{max(c.End().LastBlock+1, c.from), math.MaxUint64}}, c.Gaps()...)
	for _, gap := range wanted {
		if err := c.copyGap(ctx, from, gap, progress); err != nil {
			return err
		}
	}
	for _, bad := range c.Damaged() {
		offered, err := listSegments(ctx, from, bad.LastBlock-1)
		if i := slices.IndexFunc(offered, func(r segment.Ref) bool { return r.Name() == bad.Name() }); i >= 0 {
			err = c.copySegment(ctx, from, offered[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Catalog) copyGap(ctx context.Context, from *rpc.Peer, gap Gap, progress func(segment.Ref)) error {
	for reached := gap.First - 1; ; {
		offered, err := listSegments(ctx, from, reached)
		if len(offered) == 0 {
			return err
		}
		for _, ref := range offered {
			if ref.FirstBlock > gap.Last {
				return nil
			}
			progress(ref)
			if err := c.copySegment(ctx, from, ref); err != nil {
				return err
			}
			reached = ref.LastBlock
		}
	}
}

func listSegments(ctx context.Context, from *rpc.Peer, afterBlock uint64) (refs []segment.Ref, _ error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	reply, err := protocol.ListSegments.Call(ctx, from, &protocol.SegmentsRequest{AfterBlock: afterBlock})
	if err != nil {
		return nil, fmt.Errorf("listing the segments of %s: %w: %w", from.Name, ErrSource, err)
	}
	for _, file := range reply.Segments {
		if ref, ok := segment.ParseRef(file.Name, file.Bytes); ok {
			refs = append(refs, ref)
		}
	}
	return refs, nil
}

func (c *Catalog) copySegment(ctx context.Context, from *rpc.Peer, ref segment.Ref) error {
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	data, name := make([]byte, ref.Bytes), ref.Name()
	chunks, reading := errgroup.WithContext(ctx)
	chunks.SetLimit(chunksAtOnce)
	for offset := int64(0); offset < ref.Bytes && reading.Err() == nil; offset += chunkBytes {
		chunks.Go(func() error {
			chunk, err := protocol.ReadSegment.Call(reading, from, &protocol.ChunkRequest{Name: name, Offset: offset, Bytes: int(min(chunkBytes, ref.Bytes-offset))})
			if err == nil {
				copy(data[offset:], chunk.Data)
			}
			return err
		})
	}
	err := chunks.Wait()
	if err == nil && xxhash.Sum64(data) != ref.ID {
		err = segment.ErrDamaged
	}
	if err != nil {
		return fmt.Errorf("copying %s from %s: %w: %w", name, from.Name, ErrSource, err)
	}
	return c.Put(ctx, ref, data)
}
