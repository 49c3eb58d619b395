package ethapi

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"

	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/protocol"
)

// Nothing bounds what a block holds, and a block is the least that indexers ask for. So its transactions,
// receipts, logs and traces are streamed if they fit in no reply. A block never changes, so neither do its parts.
var streamed = []string{
	"eth_getBlockByNumber", "eth_getBlockByHash", "eth_getBlockReceipts", "eth_getLogs",
	"debug_traceBlockByNumber", "debug_traceBlockByHash", "debug_traceTransaction",
	"trace_block", "trace_transaction", "trace_filter", "ots_traceTransaction",
}

// MostPartTransactions keeps a part's signed bytes to half of the default reply.
const MostPartTransactions = 256

// PartBytes is about how much JSON a part should have.
func (b *Backend) PartBytes() int { return b.Limits.ReplyBytes / 8 }

func isTooLarge(err error) bool {
	limit, _ := errors.AsType[share.LimitError](err)
	return limit.Bytes > 0
}

// A ArrayWriter writes the brackets and commas of a JSON array that spans parts.
type ArrayWriter struct{ isOpen bool }

// Next comes before each element.
func (l *ArrayWriter) Next(b []byte) []byte {
	if l.isOpen {
		return append(b, ',')
	}
	l.isOpen = true
	return append(b, '[')
}

func (l *ArrayWriter) Close(b []byte) []byte {
	if !l.isOpen {
		b = append(b, '[')
	}
	return append(b, ']')
}

// An Element is the JSON for one transaction: text, and then whatever rest makes, unless that is nil.
type Element struct {
	Text []byte
	Rest jsonrpc.Stream
}

// StreamBlock streams an array with an element for each of a block's transactions. encode gets a few at a time, with their signed bytes.
// A stream keeps only the block's number, since it may wait long for its client.
func (b *Backend) StreamBlock(head chain.Head, number uint64, encode func(context.Context, []protocol.Summary) ([]Element, error)) jsonrpc.Stream {
	var all ArrayWriter
	var rest jsonrpc.Stream // of the last element
	done, count := 0, 1
	return func(ctx context.Context, out []byte) (_ []byte, more bool, err error) {
		if err := b.AwaitDebt(ctx); err != nil {
			return nil, false, err
		}
		if rest != nil {
			if out, more, err = rest(ctx, out); !more {
				rest = nil
			}
			return out, true, err
		}
		block, err := b.Chain.Block(ctx, head, number)
		if err != nil || done == len(block.Transactions) {
			return all.Close(out), false, err
		}
		part, err := b.Chain.WithRaw(ctx, block.Transactions[done:min(done+count, len(block.Transactions))])
		if err != nil {
			return nil, false, err
		}
		elements, err := encode(ctx, part)
		if isTooLarge(err) && len(part) > 1 {
			count = len(part) / 2
			return out, true, nil
		} else if err != nil {
			return nil, false, err
		}
		for i := 0; i < len(elements) && rest == nil && len(out) < b.PartBytes(); i++ {
			out, rest = append(all.Next(out), elements[i].Text...), elements[i].Rest
			done, count = done+1, i+1
		}
		if 2*len(out) < b.PartBytes() {
			count = min(2*count, MostPartTransactions)
		}
		return out, true, nil
	}
}

func (b *Backend) encodeReceipts(ctx context.Context, part []protocol.Summary) (elements []Element, _ error) {
	share.Optional(ctx).Store(int64(b.Limits.ReplyBytes)) // there is no room for long reasons
	receipts, err := b.ReceiptsOf(ctx, part)
	for _, r := range receipts {
		elements = append(elements, Element{Text: r.AppendJSON(nil)})
	}
	return elements, err
}

func encodeTransactions(ctx context.Context, part []protocol.Summary) ([]Element, error) {
	elements := make([]Element, len(part))
	for i := range part {
		if err := share.Reserve(ctx, 2*len(part[i].Raw)); err != nil {
			return nil, err
		}
		tx, err := NewTransaction(part[i].Raw, part[i].Sender, &part[i].Place)
		if err != nil {
			return nil, err
		}
		elements[i].Text, _ = json.Marshal(tx) // all its fields encode
	}
	return elements, nil
}

// streamFullBlock streams a block with its transactions.
func (b *Backend) streamFullBlock(head chain.Head, found *chain.Block) jsonrpc.Stream {
	empty, _ := json.Marshal(NewBlock(found, nil))
	before, after, _ := bytes.Cut(empty, []byte("null")) // no other field can be null
	return Enclose(before, b.StreamBlock(head, found.Number, encodeTransactions), after)
}

// Enclose puts some text around a stream.
func Enclose(before []byte, inner jsonrpc.Stream, after []byte) jsonrpc.Stream {
	return func(ctx context.Context, out []byte) ([]byte, bool, error) {
		out, more, err := inner(ctx, append(out, before...))
		if before = nil; !more {
			out = append(out, after...)
		}
		return out, more, err
	}
}

// streamLogs streams some opening logs, and then the matching logs of one block.
func (b *Backend) streamLogs(openings []protocol.Event, filter protocol.Filter, block *chain.Span) jsonrpc.Stream {
	var all ArrayWriter
	after := block.First - 1
	return func(ctx context.Context, out []byte) (_ []byte, more bool, err error) {
		page := openings
		if len(page) == 0 {
			if err := b.AwaitDebt(ctx); err != nil {
				return nil, false, err
			}
			page, after, err = b.Chain.EventsAfter(ctx, filter, after, block.Last, b.PartBytes())
		}
		for i := range page {
			out = appendEvent(all.Next(out), &page[i])
		}
		if openings, more = nil, after < block.Last; !more {
			out = all.Close(out)
		}
		return out, more, err
	}
}
