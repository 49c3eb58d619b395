package peers

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
)

const (
	// A history node may have to read a remote store several times over.
	historyPatience = 250 * time.Millisecond
	// historyTimeout is when a client is told that history is away, rather than kept waiting.
	historyTimeout = 5 * time.Second
	// readThroughTimeout is for a second's worth of segments, or one large one.
	readThroughTimeout = 30 * time.Second
)

// History returns the history nodes.
func (n *Network) History() []*Member { return n.directory.Load().history }

// AskHistory is Ask for what relays or hosts have pruned, which they do only once it is sealed.
// Any failure but rpc.Invalid and the end of the context is rpc.Pruned.
func AskHistory[Request, Reply any](ctx context.Context, n *Network, method *rpc.Method[Request, Reply], request *Request) (*Reply, error) {
	if len(n.History()) == 0 {
		return nil, protocol.GoneForGood("its retention")
	}
	asking, cancel := context.WithTimeout(ctx, historyTimeout)
	defer cancel()
	// Ask gives the last node's reason when it notices the end of the context by itself.
	reply, err := rpc.Wait(ctx, func(done func(*Reply, error)) { Go(asking, n.History(), method, request, historyPatience, done) })
	if code := rpc.CodeOf(err); err != nil && code != rpc.Invalid && code != rpc.Pruned && ctx.Err() == nil {
		err = rpc.Errorf(rpc.Pruned, "%s: %v", HistoryAway, err)
	}
	return reply, err
}

// HistoryAway is in the message of an error for which IsHistoryAway holds.
const HistoryAway = "history is unavailable for now"

// IsHistoryAway tells the rpc.Pruned that will pass from the one that is for good.
func IsHistoryAway(err error) bool { return err != nil && strings.Contains(err.Error(), HistoryAway) }

// ReadThrough has one history node read some blocks from its store.
// It returns the block up to which they were whole, which is before the last only with an error.
func ReadThrough(ctx context.Context, node *Member, blocks protocol.ReadThroughRequest) (through uint64, _ error) {
	for through = max(blocks.First, 1) - 1; through < blocks.Last; {
		rest := blocks
		rest.First = through + 1
		call, cancel := context.WithTimeout(ctx, readThroughTimeout)
		reply, err := protocol.ReadThrough.Call(call, node.Peer, &rest)
		if cancel(); err != nil {
			return through, fmt.Errorf("%s: %w", node.Name, err)
		}
		through = reply.Through
	}
	return blocks.Last, nil
}

// Pruned reports whether a position is known to be so old that history is the place to ask.
func (n *Network) Pruned(p entry.Position) bool { return p != 0 && uint64(p) <= n.pruned.Load() }

// NoteInHistory is NotePruned for a position of a block that history has given in place of the relays. That counts only beyond the retention.
// A sequencer's relay keeps less, and hosts must go on answering for the rest, also while history is away.
func (n *Network) NoteInHistory(block uint64, p entry.Position) {
	if !n.retains(block, n.heads.newestBlock()) {
		n.NotePruned(p)
	}
}

// NotePruned records that hosts no longer have a position.
func (n *Network) NotePruned(p entry.Position) {
	for old := n.pruned.Load(); len(n.History()) > 0 && old < uint64(p) && !n.pruned.CompareAndSwap(old, uint64(p)); {
		old = n.pruned.Load()
	}
}

// Find returns a transaction's attempts in the log up to a batch, oldest first; of an old one, perhaps only the last few.
// It returns none only if there are none since the genesis. If it can't search all of that, it fails.
func (n *Network) Find(ctx context.Context, seq uint64, hash common.Hash) ([]*entry.Entry, error) {
	return n.FindVia(seq, hash, func(_ bool, ask Lookup) (*protocol.EntriesReply, error) { return ask(ctx) })
}

// A Lookup is one request for entries.
type Lookup func(context.Context) (*protocol.EntriesReply, error)

// FindVia is Find for a caller that accounts for each request. via must make the request, which goes to history if it is old.
func (n *Network) FindVia(seq uint64, hash common.Hash, via func(old bool, ask Lookup) (*protocol.EntriesReply, error)) ([]*entry.Entry, error) {
	found, err := via(false, func(ctx context.Context) (*protocol.EntriesReply, error) {
		return Ask(ctx, n.Relays(), protocol.Find, &protocol.FindRequest{Seq: seq, Hash: hash}, Patience)
	})
	if err == nil && len(found.Entries) == 0 && found.PrunedThrough > 0 {
		request := &protocol.FindRequest{Hash: hash, Through: found.PrunedThrough}
		found, err = via(true, func(ctx context.Context) (*protocol.EntriesReply, error) {
			return AskHistory(ctx, n, protocol.Find, request)
		})
		if err == nil && len(found.Entries) > 0 {
			last := found.Entries[len(found.Entries)-1]
			n.NoteInHistory(last.Block, last.Position)
		}
	}
	if err != nil {
		return nil, err
	}
	return found.Entries, nil
}

