package history

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

const (
	answerTimeout = 10 * time.Second
	// Questions that read many records take turns, which bounds their memory and leaves room for receipts.
	largeAtOnce = 4
	// Archive hosts that build their stores take turns apart from clients. Each turn uses all cores, for about replayTime.
	replaysAtOnce = 2
	replayTime    = 500 * time.Millisecond
	// A host waits no longer for its turn, so that the rest of answerTimeout is enough for its page.
	longestReplayWait = 3 * time.Second
)

var (
	errUnlisted = rpc.Errorf(rpc.NotReady, "this history node has not reached its store yet")
	errBusy     = rpc.Errorf(rpc.NotReady, "the history node is busy")
)

func (h *historian) serve() {
	large, receipts := semaphore.NewWeighted(largeAtOnce), newReceipts(h.env.Cluster.ChainID, h.library)
	handle(h, protocol.Sealed, func(context.Context, *protocol.None) (*protocol.SealedReply, error) {
		return h.claim(), nil
	})
	protocol.ReadThrough.Handle(h.env.Server, inTurn(semaphore.NewWeighted(largeAtOnce), h.readThrough))
	handle(h, protocol.Find, func(ctx context.Context, request *protocol.FindRequest) (*protocol.EntriesReply, error) {
		attempts, err := h.catalog.Linked().Attempts(ctx, request.Hash, request.Through)
		for _, e := range attempts {
			h.env.FollowRules(e.Rules)
		}
		return &protocol.EntriesReply{Entries: attempts}, err
	})
	handle(h, protocol.Locate, func(ctx context.Context, request *protocol.FindRequest) (*protocol.LocateReply, error) {
		number, err := h.catalog.Linked().Locate(ctx, request.Hash, request.Through)
		return &protocol.LocateReply{Found: number != 0, Block: number}, err
	})
	handle(h, protocol.Await, func(ctx context.Context, request *protocol.AwaitRequest) (*entry.Outcome, error) {
		r, err := h.record(ctx, request.Position)
		if err != nil {
			return nil, err
		}
		if request.Part == protocol.StatePart { // for a host, whose input the relays have pruned
			return h.statePart(ctx, r)
		}
		if err := cmp.Or(h.audit.awaitRecord(ctx, r), h.catalog.Undisputed(request.Position, request.Position)); err != nil {
			return nil, err
		}
		h.metrics.receipts.Inc()
		return receipts.of(ctx, r)
	})
	sealSoon := h.sealer()
	handle(h, protocol.Inputs, func(ctx context.Context, request *protocol.AwaitRequest) (*protocol.InputsReply, error) {
		if end := h.catalog.End(); request.Position > end.Last { // a stream waits, since a group is down
			sealSoon(end.LastBlock + 1)
		}
		r, err := h.record(ctx, request.Position)
		if err != nil {
			return nil, err
		}
		return &protocol.InputsReply{Entry: r.Entry, Inputs: r.Work().Inputs}, nil
	})
	genesis := h.env.Genesis()
	handle(h, protocol.Code, func(ctx context.Context, request *protocol.CodeRequest) (*protocol.CodeReply, error) {
		code, err := genesis.Code(request.Hash)
		if code == nil && err == nil {
			code, err = h.catalog.Code(ctx, request.Hash)
		}
		return &protocol.CodeReply{Code: code}, err
	})
	handle(h, protocol.Sender, func(ctx context.Context, request *protocol.SenderRequest) (*protocol.SenderReply, error) {
		began := time.Now()
		first, err := genesis.Sender(request.Address)
		if err != nil {
			return nil, err
		}
		sent, err := h.catalog.Linked().Nonce(ctx, request.Address, request.At, first.Nonce, func(end segment.Ref) (uint64, error) {
			return h.relayedNonce(ctx, request.Address, end)
		})
		return &protocol.SenderReply{Nonce: sent, Pending: sent, WorkMicros: time.Since(began).Microseconds()}, err
	})
	handle(h, protocol.CompareBatch, h.compareBatch)
	handle(h, protocol.Entries, h.entries)
	handle(h, protocol.Replay, inReplayTurn(h.replayGroup))
	handle(h, protocol.Block, func(ctx context.Context, request *protocol.BlockRequest) (*protocol.BlockReply, error) {
		if request.List {
			return inTurn(large, h.block)(ctx, request)
		}
		return h.block(ctx, request)
	})
	handle(h, protocol.Stretch, inTurn(large, h.stretch))
	handle(h, protocol.Logs, inTurn(large, h.events))
	handle(h, protocol.RunEntries, helper(h.env.Cluster.ChainID, h.library))
	protocol.SealThrough.Handle(h.env.Server, func(_ context.Context, request *protocol.BlockRequest) (*protocol.None, error) {
		h.wanted.Store(request.Number)
		return &protocol.None{}, nil
	})
	h.serveProofs(sealSoon)
	h.serveActivity(large, receipts, sealSoon)
	h.catalog.ServeCopies(h.env.Server)
	h.env.OnHealth(func(health *protocol.HealthReply) {
		claim := h.claim() // not the store's end: the removal of another node goes by this
		health.Position, health.Block = claim.Position, claim.Block
	})
}

