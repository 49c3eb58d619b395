package history

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/sequencer/order"
	"weft.dev/weft/internal/sequencer/order/logtest"
)

func TestHistoryNeverJoinsTwoLogs(t *testing.T) {
	if clocktest.Run(t, TestHistoryNeverJoinsTwoLogs) {
		return
	}
	c := nodetest.New(t, cluster.Shape{})
	one, other := logtest.New(c.File, 1), logtest.New(c.File, 2)
	for range 10 {
		one.Grow(3)
		other.Grow(3)
	}
	env := c.Start("sequencer-0", func(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil })
	protocol.Tail.Handle(env.Server, func(_ context.Context, request *protocol.TailRequest) (*protocol.TailReply, error) {
		if request.After < 5 {
			return &protocol.TailReply{Batches: entry.CompressAll(one.Batches[request.After:5])}, nil
		}
		return &protocol.TailReply{Batches: entry.CompressAll(other.Batches[request.After:])}, nil
	})
	for _, sealed := range []*entry.Batch{one.Batches[1], one.Batches[4]} { // it meets the other log on its way, or at once
		err := follow(t.Context(), c.Dial(certs.Operator), &segment.Block{Seq: sealed.Seq, Hash: sealed.Hash}, make(chan *block, 10))
		if !errors.Is(err, entry.ErrFork) || !strings.Contains(err.Error(), "batch 5") {
			t.Errorf("got %v", err)
		}
	}
}

// The leader's records were long on their way, so a sequencer whose binary derives other batches has handed out many blocks before it notices.
func TestNoBlockIsSealedBeforeALaterRecordHasPinnedIt(t *testing.T) {
	if clocktest.Run(t, TestNoBlockIsSealedBeforeALaterRecordHasPinnedIt) {
		return
	}
	const pinned, end = 5, 30
	c := nodetest.New(t, cluster.Shape{})
	machine := order.New(c.File)
	var log []*entry.Batch
	for i := range uint64(end + 1) {
		p := &protocol.Proposal{WallMs: 1.7e12 + 100*int64(i), Derived: protocol.Checkpoint{Seq: min(i, pinned)}}
		if i == end {
			p.Derived.Seq = end
		}
		b, _ := machine.Apply(p)
		log = append(log, b)
	}
	env := c.Start("sequencer-0", func(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil })
	var have atomic.Uint64
	protocol.Tail.Handle(env.Server, func(_ context.Context, request *protocol.TailRequest) (*protocol.TailReply, error) {
		if request.After == have.Load() { // which ends the following
			return &protocol.TailReply{Batches: entry.CompressAll([]*entry.Batch{{Seq: request.After + 1}})}, nil
		}
		return &protocol.TailReply{Batches: entry.CompressAll(log[request.After:have.Load()])}, nil
	})
	for batches, want := range map[uint64]int{end: pinned, end + 1: end + 1 - forkBlocks} {
		have.Store(batches)
		blocks := make(chan *block, end)
		if err := follow(t.Context(), c.Dial(certs.Operator), new(segment.Block), blocks); len(blocks) != want {
			t.Errorf("of %d blocks it seals %d, not %d: %v", batches, len(blocks), want, err)
		}
	}
}

// The settlement comes after more blocks than may wait in memory.
func TestABlockIsGivenOnlyWithItsSettlementsHoweverLate(t *testing.T) {
	if clocktest.Run(t, TestABlockIsGivenOnlyWithItsSettlementsHoweverLate) {
		return
	}
	const end = uint64(3 * mostWaitingBlocks)
	c := nodetest.New(t, cluster.Shape{})
	log := logOf([]*entry.Entry{{}}, []entry.Settlement{{Position: 1, Verdict: entry.Void}}, end-10, end)
	for _, b := range log {
		b.Checked = b.Seq - 1
	}
	env := c.Start("sequencer-0", func(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil })
	protocol.Tail.Handle(env.Server, func(_ context.Context, request *protocol.TailRequest) (*protocol.TailReply, error) {
		if request.After == end { // which ends the following
			return &protocol.TailReply{Batches: entry.CompressAll([]*entry.Batch{{Seq: end + 1, Parent: 7}})}, nil
		}
		return &protocol.TailReply{Batches: entry.CompressAll(log[request.After:min(request.After+100, end)]), End: end}, nil
	})
	blocks, mostHeld := make(chan *block, end), 0
	err := follow(t.Context(), c.Dial(certs.Operator), new(segment.Block), blocks, func(b *entry.Batch) { mostHeld = max(mostHeld, int(b.Block)-len(blocks)) })
	if len(blocks) != int(end-forkBlocks) || mostHeld > mostWaitingBlocks+1 {
		t.Fatalf("of %d blocks it gives %d, and holds %d at once: %v", end, len(blocks), mostHeld, err)
	}
	<-blocks
	if b := <-blocks; b.notes[0] == nil {
		t.Error("the block comes without its settlement")
	}
}

