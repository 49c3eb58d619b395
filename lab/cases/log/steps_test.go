//go:build slow

// Package log_test shows that the log loses nothing, and has no rival, whatever becomes of the sequencers and their disks.
package log_test

import (
	"context"
	"crypto/ecdsa"
	"fmt"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// The counter adds one to its slot 0, and emits the sum.
var (
	counterAddress = common.HexToAddress("0x00000000000000000000000000000000000c0de1")
	counterCode    = common.FromHex("6000546001018060005560005260206000a000")
)

type network struct {
	*testnet.Net
	clients []*testnet.Client
}

func start(t *testing.T, config devnet.Config, options ...testnet.Option) *network {
	t.Helper()
	config.Genesis = map[common.Address]cluster.Account{counterAddress: {Nonce: 1, Code: counterCode}}
	n := testnet.Start(t, config, options...)
	return &network{n, n.Clients(0)}
}

// roles returns the leader and the other sequencers.
func (n *network) roles() (leader string, followers []string) {
	n.T.Helper()
	leader = n.Leading()
	for _, p := range n.Do(launch.Status, "role:sequencer") {
		if p.Name != leader {
			followers = append(followers, p.Name)
		}
	}
	return leader, followers
}

// expectOneLeader asks each sequencer for the end of the log. Only one may answer.
func (n *network) expectOneLeader() {
	n.T.Helper()
	operator := n.Dial()
	heads := map[string]entry.Position{}
	for _, m := range operator.WithRole(cluster.Sequencer) {
		ctx, cancel := context.WithTimeout(n.T.Context(), 2*time.Second)
		if head, err := protocol.Latest.Call(ctx, m.Peer, &protocol.None{}); err == nil {
			heads[m.Name] = head.Position
		}
		cancel()
	}
	if len(heads) > 1 {
		n.T.Errorf("more than one sequencer vouches for the end of the log, at these positions: %v", heads)
	}
}

type counterReceipt testnet.Receipt

// count is what the counter emitted.
func (r *counterReceipt) count() uint64 {
	if len(r.Logs) == 0 {
		return 0
	}
	return new(big.Int).SetBytes(r.Logs[0].Data).Uint64()
}

func (r *counterReceipt) String() string {
	if r == nil {
		return "null"
	}
	return fmt.Sprintf("{block %d, index %d, status %d, count %d}", r.BlockNumber, r.TransactionIndex, r.Status, r.count())
}

func sign(key *ecdsa.PrivateKey, nonce uint64, to *common.Address, data []byte) *types.Transaction {
	return types.MustSignNewTx(key, types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)), &types.DynamicFeeTx{
		ChainID: big.NewInt(cluster.DevChainID), Nonce: nonce, To: to, Data: data, Gas: 200_000 + 40*uint64(len(data)), GasFeeCap: big.NewInt(1e9),
	})
}

// counterCall is a call of the counter by one of the dev accounts.
func counterCall(account int, nonce uint64) *types.Transaction {
	return sign(cluster.DevKeys()[account], nonce, &counterAddress, nil)
}

func (n *network) send(gateway int, within time.Duration, tx *types.Transaction) (receipt *counterReceipt, err error) {
	raw, _ := tx.MarshalBinary()
	err = n.clients[gateway].Within(within).Get(&receipt, "eth_sendRawTransactionSync", hexutil.Bytes(raw))
	return receipt, err
}

// sendUntil sends the same bytes until they have a receipt, or the time is up.
func (n *network) sendUntil(gateway int, within time.Duration, tx *types.Transaction) (*counterReceipt, error) {
	for deadline := time.Now().Add(within); ; time.Sleep(100 * time.Millisecond) {
		receipt, err := n.send(gateway, max(time.Until(deadline), time.Second), tx)
		if err == nil || time.Now().After(deadline) {
			return receipt, err
		}
	}
}

func (n *network) mustSend(tx *types.Transaction) *counterReceipt {
	n.T.Helper()
	receipt, err := n.sendUntil(0, 30*time.Second, tx)
	n.Must(err)
	if receipt.Status != 1 {
		n.T.Fatalf("the transaction failed: %v", receipt)
	}
	return receipt
}

func (n *network) receipt(gateway int, hash common.Hash) (receipt *counterReceipt, err error) {
	err = n.clients[gateway].Within(8*time.Second).Get(&receipt, "eth_getTransactionReceipt", hash)
	return receipt, err
}

// counted reads the counter at "latest".
func (n *network) counted(gateway int) (uint64, error) {
	var word common.Hash
	err := n.clients[gateway].Within(8*time.Second).Get(&word, "eth_getStorageAt", counterAddress, "0x0", "latest")
	return word.Big().Uint64(), err
}

func (n *network) number(gateway int, method string, params ...any) (uint64, error) {
	var number hexutil.Uint64
	err := n.clients[gateway].Within(8*time.Second).Get(&number, method, params...)
	return uint64(number), err
}