type handler[Request, Reply any] = func(context.Context, *Request) (*Reply, error)

func handle[Request, Reply any](h *historian, method *rpc.Method[Request, Reply], answer handler[Request, Reply]) {
	method.Handle(h.env.Server, func(ctx context.Context, request *Request) (*Reply, error) {
		if err := h.twoSides.Load(); err != nil {
			return nil, rpc.Errorf(rpc.NotReady, "%v", *err)
		}
		if !h.listed.Load() {
			return nil, errUnlisted
		}
		ctx, cancel := context.WithTimeout(ctx, answerTimeout)
		defer cancel()
		reply, err := answer(ctx, request)
		return reply, h.unlessCopying(err)
	})
}

func inTurn[Request, Reply any](turns *semaphore.Weighted, answer handler[Request, Reply]) handler[Request, Reply] {
	return func(ctx context.Context, request *Request) (*Reply, error) {
		if err := turns.Acquire(ctx, 1); err != nil {
			return nil, errBusy
		}
		defer turns.Release(1)
		return answer(ctx, request)
	}
}

// inReplayTurn is inTurn for hosts, of which hundreds may ask at once. No page is begun when its host is about to give it up.
func inReplayTurn(answer handler[protocol.ReplayRequest, protocol.OutcomesReply]) handler[protocol.ReplayRequest, protocol.OutcomesReply] {
	turns := semaphore.NewWeighted(replaysAtOnce)
	return func(ctx context.Context, request *protocol.ReplayRequest) (*protocol.OutcomesReply, error) {
		waiting, cancel := context.WithTimeout(ctx, longestReplayWait)
		defer cancel()
		if err := turns.Acquire(waiting, 1); err != nil {
			return nil, errBusy
		}
		defer turns.Release(1)
		return answer(ctx, request)
	}
}

func (h *historian) record(ctx context.Context, p entry.Position) (*segment.Record, error) {
	r, err := h.catalog.Linked().Record(ctx, p)
	if err == nil {
		h.env.FollowRules(r.Entry.Rules)
	}
	return r, err
}

// relayedNonce asks the relays for an account's nonce at the end of a segment.
func (h *historian) relayedNonce(ctx context.Context, account common.Address, end segment.Ref) (uint64, error) {
	last, err := h.catalog.EndOf(ctx, end)
	if err != nil {
		return 0, err
	}
	reply, err := peers.Ask(ctx, h.env.Network.Relays(), protocol.Sender, &protocol.SenderRequest{Seq: last.Seq, Address: account, At: end.Last}, peers.Patience)
	if err == nil && len(reply.Unsettled) > 0 {
		err = errors.New("one lacks a settlement that history has")
	}
	if err != nil {
		return 0, rpc.Errorf(rpc.NotReady, "asking the relays for a nonce: %v", err)
	}
	return reply.Nonce, nil
}

