package ethapi

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// sendWait holds a plain send until its receipt exists, so that the client's
	// first poll finds it. viem gives up on a request after 10 s.
	sendWait = 8 * time.Second
	// syncWait outlasts a group's pause and the backlog after it.
	syncWait    = time.Minute
	maxSyncWait = 5 * time.Minute

	// A receipt beyond largeReceiptBytes counts as one call for each callBytes. A duplicate uses
	// no gas, so nothing else keeps a client from having megabytes fetched for it again and again.
	largeReceiptBytes = 128 << 10
	callBytes         = 32 << 10
)

// The error codes of a send. The first three are those of EIP-7966.
const (
	codeUnknown  = jsonrpc.Unknown
	codeRefused  = 5
	codeNonceGap = 6
	// These two are no refusals: a client that signed again might pay twice.
	codeAlreadyKnown = 7 // it has run: fetch the receipt
	codeForgotten    = 8 // see txpool.ErrForgotten
)

// codeRejected is what Arbitrum answers if a condition is not met.
const codeRejected = -32003

// Each refusal ends with one of these, which says whether the same bytes can ever run.
const (
	final            = " (final)"
	finalForDeadline = " (final for this deadline)"
	notFinal         = " (not final)"
)

func wordsOf(refusal *protocol.Refusal) string {
	switch {
	case refusal.Used:
		return refusal.Message + final
	case refusal.Expired:
		return refusal.Message + finalForDeadline
	}
	return refusal.Message + notFinal
}

// sendRaw is eth_sendRawTransaction.
func (b *Backend) sendRaw(ctx context.Context, params []gjson.Result, done func(jsonrpc.Result, error)) {
	raw, err := rawTransaction(params, 1)
	if err != nil {
		done(nil, err)
		return
	}
	b.sendForHash(ctx, raw, entry.Deadline{}, done)
}

// sendRawConditional is eth_sendRawTransactionConditional.
func (b *Backend) sendRawConditional(ctx context.Context, params []gjson.Result, done func(jsonrpc.Result, error)) {
	raw, err := rawTransaction(params, 2)
	var runBy entry.Deadline
	if err == nil && len(params) < 2 {
		err = jsonrpc.Errorf(jsonrpc.InvalidParams, "missing value for required argument 1")
	} else if err == nil {
		runBy, err = deadlineIn(params, 1)
	}
	if err != nil {
		done(nil, err)
		return
	}
	b.sendForHash(ctx, raw, runBy, done)
}

// sendForHash is the rest of those two.
//
// It gives the hash only with a final outcome, so whatever is sent afterwards runs later. And it gives the hash only with proof that no
// gateway had given the receipt when the call began. A client that has had the receipt, and signs the same bytes again from a stale nonce, means a second payment.
// As a rule the proof is that the transaction got its position during the call. Only without that are the other gateways asked.
func (b *Backend) sendForHash(ctx context.Context, raw []byte, runBy entry.Deadline, done func(jsonrpc.Result, error)) {
	began, start := time.Now(), new(logEnd)
	b.askForLogEnd(start)
	b.pipeline.ReceiveLatched(countIfMissed(ctx), raw, sendWait, runBy, &start.latch, func(result txpool.Result, err error) {
		start.latch.Open() // the transaction may go on without its call
		switch refusal, refused := errors.AsType[*protocol.Refusal](err); {
		case isInvalid(err):
			done(nil, fmt.Errorf("%w"+final, err))
		case refused && refusal.Retry:
			done(nil, jsonrpc.Errorf(jsonrpc.LimitExceeded, "%s", wordsOf(refusal)))
		case refused && refusal.Expired:
			done(nil, jsonrpc.Errorf(codeRejected, "%s", wordsOf(refusal)))
		case refused:
			done(nil, errors.New(wordsOf(refusal)))
		case errors.Is(err, txpool.ErrForgotten):
			done(nil, forgotten(result))
		case err != nil:
			done(nil, unknownAfter(sendWait, result, err))
		default:
			countIfLarge(ctx, result)
			if result.IsNew || start.precedes(result.Place.Position) {
				b.giveHash(result, true, done)
				return
			}
			b.Disclosures.Ask(result.Place.Position, began, func(isNew bool) { b.giveHash(result, isNew, done) })
		}
	})
}

// giveHash ends a plain send whose transaction has run. Either answer tells its client that, as the receipt would.
func (b *Backend) giveHash(result txpool.Result, isNew bool, done func(jsonrpc.Result, error)) {
	b.fresh.keep(b.receiptOf(result), time.Now())
	if isNew {
		done(func(reply []byte) []byte { return appendBytes(reply, result.Tx.Hash[:]) }, nil)
	} else { // in go-ethereum's very words, which clients match on
		done(nil, &jsonrpc.Error{Code: codeAlreadyKnown, Message: "already known", Data: result.Tx.Hash})
	}
}