// Each block has an entry that is settled only after more blocks than may wait in memory, as while a busy group is down.
func TestALogWhoseSettlementsAllComeLateIsFetchedOnlyAFewTimes(t *testing.T) {
	if clocktest.Run(t, TestALogWhoseSettlementsAllComeLateIsFetchedOnlyAFewTimes) {
		return
	}
	const late, end = uint64(2 * mostWaitingBlocks), uint64(6 * mostWaitingBlocks)
	c := nodetest.New(t, cluster.Shape{})
	log := logOf(nil, nil, 0, end)
	for _, b := range log {
		b.Checked, b.Last = b.Seq-1, entry.Position(min(b.Seq, end-late))
		if b.Entries = nil; b.Seq <= end-late {
			b.Entries = []*entry.Entry{{}}
		}
		if b.Seq > late {
			b.Settled = []entry.Settlement{{Position: entry.Position(b.Seq - late), Verdict: entry.Void}}
		}
	}
	env := c.Start("sequencer-0", func(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil })
	var fetched atomic.Uint64
	protocol.Tail.Handle(env.Server, func(_ context.Context, request *protocol.TailRequest) (*protocol.TailReply, error) {
		if request.After == end || fetched.Load() > 3*end { // which ends the following
			return &protocol.TailReply{Batches: entry.CompressAll([]*entry.Batch{{Seq: request.After + 1, Parent: 7}})}, nil
		}
		batches := log[request.After:min(request.After+100, end)]
		fetched.Add(uint64(len(batches)))
		return &protocol.TailReply{Batches: entry.CompressAll(batches), End: end}, nil
	})
	blocks := make(chan *block, end)
	err := follow(t.Context(), c.Dial(certs.Operator), new(segment.Block), blocks)
	if len(blocks) != int(end-forkBlocks) {
		t.Errorf("of %d blocks it gives %d, for %d batches fetched: %v", end, len(blocks), fetched.Load(), err)
	}
}

func TestASegmentKnowsEveryBatchOfItsBlocks(t *testing.T) {
	var a assembler
	for hash := range uint64(3) {
		a.add(&entry.Batch{Seq: hash + 1, Block: 1, Hash: (hash + 1) << 32})
	}
	ref, data := sealOne(&a.open[0].Block)
	store := objects.Folder(vfs.NewMem(), "/store")
	sealed := catalog.New(store, &cluster.File{})
	if err := errors.Join(store.Create(t.Context()), sealed.Put(t.Context(), ref, data)); err != nil {
		t.Fatal(err)
	}
	for hash, want := range map[uint64]segment.Side{1: segment.SameSide, 2: segment.SameSide, 3: segment.SameSide, 4: segment.OtherSide} {
		if side, err := sealed.SideOfHash(t.Context(), 1, hash<<32); side != want || err != nil {
			t.Errorf("hash %d gives side %d: %v", hash, side, err)
		}
	}
}

// A narrowConn reads 100 KB a second.
type narrowConn struct{ net.Conn }

func (c narrowConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b[:min(len(b), 4<<10)])
	time.Sleep(time.Duration(n) * 10 * time.Microsecond)
	return n, err
}

func TestAPageOfTheLogMayTakeAsLongAsItsLineNeeds(t *testing.T) {
	if clocktest.Run(t, TestAPageOfTheLogMayTakeAsLongAsItsLineNeeds) {
		return
	}
	c := nodetest.New(t, cluster.Shape{})
	c.WrapConns(func(conn net.Conn, _ string) net.Conn { return narrowConn{conn} })
	env := c.Start("sequencer-0", func(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil })
	code := make([]byte, 400_000)
	rand.Read(code)
	protocol.Tail.Handle(env.Server, func(context.Context, *protocol.TailRequest) (*protocol.TailReply, error) {
		return &protocol.TailReply{Batches: entry.CompressAll([]*entry.Batch{{Seq: 1, Code: [][]byte{code}}})}, nil
	})
	if _, err := (&tailer{network: c.Dial(certs.Operator)}).fetch(t.Context(), 0); err != nil {
		t.Error(err)
	}
}
