package node

import (
	"context"
	"math/rand/v2"
	"sync"

	"weft.dev/weft/internal/model/notary"
	"weft.dev/weft/internal/model/protocol"
)

type notaryBook struct {
	sync.Mutex
	*notary.Book
}

// Spend has this node act as a notary.
func (e *Env) Spend(request protocol.SpendRequest) protocol.SpendReply {
	e.notary.Lock()
	defer e.notary.Unlock()
	return e.notary.Spend(request)
}

func serveNotary(e *Env) {
	e.notary.Book = notary.New(rand.Uint64())
	protocol.Spend.HandleInline(e.Server, func(_ context.Context, request *protocol.SpendRequest, reply func(*protocol.SpendReply, error)) {
		reply(new(e.Spend(*request)), nil)
	})
}
