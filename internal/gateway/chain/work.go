package chain

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

// This file charges clients for the work that their reads give to other nodes. See share.Work.

const (
	// RequestCost is about what one request to another node takes, at both ends together.
	RequestCost = 100 * time.Microsecond
	// valueCost is the same for one address or topic of a filter that travels with a request.
	valueCost = 200 * time.Nanosecond
	// entryCost and byteCost are the same for listing one entry of a block, and for one signed byte or byte of an outcome.
	entryCost = 10 * time.Microsecond
	byteCost  = 2 * time.Nanosecond
	// claimCost is the same for one claim of an entry that is looked up. An entry may have thousands.
	claimCost = 500 * time.Nanosecond
	// oldLookupCost is the least that a lookup in history is charged, since it may have to read and unpack a part of a segment.
	oldLookupCost = time.Millisecond
	// lookupsAtOnce allows a client thousands of receipts a second.
	lookupsAtOnce = 64
	// receiptsAtOnce is far fewer, since each of those outcomes may have megabytes.
	receiptsAtOnce = 8
	// An entry that can use no more than smallOutcomeGas can emit no more than 64 KiB. Its outcome counts as an ordinary call.
	smallOutcomeGas = 512 << 10
	// groupsPerCore lets a client have more of the hosts' time in a large network, where one read may ask hundreds of groups.
	groupsPerCore = 32
)

// These name the sources of work, besides groups. Only recent blocks may have to wait for their end.
type (
	oldEvents struct{}
	blocks    struct{ old bool }
	// Once a relay has called something pruned, the question may wait for history, or for another relay that is down. So each of those has turns of its own.
	logSource struct {
		kind                any
		isPruned, isHistory bool
	}
)

// FilterCost returns what it takes to send a filter to another node.
func FilterCost(filter *protocol.Filter) time.Duration {
	return RequestCost + time.Duration(filter.Values())*valueCost
}

// HostsCost returns what a client is charged for so much of the hosts' time.
func (c *Chain) HostsCost(took time.Duration) time.Duration {
	return took / time.Duration(max(len(c.network.Groups())/groupsPerCore, 1))
}

// searchCost returns the cost of a search for events. If no page came, the node may have searched all the same.
func searchCost(request *protocol.LogsRequest, page *protocol.LogsReply) time.Duration {
	if page == nil {
		return FilterCost(&request.Filter) + limits.SearchTime
	}
	return FilterCost(&request.Filter) + time.Duration(page.WorkMicros)*time.Microsecond
}

// searchGroup asks a group's hosts for a page of events, at the client's turn. It calls sent then, and done once, which must not block.
func (c *Chain) searchGroup(ctx context.Context, g entry.Group, request *protocol.LogsRequest, sent func(), done func(*protocol.LogsReply, error)) {
	end, err := c.work.Begin(ctx, identity.Of(ctx), g)
	if err != nil {
		done(nil, err)
		return
	}
	sent()
	peers.Go(ctx, c.network.Hosts(g), protocol.Logs, request, slowPatience, func(page *protocol.LogsReply, err error) {
		end(c.HostsCost(searchCost(request, page)))
		done(page, err)
	})
}

// searchHistory asks history for a page of events, at the client's turn.
func (c *Chain) searchHistory(ctx context.Context, request *protocol.LogsRequest) (*protocol.LogsReply, error) {
	end, err := c.work.Begin(ctx, identity.Of(ctx), oldEvents{})
	if err != nil {
		return nil, err
	}
	// The search goes on if the client leaves, so its turn must too.
	page, err := peers.AskHistory(context.WithoutCancel(ctx), c.network, protocol.Logs, request)
	end(searchCost(request, page))
	return page, err
}

// loadInTurn loads a block for one client, at its turn.
func (c *Chain) loadInTurn(ctx context.Context, head Head, request *protocol.BlockRequest, mostRawBytes int) (*Block, error) {
	if request.Number <= c.GenesisBlock { // nobody is asked for the blocks before the log
		return c.load(ctx, request)
	}
	reply, err := c.describeInTurn(ctx, c.work, blocks{isOld(head, request.Number)}, request)
	if err != nil {
		return nil, err
	}
	if rawBytesOf(reply) > mostRawBytes {
		return nil, ErrLargeBlock
	}
	return c.complete(ctx, request.Seq, reply)
}

// countSent asks for a sender's nonce, at the client's turn. That counts as a lookup, so that its sends don't wait for its searches.
func (c *Chain) countSent(ctx context.Context, request *protocol.SenderRequest) (*protocol.SenderReply, error) {
	reply, _, err := askLogInTurn(ctx, c, c.lookups, protocol.Sender, protocol.Sender, request, peers.Patience, func(reply *protocol.SenderReply) time.Duration {
		return time.Duration(reply.WorkMicros) * time.Microsecond
	})
	return reply, err
}

// blockAt asks for the block that holds a position, at the client's turn.
func (c *Chain) blockAt(ctx context.Context, request *protocol.BlockRequest) (*protocol.BlockReply, error) {
	return c.describeInTurn(ctx, c.lookups, protocol.Block, request)
}

func (c *Chain) describeInTurn(ctx context.Context, ofRelays *share.Work, kind any, request *protocol.BlockRequest) (*protocol.BlockReply, error) {
	reply, old, err := askLogInTurn(ctx, c, ofRelays, kind, protocol.Block, request, slowPatience, func(reply *protocol.BlockReply) time.Duration {
		return RequestCost + time.Duration(len(reply.Entries))*entryCost + time.Duration(rawBytesOf(reply))*byteCost
	})
	if old && err == nil {
		c.network.NoteInHistory(reply.Number, reply.Last)
	}
	return reply, err
}

