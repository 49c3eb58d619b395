//go:build slow

package reads_test

import (
	"context"
	"math"
	"math/big"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/membership"
	"weft.dev/weft/lab/testnet"
)

// The lane hears nothing of a removal, and takes an offer from the removed certificate, under another gateway's name.
// It has the new list by the time that the leader takes its requests again.
func TestAnOfferThatALaneTookFromARemovedGatewayNeverRuns(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Groups: 1, Replicas: 1, Lanes: 1, Gateways: 2}}, testnet.WithLinks)
	thief := n.DialAs("gateway-1")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var said strings.Builder
	editor, err := membership.Open(ctx, n.ClusterFile, &said)
	n.Must(err)
	defer editor.Close()

	mend := n.Isolate("lane-0")
	n.Must(editor.Remove(ctx, "gateway-1", false))
	if !strings.Contains(said.String(), "lane-0") {
		t.Errorf("the command does not name the lane: %q", said.String())
	}
	victim := newAccount().Address
	unsigned, _ := types.NewTx(&types.DynamicFeeTx{ChainID: big.NewInt(cluster.DevChainID), To: &common.Address{0xaa}, Gas: 21_000}).MarshalBinary()
	offer := protocol.Offered{Ticket: 1, Hash: crypto.Keccak256Hash(unsigned), Sender: victim, Raw: unsigned, Client: "thief", Term: math.MaxUint32}
	_, err = protocol.Offer.Call(ctx, thief.Member("lane-0").Peer, &protocol.OfferRequest{Gateway: "gateway-0", Offers: []protocol.Offered{offer}})
	n.Must(err)
	mend()

	time.Sleep(3 * time.Second)
	c := n.client(0)
	c.emit(newAccount(), 1)
	if nonce := testnet.Quantity(c.Call("eth_getTransactionCount", victim, "pending")); nonce != 0 {
		t.Errorf("the forged transaction is in the log: its sender's nonce is %d", nonce)
	}
}

// As above, but the offer's harm is a false witness: it says that a contract has another's code. An honest gateway's transactions then call that contract.
func TestAWitnessThatALaneTookFromARemovedGatewayIsNeverUsed(t *testing.T) {
	silent := common.Address{0: 0xe2}
	genesis := map[common.Address]cluster.Account{silent: {Nonce: 1, Code: []byte{0}}}
	n := start(t, devnet.Config{Shape: cluster.Shape{Groups: 1, Replicas: 1, Lanes: 1, Gateways: 2}, Genesis: genesis}, testnet.WithLinks)
	thief := n.DialAs("gateway-1")
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	editor := n.Editor()
	c, from := n.client(0), newAccount()
	c.Call("eth_sendRawTransactionSync", from.Sign(&silent, nil))

	mend := n.Isolate("lane-0")
	n.Must(editor.Remove(ctx, "gateway-1", false))
	lie := entry.Claim{Key: entry.Key{Address: emitter, Kind: entry.Code}, Witness: entry.Witness{Value: crypto.Keccak256Hash([]byte{0}), AsOf: entry.Forever}}
	unsigned, _ := types.NewTx(&types.DynamicFeeTx{ChainID: big.NewInt(cluster.DevChainID), To: &emitter, Gas: 50_000}).MarshalBinary()
	offer := protocol.Offered{Ticket: 1, Hash: crypto.Keccak256Hash(unsigned), Sender: newAccount().Address, Raw: unsigned, Keys: entry.Claims{lie}, Client: "thief", Term: math.MaxUint32}
	_, err := protocol.Offer.Call(ctx, thief.Member("lane-0").Peer, &protocol.OfferRequest{Offers: []protocol.Offered{offer}})
	n.Must(err)
	mend()

	for began := time.Now(); time.Since(began) < 5*time.Second; {
		sends := make([]rpc.BatchElem, 20) // nonces that come quickly go to the lane
		for i := range sends {
			sends[i] = rpc.BatchElem{Method: "eth_sendRawTransactionSync", Args: []any{from.Sign(&emitter, nil)}, Result: new(types.Receipt)}
		}
		n.Must(c.RPC.BatchCallContext(ctx, sends))
		for _, send := range sends {
			if n.Must(send.Error); len(send.Result.(*types.Receipt).Logs) != 1 {
				t.Fatal("a call of the contract has run the code that the removed gateway named")
			}
		}
	}
}