// Locate is Find for the hash of a block or of a system transaction.
func (n *Network) Locate(ctx context.Context, seq uint64, hash common.Hash) (*protocol.LocateReply, error) {
	reply, err := Ask(ctx, n.Relays(), protocol.Locate, &protocol.FindRequest{Seq: seq, Hash: hash}, Patience)
	if err == nil && !reply.Found && reply.PrunedThrough > 0 {
		return AskHistory(ctx, n, protocol.Locate, &protocol.FindRequest{Hash: hash, Through: reply.PrunedThrough})
	}
	return reply, err
}

// AskLog asks the relays and, if they have pruned the answer, history.
func AskLog[Request, Reply any](ctx context.Context, n *Network, method *rpc.Method[Request, Reply], request *Request, patience time.Duration) (reply *Reply, old bool, err error) {
	return AskLogVia(ctx, n, method, request, patience, func(ctx context.Context, _ bool, ask func(context.Context) (*Reply, error)) (*Reply, error) {
		return ask(ctx)
	})
}

// AskLogVia is AskLog for a caller that accounts for each request. via must make the request, which goes to history if it is old.
//
// The first relay that has pruned the answer sends the question on to history, since one that is behind would hold it.
// But another relay may still have the answer. So if history fails or is slow, all relays are asked beside it.
func AskLogVia[Request, Reply any](ctx context.Context, n *Network, method *rpc.Method[Request, Reply], request *Request, patience time.Duration,
	via func(ctx context.Context, old bool, ask func(context.Context) (*Reply, error)) (*Reply, error)) (reply *Reply, old bool, err error) {
	reply, err = via(ctx, false, func(ctx context.Context) (*Reply, error) {
		return askUntilPruned(ctx, n.Relays(), method, request, patience)
	})
	if rpc.CodeOf(err) != rpc.Pruned {
		return reply, false, err
	}
	type answer struct {
		reply *Reply
		old   bool
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers, historyFailed := make(chan answer, 2), make(chan struct{})
	go func() {
		reply, err := via(ctx, true, func(ctx context.Context) (*Reply, error) { return AskHistory(ctx, n, method, request) })
		if answers <- (answer{reply, true, err}); err != nil {
			close(historyFailed)
		}
	}()
	go func() {
		select {
		case <-time.After(historyPatience):
		case <-historyFailed:
		case <-ctx.Done():
			answers <- answer{err: ctx.Err()}
			return
		}
		reply, err := via(ctx, false, func(ctx context.Context) (*Reply, error) { return Ask(ctx, n.Relays(), method, request, patience) })
		answers <- answer{reply, false, err}
	}()
	for range 2 {
		if a := <-answers; a.err == nil {
			return a.reply, a.old, nil
		} else if a.old { // history's failure says whether the answer is gone for good
			err = a.err
		}
	}
	return nil, true, err
}

func (n *Network) sealedOutcome(ctx context.Context, p entry.Position, done func(*entry.Outcome, error)) {
	go func() { done(AskHistory(ctx, n, protocol.Await, &protocol.AwaitRequest{Position: p})) }()
}

// GoReads is Go for several reads of one group.
func (n *Network) GoReads(ctx context.Context, g entry.Group, request *protocol.ReadsRequest, done func(*protocol.ReadsReply, error)) {
	Go(ctx, n.Hosts(g), protocol.Reads, request, Patience, done)
}

// GoRead is Go for a group's values at a position, which may be one that only its archive hosts still have.
func (n *Network) GoRead(ctx context.Context, g entry.Group, request *protocol.ReadRequest, done func(*protocol.ReadReply, error)) {
	if n.WasRemovedSince(g, request.At) {
		done(nil, rpc.Errorf(rpc.Pruned, "position %d is pruned: group %d, which had that state, has been removed", request.At, g))
		return
	}
	Go(ctx, n.Hosts(g), protocol.Read, request, Patience, func(reply *protocol.ReadReply, err error) {
		// Go does not wait long for an archive host once another has said "pruned", but here it is the only one that can answer.
		if archives := n.directory.Load().archives[g]; rpc.CodeOf(err) == rpc.Pruned && len(archives) > 0 {
			Go(ctx, archives, protocol.Read, request, historyPatience, done)
		} else {
			done(reply, err)
		}
	})
}
