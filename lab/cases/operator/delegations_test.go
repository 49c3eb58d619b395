//go:build slow

package operator_test

import (
	"crypto/ecdsa"
	"fmt"
	"math/big"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/testnet"
)

func TestADelegationOutlivesAMovePruningAndARecovery(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 2, Replicas: 1}, Retention: 2 * time.Second})
	key, counter := testnet.NewKeyIn(0, 2), n.deployCounter()
	wallet := testnet.Address(key)
	delegate := func(sender *ecdsa.PrivateKey, nonce uint64, to common.Address) gjson.Result {
		signed, err := types.SignSetCode(key, types.SetCodeAuthorization{Address: to, Nonce: nonce})
		n.Must(err)
		tx := &types.SetCodeTx{To: wallet, Gas: 200_000, AuthList: []types.SetCodeAuthorization{signed}}
		raw, err := types.MustSignNewTx(sender, types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)), tx).MarshalBinary()
		n.Must(err)
		return n.send(raw)
	}
	expect := func(method string, at any, want any) {
		t.Helper()
		if got := n.client.Call(method, wallet, at).Str; got != fmt.Sprint(want) {
			t.Fatalf("%s at %v is %s, want %v", method, at, got, want)
		}
	}
	first := delegate(testnet.NewKey(), 0, common.Address{1})
	expect("eth_getCode", "latest", hexutil.Bytes(types.AddressToDelegation(common.Address{1})))
	n.client.Call("eth_getBlockByNumber", first.Get("blockNumber").Str, false) // waits for its end
	second := delegate(testnet.NewKey(), 1, *counter)
	n.Operate("move", wallet.Hex(), "--to", "1")
	n.count(&wallet)
	n.expectCount(&wallet, 2)

	n.awaitPruned(second)
	expect("eth_getTransactionCount", "latest", "0x2")
	expect("eth_getTransactionCount", first.Get("blockNumber").Str, "0x1")
	if trace := n.client.Call("debug_traceTransaction", second.Get("transactionHash").Str); trace.Get(`structLogs.#(op=="SSTORE")#|#`).Int() != 1 {
		t.Errorf("the old trace is %.300s", trace)
	}
	n.Until("the error for pruned state names blocks and archive hosts", func() bool {
		_, err := n.client.Try("eth_getCode", wallet, first.Get("blockNumber").Str)
		return strings.Contains(fmt.Sprint(err), fmt.Sprint("block ", blockOf(first), " is pruned")) && strings.Contains(err.Error(), "archive hosts")
	})

	n.awaitSealed(n.count(&wallet))
	backup := n.newBackup()
	n.Stop()
	n.recoverFrom(backup)
	n.send(testnet.Sign(key, 2, &wallet, nil)) // its own code runs only if the sequencers know that it has delegated
	n.expectCount(&wallet, 4)
	delegate(testnet.NewKey(), 1, common.Address{}) // is used up
	expect("eth_getCode", "latest", hexutil.Bytes(types.AddressToDelegation(*counter)))
	delegate(testnet.NewKey(), 3, common.Address{})
	expect("eth_getCode", "latest", "0x")
	expect("eth_getTransactionCount", "latest", "0x4")
	n.Operate("verify")
}
