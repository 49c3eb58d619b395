package roles_test

import (
	"crypto/ecdsa"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/roles"
	"weft.dev/weft/internal/ops/roles/rolestest"
	"weft.dev/weft/internal/platform/clocktest"
)

func TestAWholeNetworkOutlastsOutages(t *testing.T) {
	if clocktest.Run(t, TestAWholeNetworkOutlastsOutages) {
		return
	}
	c := rolestest.Start(t, cluster.Shape{Sequencers: 3, Groups: 4, Replicas: 3, Gateways: 1, History: 1})
	client, err := clocktest.DialRPC("ws://" + c.File.WithRole(cluster.Gateway)[0].RPC)
	if err != nil {
		t.Fatal(err)
	}
	key, nonce, longest := cluster.DevKeys()[0], uint64(0), time.Duration(0)
	send := func(key *ecdsa.PrivateKey, to *common.Address, data []byte) {
		tx := types.MustSignNewTx(key, types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)),
			&types.DynamicFeeTx{ChainID: big.NewInt(cluster.DevChainID), Nonce: nonce, To: to, Gas: 1e6, Data: data})
		raw, _ := tx.MarshalBinary()
		var receipt struct{ Status string }
		began := time.Now()
		if err := client.Call(&receipt, "eth_sendRawTransactionSync", hexutil.Bytes(raw)); err != nil || receipt.Status != "0x1" {
			t.Fatalf("nonce %d: %+v, %v", nonce, receipt, err)
		}
		nonce, longest = nonce+1, max(longest, time.Since(began))
	}
	counter := crypto.CreateAddress(crypto.PubkeyToAddress(key.PublicKey), 0)
	send(key, nil, common.FromHex("6960016000540160005500600052600a6016f3"))
	count := func() {
		for range 20 {
			send(key, &counter, nil)
		}
	}
	count()
	for _, n := range c.File.WithRole(cluster.Sequencer) { // one of them leads
		c.Stop(n.Name)
		count()
		c.Start(n.Name, roles.Run)
		time.Sleep(3 * time.Second)
	}
	for _, n := range c.File.WithRole(cluster.Host) {
		c.Stop(n.Name)
	}
	time.Sleep(time.Minute)
	c.StartAll(cluster.Host, roles.Run)
	time.Sleep(5 * time.Second)
	count()
	var value common.Hash
	if err := client.Call(&value, "eth_getStorageAt", counter, "0x0", "latest"); err != nil || value.Big().Int64() != 100 {
		t.Fatalf("the counter is %v: %v", value.Big(), err)
	}
	if longest > time.Second {
		t.Errorf("a send waited for %v", longest)
	}
}
