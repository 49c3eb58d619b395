package jsonrpc

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tidwall/gjson"
)

// A backoff holds back the answer to a socket's send that the pool has shed.
//
// Clients send again as soon as they are answered, so those that are shed would call ever faster, and take the cores from those that are not.
// A held answer costs only its bytes, and is not among its client's sends, so it ends no other wait.
type backoff struct{ wait time.Duration }

// watch returns a send that notes the backoff which its error asks for.
func (b *backoff) watch(send Send) Send {
	return func(ctx context.Context, params []gjson.Result, done func(Result, error)) {
		send(ctx, params, func(result Result, err error) {
			if failure, ok := errors.AsType[*Error](err); ok {
				b.wait = failure.Backoff
			}
			done(result, err)
		})
	}
}

// answer ends the socket's call, after the backoff if the client has room for that.
func (b *backoff) answer(s *Server, k *socket, client string, reply []byte) {
	weight := 1 + len(reply)/waitBytes
	if b.wait == 0 || !s.backoffs.Take(client, weight) {
		k.push(reply)
		k.calls.end()
		return
	}
	held := slices.Clone(reply)
	time.AfterFunc(b.wait, func() {
		s.backoffs.Return(client, weight)
		k.push(held)
		k.calls.end()
	})
}
