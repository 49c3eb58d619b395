package submit

import (
	"context"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
)

// runAt has a gateway run a transaction itself.
func runAt(ctx context.Context, t *testing.T, p *Pipeline, tx *evm.Tx) {
	t.Helper()
	if _, err := sendAt(ctx, p, tx); err != nil {
		t.Fatal(err)
	}
}

// wantSentHome gives a gateway a guest, which it must let go without an attempt.
func wantSentHome(ctx context.Context, t *testing.T, p *Pipeline, tx *evm.Tx) {
	t.Helper()
	j, why := p.enqueue(&job{tx: tx, guest: true}, nil)
	if why != nil {
		t.Fatal(why)
	}
	for ; p.Pending(tx.Hash) != nil; time.Sleep(time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatal(ctx.Err())
		}
	}
	if j.err != errGoHome || j.timeline.Admitted != 0 {
		t.Errorf("the guest got %d positions, and ended with: %v", j.timeline.Attempts, j.err)
	}
}

// The sequencer would take this one, and so never tell either gateway that they share a sender.
func TestAGuestThatSkipsANonceGoesHome(t *testing.T) {
	ctx, _, pipelines := withGroupDown(t, 2)
	home, other, key := pipelines[0], pipelines[1], keyIn(0)
	for nonce := range uint64(2) {
		runAt(ctx, t, home, callInto(0, key, nonce))
	}
	runAt(ctx, t, other, callInto(0, keyIn(0), 0)) // it has found group 0: a guest that has to wait goes home anyway
	tx := callInto(0, key, 2)
	shard := &other.shards[tx.From[0]]
	shard.Lock() // as if nonce 0 had come through here
	shard.senders[tx.From] = &sender{Pipeline: other, address: tx.From, mu: &shard.Mutex, runLength: 1, next: 1, knowNext: true}
	shard.Unlock()
	wantSentHome(ctx, t, other, tx)
}

// Only its home knows whether an earlier nonce is unfinished, which could spoil the lane.
func TestAGuestThatWritesALeasedKeyGoesHome(t *testing.T) {
	ctx, _, pipelines := withGroupDown(t, 2)
	holder, other, key := pipelines[0], pipelines[1], keyIn(0)
	code := func() entry.Key {
		return entry.Key{Address: crypto.CreateAddress(crypto.PubkeyToAddress(key.PublicKey), 0), Kind: entry.Code}
	}
	for placement.ByHash(code().Address, 2) != 0 {
		key = keyIn(0)
	}
	runAt(ctx, t, other, callInto(0, keyIn(0), 0))
	other.lane.mu.Lock()
	other.lane.leases[code()] = &lease{holder: holder.env.Self.Name, until: time.Now().Add(time.Hour)}
	other.lane.mu.Unlock()

	create := &types.LegacyTx{Gas: 100_000, Data: []byte{0x60, 0x01, 0x5f, 0xf3}} // returns one byte of code
	raw, _ := types.MustSignNewTx(key, types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)), create).MarshalBinary()
	tx, _ := evm.Check(raw, cluster.DevChainID)
	wantSentHome(ctx, t, other, tx)
}