func (b *Backend) receiptOf(result txpool.Result) Receipt {
	return b.NewReceipt(result.Tx, &result.Place, result.Outcome)
}

// A logEnd covers all that was saved when a send began. It is the proof for a send that another gateway, or an earlier request,
// takes into the log, or whose own attempt goes unanswered. So the send makes no attempt before the leader has told it, which might then cover that too.
type logEnd struct {
	head  atomic.Pointer[protocol.Head]
	latch txpool.Latch
}

// askAgainAfter follows a question about the log's end that has failed.
const askAgainAfter = 100 * time.Millisecond

func (b *Backend) askForLogEnd(end *logEnd) {
	b.pipeline.GoLatest(func(head *protocol.Head, err error) {
		if err == nil {
			end.head.Store(head)
			b.Disclosures.NoteEnd(head)
			end.latch.Open()
		} else if end.latch.IsShut() {
			time.AfterFunc(askAgainAfter, func() { b.askForLogEnd(end) })
		}
	})
}

func (e *logEnd) precedes(p entry.Position) bool {
	head := e.head.Load()
	return head != nil && head.Position < p
}

func forgotten(result txpool.Result) error {
	return &jsonrpc.Error{Code: codeForgotten, Message: fmt.Sprintf("transaction %v: %v", result.Tx.Hash, txpool.ErrForgotten), Data: result.Tx.Hash}
}

// sendRawSync is eth_sendRawTransactionSync.
func (b *Backend) sendRawSync(ctx context.Context, params []gjson.Result, done func(jsonrpc.Result, error)) {
	raw, err := rawTransaction(params, 3)
	var wait time.Duration
	var runBy entry.Deadline
	if err == nil {
		wait, err = patience(params[1:])
	}
	if err == nil && len(params) > 2 {
		runBy, err = deadlineIn(params, 2)
	}
	if err != nil {
		done(nil, err)
		return
	}
	b.pipeline.Receive(countIfMissed(ctx), raw, wait, runBy, func(result txpool.Result, err error) {
		switch refusal, refused := errors.AsType[*protocol.Refusal](err); {
		case isInvalid(err):
			done(nil, jsonrpc.Errorf(codeRefused, "%v"+final, err))
		case refused && refusal.Gap:
			done(nil, &jsonrpc.Error{Code: codeNonceGap, Message: wordsOf(refusal), Data: hexutil.Uint64(refusal.Next)})
		case refused:
			done(nil, &jsonrpc.Error{Code: codeRefused, Message: wordsOf(refusal), Data: result.Tx.Hash})
		case errors.Is(err, txpool.ErrForgotten):
			done(nil, forgotten(result))
		case err != nil:
			done(nil, unknownAfter(wait, result, err))
		case countIfLarge(ctx, result):
			go b.giveLargeReceipt(ctx, result, done)
		default:
			done(b.receiptOf(result).AppendJSON, nil)
		}
	})
}

// countIfLarge charges a large receipt to the client's rate of calls, and reports whether it is one.
func countIfLarge(ctx context.Context, result txpool.Result) bool {
	calls := callsFor(result.Outcome)
	if calls == 0 {
		return false
	}
	if count := jsonrpc.CallCounter(ctx); count != nil {
		count(calls)
	}
	return true
}

// countIfMissed has a large receipt charged too if its client has hung up or timed out, since it is fetched all the same.
func countIfMissed(ctx context.Context) context.Context {
	count := jsonrpc.CallCounter(ctx)
	if count == nil {
		return ctx
	}
	return share.WithMissed(ctx, func(o *entry.Outcome) { count(callsFor(o)) })
}

// callsFor returns how many more calls a receipt counts as.
func callsFor(o *entry.Outcome) int {
	if bytes := chain.ReceiptBytes(o.Output, o.Logs); bytes > largeReceiptBytes {
		return bytes / callBytes
	}
	return 0
}

// giveLargeReceipt encodes a receipt at its client's turn. Others are encoded by whoever tells the outcomes of all sends.
func (b *Backend) giveLargeReceipt(ctx context.Context, result txpool.Result, done func(jsonrpc.Result, error)) {
	release, err := share.Hold(ctx, chain.ReceiptBytes(result.Outcome.Output, result.Outcome.Logs))
	if err != nil {
		done(nil, unknown(result, err))
		return
	}
	ctx, endTurn := context.WithCancel(ctx)
	defer endTurn()
	err = b.largeReceipts.Take(ctx, identity.Of(ctx))
	if release(); err != nil { // from here on it counts as a reply
		done(nil, unknown(result, err))
		return
	}
	done(b.receiptOf(result).AppendJSON, nil)
}

