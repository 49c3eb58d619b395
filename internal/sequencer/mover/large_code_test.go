package mover_test

import (
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/roles"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/sequencer/mover"
	"weft.dev/weft/lab/known"
)

func TestARangeWithLargeCodesOfTheGenesisMoves(t *testing.T) {
	known.Bug(t, 458).FailsWith("the sequencer refuses the move's page")
	c := nodetest.New(t, cluster.Shape{Groups: 2})
	for i := range byte(120) {
		c.File.Genesis[common.Address{0x10, i}] = cluster.Account{Code: append(make([]byte, 170_000), i), Nonce: 1}
	}
	c.StartAll(cluster.Sequencer, roles.Run)
	c.StartAll(cluster.Host, roles.Run)
	ctx, n, r := t.Context(), c.Dial(certs.Operator), entry.Range{First: common.Address{0x10}, Last: common.Address{0x11}}
	must(t, mover.Request(ctx, n, &protocol.MoveRequest{Range: r, To: 1}))
	for range wait.Every(ctx, 20*time.Millisecond) {
		move, err := mover.Find(ctx, n, r)
		if must(t, err); move == nil {
			return
		}
		// The sequencer's own driver only logs its errors, and tries the same page again.
		if err := mover.Advance(ctx, n, move); err != nil && strings.Contains(err.Error(), "is over the limit") {
			t.Fatalf("the sequencer refuses the move's page: %v", err)
		}
	}
}