func (h *historian) events(ctx context.Context, request *protocol.LogsRequest) (*protocol.LogsReply, error) {
	page, err := h.catalog.Linked().Events(ctx, request)
	if err != nil {
		return nil, err
	}
	last := request.Last
	if page.Next != 0 {
		last = page.Next - 1
	}
	return page, cmp.Or(h.audit.await(ctx, stretch{max(request.First, 1), last}), h.catalog.Undisputed(request.First, last))
}

// stretch states each entry's inputs in its settlement, also those that the log's own left out.
func (h *historian) stretch(ctx context.Context, request *protocol.StretchRequest) (*protocol.StretchReply, error) {
	cutter := request.Cutter()
	first := cutter.Next()
	var unaudited error
	err := h.catalog.Linked().EachIn(ctx, first, max(first, min(request.Furthest(), h.catalog.End().Last)), func(r *segment.Record) bool {
		if unaudited = h.audit.awaitRecord(ctx, r); unaudited != nil {
			return false
		}
		h.env.FollowRules(r.Entry.Rules)
		note := settlementOf(r)
		note.Position = r.Entry.Position
		for i, input := range r.Work().Inputs {
			if r.Entry.Claims[i].Writer != 0 {
				note.Inputs = entry.AppendValue(note.Inputs, i, &input)
			}
		}
		cutter.Add(r.Entry.PackAlone(), 0, note)
		return !cutter.IsFull()
	})
	reply := cutter.Reply()
	if reply.Last < first { // otherwise the next request meets the failure
		return nil, cmp.Or(err, unaudited)
	}
	reply.IsFull = true // the relays have the rest
	return reply, h.catalog.Undisputed(first, reply.Last)
}

// statePart runs an entry again, since a record does not keep what it wrote.
func (h *historian) statePart(ctx context.Context, r *segment.Record) (*entry.Outcome, error) {
	outcome, err := NewRunner(h.env.Cluster.ChainID, h.library).Run(ctx, r.Work())
	if err != nil {
		return nil, err
	}
	outcomes := []*entry.Outcome{outcome}
	if err := h.agreeOn(ctx, []*segment.Record{r}, outcomes); err != nil {
		return nil, err
	}
	return protocol.StatePart.Of(outcomes[0]), nil
}

func (h *historian) entries(ctx context.Context, request *protocol.EntriesRequest) (*protocol.EntriesReply, error) {
	reply, size := &protocol.EntriesReply{}, 0
	for _, p := range request.Positions {
		r, err := h.record(ctx, p)
		if err != nil {
			return nil, err
		}
		if size += r.Entry.Msgsize(); size > limits.ListBytes {
			return nil, rpc.Errorf(rpc.Invalid, "%d entries are too many for one reply", len(request.Positions))
		}
		reply.Entries = append(reply.Entries, r.Entry)
	}
	return reply, nil
}

func (h *historian) replayGroup(ctx context.Context, request *protocol.ReplayRequest) (*protocol.OutcomesReply, error) {
	// The reply's proof will replace the host's, so nobody can compare that later.
	shown := peers.CallerProof(ctx)
	if reply, err := h.compareBatch(ctx, &shown); err == nil && reply.OtherSide { // the host may not need an object that can't be read
		return nil, rpc.Errorf(rpc.Invalid, "%v: this host has seen another batch %d than history has. Wipe the host", entry.ErrFork, shown.Seq)
	}
	reply := &protocol.OutcomesReply{Through: request.After, Stored: h.catalog.End().Last}
	if request.After >= reply.Stored {
		return reply, nil
	}
	records, through, err := h.catalog.Linked().Share(ctx, request.Group, request.After)
	if err != nil {
		return nil, err
	}
	if h.env.Network.Reached().Position < through {
		_ = h.prove(ctx, h.catalog.End().LastBlock) // damage there must not keep a host from these results
	}
	reply.Through, reply.Reached = through, h.env.Network.Reached()
	for _, r := range records {
		h.env.FollowRules(r.Entry.Rules)
	}
	outcomes := make([]*entry.Outcome, len(records))
	reply.Results, err = resultPage(len(records), runtime.GOMAXPROCS(0), func() func(int) (protocol.Result, error) {
		runner := NewRunner(h.env.Cluster.ChainID, h.library)
		return func(i int) (protocol.Result, error) {
			outcome, err := runner.Run(ctx, records[i].Work())
			if err != nil {
				return protocol.Result{}, err
			}
			outcomes[i] = outcome
			return protocol.ResultOf(records[i].Entry, outcome, request.Group), nil
		}
	})
	if err != nil {
		return nil, err
	}
	n := len(reply.Results)
	own := slices.Clone(outcomes[:n])
	if err := h.agreeOn(ctx, records[:n], outcomes); err != nil {
		return nil, err
	}
	for i := range own {
		if outcomes[i] != own[i] {
			reply.Results[i] = protocol.ResultOf(records[i].Entry, outcomes[i], request.Group)
		}
	}
	if n < len(records) {
		reply.Through = records[n-1].Entry.Position
	}
	return reply, nil
}

