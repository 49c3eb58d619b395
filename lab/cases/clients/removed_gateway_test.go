//go:build slow

package clients_test

import (
	"context"
	"math"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// "If a key has been stolen, replace that node by one of another name": "its certificate is of no more use" (docs/nodes.md).
//
// The only fault is that one relay can't reach the sequencers. The lane reaches all of them, and the leader takes its word.
func TestARemovedGatewayCannotSpendOthersFunds(t *testing.T) {
	for _, name := range []string{"control", "a relay is cut off"} {
		t.Run(name, func(t *testing.T) {
			victim, loot := testnet.Address(testnet.NewKey()), testnet.Address(testnet.NewKey())
			all := new(big.Int).Mul(big.NewInt(1000), big.NewInt(1e18))
			n := testnet.Start(t, devnet.Config{
				Shape: cluster.Shape{Gateways: 2, Lanes: 1, Relays: 1, Groups: 2, Replicas: 1}, Genesis: map[common.Address]cluster.Account{victim: {Balance: (*hexutil.Big)(all)}},
			}, testnet.WithLinks)
			client, stolen := n.ClientAt(0, bystanderHost, ""), n.Node("gateway-1")
			if name != "control" {
				n.Links.Reset(n.Role(cluster.Relay), n.Role(cluster.Sequencer))
			}
			n.Do(launch.Kill, stolen.Name)
			t.Log(n.Operate("node", "remove", stolen.Name))
			time.Sleep(20 * time.Second)
			if _, err := client.Send(t.Context(), testnet.Call(common.Address{0xee}, nil)); err != nil {
				t.Fatalf("the network does not carry on: %v", err)
			}

			thief := n.DialAs(stolen.Name)
			unsigned, _ := types.NewTx(&types.DynamicFeeTx{ChainID: big.NewInt(int64(testnet.Dev)), To: &loot, Gas: 21_000, Value: all}).MarshalBinary()
			offer := protocol.Offered{Ticket: 1, Hash: crypto.Keccak256Hash(unsigned), Sender: victim, Raw: unsigned, Client: "thief", Term: math.MaxUint32}
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			_, err := protocol.Offer.Call(ctx, thief.WithRole(cluster.Lane)[0].Peer, &protocol.OfferRequest{Gateway: stolen.Name, Offers: []protocol.Offered{offer}})
			t.Logf("the lane's answer to %s, 20 s after its removal: %v", stolen.Name, err)
			time.Sleep(3 * time.Second)

			balanceOf := func(address common.Address) *big.Int {
				var balance hexutil.Big
				n.Must(client.Get(&balance, "eth_getBalance", address, "latest"))
				return balance.ToInt()
			}
			if taken := balanceOf(loot); taken.Sign() != 0 {
				t.Errorf("an unsigned transaction from the removed gateway's certificate has moved %v wei; its owner has %v left", taken, balanceOf(victim))
			}
		})
	}
}
