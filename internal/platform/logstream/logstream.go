// Package logstream lets a node that has caught up with a relay have each batch one trip after the relay has it.
//
// With protocol.Tail alone, a batch that comes just after a reply waits a round trip for the next request.
// So a Reader keeps several protocol.Stream requests open, and the relay answers each with the batches after those of the one before.
//
// A stream is only a short cut. It ends at anything unusual: an error, a second without news, or a backlog of more than a page.
// Its reader then calls Tail, which deals with all of those, and opens another. See journal/the-second-runs-wait.md.
package logstream

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/workers"
)

const (
	// A Reader keeps depth requests open. A busy log has a batch at most every 500 µs, so they last for a round trip of 4 ms or more.
	depth = 8
	// A relay holds at most mostOpen requests of all streams.
	mostOpen = 4096
)

// IsCaughtUp reports whether a reply to a request for the batches after a Seq has some, and all that the relay had.
func IsCaughtUp(after uint64, reply *protocol.TailReply) bool {
	return len(reply.Batches) > 0 && after+uint64(len(reply.Batches)) >= reply.End
}

// A Reader reads at most one stream. Its zero value has none. It is not safe for concurrent use.
type Reader struct {
	source  *peers.Member // nil unless it has a stream
	request protocol.StreamRequest
	after   uint64                   // the Seq of the last batch that Next has returned
	replies chan *protocol.TailReply // in the order of the requests, and nil for one that has failed. It has room for all that are open
}

// Open begins a stream of the batches after a Seq, in place of any other.
func (r *Reader) Open(source *peers.Member, after uint64) {
	*r = Reader{source, protocol.StreamRequest{ID: rand.Uint64(), After: after}, after, make(chan *protocol.TailReply, depth)}
	for range depth {
		r.ask()
	}
}

func (r *Reader) ask() {
	replies := r.replies
	protocol.Stream.Go(r.source.Peer, &r.request, func(reply *protocol.TailReply, _ error) { replies <- reply })
	r.request.Turn++
}

// Next returns at least one batch after a Seq, if its stream is of that source and has come to that Seq.
// Otherwise, or if the stream or the context ends first, it returns nil, and has no stream.
func (r *Reader) Next(ctx context.Context, source *peers.Member, after uint64) (reply *protocol.TailReply) {
	if r.source != nil && r.source == source && r.after == after {
		select {
		case reply = <-r.replies:
		case <-ctx.Done():
		}
	}
	if reply == nil || len(reply.Batches) == 0 {
		r.Close()
		return nil
	}
	r.after += uint64(len(reply.Batches))
	r.ask()
	return reply
}

// Close leaves the stream. The relay goes on answering its open requests until the caller opens another.
func (r *Reader) Close() { *r = Reader{} }

// A turn is a request, at the relay.
type turn struct {
	protocol.StreamRequest
	connection context.Context
	answered   chan struct{}
	end        uint64 // the Seq of its reply's last batch, or 0 if the stream ends with it. It is set before answered closes
}

var errEnded = rpc.Errorf(rpc.NotReady, "the stream has ended")

// Serve answers protocol.Stream, given the handler of protocol.Tail. Each caller has one stream at a time.
func Serve(server *rpc.Server, tail func(context.Context, *protocol.TailRequest) (*protocol.TailReply, error)) {
	var newest sync.Map // each caller's turn, by its name
	var open atomic.Int32
	protocol.Stream.HandleInline(server, func(ctx context.Context, request *protocol.StreamRequest, reply func(*protocol.TailReply, error)) {
		if open.Load() >= mostOpen {
			reply(nil, errEnded)
			return
		}
		open.Add(1)
		t := &turn{StreamRequest: *request, connection: ctx, answered: make(chan struct{})}
		caller := rpc.CallerName(ctx)
		found, _ := newest.Swap(caller, t)
		previous, _ := found.(*turn)
		workers.Go(func() {
			defer open.Add(-1)
			defer close(t.answered) // only after its reply, so that replies keep their order
			after := t.await(previous)
			if last, _ := newest.Load(caller); after == 0 || last.(*turn).ID != t.ID {
				reply(nil, errEnded)
				return
			}
			page, err := tail(ctx, &protocol.TailRequest{After: after})
			if err == nil && IsCaughtUp(after, page) {
				t.end = after + uint64(len(page.Batches))
			}
			reply(page, err)
		})
	})
}

// await returns the Seq after which a turn's reply begins, or 0 if its stream has ended.
func (t *turn) await(previous *turn) uint64 {
	if t.Turn == 0 {
		return t.After
	}
	if previous == nil || previous.connection != t.connection || previous.ID != t.ID || previous.Turn+1 != t.Turn {
		return 0
	}
	<-previous.answered
	return previous.end
}
