//go:build slow

package hosts_test

import (
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/sequencer/mover"
	"weft.dev/weft/lab/known"
	"weft.dev/weft/lab/testnet"
)

func TestAMoveEndsThoughItsHostsAreFarFromTheLeader(t *testing.T) {
	for name, test := range map[string]struct {
		roundTrip time.Duration
		contracts byte
	}{
		"many contracts": {160 * time.Millisecond, 100},
		"one contract":   {320 * time.Millisecond, 1},
	} {
		t.Run(name, func(t *testing.T) {
			genesis := map[common.Address]cluster.Account{}
			for i := range test.contracts {
				genesis[common.Address{0x77, i}] = cluster.Account{Nonce: 1, Code: []byte{0, i}}
			}
			config := devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 2, Replicas: 1, Gateways: 1}, Genesis: genesis}
			n := testnet.Start(t, config, testnet.Distant("sequencer-0", test.roundTrip/2))
			// Witnesses grow old only while the log moves.
			defer n.Client(0).Stream(50*time.Millisecond, func() hexutil.Bytes { return testnet.Call(common.Address{1}, nil) }).Stop()

			all := entry.Range{First: common.Address{0x77}, Last: common.Address{0x78}}
			to := 1 - n.Operator.Placement().GroupOf(all.First)
			n.Must(mover.Request(t.Context(), n.Operator, &protocol.MoveRequest{Range: all, To: to}))
			var move *protocol.MoveState
			if !testnet.Within(testnet.Patience, func() (ended bool) {
				var err error
				move, err = mover.Find(t.Context(), n.Operator, all)
				return move == nil && err == nil
			}) {
				_, why, _ := strings.Cut(n.Log("sequencer-0"), "a move is held up")
				t.Fatalf("the move is at %+v: %.200s", move, why)
			}
			for address, account := range genesis {
				if code := n.Client(0).Call("eth_getCode", address, "latest").Str; code != account.Code.String() {
					t.Errorf("%v has the code %s", address, code)
				}
			}
		})
	}
}

func TestAMoveEndsThoughNoSequencerReachesBothGroups(t *testing.T) {
	known.Bug(t, 168).FailsWith("the move has not ended")
	n := testnet.Start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 3, Groups: 2, Replicas: 1, Gateways: 1}}, testnet.WithLinks)
	sequencers := n.Role(cluster.Sequencer)
	n.Links.Part(sequencers[:1], n.Hosts(0))
	n.Links.Part(sequencers[1:], n.Hosts(1))
	var r entry.Range
	n.Must(mover.Request(t.Context(), n.Operator, &protocol.MoveRequest{Range: r, To: 1 - n.Operator.Placement().GroupOf(r.First)}))
	if !testnet.Within(10*time.Second, func() bool {
		move, err := mover.Find(t.Context(), n.Operator, r)
		return move == nil && err == nil
	}) {
		t.Error("the move has not ended")
	}
}
