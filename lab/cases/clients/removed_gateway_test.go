//go:build slow

package clients_test

import (
	"context"
	"io"
	"math"
	"math/big"
	"net"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// proxy forwards connections to an address until the context ends, and returns its own.
func proxy(ctx context.Context, t *testing.T, to string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", to)
			if err != nil {
				near.Close()
				continue
			}
			context.AfterFunc(ctx, func() { near.Close(); far.Close() })
			go func() { _, _ = io.Copy(near, far); near.Close() }()
			go func() { _, _ = io.Copy(far, near); far.Close() }()
		}
	}()
	return listener.Addr().String()
}

// behindProxies starts a node again, so that it reaches the sequencers through links which the returned function cuts.
func behindProxies(n *testnet.Net, node cluster.Node) (cut func()) {
	links, cut := context.WithCancel(n.T.Context())
	file := *n.File
	file.Nodes = slices.Clone(file.Nodes)
	for i, other := range file.Nodes {
		if other.Role == cluster.Sequencer {
			file.Nodes[i].Addr = proxy(links, n.T, other.Addr)
		}
	}
	path := filepath.Join(filepath.Dir(n.ClusterFile), "proxied.json")
	n.Must(file.Save(path))
	n.Background("run", "--cluster", path, "--name", node.Name, "--dir", n.Do(launch.Kill, node.Name)[0].Dir)
	n.AwaitReady(node.Name)
	return cut
}

// "If a key has been stolen, replace that node by one of another name": "its certificate is of no more use" (docs/nodes.md).
//
// The only fault is that one relay can't reach the sequencers. The lane reaches all of them, and the leader takes its word.
func TestARemovedGatewayCannotSpendOthersFunds(t *testing.T) {
	for _, name := range []string{"control", "a relay is cut off"} {
		t.Run(name, func(t *testing.T) {
			victim, loot := testnet.Address(testnet.NewKey()), testnet.Address(testnet.NewKey())
			n := testnet.Init(t, "--gateways", "2", "--lanes", "1", "--relays", "1", "--fund", victim.Hex()+"=1000")
			client, stolen := n.ClientAt(0, bystanderHost, ""), n.Node("gateway-1")
			cut := behindProxies(n, n.File.WithRole(cluster.Relay)[0])
			time.Sleep(6 * time.Second) // for the others to find the relay again
			if name != "control" {
				cut()
			}
			n.Do(launch.Kill, stolen.Name)
			t.Log(n.Operate("node", "remove", stolen.Name))
			time.Sleep(20 * time.Second)
			if _, err := client.Send(t.Context(), plainCall()); err != nil {
				t.Fatalf("the network does not carry on: %v", err)
			}

			thief := n.DialAs(stolen.Name)
			all := new(big.Int).Mul(big.NewInt(1000), big.NewInt(1e18))
			unsigned, _ := types.NewTx(&types.DynamicFeeTx{ChainID: big.NewInt(int64(testnet.Private)), To: &loot, Gas: 21_000, Value: all}).MarshalBinary()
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
