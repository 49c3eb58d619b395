//go:build slow

package gateway_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
)

func TestADevNetworkTakesATransactionWithoutAChainID(t *testing.T) {
	u := newUser(t)
	raw, _ := types.MustSignNewTx(u.key, types.HomesteadSigner{}, &types.LegacyTx{Nonce: u.nonce, To: &common.Address{0xee}, Gas: 21_000}).MarshalBinary()
	if err := u.sends.Call(nil, "eth_sendRawTransactionSync", hexutil.Bytes(raw)); err != nil {
		t.Fatal(err)
	}
}
