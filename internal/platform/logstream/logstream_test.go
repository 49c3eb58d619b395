package logstream_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/logstream"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

const (
	trip        = 10 * time.Millisecond // one way
	pageBatches = 20
)

// A relay's batches each hold their own Seq.
type relay struct {
	end    atomic.Uint64
	refuse atomic.Uint64 // the request for the batches after this Seq, unless it is 0
}

func (r *relay) tail(ctx context.Context, request *protocol.TailRequest) (*protocol.TailReply, error) {
	if request.After == r.refuse.Load() {
		return nil, rpc.Errorf(rpc.Failed, "refused")
	}
	for began := time.Now(); r.end.Load() <= request.After && time.Since(began) < time.Second && ctx.Err() == nil; {
		time.Sleep(100 * time.Microsecond)
	}
	reply := &protocol.TailReply{End: r.end.Load()}
	for seq := request.After + 1; seq <= min(reply.End, request.After+pageBatches); seq++ {
		reply.Batches = append(reply.Batches, []byte{byte(seq)})
	}
	return reply, nil
}

// start returns a relay that has one batch, and a stream of the batches after that.
func start(t *testing.T) (*relay, *peers.Member, *logstream.Reader) {
	c := nodetest.New(t, cluster.Shape{Forerunners: 1})
	c.File.SimulatedRTTMicros = 2 * trip.Microseconds()
	r, stream := new(relay), new(logstream.Reader)
	r.end.Store(1)
	c.Start("sequencer-0", func(ctx context.Context, env *node.Env) error {
		logstream.Serve(env.Server, r.tail)
		<-ctx.Done()
		return nil
	})
	source := c.Dial("forerunner-0").Member("sequencer-0")
	time.Sleep(time.Second)
	stream.Open(source, 1)
	time.Sleep(20 * trip)
	return r, source, stream
}

func TestEachBatchComesOnceAndAfterOneTrip(t *testing.T) {
	if clocktest.Run(t, TestEachBatchComesOnceAndAfterOneTrip) {
		return
	}
	const last, apart = 100, trip / 2
	r, source, stream := start(t)
	began := time.Now()
	go func() {
		for range last - 1 {
			r.end.Add(1)
			time.Sleep(apart)
		}
	}()
	for seq := uint64(2); seq <= last; seq++ {
		reply := stream.Next(t.Context(), source, seq-1)
		if reply == nil || len(reply.Batches) != 1 || reply.Batches[0][0] != byte(seq) {
			t.Fatalf("in place of batch %d came %v", seq, reply)
		}
		if took := time.Since(began) - time.Duration(seq-2)*apart; took > trip+apart/2 {
			t.Fatalf("batch %d came after %v", seq, took)
		}
	}
}

func TestAStreamEndsAtAnythingUnusualAndLeavesNothingOut(t *testing.T) {
	if clocktest.Run(t, TestAStreamEndsAtAnythingUnusualAndLeavesNothingOut) {
		return
	}
	for name, c := range map[string]struct {
		happen func(*relay, *peers.Member)
		last   uint64 // that the stream gives
	}{
		"silence":   {func(*relay, *peers.Member) {}, 1},
		"a backlog": {func(r *relay, _ *peers.Member) { r.end.Add(3 * pageBatches) }, 1 + pageBatches},
		"an error": {func(r *relay, _ *peers.Member) {
			r.refuse.Store(3)
			r.end.Store(3)
			time.Sleep(trip)
			r.end.Store(9)
		}, 3},
		"another stream of the same caller": {func(r *relay, source *peers.Member) {
			new(logstream.Reader).Open(source, 50)
			for range 40 {
				time.Sleep(2 * trip)
				r.end.Add(1)
			}
		}, 2},
	} {
		r, source, stream := start(t)
		c.happen(r, source)
		last := uint64(1)
		for reply := stream.Next(t.Context(), source, last); reply != nil; reply = stream.Next(t.Context(), source, last) {
			for _, b := range reply.Batches {
				if last++; b[0] != byte(last) {
					t.Fatalf("after %s, batch %d came in place of %d", name, b[0], last)
				}
			}
		}
		if last != c.last {
			t.Errorf("after %s, the stream ended at batch %d, and not %d", name, last, c.last)
		}
	}
}

func TestAStreamGivesNothingToAReaderThatIsElsewhereInTheLog(t *testing.T) {
	if clocktest.Run(t, TestAStreamGivesNothingToAReaderThatIsElsewhereInTheLog) {
		return
	}
	r, source, stream := start(t)
	r.end.Store(5)
	if reply := stream.Next(t.Context(), source, 3); reply != nil {
		t.Errorf("after batch 3 came %v", reply.Batches)
	}
}
