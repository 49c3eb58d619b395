package draft

import (
	"errors"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
)

// A batch has two accounts, each followed by its count. The run has called the second, and found 10 in its counter.
func TestTheCountThatFollowsItsAccountIsTriedFirst(t *testing.T) {
	first, second, batcher := common.Address{1, 19: 1, 12: 1}, common.Address{2, 19: 2, 12: 2}, common.Address{3}
	count := func(n byte) common.Hash { return common.Hash{31: n} }
	tx := &evm.Tx{Message: evm.Message{Data: make([]byte, 4)}}
	for _, word := range []common.Hash{count(32), common.BytesToHash(first[:]), count(12), common.BytesToHash(second[:]), count(70), count(65)} {
		tx.Data = append(tx.Data, word[:]...)
	}
	accesses := []evm.Access{{Key: entry.Key{Address: second, Kind: entry.Code}}, {Key: entry.Key{Address: batcher}, Before: count(10)}}
	d := &Draft{
		Run:   &predict.Run{Result: &evm.Result{Err: errors.New("reverted"), Accesses: accesses}},
		Reads: []Read{{}, {Tag: 7, Known: cache.Known{Seen: true, Value: count(10)}}},
	}
	var all Assumptions
	var tried []uint64
	for all.AssumeCount(tx, d) {
		accesses[1].Before = count(10)
		d.Reads[1].IsAssumed = all.raise(7, &accesses[1].Before)
		tried = append(tried, uint64(accesses[1].Before[31]))
	}
	if !slices.Equal(tried, []uint64{70, 12, 32}) {
		t.Errorf("it tried %v", tried)
	}
}
