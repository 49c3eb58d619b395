//go:build slow

package mover_test

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/roles"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/sequencer/mover"
)

func TestARangeWithLargeCodesOfTheGenesisMoves(t *testing.T) {
	if clocktest.Run(t, TestARangeWithLargeCodesOfTheGenesisMoves) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Groups: 2})
	for i := range byte(120) {
		c.File.Genesis[common.Address{0x10, i}] = cluster.Account{Code: append(make([]byte, 170_000), i), Nonce: 1}
	}
	huge := common.Address{0x20}
	c.File.Genesis[huge] = cluster.Account{Code: make([]byte, limits.SubmitBytes), Nonce: 1}
	c.StartAll(cluster.Sequencer, roles.Run)
	c.StartAll(cluster.Host, roles.Run)
	ctx, n, r := t.Context(), c.Dial(certs.Operator), entry.Range{First: common.Address{0x10}, Last: common.Address{0x11}}
	if err := mover.Request(ctx, n, &protocol.MoveRequest{Range: entry.Range{First: huge, Last: huge}, To: 1}); rpc.CodeOf(err) != rpc.Invalid {
		t.Errorf("a move that can never end is not refused: %v", err)
	}
	must(t, mover.Request(ctx, n, &protocol.MoveRequest{Range: r, To: 1}))
	for range wait.Every(ctx, 20*time.Millisecond) {
		move, err := mover.Find(ctx, n, r)
		if must(t, err); move == nil {
			break
		}
		// The sequencer's own driver only logs its errors, and tries the same page again.
		if err := mover.Advance(ctx, n, move); err != nil && strings.Contains(err.Error(), "is over the limit") {
			t.Fatalf("the sequencer refuses the move's page: %v", err)
		}
	}
	head, err := n.Latest(ctx)
	must(t, err)
	for i := range byte(120) {
		key := entry.Key{Address: common.Address{0x10, i}, Kind: entry.Code}
		read, err := peers.Ask(ctx, n.Hosts(1), protocol.Read, &protocol.ReadRequest{At: head.Position, Keys: []entry.Key{key}}, time.Second)
		must(t, err)
		got, err := peers.Ask(ctx, n.Hosts(1), protocol.Code, &protocol.CodeRequest{Hash: read.Values[0]}, time.Second)
		if must(t, err); !bytes.Equal(got.Code, c.File.Genesis[key.Address].Code) {
			t.Fatalf("the new group lacks the code of %s", key.Address)
		}
	}
}
