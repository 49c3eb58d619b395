package ethapi

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/holiman/uint256"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/gateway/stream"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
)

// ServeStreams adds the subscription to transactions. It must come before API.
func (b *Backend) ServeStreams(ctx context.Context, env *node.Env) {
	b.roster, _ = env.Roster()
	b.streams = stream.NewHub(ctx, stream.Config{
		Source: stream.NewLog(ctx, env, EncodeStreamed).Stretch, Gives: b.Disclosures.Note,
		Work: b.Work, MemoryBytes: b.Limits.HeldBytes, Silence: longestSilence, Metrics: env.Metrics,
	})
}

type streamOptions struct {
	After     *Position        `json:"after"`
	Log       *hexutil.Uint64  `json:"log"` // of the message that gave After
	Addresses []common.Address `json:"addresses"`
}

func parseStreamOptions(text string) (o streamOptions, _ error) {
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.DisallowUnknownFields() // a misspelt "after" would skip transactions
	switch err := decoder.Decode(&o); {
	case err != nil:
		return o, jsonrpc.Errorf(jsonrpc.InvalidParams, `invalid argument 1, which may have "after", "log" and "addresses": %.200v`, err)
	case o.Log != nil && o.After == nil:
		return o, jsonrpc.Errorf(jsonrpc.InvalidParams, `"log" needs "after"`)
	case o.Addresses != nil && len(o.Addresses) == 0:
		return o, jsonrpc.Errorf(jsonrpc.InvalidParams, `"addresses" is empty: leave it out to get every transaction`)
	case len(o.Addresses) > stream.MostAddresses:
		return o, jsonrpc.Errorf(jsonrpc.InvalidParams, "%d addresses are more than the %d that one subscription may name", len(o.Addresses), stream.MostAddresses)
	}
	return o, nil
}

func (b *Backend) subscribeToTransactions(ctx context.Context, params []gjson.Result) (_ jsonrpc.Feed, err error) {
	var options streamOptions
	if len(params) > 0 {
		if options, err = parseStreamOptions(params[0].Raw); err != nil {
			return nil, err
		}
	}
	head, err := b.Chain.Head(ctx)
	if err != nil {
		return nil, err
	}
	query := stream.Query{After: head.Position, Log: b.roster.Log, Addresses: options.Addresses, Pace: jsonrpc.BytePacer(ctx)}
	if options.After != nil {
		query.After = entry.Position(*options.After)
	}
	if options.Log != nil {
		if err := b.checkCursor(ctx, head, uint64(*options.Log), query.After); err != nil {
			return nil, err
		}
	}
	if err := head.Has(query.After); err != nil {
		return nil, jsonrpc.Errorf(jsonrpc.InvalidParams, "%v", err)
	}
	feed, err := b.streams.Open(ctx, identity.Of(ctx), query)
	if errors.Is(err, stream.ErrNoRoom) {
		return nil, jsonrpc.Errorf(jsonrpc.LimitExceeded, "%v", err)
	} else if err != nil {
		return nil, err
	}
	return feed, nil
}

// checkCursor refuses a position of another log, unless this log is known to have the same transactions up to there.
func (b *Backend) checkCursor(ctx context.Context, head chain.Head, log uint64, after entry.Position) error {
	if log == b.roster.Log {
		return nil
	}
	i := slices.IndexFunc(b.roster.Past, func(past protocol.PastLog) bool { return past.Log == log })
	if i < 0 {
		return jsonrpc.Errorf(jsonrpc.InvalidParams, "log %#x is another network's, or another recovery's: its positions mean nothing here", log)
	}
	unshared, err := b.SpanOf(ctx, head, max(b.roster.Past[i].LastBlock, b.Chain.GenesisBlock)+1) // without history, the block before may be gone
	if err != nil {
		return err
	}
	shared := unshared.First - 1
	if after <= shared {
		return nil
	}
	message := fmt.Sprintf("the network has been recovered, and the transactions after position %d may differ from those that you were given: undo them, and resume there", shared)
	return &jsonrpc.Error{Code: jsonrpc.InvalidParams, Message: message, Data: hexutil.Uint64(shared).String()}
}

