package chain

import (
	"context"
	"time"

	"weft.dev/weft/internal/model/protocol"
)

// Prove asks history for a receipt's proof, at the client's turn. The log must have begun the block.
func (c *Chain) Prove(ctx context.Context, request *protocol.ProveReceiptRequest) (*protocol.ProveReceiptReply, error) {
	return askHistoryInTurn(ctx, c, protocol.ProveReceipt, request, func(reply *protocol.ProveReceiptReply) time.Duration {
		return time.Duration(reply.WorkMicros) * time.Microsecond
	})
}
