package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
)

const (
	listedAtOnce = 1024
	chunkBytes   = 256 << 10
	chunksAtOnce = 4
	pieceBytes   = 4 << 20         // of an index, which may be too large for memory
	copyTimeout  = 2 * time.Minute // for one segment, or one piece of an index
	passTime     = readTimeout / 2
)

// ErrSource means that a copy failed through no fault of this store.
var ErrSource = errors.New("the source fails")

// ServeCopies lets others copy the store's segments and indexes.
func (c *Catalog) ServeCopies(s *rpc.Server) {
	protocol.ListSegments.Handle(s, func(ctx context.Context, request *protocol.SegmentsRequest) (*protocol.SegmentsReply, error) {
		if !c.listed.Load() {
			return nil, rpc.Errorf(rpc.NotReady, "this history node has not reached its store yet")
		}
		if c.contradictsTip(ctx, request.EndBlock, request.EndHash, request.EndBatch) {
			return &protocol.SegmentsReply{OtherSide: true}, nil
		}
		reply, refs := &protocol.SegmentsReply{Disputes: c.disputeNames()}, c.Segments(request.AfterBlock)
		reply.EndBlock, reply.EndHash, reply.EndBatch = c.tip(ctx)
		if request.Indexes {
			refs = slices.DeleteFunc(slices.Clone(c.current.Load().indexes), func(r segment.Ref) bool { return r.LastBlock <= request.AfterBlock })
		}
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

// Copy fetches from a history node what this store lacks: the segments after its end, those in its gaps,
// the indexes of blocks whose segments are gone, and good copies of damaged or withheld segments. It calls progress before each.
// It takes nothing from a node that has another side of the log. That error is both ErrSource and entry.ErrFork.
func (c *Catalog) Copy(ctx context.Context, from *rpc.Peer, progress func(segment.Ref)) error {
	// What the source can't give must not keep the rest from being copied.
	var failure error
	stops := func(err error) bool {
		if errors.Is(err, ErrSource) && !errors.Is(err, entry.ErrFork) {
			failure = cmp.Or(failure, err)
			return ctx.Err() != nil || errors.Is(err, context.DeadlineExceeded)
		}
		failure = cmp.Or(err, failure)
		return err != nil
	}
	wanted := append([]Gap{{max(c.End().LastBlock+1, c.DroppedBefore()), math.MaxUint64}}, c.Gaps()...)
	for _, gap := range wanted {
		if stops(c.copyGap(ctx, from, gap, false, progress)) {
			return failure
		}
	}
	for _, bad := range c.Damaged() {
		if bad.Level == 0 && stops(c.mend(ctx, from, bad)) {
			return failure
		}
	}
	for key := range c.withheld.Range { // it may be whole, but to write it again does no harm
		ref := key.(segment.Ref)
		if ref.LastBlock < c.DroppedBefore() || !slices.Contains(c.Segments(ref.LastBlock-1), ref) || c.copySegment(ctx, from, ref) == nil {
			c.withheld.Delete(ref)
		} else {
			break // the source or the store may hang
		}
	}
	for _, gap := range c.Unindexed() {
		if stops(c.copyGap(ctx, from, gap, true, progress)) {
			return failure
		}
	}
	return failure
}

// mend replaces a damaged segment by the node's copy of it. If the node has the same blocks in other
// segments, as after two have written at once, it takes those, and deletes its own once it has read them back.
func (c *Catalog) mend(ctx context.Context, from *rpc.Peer, bad segment.Ref) error {
	offered, err := c.listObjects(ctx, from, bad.FirstBlock-1, false)
	if i := slices.IndexFunc(offered, func(r segment.Ref) bool { return r.Name() == bad.Name() }); i >= 0 {
		return c.copySegment(ctx, from, offered[i])
	}
	heirs := slices.DeleteFunc(offered, func(r segment.Ref) bool { return r.FirstBlock > bad.LastBlock })
	if len(gapsIn(heirs, bad.FirstBlock, bad.LastBlock)) > 0 {
		return err
	}
	for _, heir := range heirs {
		if err := c.copySegment(ctx, from, heir); err != nil {
			return err
		}
		if err := c.verify(ctx, heir, nil); err != nil {
			return err
		}
	}
	return c.discard(ctx, bad)
}

// copyGap copies the node's segments that overlap a gap or, with indexes, the objects that its searches use there.
// It passes over one that the node can't give, since the others may be the last copies too.
//
// A node whose disk hangs lists from memory, and takes readTimeout for each object. So after passTime of failures
// it gets one more try, at an object that is drawn from the rest, and is left if that fails too.
func (c *Catalog) copyGap(ctx context.Context, from *rpc.Peer, gap Gap, indexes bool, progress func(segment.Ref)) error {
	var passedOver error
	var failingSince time.Time // the end of the first failure since the last success
	fetch := func(ref segment.Ref) error {
		if indexes && ref.Level == 0 && ref.LastBlock >= c.DroppedBefore() { // it has just been tried as a segment
			return nil
		}
		if progress(ref); ref.Level == 0 {
			return c.copySegment(ctx, from, ref)
		}
		return c.copyIndex(ctx, from, ref)
	}
	mayPass := func(err error) bool {
		return errors.Is(err, ErrSource) && !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, entry.ErrFork)
	}
	for reached := gap.First - 1; reached < gap.Last; {
		offered, err := c.listObjects(ctx, from, reached, indexes)
		if offered = slices.DeleteFunc(offered, func(r segment.Ref) bool { return r.FirstBlock > gap.Last }); len(offered) == 0 {
			return cmp.Or(err, passedOver)
		}
		if !failingSince.IsZero() && time.Since(failingSince) > passTime {
			drawn := rand.IntN(len(offered))
			if err := fetch(offered[drawn]); err != nil {
				return err
			}
			for i := drawn - 1; i >= 0 && err == nil; i-- { // back to where the failures end
				err = fetch(offered[i])
			}
			if err != nil && !mayPass(err) {
				return err
			}
			reached, offered, failingSince = offered[drawn].LastBlock, offered[drawn+1:], time.Time{}
		}
		for _, ref := range offered {
			reached = ref.LastBlock
			if err = fetch(ref); err == nil {
				failingSince = time.Time{}
				continue
			} else if !mayPass(err) {
				return err
			}
			if passedOver = cmp.Or(passedOver, err); failingSince.IsZero() {
				failingSince = time.Now()
			}
			break // the next listing shows whether the node is still there
		}
	}
	return passedOver
}

// listObjects returns some of a node's. It takes that node's disputes, so that those are in this store before the objects are.
//
// Each of the two looks the other's last block up, since a gap may keep their segments from being compared.
func (c *Catalog) listObjects(ctx context.Context, from *rpc.Peer, afterBlock uint64, indexes bool) (refs []segment.Ref, _ error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	request := &protocol.SegmentsRequest{AfterBlock: afterBlock, Indexes: indexes}
	request.EndBlock, request.EndHash, request.EndBatch = c.tip(ctx)
	reply, err := protocol.ListSegments.Call(ctx, from, request)
	if err == nil && (reply.OtherSide || c.contradictsTip(ctx, reply.EndBlock, reply.EndHash, reply.EndBatch)) {
		err = fmt.Errorf("%w: that node has another side than %v", entry.ErrFork, c.store)
	}
	if err != nil {
		return nil, fmt.Errorf("listing the segments of %s: %w: %w", from.Name, ErrSource, err)
	}
	if err := c.takeDisputes(ctx, reply.Disputes); err != nil {
		return nil, err
	}
	for _, file := range reply.Segments {
		if ref, ok := segment.ParseRef(file.Name, file.Bytes); ok && ref.LastBlock > afterBlock { // so each listing gets further
			refs = append(refs, ref)
		}
	}
	return refs, nil
}

// A remote is an object in another node's store.
type remote struct {
	peer *rpc.Peer
	ref  segment.Ref
}

func (r remote) Read(ctx context.Context, offset int64, bytes int) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	data, name := make([]byte, bytes), r.ref.Name()
	chunks, reading := errgroup.WithContext(ctx)
	chunks.SetLimit(chunksAtOnce)
	for start := 0; start < bytes && reading.Err() == nil; start += chunkBytes {
		chunks.Go(func() error {
			chunk, err := protocol.ReadSegment.Call(reading, r.peer, &protocol.ChunkRequest{Name: name, Offset: offset + int64(start), Bytes: min(chunkBytes, bytes-start)})
			if err == nil {
				copy(data[start:], chunk.Data)
			}
			return err
		})
	}
	return data, cmp.Or(chunks.Wait(), ctx.Err())
}

// Cached keeps nothing. It hides the kind of an error, since a comparison would blame damage on this store's own object.
func (r remote) Cached(ctx context.Context, _ int64, load func(context.Context) ([]byte, error)) ([]byte, error) {
	page, err := load(ctx)
	if err != nil {
		return nil, errors.New(err.Error())
	}
	return page, nil
}

func (r remote) explain(err error) error {
	return fmt.Errorf("copying %s from %s: %w: %w", r.ref.Name(), r.peer.Name, ErrSource, err)
}

func (c *Catalog) copySegment(ctx context.Context, from *rpc.Peer, ref segment.Ref) error {
	object := remote{from, ref}
	data, err := object.Read(ctx, 0, int(ref.Bytes))
	if err == nil && xxhash.Sum64(data) != ref.ID {
		err = segment.ErrDamaged
	}
	if err != nil {
		return object.explain(err)
	}
	if err = c.Add(ctx, ref, data); errors.Is(err, entry.ErrFork) {
		return object.explain(err)
	}
	return err
}

// copyIndex reads the index twice, because a damaged one must not replace this store's own copy.
func (c *Catalog) copyIndex(ctx context.Context, from *rpc.Peer, ref segment.Ref) error {
	object := remote{from, ref}
	if err := segment.VerifyIndex(ctx, object, ref.Bytes, nil); err != nil {
		return object.explain(err)
	}
	file, err := segment.Open(ctx, object, ref.Bytes)
	if err != nil {
		return object.explain(err)
	}
	if err := c.admit(ctx, segment.Object{Ref: ref, File: file}); err != nil { // which reads from the source too
		return object.explain(err)
	}
	data := &remoteStream{ctx: ctx, object: object}
	err = c.put(ctx, ref, data)
	if data.failure != nil {
		return object.explain(data.failure)
	}
	return err
}

// A remoteStream reads a remote object from its start, a piece at a time.
type remoteStream struct {
	ctx     context.Context
	object  remote
	fetched int64
	piece   []byte
	failure error
}

func (s *remoteStream) Read(into []byte) (int, error) {
	if len(s.piece) == 0 {
		bytes := min(pieceBytes, s.object.ref.Bytes-s.fetched)
		if bytes == 0 {
			return 0, io.EOF
		}
		piece, err := s.object.Read(s.ctx, s.fetched, int(bytes))
		if err != nil {
			s.failure = err
			return 0, err
		}
		s.piece, s.fetched = piece, s.fetched+bytes
	}
	n := copy(into, s.piece)
	s.piece = s.piece[n:]
	return n, nil
}