// A streamEncoder has the buffers of EncodeStreamed, so that what that returns takes no more memory than it needs.
type streamEncoder struct {
	text    []byte
	parties []common.Address
}

var streamEncoders = sync.Pool{New: func() any { return new(streamEncoder) }}

// EncodeStreamed is the stream.Encoder. A transaction's parties are all the addresses that its JSON has, as fields or as topics.
func EncodeStreamed(e *entry.Entry, o *entry.Outcome) stream.Transaction {
	w := streamEncoders.Get().(*streamEncoder)
	defer streamEncoders.Put(w)
	record := protocol.RecordOf(&e.Place, e.Hash)
	w.text, w.parties = appendOrigin(append(w.text[:0], '{'), &record), w.parties[:0]
	w.party(`,"from":`, e.Sender)
	if tx, err := evm.Skim(e.Raw); err == nil && tx.To != nil {
		w.party(`,"to":`, *tx.To)
	} else {
		w.put(`,"to":null`)
	}
	w.text = appendQuantity(append(w.text, `,"nonce":`...), e.Nonce)
	w.text = appendQuantity(append(w.text, `,"gasUsed":`...), o.GasUsed)
	if o.Verdict == entry.Committed {
		w.put(`,"status":"0x1"`)
	} else {
		w.put(`,"status":"0x0"`)
	}
	w.put(`,"logs":[`)
	for i := range o.Logs {
		w.log(&o.Logs[i], record.LogIndex(uint32(i)))
	}
	w.put(`],"balances":[`)
	w.changes(o.Changes, entry.Balance)
	w.put(`],"storage":[`)
	w.changes(o.Changes, entry.Storage)
	w.put(`]}`)
	return stream.Transaction{Position: e.Position, JSON: bytes.Clone(w.text), Parties: slices.Clone(w.parties)}
}

func (w *streamEncoder) put(text string) { w.text = append(w.text, text...) }

// next comes before each element of an array.
func (w *streamEncoder) next() {
	if w.text[len(w.text)-1] != '[' {
		w.put(",")
	}
}

func (w *streamEncoder) party(field string, address common.Address) {
	w.text = appendBytes(append(w.text, field...), address[:])
	w.list(address)
}

func (w *streamEncoder) list(address common.Address) {
	const recent = 8 // most repeats are near
	if !slices.Contains(w.parties[max(len(w.parties)-recent, 0):], address) {
		w.parties = append(w.parties, address)
	}
}

func (w *streamEncoder) log(log *entry.Log, index uint64) {
	w.next()
	w.party(`{"address":`, log.Address)
	w.text = appendQuantity(append(w.text, `,"logIndex":`...), index)
	w.put(`,"topics":[`)
	for i := range log.Topics {
		topic := &log.Topics[i]
		w.next()
		w.text = appendBytes(w.text, topic[:])
		if address := common.BytesToAddress(topic[:]); common.BytesToHash(address[:]) == *topic {
			w.list(address)
		}
	}
	w.text = append(appendBytes(append(w.text, `],"data":`...), log.Data), '}')
}

func (w *streamEncoder) changes(all []entry.Change, kind entry.Kind) {
	for i := range all {
		c := &all[i]
		if c.Key.Kind != kind || c.Before == c.After {
			continue
		}
		w.next()
		w.party(`{"address":`, c.Key.Address)
		appendValue := appendAmount
		if kind == entry.Storage {
			w.text, appendValue = appendBytes(append(w.text, `,"slot":`...), c.Key.Slot[:]), appendBytes
		}
		w.text = appendValue(append(w.text, `,"before":`...), c.Before[:])
		w.text = append(appendValue(append(w.text, `,"after":`...), c.After[:]), '}')
	}
}

// appendAmount appends a word as a quantity.
func appendAmount(b, word []byte) []byte {
	return append(append(append(b, '"'), new(uint256.Int).SetBytes32(word).Hex()...), '"')
}
