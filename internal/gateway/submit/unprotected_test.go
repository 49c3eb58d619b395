package submit_test

import (
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
)

func TestATransactionWithoutAChainIDIsRefused(t *testing.T) {
	if clocktest.Run(t, TestATransactionWithoutAChainIDIsRefused) {
		return
	}
	ctx, _, pipeline := start(t, nil)
	to := addressIn(0)
	for range 8 { // for both parities
		key, _ := crypto.GenerateKey()
		raw, _ := types.MustSignNewTx(key, types.HomesteadSigner{}, &types.LegacyTx{To: &to, Gas: 21_000}).MarshalBinary()
		_, err := pipeline.Send(ctx, raw)
		if refusal, ok := errors.AsType[*protocol.Refusal](err); !ok || *refusal != (protocol.Refusal{Message: evm.ErrUnprotected.Error()}) {
			t.Fatalf("got %v", err)
		}
	}
	if _, err := pipeline.Send(ctx, call(to, nil)); err != nil {
		t.Fatal(err)
	}
}

func TestATransactionThatRanWithoutAChainIDIsNeverRefused(t *testing.T) {
	if clocktest.Run(t, TestATransactionThatRanWithoutAChainIDIsNeverRefused) {
		return
	}
	ctx, c, _ := start(t, nil)
	c.Start("host-1-0", host.Run)
	key, _ := crypto.GenerateKey()
	raw, _ := types.MustSignNewTx(key, types.HomesteadSigner{}, &types.LegacyTx{To: new(addressIn(0)), Gas: 21_000}).MarshalBinary()
	for _, allowed := range []bool{true, false} {
		c.Stop("gateway-0")
		c.File = new(*c.File)
		c.File.Limits.AllowUnprotectedTxs = allowed
		if result, err := startGateway(c).Send(ctx, raw); err != nil || result.Place.Position != 1 {
			t.Fatalf("allowed: %v; got %+v, %v", allowed, result, err)
		}
	}
}
