package submit_test

import (
	"context"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/attempt/remote"
	"weft.dev/weft/internal/gateway"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/sequencer"
)

func TestAnOrphanRunsAlthoughHostsHavePrunedItsOutcome(t *testing.T) {
	if clocktest.Run(t, TestAnOrphanRunsAlthoughHostsHavePrunedItsOutcome) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Groups: 2, Gateways: 1})
	c.File.RetentionSeconds = 2
	c.StartAll(cluster.Sequencer, remote.WithReruns(sequencer.Run))
	c.StartAll(cluster.Host, host.Run)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	until := func(what string, holds func() bool) {
		for ; !holds(); time.Sleep(50 * time.Millisecond) {
			if ctx.Err() != nil {
				t.Fatalf("waited in vain until %s", what)
			}
		}
	}

	// A gateway places attempts that claim nothing, and dies. The second moves the log on.
	n := c.Dial("gateway-0")
	var attempts []entry.Attempt
	var places []entry.Place
	for range 2 {
		key, _ := crypto.GenerateKey()
		tx := types.MustSignNewTx(key, types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)), &types.LegacyTx{To: &common.Address{1}, Gas: 21000})
		raw, _ := tx.MarshalBinary()
		attempt := entry.Attempt{Hash: tx.Hash(), Sender: crypto.PubkeyToAddress(key.PublicKey), Raw: raw}
		reply, _, err := peers.AskLeader(ctx, n, protocol.Submit, &protocol.SubmitRequest{Gateway: "gateway-0", Submissions: []protocol.Submission{{Attempt: attempt}}})
		if err != nil {
			t.Fatal(err)
		}
		attempts, places = append(attempts, attempt), append(places, reply.Admissions[0].Place)
	}
	until("the outcome is pruned", func() bool {
		_, err := n.Outcome(ctx, &places[0])
		return rpc.CodeOf(err) == rpc.Pruned
	})

	c.StartAll(cluster.Gateway, gateway.Run)
	until("the transaction has run", func() bool {
		reply, err := peers.Ask(ctx, n.Relays(), protocol.Sender, &protocol.SenderRequest{Address: attempts[0].Sender, At: entry.Forever}, time.Second)
		return err == nil && reply.Nonce == 1
	})
}
