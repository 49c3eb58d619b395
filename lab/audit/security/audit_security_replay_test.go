//go:build slow

package security

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
)

// A transaction that was signed without a chain ID, for some other chain, can be sent here by anybody who has seen it.
// go-ethereum's JSON-RPC refuses those unless its operator allows them.
func TestAuditATransactionOfAnotherChainIsNotReplayed(t *testing.T) {
	owner, payee := secNewKey(), common.Address{0xaa}
	n := secStart(t, "--fund", secAddress(owner).Hex()+"=10")
	stranger := n.client(0, secAttackerIP, "")
	raw, _ := types.MustSignNewTx(owner, types.HomesteadSigner{}, &types.LegacyTx{To: &payee, Gas: 21_000, GasPrice: big.NewInt(20e9), Value: big.NewInt(5e18)}).MarshalBinary()
	if _, err := stranger.send(t.Context(), raw); err != nil {
		t.Logf("it is refused: %v", err)
		return
	}
	var balance hexutil.Big
	if err := stranger.call(t.Context(), &balance, "eth_getBalance", payee, "latest"); err != nil {
		t.Fatal(err)
	}
	t.Errorf("a transaction without a chain ID has run on chain %d: it used the owner's nonce 0, and moved %v wei", secChainID, balance.ToInt())
}
