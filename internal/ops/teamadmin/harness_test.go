package teamadmin_test

import (
	"context"
	"crypto/ecdsa"
	"io"
	"math/big"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/roles/rolestest"
	"weft.dev/weft/internal/ops/teamadmin"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
)

// A network has every role, and an operator.
type network struct {
	*nodetest.Cluster
	t        *testing.T
	operator *peers.Network
}

func start(t *testing.T) *network {
	t.Parallel()
	c := rolestest.Start(t, cluster.Shape{Sequencers: 3, Gateways: 2, Groups: 2})
	return &network{c, t, c.Dial(certs.Operator)}
}

// change returns once every gateway has the change.
func (n *network) change(c protocol.TeamChange) {
	n.t.Helper()
	n.eventually("the gateways confirm a change", func() bool {
		unconfirmed, err := teamadmin.Change(n.t.Context(), n.operator, &c)
		if err != nil {
			n.t.Fatal(err)
		}
		return unconfirmed == nil
	})
}

func (n *network) addTeam(c protocol.TeamChange) (key string) {
	key = teamadmin.NewKey()
	c.Add, c.NewKeys = true, []common.Hash{protocol.KeyDigest(key)}
	n.change(c)
	return key
}

func (n *network) total(team string) (used protocol.Usage) {
	all, err := teamadmin.List(n.t.Context(), n.operator)
	if err != nil {
		n.t.Fatal(err)
	}
	for _, a := range all.Accounts {
		if a.Team == team {
			used = a.Total
		}
	}
	return used
}

func (n *network) eventually(what string, holds func() bool) {
	n.t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			n.t.Fatalf("never happened: %s", what)
		}
	}
}

func (n *network) dial(scheme string, gateway int, key string) *rpc.Client {
	n.t.Helper()
	client, err := clocktest.DialRPC(strings.Replace(n.File.URLs()[gateway], "http", scheme, 1) + "/?key=" + key)
	if err != nil {
		n.t.Fatal(err)
	}
	n.t.Cleanup(client.Close)
	return client
}

// get returns a page of the console as some client sees it.
func (n *network) get(path, key string) string {
	n.t.Helper()
	response, err := http.Get(n.File.URLs()[0] + path + "?key=" + key)
	if err != nil {
		n.t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		n.t.Fatal(err)
	}
	return string(body)
}

func (n *network) refuses(client *rpc.Client, raw hexutil.Bytes, words string) {
	n.t.Helper()
	if _, err := send(client, raw); !refused(err) || !strings.Contains(err.Error(), words) {
		n.t.Fatalf("got %v, want a refusal with %q", err, words)
	}
}

func (n *network) runs(client *rpc.Client, raw hexutil.Bytes) *types.Receipt {
	n.t.Helper()
	receipt, err := send(client, raw)
	if err != nil || receipt.Status != types.ReceiptStatusSuccessful {
		n.t.Fatalf("got %+v, %v", receipt, err)
	}
	return receipt
}

func refused(err error) bool {
	coded, ok := err.(rpc.Error)
	return ok && coded.ErrorCode() == 5
}

func send(client *rpc.Client, raw hexutil.Bytes) (receipt *types.Receipt, err error) {
	err = client.CallContext(context.Background(), &receipt, "eth_sendRawTransactionSync", raw)
	return receipt, err
}

func newSender() *ecdsa.PrivateKey {
	key, _ := crypto.GenerateKey()
	return key
}

func sign(key *ecdsa.PrivateKey, nonce uint64, to *common.Address, data []byte) hexutil.Bytes {
	chain := big.NewInt(cluster.DevChainID)
	raw, _ := types.MustSignNewTx(key, types.LatestSignerForChainID(chain), &types.DynamicFeeTx{ChainID: chain, Nonce: nonce, To: to, Data: data, Gas: 1_000_000}).MarshalBinary()
	return raw
}

// setter deploys a contract that stores the second word of its calldata in the slot that the first names.
var setter = common.FromHex("676020355f35550000" + "5f5260086018f3")

func store(slot common.Hash, value byte) []byte {
	return append(slot[:], common.Hash{value}.Bytes()...)
}
