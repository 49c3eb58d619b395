//go:build slow

package gaps_test

import (
	"context"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/internal/sequencer/mover"
)

// The keys that a move of this size drops don't fit in one frame. weft verify reads them as a relay would, and a wiped host of the old group replays them.
func TestAuditTheLogOfALargeMoveCanBeReadAgain(t *testing.T) {
	large := gapsAddressIn(1, "large")
	n := gapsStart(t, devnet.Config{
		Shape:   cluster.Shape{Replicas: 1, History: 1},
		Genesis: map[common.Address]cluster.Account{large: {Code: gapsFiller()}},
	})
	n.fill(large, 1_400_000)
	contract := entry.Range{First: large, Last: large}
	n.must(n.move(contract, 2, false))
	if !n.within(5*time.Minute, func() bool { s, err := mover.Find(t.Context(), n.operator, contract); return s == nil && err == nil }) {
		t.Fatal("setting up: the move does not end")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	audit, err := verify.Network(ctx, n.File, n.operator)
	if err == nil {
		err = audit.Err()
	}
	if err != nil {
		t.Errorf("K5: weft verify: %v", err)
	}
	n.do(launch.Wipe, "host-1-0")
	for try := range int64(2) {
		n.do(launch.Start, "host-1-0")
		ready := func() bool { return n.page("host-1-0", "/readyz") == "ok" }
		if n.within(2*time.Minute, func() bool { return n.crashes.Load() > try || ready() }); ready() {
			return
		}
	}
	t.Error("L6: host-1-0 does not come back")
}
