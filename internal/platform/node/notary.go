package node

import (
	"context"
	"math/rand/v2"
	"sync"

	"weft.dev/weft/internal/model/notary"
	"weft.dev/weft/internal/model/protocol"
)

func serveNotary(e *Env) {
	var mu sync.Mutex
	book := notary.New(rand.Uint64())
	protocol.Spend.HandleInline(e.Server, func(_ context.Context, request *protocol.SpendRequest, reply func(*protocol.SpendReply, error)) {
		mu.Lock()
		answer := book.Spend(*request)
		mu.Unlock()
		reply(&answer, nil)
	})
}
