package jsonrpc

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/platform/peers"
)

// Error codes of JSON-RPC 2.0 and EIP-1474.
const (
	ParseError     = -32700
	InvalidRequest = -32600
	NoSuchMethod   = -32601
	InvalidParams  = -32602
	Internal       = -32603
	Failed         = -32000 // any error without a code of its own
	TimedOut       = -32002 // as go-ethereum uses it
	LimitExceeded  = -32005
	// Unknown is the code of EIP-7966 for a send that has neither a receipt nor a refusal.
	Unknown = 4
)

// An Error is a failure as the client sees it.
type Error struct {
	Code    int    `json:"code"`
	Message string `json:"message"`
	Data    any    `json:"data,omitempty"`

	// These are set if a send that is not saved may be repeated: its transaction, and how long it was willing to wait. See resends.
	Hash     common.Hash   `json:"-"`
	Patience time.Duration `json:"-"`
	Shed     bool          `json:"-"` // the pool does not have it
}

// Errorf returns an Error without data.
func Errorf(code int, format string, args ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

func (e *Error) Error() string { return e.Message }

// ErrorCode implements rpc.Error.
func (e *Error) ErrorCode() int { return e.Code }

// ErrorData implements rpc.DataError.
func (e *Error) ErrorData() any { return e.Data }

// passing gives a code to a failure that may pass, and that may befall a poll of a filter. If it had the default code,
// viem would take its filter to be gone, install a new one, and miss the events in between.
func passing(err error) error {
	if _, coded := errors.AsType[*Error](err); coded {
		return err
	}
	return Errorf(Internal, "%v", err)
}

// gaveUp has the words of the errors with which a read ends after it has waited in vain for other nodes.
var gaveUp = []string{context.DeadlineExceeded.Error(), peers.HistoryAway}

// timeOutIn returns the error to give in place of a reply that has one of those, with no code of its own. Subsquid
// exits on any error but one that says that the request timed out.
func timeOutIn(reply []byte) error {
	if len(reply) > 4<<10 || !bytes.Contains(reply, []byte(`"error"`)) {
		return nil
	}
	failure := gjson.GetBytes(reply, "error")
	message := failure.Get("message").Str
	if failure.Get("code").Int() != Failed || !slices.ContainsFunc(gaveUp, func(words string) bool { return strings.Contains(message, words) }) {
		return nil
	}
	return Errorf(TimedOut, "request timed out: %s", message)
}

const nullID = "null"

// appendReply starts a reply, up to the value of its last member.
func appendReply(b []byte, id, member string) []byte {
	b = append(append(b, `{"jsonrpc":"2.0","id":`...), id...)
	return append(append(append(b, `,"`...), member...), `":`...)
}

func appendFailure(b []byte, id string, err error) []byte {
	failure, ok := errors.AsType[*Error](err)
	if !ok {
		failure = &Error{Code: Failed, Message: err.Error()}
		if limit, ok := errors.AsType[share.LimitError](err); ok {
			failure.Code = limit.ErrorCode()
		}
	}
	encoded, err := json.Marshal(failure)
	if err != nil {
		return appendFailure(b, id, err)
	}
	return append(append(appendReply(b, id, "error"), encoded...), '}')
}
