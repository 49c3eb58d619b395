package jsonrpc

import (
	"errors"
	"slices"
	"time"
)

// backoffFor returns how long the answer to a send is to be held back. That is not at all, unless the pool has shed the transaction.
func backoffFor(err error) time.Duration {
	if failure, ok := errors.AsType[*Error](err); ok {
		return failure.Backoff
	}
	return 0
}

// giveAfter gives a send's answer after its backoff, if the client has room for that, and otherwise at once.
//
// Clients send again as soon as they are answered, so those that are shed would call ever faster, and take the cores from those that are not.
// A held answer is not among its client's sends in flight, so it keeps out no other.
func (s *Server) giveAfter(backoff time.Duration, client string, reply []byte, give func([]byte)) {
	weight := 1 + len(reply)/waitBytes
	if backoff == 0 || !s.backoffs.Take(client, weight) {
		give(reply)
		return
	}
	held := slices.Clone(reply)
	time.AfterFunc(backoff, func() {
		s.backoffs.Return(client, weight)
		give(held)
	})
}
