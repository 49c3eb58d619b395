package traces

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"

	"weft.dev/weft/internal/evm/calltrace"
	"weft.dev/weft/internal/gateway/ethapi"
	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
)

// mostListedTransactions is how many one reply may trace, unless it is one block's or is streamed.
const mostListedTransactions = 20_000

var (
	errEnough    = errors.New("the walk has gone far enough")
	errLongRange = jsonrpc.Errorf(jsonrpc.LimitExceeded, "a filter may look at the traces of %d transactions: ask for a shorter range", mostListedTransactions)
)

// A cursor names a transaction in both ways that a walk may need. A block's end is the index past its last transaction.
type cursor struct {
	block    uint64
	index    int
	position entry.Position
}

// A walk gives do some transactions in order, with their signed bytes, from a cursor on. It stops at do's first error, and returns that.
type walk func(ctx context.Context, from cursor, do func([]protocol.Summary) error) error

// A frameList is the JSON array of the wanted frames of a walk's transactions. It holds only where it is, and no transaction and no frame.
// So a copy goes on from the same place, and a stream can wait for its client at no cost.
type frameList struct {
	Replayer
	format  calltrace.Format
	walk    walk
	wants   func(*calltrace.Frame) bool // nil wants all
	skip    int                         // so many wanted frames are still to be left out
	left    int                         // and then so many at most are to be written
	isWhole bool                        // it is not streamed, so it is of no use once it is full

	at    cursor // the first transaction that is not finished
	frame int    // the number of its first frame that is not
	ethapi.ArrayWriter
}

func (b Replayer) newFrameList(format calltrace.Format, from cursor, transactions walk) frameList {
	return frameList{Replayer: b, format: format, walk: transactions, at: from, left: math.MaxInt}
}

// reply returns the whole list or, if that is too large for a reply, has it streamed.
func (l frameList) reply(ctx context.Context) (json.RawMessage, error) {
	jsonrpc.OrStream(ctx, new(l).appendPart)
	return l.whole(ctx)
}

func (l frameList) whole(ctx context.Context) (text json.RawMessage, _ error) {
	l.isWhole = true
	room, firstBlock, traced := min(limits.ListBytes, l.Limits.ReplyBytes), l.at.block, 0
	err := l.walk(ctx, l.at, func(transactions []protocol.Summary) (err error) {
		for part := range slices.Chunk(transactions, ethapi.MostPartTransactions) {
			if traced += len(part); traced > mostListedTransactions && part[len(part)-1].Place.Block != firstBlock {
				return errLongRange
			}
			var isFull bool
			switch text, isFull, err = l.appendTransactions(ctx, text, part, room); {
			case err != nil:
				return err
			case l.left == 0:
				return errEnough
			case isFull:
				return share.LimitError{Bytes: room}
			}
		}
		return nil
	})
	if err != nil && err != errEnough {
		return nil, err
	}
	return l.Close(text), nil
}

// appendPart is the list's jsonrpc.Stream.
func (l *frameList) appendPart(ctx context.Context, out []byte) (_ []byte, more bool, _ error) {
	err := l.walk(ctx, l.at, func(transactions []protocol.Summary) (err error) {
		most := ethapi.MostPartTransactions
		if l.frame > 0 { // this transaction may fill many more parts
			most = 1
		}
		if out, _, err = l.appendTransactions(ctx, out, transactions[:min(most, len(transactions))], l.PartBytes()); len(transactions) == 0 {
			return err
		}
		return cmp.Or(err, errEnough)
	})
	switch {
	case err != nil && err != errEnough:
		return nil, false, err
	case err == errEnough && l.left > 0:
		return out, true, nil
	}
	return l.Close(out), false, nil
}

