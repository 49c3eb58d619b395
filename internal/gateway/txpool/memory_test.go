package txpool_test

import (
	"math/big"
	"runtime"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/cluster"
)

// An address of an access list is 23 bytes as it is sent, and twice that or more once it is decoded.
func TestAWaitingTransactionIsCountedAsItIsDecoded(t *testing.T) {
	live := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	n := startAlone(t, setup{})
	g, a, chain := n.gateways[0], n.newAccount(), big.NewInt(cluster.DevChainID)
	g.take(a.into(0, 0)).runs(promptly)
	before := live()
	for nonce := range uint64(200) {
		fields := &types.AccessListTx{ChainID: chain, Nonce: 1000 + nonce, To: &common.Address{1}, Gas: 16_000_000, AccessList: make(types.AccessList, 5600)}
		signed := types.MustSignNewTx(a.key, types.LatestSignerForChainID(chain), fields)
		raw, _ := signed.MarshalBinary()
		tx, err := evm.Skim(raw)
		if err != nil {
			t.Fatal(err)
		}
		tx.Hash = signed.Hash()
		g.take(tx)
	}
	n.until("all wait for their nonces", 10*promptly, func() bool { return g.Status().InState["nonce"] == 200 })
	if kept, counted := live()-before, g.Status().Bytes; kept > counted {
		t.Errorf("they keep %d MiB, and count as %d", kept>>20, counted>>20)
	}
}
