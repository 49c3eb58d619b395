package history

import (
	"math/big"
	"runtime"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
)

const longReasonBytes = 780_000

// longReverts returns creations for block 2, whose constructors revert with longReasonBytes.
func longReverts(count int) (entries []*entry.Entry) {
	signer := types.LatestSignerForChainID(big.NewInt(cluster.DevChainID))
	raw, _ := types.MustSignNewTx(cluster.DevKeys()[0], signer, &types.LegacyTx{Gas: 2_000_000, Data: common.FromHex("620be6e05ffd")}).MarshalBinary()
	for i := range count {
		e := &entry.Entry{Place: entry.Place{Position: entry.Position(i + 1), Block: 2, Rules: compat.Rules.Newest}, Attempt: entry.Attempt{Raw: raw}}
		for _, address := range []common.Address{{}, crypto.CreateAddress(common.Address{}, 0)} {
			for _, kind := range []entry.Kind{entry.Balance, entry.Nonce, entry.Code} {
				e.Claims = append(e.Claims, entry.Claim{Key: entry.Key{Address: address, Kind: kind}, Write: true})
			}
		}
		entries = append(entries, e)
	}
	return entries
}

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// It is not parallel, so the heap is its own.
func TestABlockOfLongRevertsIsNotHeldInMemory(t *testing.T) {
	const count = 300
	w := newBench(t, 0).newWriter(0)
	b := &block{entries: longReverts(count), notes: make([]*entry.Settlement, count)}
	b.First, b.Last = 1, count
	before := liveBytes()
	ran, err := w.replay(t.Context(), b, 0)
	if err != nil || ran.records[count-1].Verdict != entry.Reverted {
		t.Fatalf("the last entry has not reverted: %v", err)
	}
	held := liveBytes() - before
	if t.Logf("the block takes %d KiB", held>>10); held > count*longReasonBytes/10 {
		t.Errorf("the block takes %d MiB", held>>20)
	}
	runtime.KeepAlive(ran)
	runtime.KeepAlive(w)
}

// A restore holds the results of a whole share.
func TestAShareIsCutByTheReasonsThatItsRecordsLeaveOut(t *testing.T) {
	b, entries := newBench(t, 0), longReverts(100)
	for _, e := range entries {
		e.Groups = []entry.Group{0}
	}
	if err := b.salvage(logOf(entries, nil, 0, 3)); err != nil {
		t.Fatal(err)
	}
	records, _, err := b.catalog.Share(t.Context(), 0, 0)
	if n := len(records); err != nil || n == 0 || (n-1)*longReasonBytes > limits.ListBytes {
		t.Errorf("a share has %d records: %v", n, err)
	}
}

func TestAReasonThatIsLeftOutIsStillCompared(t *testing.T) {
	for _, isFalse := range []bool{false, true} {
		b, entries := newBench(t, 0), longReverts(1)
		given, err := NewRunner(cluster.DevChainID, b.library).Run(t.Context(), fromLog(entries[0], nil).Work)
		if err != nil {
			t.Fatal(err)
		}
		if isFalse {
			given.Output[longReasonBytes-1]++
		}
		if err := b.seal(entries, []entry.Settlement{given.Settlement(entries[0].Sender, 0)}, 3); (err != nil) != isFalse {
			t.Fatalf("with a false settlement: %v, the writer ends with %v", isFalse, err)
		}
		if isFalse {
			continue
		}
		r, err := b.record(1)
		if err != nil {
			t.Fatal(err)
		}
		receiptOf := newReceipts(cluster.DevChainID, b.library).of
		if receipt, err := receiptOf(t.Context(), r); err != nil || len(receipt.Output) != longReasonBytes {
			t.Errorf("the receipt lacks its reason: %v", err)
		}
		r.ReasonSum++
		if _, err := receiptOf(t.Context(), r); err == nil {
			t.Error("a run that gives another reason than was sealed is taken")
		}
	}
}
