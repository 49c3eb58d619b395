package teamadmin_test

import (
	"context"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/teamadmin"
)

// The gateway may hear of a network's first team only after its key has been handed out.
func TestASocketWhoseKeyWasIgnoredEndsWithTheFirstTeam(t *testing.T) {
	n, key := start(t), teamadmin.NewKey()
	n.eventually("the gateway ignores keys", func() bool { return n.dial("http", 0, key).Call(nil, "eth_chainId") == nil })
	socket := n.dial("ws", 0, key)
	n.change(protocol.TeamChange{Name: "first", Add: true, NewKeys: []common.Hash{protocol.KeyDigest(key)}})
	n.eventually("the client has connected again, as its team", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		return socket.CallContext(ctx, nil, "weft_quota") == nil
	})
}
