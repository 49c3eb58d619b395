package ethapi

import (
	"log/slog"
	stack "runtime/debug"

	"weft.dev/weft/internal/gateway/jsonrpc"
)

// Survive is deferred by each goroutine that a method starts to run the EVM. The server recovers
// only on the method's own, and one client's input must not end everyone's calls.
func Survive(err *error) {
	if crash := recover(); crash != nil {
		slog.Error("a call crashed", "panic", crash, "stack", string(stack.Stack()))
		*err = jsonrpc.Errorf(jsonrpc.Internal, "method handler crashed")
	}
}
