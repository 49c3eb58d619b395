package submit

import (
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/lab/contracts"
)

var knot = contracts.Get("Knot")

// firstCall returns the first transaction of a new account in group 0. What it creates, if anything, is in that group too.
func firstCall(to *common.Address, data []byte) *evm.Tx {
	for {
		signer := types.LatestSignerForChainID(big.NewInt(cluster.DevChainID))
		raw, _ := types.MustSignNewTx(keyIn(0), signer, &types.LegacyTx{To: to, Data: data, Gas: 3_000_000}).MarshalBinary()
		if tx, _ := evm.Check(raw, cluster.DevChainID); placement.ByHash(crypto.CreateAddress(tx.From, 0), 2) == 0 {
			return tx
		}
	}
}

func TestThoseWhoWaitForAGroupGoOnOnceTheStateLeadsElsewhere(t *testing.T) {
	ctx, _, pipelines := withGroupDown(t, 1)
	p, creation := pipelines[0], firstCall(nil, knot.Deploy())
	if _, err := p.Send(ctx, creation); err != nil {
		t.Fatal(err)
	}
	dispatcher, absent := crypto.CreateAddress(creation.From, 0), crypto.PubkeyToAddress(keyIn(1).PublicKey)
	// They go to the absent group while the counter is 0, and none of them will bring it back to that.
	const crowd = 20
	among := []common.Address{absent}
	for range crowd + 1 {
		among = append(among, dispatcher)
	}
	ended := make(chan error, crowd)
	for range crowd {
		p.Go(ctx, firstCall(&dispatcher, knot.Call("dispatch", among)), func(_ Result, err error) { ended <- err })
	}
	p.Go(ctx, firstCall(&dispatcher, knot.Call("dispatch", among[:1])), func(Result, error) {}) // it looks alike, but has no other way
	awaitWaiting := func(n int) {
		for counts := p.absences.counts(); len(counts) != 1 || counts[0].Count != n; counts = p.absences.counts() {
			if time.Sleep(10 * time.Millisecond); ctx.Err() != nil {
				t.Fatalf("waiting: %+v, want %d", counts, n)
			}
		}
	}
	awaitWaiting(crowd + 1)

	if _, err := p.Send(ctx, firstCall(&dispatcher, knot.Call("mint"))); err != nil {
		t.Fatal(err)
	}
	for range crowd {
		if err := <-ended; err != nil {
			t.Fatalf("the counter has moved on, but: %v", err)
		}
	}
	awaitWaiting(1)
}

func TestWhoHardlyWaitedForAGroupGoesBeforeItsBacklogOnce(t *testing.T) {
	old := (&sender{letGo: true}).due(&job{timeline: Timeline{Arrived: time.Now().Add(-time.Minute)}})
	s, young := &sender{letGo: true}, &job{timeline: Timeline{Arrived: time.Now().Add(time.Minute)}}
	if first, again := s.due(young), s.due(young); !first.Before(old) || !again.After(old) {
		t.Errorf("due at %v and then %v, the backlog at %v", first, again, old)
	}
}
