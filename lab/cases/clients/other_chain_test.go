//go:build slow

package clients_test

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/lab/testnet"
)

// A transaction that was signed without a chain ID, for some other chain, can be sent here by anybody who has seen it.
// go-ethereum's JSON-RPC refuses those unless its operator allows them.
func TestATransactionOfAnotherChainIsNotReplayed(t *testing.T) {
	owner, payee := testnet.NewKey(), common.Address{0xaa}
	n := testnet.Init(t, "--fund", testnet.Address(owner).Hex()+"=10")
	stranger := n.ClientAt(0, attackerHost, "")
	raw, _ := types.MustSignNewTx(owner, types.HomesteadSigner{}, &types.LegacyTx{To: &payee, Gas: 21_000, GasPrice: big.NewInt(20e9), Value: big.NewInt(5e18)}).MarshalBinary()
	if _, err := stranger.Send(t.Context(), raw); err != nil {
		t.Logf("it is refused: %v", err)
		return
	}
	var balance hexutil.Big
	n.Must(stranger.Get(&balance, "eth_getBalance", payee, "latest"))
	t.Errorf("a transaction without a chain ID has run on chain %d: it used the owner's nonce 0, and moved %v wei", testnet.Private, balance.ToInt())
}