// resultPage computes the first of count results, at least one, until they fill a page or replayTime has passed.
// Records have all their inputs, so they run side by side: on one core a host might never catch up with a group that uses several.
func resultPage(count, cores int, newWorker func() func(int) (protocol.Result, error)) ([]protocol.Result, error) {
	results, began := make([]protocol.Result, count), time.Now()
	var taken, bytes atomic.Int64 // each that is taken gets finished, so the page has no hole
	var workers errgroup.Group
	for range min(cores, count) {
		workers.Go(func() (err error) {
			for run := newWorker(); err == nil; {
				i := int(taken.Add(1)) - 1
				if i >= count {
					break
				}
				if results[i], err = run(i); err == nil && (bytes.Add(int64(results[i].Msgsize())) > limits.PageBytes || time.Since(began) > replayTime) {
					break
				}
			}
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return nil, err
	}
	results, size := results[:min(int(taken.Load()), count)], 0
	for i := range results { // each worker may have gone over by one
		if size += results[i].Msgsize(); size > limits.PageBytes {
			return results[:i+1], nil
		}
	}
	return results, nil
}

func (h *historian) block(ctx context.Context, request *protocol.BlockRequest) (*protocol.BlockReply, error) {
	number := request.Number
	if request.At != 0 {
		b, err := h.catalog.Linked().HeaderAt(ctx, request.At)
		if err != nil {
			return nil, err
		}
		number = b.Number
	}
	if number == 0 {
		return &protocol.BlockReply{First: 1}, nil
	}
	find := h.catalog.Linked().Header
	if request.List {
		find = h.catalog.Linked().Block
	}
	b, err := find(ctx, number)
	if err != nil {
		return nil, err
	}
	reply := &protocol.BlockReply{Number: b.Number, Time: b.Time, Ancestry: b.Ancestry, First: b.First, Last: b.Last}
	if request.Through != 0 {
		return reply.Extend(request.Through, func(n uint64) (*protocol.BlockReply, error) { return h.block(ctx, &protocol.BlockRequest{Number: n}) }), nil
	}
	if !request.List {
		return reply, nil
	}
	size := 0
	var unaudited error
	err = h.catalog.Linked().EachIn(ctx, b.First, b.Last, func(r *segment.Record) bool {
		h.env.FollowRules(r.Entry.Rules)
		s := protocol.Summarize(r.Entry, request.Raw)
		s.Verdict, s.GasUsed = r.Verdict, r.GasUsed
		reply.Entries, size = append(reply.Entries, s), size+len(s.Raw)
		unaudited = h.audit.awaitRecord(ctx, r)
		return size <= limits.ListBytes && unaudited == nil
	})
	if err := cmp.Or(unaudited, h.catalog.Undisputed(b.First, b.Last)); err != nil {
		return nil, err
	}
	if size > limits.ListBytes {
		return nil, rpc.Errorf(rpc.Invalid, "block %d has over %d MiB of transactions: ask for each by its hash", number, limits.ListBytes>>20)
	}
	return reply, err
}
