//go:build slow

package disks_test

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
	"weft.dev/weft/lab/testnet"
)

// The keys that a move of this size drops don't fit in one frame. weft verify reads them as a relay would, and a wiped host of the old group replays them.
func TestTheLogOfALargeMoveCanBeReadAgain(t *testing.T) {
	large := testnet.AddressIn(1, groups, "large")
	n := connect(testnet.Start(t, devnet.Config{ // no disk fails, so none needs a shadow in memory
		Shape: cluster.Shape{Groups: groups, Replicas: 1, History: 1}, Env: []string{"GOMAXPROCS=4"},
		Genesis: map[common.Address]cluster.Account{large: {Code: fillerCode()}},
	}))
	n.fill(large, 1_400_000)
	contract := entry.Range{First: large, Last: large}
	n.Must(n.move(contract, 2, false))
	if !testnet.Within(5*time.Minute, func() bool { s, err := mover.Find(t.Context(), n.Operator, contract); return s == nil && err == nil }) {
		t.Fatal("setting up: the move does not end")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	audit, err := verify.Network(ctx, n.File, n.Operator)
	if err == nil {
		err = audit.Err()
	}
	if err != nil {
		t.Errorf("K5: weft verify: %v", err)
	}
	n.Do(launch.Wipe, "host-1-0")
	for try := range int64(2) {
		n.Do(launch.Start, "host-1-0")
		ready := func() bool { return n.NotReady("host-1-0") == "" }
		if testnet.Within(2*time.Minute, func() bool { return n.Crashes.Load() > try || ready() }); ready() {
			return
		}
	}
	t.Error("L6: host-1-0 does not come back")
}