func isInvalid(err error) bool {
	_, invalid := errors.AsType[txpool.Invalid](err)
	return invalid
}

// patience reads the optional time-out of eth_sendRawTransactionSync.
func patience(params []gjson.Result) (time.Duration, error) {
	var ms math.HexOrDecimal64
	if len(params) > 0 && params[0].Type != gjson.Null && ms.UnmarshalJSON([]byte(params[0].Raw)) != nil {
		return 0, jsonrpc.Errorf(jsonrpc.InvalidParams, "invalid argument 1: want a timeout in milliseconds")
	}
	if ms == 0 {
		return syncWait, nil
	}
	return time.Duration(min(uint64(ms), uint64(maxSyncWait.Milliseconds()))) * time.Millisecond, nil
}

// deadlineIn reads the conditions of a send, which have Arbitrum's names. A condition that Weft would not enforce is an error, unless it is empty.
func deadlineIn(params []gjson.Result, argument int) (deadline entry.Deadline, err error) {
	conditions := params[argument]
	if conditions.Type != gjson.Null && !conditions.IsObject() {
		return deadline, jsonrpc.Errorf(jsonrpc.InvalidParams, "invalid argument %d: want an object with timestampMax or blockNumberMax", argument)
	}
	bounds := map[string]*uint64{"timestampMax": &deadline.Time, "blockNumberMax": &deadline.Block}
	for name, value := range conditions.ForEach {
		var last math.HexOrDecimal64
		switch bound := bounds[name.Str]; {
		case value.Type == gjson.Null, name.Str == "knownAccounts" && value.IsObject() && !value.Get("*").Exists():
		case bound == nil:
			return deadline, jsonrpc.Errorf(jsonrpc.InvalidParams, "invalid argument %d: condition %.40q is not supported: only timestampMax and blockNumberMax are", argument, name.Str)
		case value.Raw == `""` || last.UnmarshalJSON([]byte(value.Raw)) != nil:
			return deadline, jsonrpc.Errorf(jsonrpc.InvalidParams, "invalid argument %d: %s must be a whole number of at most 64 bits", argument, name.Str)
		case name.Str == "timestampMax" && last > lastPlausibleSecond && last < noDeadline:
			return deadline, jsonrpc.Errorf(jsonrpc.InvalidParams, "invalid argument %d: timestampMax is in seconds, and %d seems to be in milliseconds or a smaller unit", argument, last)
		default:
			*bound = uint64(last) + 1 // the largest number becomes 0, which is no bound
		}
	}
	return deadline, nil
}

// The present time in any unit from tenths of a second to nanoseconds is between these. Taken for seconds, it would let an order
// that was meant to expire run at any time. The first is in the year 2286, and clients use the largest integers for "never".
const lastPlausibleSecond, noDeadline = 1e10, 1<<63 - 1

// unknown is the answer to a send that has neither a receipt nor a refusal.
func unknown(result txpool.Result, cause error) *jsonrpc.Error {
	why := "timed out"
	if !isWaitOver(cause) {
		why = "outcome unknown (" + cause.Error() + ")"
	}
	state := "may or may not execute: send the same bytes again"
	if result.Saved { // its attempt may be void, so this must promise no order
		state = "will execute, at a position that is not yet known: ask for its receipt, or send the same bytes again"
	}
	hash := result.Tx.Hash.Hex()
	return &jsonrpc.Error{Code: codeUnknown, Message: why + ": transaction " + hash + " " + state, Data: hash}
}

// isWaitOver reports whether only the call has ended, at its time-out or early, while the pool goes on with the transaction.
func isWaitOver(cause error) bool {
	return errors.Is(cause, context.DeadlineExceeded) || errors.Is(cause, context.Canceled)
}

// longestBackoff is within the five seconds after which clients are advised to send again.
const longestBackoff = 4 * time.Second

// unknownAfter is unknown for a send that the pool has given up, and that its client will repeat.
func unknownAfter(patience time.Duration, result txpool.Result, cause error) error {
	failure := unknown(result, cause)
	failure.Backoff = min(result.RetryAfter, patience*4/5, longestBackoff)
	return failure
}

func rawTransaction(params []gjson.Result, most int) ([]byte, error) {
	switch {
	case len(params) == 0:
		return nil, jsonrpc.Errorf(jsonrpc.InvalidParams, "missing value for required argument 0")
	case len(params) > most:
		return nil, jsonrpc.Errorf(jsonrpc.InvalidParams, "too many arguments, want at most %d", most)
	}
	raw, err := hexutil.Decode(params[0].Str)
	if err != nil {
		return nil, jsonrpc.Errorf(jsonrpc.InvalidParams, "invalid argument 0: %v", err)
	}
	return raw, nil
}
