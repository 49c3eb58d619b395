package ethapi

import (
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
)

// swapReceipt has five logs, like a swap's. Its topics come from a set of the given size.
func swapReceipt(random *rand.Rand, topics int) Receipt {
	r := Receipt{
		Tx:      &evm.Tx{Message: evm.Message{From: common.Address{1}, Nonce: 7}, Hash: common.Hash{2}, Raw: []byte{types.DynamicFeeTxType}},
		Place:   &entry.Place{Position: 99, Block: random.Uint64N(64), Time: 1000, Ancestry: entry.Ancestry("").Next(random.Uint64(), common.Hash{1}), Index: 3, FirstLog: 12},
		Outcome: &entry.Outcome{Verdict: entry.Committed, GasUsed: 90_000},
	}
	for i := range 5 {
		log := entry.Log{Address: common.Address{byte(i)}, Data: make([]byte, 64)}
		for range 3 {
			n := random.IntN(topics)
			log.Topics = append(log.Topics, common.Hash{byte(n), byte(n >> 8), byte(n >> 16)}) // some start like an address
		}
		r.Outcome.Logs = append(r.Outcome.Logs, log)
	}
	return r
}

// plain builds the same receipt with go-ethereum's types.
func (r Receipt) plain() *types.Receipt {
	want := &types.Receipt{
		Type: types.DynamicFeeTxType, Status: 1, TxHash: r.Tx.Hash, GasUsed: 90_000, CumulativeGasUsed: 90_000,
		ContractAddress: crypto.CreateAddress(r.Tx.From, 7), EffectiveGasPrice: common.Big0,
		BlockHash: r.Place.Ancestry.Hash(), BlockNumber: common.Hash{31: byte(r.Place.Block)}.Big(), TransactionIndex: 3,
	}
	for i, log := range r.Outcome.Logs {
		want.Logs = append(want.Logs, &types.Log{
			Address: log.Address, Topics: log.Topics, Data: log.Data, TxHash: r.Tx.Hash, TxIndex: 3, Index: 12 + uint(i),
			BlockHash: want.BlockHash, BlockNumber: r.Place.Block, BlockTimestamp: 1000,
		})
	}
	want.Bloom = types.CreateBloom(want)
	return want
}

func TestReceiptsAreGoEthereums(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for i := range 5000 { // enough for the caches' slots to be shared
		r := swapReceipt(random, 1<<(1+i%20))
		var parsed types.Receipt
		if err := json.Unmarshal(r.AppendJSON(nil), &parsed); err != nil {
			t.Fatal(err)
		}
		got, _ := json.Marshal(&parsed)
		want, _ := json.Marshal(r.plain())
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("got  %s\nwant %s", got, want)
		}
	}
}

func BenchmarkReceipt(b *testing.B) {
	r := swapReceipt(rand.New(rand.NewPCG(1, 2)), 1000)
	b.Run("by hand", func(b *testing.B) {
		for buffer := []byte(nil); b.Loop(); {
			buffer = r.AppendJSON(buffer[:0])
		}
	})
	b.Run("go-ethereum", func(b *testing.B) {
		for b.Loop() {
			json.Marshal(r.plain())
		}
	})
}
