package ethapi

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/jsonrpc"
	"weft.dev/weft/internal/submit"
)

const (
	// sendWait holds a plain send until its receipt exists, so that the client's
	// first poll finds it. viem gives up on a request after 10 s.
	sendWait = 8 * time.Second
	// syncWait outlasts a group's pause and the backlog after it.
	syncWait    = time.Minute
	maxSyncWait = 5 * time.Minute
)

// The error codes of EIP-7966.
const (
	codeUnknown  = 4
	codeRefused  = 5
	codeNonceGap = 6
)

// sendRaw is eth_sendRawTransaction.
func (b *backend) sendRaw(ctx context.Context, params []gjson.Result, reply []byte) ([]byte, error) {
	raw, err := rawTransaction(params, 1)
	if err != nil {
		return nil, err
	}
	tx, err := evm.Check(raw, b.chainID)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, sendWait)
	defer cancel()
	result, err := b.pipeline.Send(ctx, tx)
	if refusal, ok := errors.AsType[*submit.Refusal](err); ok {
		if refusal.Retry {
			return nil, jsonrpc.Errorf(jsonrpc.LimitExceeded, "%s", refusal.Message)
		}
		return nil, refusal
	}
	if err != nil && !result.Saved {
		return nil, unknown(tx, result, err)
	}
	return appendBytes(reply, tx.Hash[:]), nil
}

// sendRawSync is eth_sendRawTransactionSync.
func (b *backend) sendRawSync(ctx context.Context, params []gjson.Result, reply []byte) ([]byte, error) {
	raw, err := rawTransaction(params, 2)
	if err != nil {
		return nil, err
	}
	wait := syncWait
	if len(params) > 1 && params[1].Type != gjson.Null {
		var ms math.HexOrDecimal64
		if err := ms.UnmarshalJSON([]byte(params[1].Raw)); err != nil {
			return nil, jsonrpc.Errorf(jsonrpc.InvalidParams, "invalid argument 1: want a timeout in milliseconds")
		}
		if ms > 0 {
			wait = time.Duration(min(uint64(ms), uint64(maxSyncWait.Milliseconds()))) * time.Millisecond
		}
	}
	tx, err := evm.Check(raw, b.chainID)
	if err != nil {
		return nil, jsonrpc.Errorf(codeRefused, "%v", err)
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	result, err := b.pipeline.Send(ctx, tx)
	if refusal, ok := errors.AsType[*submit.Refusal](err); ok {
		if refusal.Gap {
			return nil, &jsonrpc.Error{Code: codeNonceGap, Message: refusal.Message, Data: hexutil.Uint64(refusal.Next)}
		}
		return nil, &jsonrpc.Error{Code: codeRefused, Message: refusal.Message, Data: tx.Hash}
	}
	if err != nil {
		return nil, unknown(tx, result, err)
	}
	return receipt{tx, &result.Place, result.Outcome}.append(reply), nil
}

// unknown is the answer to a send that has neither a receipt nor a refusal.
func unknown(tx *evm.Tx, result submit.Result, cause error) error {
	why := "timed out"
	if !errors.Is(cause, context.DeadlineExceeded) {
		why = "outcome unknown (" + cause.Error() + ")"
	}
	state := "may or may not execute: send the same bytes again"
	if result.Saved {
		state = "is saved but has no receipt yet: ask for it, or send the same bytes again"
	}
	return &jsonrpc.Error{Code: codeUnknown, Message: fmt.Sprintf("%s: transaction %s %s", why, tx.Hash, state), Data: tx.Hash}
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
