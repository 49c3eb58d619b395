package jsonrpc

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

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

	// Backoff is how long the error is held back, if it answers a send.
	Backoff time.Duration `json:"-"`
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

// whyCutShort returns the error to give in place of a read's, if the read was stopped or has waited in vain.
// Subsquid exits on any error but one that says that the request timed out.
func whyCutShort(ctx context.Context, err error) error {
	switch failure := worded(err); {
	case ctx.Err() == context.DeadlineExceeded:
		return Errorf(TimedOut, "request timed out")
	case context.Cause(ctx) == errStopping:
		return errStopping
	case failure.Code == Failed && slices.ContainsFunc(gaveUp, func(words string) bool { return strings.Contains(failure.Message, words) }):
		return Errorf(TimedOut, "request timed out: %s", failure.Message)
	}
	return nil
}

// worded returns an error as the client sees it.
func worded(err error) *Error {
	if failure, ok := errors.AsType[*Error](err); ok {
		return failure
	}
	if limit, ok := errors.AsType[share.LimitError](err); ok {
		return &Error{Code: limit.ErrorCode(), Message: err.Error()}
	}
	return &Error{Code: Failed, Message: err.Error()}
}

const nullID = "null"

// appendReply starts a reply, up to the value of its last member.
func appendReply(b []byte, id, member string) []byte {
	b = append(append(b, `{"jsonrpc":"2.0","id":`...), id...)
	return append(append(append(b, `,"`...), member...), `":`...)
}

func appendFailure(b []byte, id string, err error) []byte {
	encoded, err := json.Marshal(worded(err))
	if err != nil {
		return appendFailure(b, id, err)
	}
	return append(append(appendReply(b, id, "error"), encoded...), '}')
}