// appendTransactions goes on until out has about room bytes, which makes it full, or the list has its count. The first transaction is the one at the cursor.
func (l *frameList) appendTransactions(ctx context.Context, out []byte, transactions []protocol.Summary, room int) (_ []byte, isFull bool, _ error) {
	replays, err := l.replaysOf(ctx, transactions, nil)
	if err == nil {
		err = l.AwaitDebt(ctx)
	}
	for i := 0; i < len(replays) && l.left > 0 && err == nil; {
		if len(out) >= room {
			return out, true, nil
		}
		isSkipping := l.skip > 0
		if out, err = l.appendRun(ctx, out, replays[i], room-len(out)); err == nil && l.frame == 0 {
			place := &transactions[i].Place
			l.at = cursor{place.Block, int(place.Index) + 1, place.Position + 1}
			i++
		} else if err == nil && !isSkipping {
			return out, true, nil
		}
	}
	return out, false, err
}

// appendRun runs a transaction once, and skips or writes its next frames. It leaves l.frame at zero if those were its last.
func (l *frameList) appendRun(ctx context.Context, out []byte, r *replay, room int) (_ []byte, err error) {
	selection := calltrace.Selection{Hides: l.format.Hides, Wants: l.wants, First: l.frame, JSONBytes: room, WithoutData: l.skip > 0}
	var frames []*calltrace.Frame
	if frames, l.frame, err = r.frames(ctx, selection); err != nil {
		return nil, err
	}
	if skipped := min(l.skip, len(frames)); l.skip > 0 {
		if l.skip -= skipped; skipped < len(frames) {
			l.frame = frames[skipped].Number
		}
		return out, nil
	}
	if l.isWhole && l.frame > 0 && len(frames) < l.left { // it does not fit, so to encode these would be wasted
		return out, nil
	}
	frames = frames[:min(l.left, len(frames))]
	bytes := 0
	for _, f := range frames {
		bytes += f.JSONBytes()
	}
	if err := share.Reserve(ctx, bytes); err != nil {
		return nil, err
	}
	out, l.left = slices.Grow(out, bytes), l.left-len(frames)
	for _, f := range frames {
		out = l.format.Append(l.Next(out), f, r.origin)
	}
	return out, nil
}

// frames runs a saved transaction, and returns what calltrace.Collector.Frames does.
func (r *replay) frames(ctx context.Context, selection calltrace.Selection) (_ []*calltrace.Frame, next int, _ error) {
	var collector *calltrace.Collector
	err := r.observe(ctx, func() (hooks *tracing.Hooks) {
		collector, hooks = calltrace.Collect(selection)
		return hooks
	})
	if err != nil {
		return nil, 0, err
	}
	frames, next := collector.Frames()
	return frames, next, nil
}

// ListFrames lists all of one transaction's. It returns errNoTransaction if there is no receipt.
func (b Replayer) ListFrames(ctx context.Context, format calltrace.Format, hash common.Hash) (json.RawMessage, error) {
	listOf := func(of *protocol.Summary) *frameList {
		return new(b.newFrameList(format, cursor{}, func(_ context.Context, from cursor, do func([]protocol.Summary) error) error {
			if from.index > 0 {
				return nil
			}
			return do([]protocol.Summary{*of})
		}))
	}
	jsonrpc.OrStream(ctx, b.streamSaved(hash, func(_ context.Context, of *protocol.Summary) (jsonrpc.Stream, error) {
		return listOf(of).appendPart, nil
	}))
	of, err := b.saved(ctx, hash)
	if err != nil {
		return nil, err
	}
	return ethapi.ReadState(ctx, b.Backend, blockOf(of), func() (json.RawMessage, error) { return listOf(of).whole(ctx) })
}

// FindFrames returns some frames of a transaction, without their data. Gas must bound those that are wanted to some thousands.
func (b Replayer) FindFrames(ctx context.Context, hash common.Hash, wants func(*calltrace.Frame) bool) ([]*calltrace.Frame, error) {
	_, r, err := b.replaySaved(ctx, hash, nil)
	if err != nil {
		return nil, err
	}
	frames, _, err := r.frames(ctx, calltrace.Selection{Wants: wants, JSONBytes: math.MaxInt, WithoutData: true})
	return frames, err
}
