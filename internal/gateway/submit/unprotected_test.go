package submit_test

import (
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
)

func TestATransactionWithoutAChainIDIsRefused(t *testing.T) {
	ctx, _, pipeline := start(t, nil)
	to := addressIn(0)
	for range 8 { // for both parities
		key, _ := crypto.GenerateKey()
		raw, _ := types.MustSignNewTx(key, types.HomesteadSigner{}, &types.LegacyTx{To: &to, Gas: 21_000}).MarshalBinary()
		if _, err := pipeline.Send(ctx, raw); !errors.Is(err, evm.ErrUnprotected) {
			t.Fatalf("got %v", err)
		}
	}
	if _, err := pipeline.Send(ctx, call(to, nil)); err != nil {
		t.Fatal(err)
	}
}