// askLogInTurn is peers.AskLog for a client. A relay's reply is charged to the account that is given, and history's as a search.
// Neither is charged by the gateway's clock, which would also count the wait for a node that is paused.
func askLogInTurn[Request, Reply any](ctx context.Context, c *Chain, ofRelays *share.Work, kind any, method *rpc.Method[Request, Reply], request *Request,
	patience time.Duration, costOf func(*Reply) time.Duration) (reply *Reply, old bool, err error) {
	var hasAsked atomic.Bool
	return peers.AskLogVia(ctx, c.network, method, request, patience, func(ctx context.Context, old bool, ask func(context.Context) (*Reply, error)) (*Reply, error) {
		work, leastCost := ofRelays, time.Duration(0)
		if old {
			work, leastCost = c.work, oldLookupCost
		}
		return inTurn(ctx, work, logSource{kind, hasAsked.Swap(true), old}, func(ctx context.Context) (*Reply, time.Duration, error) {
			reply, err := ask(ctx)
			if err != nil { // history may be down, and then has done no work
				return nil, RequestCost, err
			}
			return reply, max(costOf(reply), leastCost), nil
		})
	})
}

// askHistoryInTurn is peers.AskHistory for a client, who is charged as for a search.
func askHistoryInTurn[Request, Reply any](ctx context.Context, c *Chain, method *rpc.Method[Request, Reply], request *Request, costOf func(*Reply) time.Duration) (*Reply, error) {
	return inTurn(ctx, c.work, method, func(ctx context.Context) (*Reply, time.Duration, error) {
		reply, err := peers.AskHistory(ctx, c.network, method, request)
		if err != nil {
			return nil, oldLookupCost, err
		}
		return reply, oldLookupCost + costOf(reply), nil
	})
}

// Contention asks a relay about an account's last second, at the client's turn.
func (c *Chain) Contention(ctx context.Context, address common.Address) (*protocol.ContentionReply, error) {
	const leastCost = time.Millisecond
	return inTurn(ctx, c.work, protocol.Contention, func(ctx context.Context) (*protocol.ContentionReply, time.Duration, error) {
		reply, err := peers.Ask(ctx, c.network.Relays(), protocol.Contention, &protocol.ContentionRequest{Address: address}, peers.Patience)
		if err != nil {
			return nil, leastCost, err
		}
		return reply, leastCost + time.Duration(reply.WorkMicros)*time.Microsecond, nil
	})
}

// inTurn asks a source at the client's turn, and charges what ask says. As with a search, the work goes on if the client leaves.
func inTurn[Reply any](ctx context.Context, work *share.Work, source any, ask func(context.Context) (*Reply, time.Duration, error)) (*Reply, error) {
	end, err := work.Begin(ctx, identity.Of(ctx), source)
	if err != nil {
		return nil, err
	}
	return rpc.Wait(ctx, func(done func(*Reply, error)) {
		go func() {
			asking, cancel := context.WithTimeout(context.WithoutCancel(ctx), loadTimeout)
			defer cancel()
			reply, cost, err := ask(asking)
			end(cost)
			done(reply, err)
		}()
	})
}

// Outcome returns an entry's. One that may be large is fetched at the client's turn.
func (c *Chain) Outcome(ctx context.Context, e *entry.Entry) (*entry.Outcome, error) {
	return c.outcomeAt(ctx, c.work, e)
}

// outcomeAt is Outcome, at the client's turn in one of its accounts.
func (c *Chain) outcomeAt(ctx context.Context, work *share.Work, e *entry.Entry) (*entry.Outcome, error) {
	if mostGas(e) <= smallOutcomeGas {
		return c.network.Outcome(ctx, &e.Place)
	}
	end, err := work.Begin(ctx, identity.Of(ctx), e.Groups[0])
	if err != nil {
		return nil, err
	}
	return rpc.Wait(ctx, func(done func(*entry.Outcome, error)) {
		c.network.GoOutcome(ctx, &e.Place, func(outcome *entry.Outcome, err error) {
			bytes := 2 * limits.LogBytes // a host may have sent it all the same
			if err == nil {
				bytes = ReceiptBytes(outcome.Output, outcome.Logs)
			}
			end(RequestCost + time.Duration(bytes)*byteCost)
			done(outcome, err)
		})
	})
}

// mostGas returns the most that an entry can have used.
func mostGas(e *entry.Entry) uint64 {
	if e.GasClaim != 0 {
		return e.GasClaim
	}
	if tx, err := evm.Decode(e.Raw, e.Sender); err == nil {
		return tx.Gas
	}
	return limits.TxGas
}

// LookUp asks a source for entries at the client's turn, and charges it for their size.
func LookUp(ctx context.Context, work *share.Work, source any, ask peers.Lookup) (*protocol.EntriesReply, error) {
	return inTurn(ctx, work, source, func(ctx context.Context) (*protocol.EntriesReply, time.Duration, error) {
		found, err := ask(ctx)
		var cost time.Duration
		for i := 0; err == nil && i < len(found.Entries); i++ {
			cost += time.Duration(len(found.Entries[i].Claims))*claimCost + time.Duration(len(found.Entries[i].Raw))*byteCost
		}
		return found, cost, err
	})
}
