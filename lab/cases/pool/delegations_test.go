//go:build slow

package pool_test

import (
	"crypto/ecdsa"
	"math/big"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// For each nonce of each wallet, its own transaction races a sponsor's that carries its authorization. Both call the wallet, whose delegate calls a hot counter.
func TestWalletsRaceTheirSponsorsWhileTheLeaderIsKilled(t *testing.T) {
	const wallets, nonces = 20, 20
	counter, delegates := common.Address{0xc0}, [2]common.Address{{0xd0}, {0xd1}}
	forwarder := cluster.Account{Code: program.New().Call(nil, counter, 0, 0, 0, 0, 0).Bytes()}
	n := testnet.Start(t, devnet.Config{
		Shape:   cluster.Shape{Groups: 3, Replicas: 1, Gateways: 2},
		Genesis: map[common.Address]cluster.Account{counter: {Code: common.FromHex("5f546001015f55")}, delegates[0]: forwarder, delegates[1]: forwarder},
	})
	clients := n.Clients(30 * time.Second)
	// send reports whether the transaction has run. Otherwise its nonce is used.
	send := func(gateway int, raw hexutil.Bytes) (ran bool) {
		if !testnet.Within(time.Minute, func() bool {
			_, err := clients[gateway].Try("eth_sendRawTransactionSync", raw)
			ran = err == nil
			return ran || strings.Contains(err.Error(), "nonce too low")
		}) {
			t.Error("a transaction has neither run nor lost its nonce")
		}
		return ran
	}
	race := func(key *ecdsa.PrivateKey, nonce uint64) {
		wallet := testnet.Address(key)
		before, _ := clients[0].Try("eth_getCode", wallet, "latest")
		signed, _ := types.SignSetCode(key, types.SetCodeAuthorization{Address: delegates[nonce%2], Nonce: nonce})
		tx := &types.SetCodeTx{To: wallet, Gas: 200_000, AuthList: []types.SetCodeAuthorization{signed}}
		sponsored, _ := types.MustSignNewTx(testnet.NewKey(), types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)), tx).MarshalBinary()
		sponsorRan := make(chan bool)
		go func() { sponsorRan <- send(0, sponsored) }()
		want := hexutil.Encode(types.AddressToDelegation(signed.Address))
		if send(1, testnet.Sign(key, nonce, &wallet, nil)) {
			want = before.Str
		}
		ran := <-sponsorRan
		code, _ := clients[1].Try("eth_getCode", wallet, "latest")
		next, err := clients[1].Try("eth_getTransactionCount", wallet, "latest")
		if !ran || code.Str != want || testnet.Quantity(next) != nonce+1 {
			t.Errorf("after nonce %d, the sponsor's has run: %v; the code is %s, and not %s; the next nonce is %s, %v", nonce, ran, code, want, next, err)
		}
	}
	var all, underWay sync.WaitGroup
	for range wallets {
		underWay.Add(1)
		all.Go(func() {
			for key, nonce := testnet.NewKey(), uint64(0); nonce < nonces; nonce++ {
				if race(key, nonce); nonce == nonces/4 {
					underWay.Done()
				}
			}
		})
	}
	underWay.Wait()
	n.Do(launch.Kill, n.Leading())
	all.Wait()
	t.Log(n.Operate("verify"))
}
