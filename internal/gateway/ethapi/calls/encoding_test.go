package calls

import (
	"context"
	"errors"
	"math/big"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/chain"
	"weft.dev/weft/internal/gateway/dryrun"
	"weft.dev/weft/internal/gateway/ethapi"
	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/lab/hostile"
)

// waitsForDebt reports whether something waits for a client that owes a minute.
func waitsForDebt(t *testing.T, do func(context.Context, Engine)) (waits bool) {
	synctest.Test(t, func(t *testing.T) {
		b, began := Engine{&ethapi.Backend{Work: share.NewWork(1), LargeOutputs: share.NewTurns(1)}}, time.Now()
		b.Work.Charge("client", time.Minute)
		do(identity.With(t.Context(), "client"), b)
		waits = time.Since(began) > time.Second
	})
	return waits
}

// zeros is a state whose keys are all zero.
type zeros struct{ dryrun.Source }

func (zeros) Read(_ context.Context, _ entry.Position, keys []entry.Key) ([]dryrun.Answer, error) {
	return slices.Repeat([]dryrun.Answer{{Found: true}}, len(keys)), nil
}

func TestAnEstimateThatRevertsWithMuchDataWaitsForItsClientsDebt(t *testing.T) {
	for bytes, want := range map[int]bool{200: false, 40_000: true, 256 << 10: true} {
		waits := waitsForDebt(t, func(ctx context.Context, b Engine) {
			s := &Simulation{Engine: b, View: dryrun.On(zeros{}, 1).At(1), Message: evm.Message{Data: hostile.Revert(bytes), Call: true}}
			_, failed, err := s.leastGas(ctx, 0, evm.MaxTxGas)
			if revert, ok := errors.AsType[*jsonrpc.Error](b.worded(ctx, failed)); !ok || revert.Data != hexutil.Encode(make([]byte, bytes)) {
				t.Errorf("got %v and %v", failed, err)
			}
		})
		if waits != want {
			t.Errorf("with %d bytes it waits: %v", bytes, waits)
		}
	}
}

func TestARevertsMessageHasOnlyTheStartOfALongReason(t *testing.T) {
	const bytes = 1 << 18
	word := func(n int64) []byte { return common.BigToHash(big.NewInt(n)).Bytes() }
	output := slices.Concat(common.FromHex("08c379a0"), word(32), word(bytes), make([]byte, bytes))
	revert := failure(&evm.Result{Err: evm.ErrExecutionReverted, Output: output}).(*jsonrpc.Error)
	if len(revert.Message) != len("execution reverted: ")+maxReasonBytes || revert.Data != hexutil.Encode(output) {
		t.Errorf("the message has %d bytes", len(revert.Message))
	}
}

func TestManySimulatedBlocksWaitForTheirClientsDebtAndKeepTheirHashes(t *testing.T) {
	var real entry.Ancestry
	for i := range uint64(300) {
		real = real.Next(i/10, entry.MixSeed{1}.Mix(i))
	}
	for blocks, want := range map[uint64]bool{2: false, 250: true} {
		for _, base := range []entry.Place{{}, {Block: 300, Time: 29, Ancestry: real}} {
			waits := waitsForDebt(t, func(ctx context.Context, b Engine) {
				s := &simulator{Engine: b, place: base, hash: base.Ancestry.Hash()}
				if err := s.begin(ctx, &BlockOverrides{Number: new(hexutil.Uint64(base.Block + blocks))}); err != nil || len(s.blocks) != int(blocks) {
					t.Fatal(len(s.blocks), err)
				}
				ancestry := base.Ancestry
				for _, block := range s.blocks {
					ancestry = ancestry.Next(uint64(block.Timestamp), block.MixHash)
					if walked := ethapi.NewHeader(&chain.Span{Ancestry: ancestry}); block.Hash != walked.Hash || block.ParentHash != walked.ParentHash || block.Number != walked.Number {
						t.Fatalf("block %d has the hash %v, and BLOCKHASH would give %v", block.Number, block.Hash, walked.Hash)
					}
				}
			})
			if waits != want {
				t.Errorf("with %d blocks it waits: %v", blocks, waits)
			}
		}
	}
}
