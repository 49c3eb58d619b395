package recall_test

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/gateway/recall"
)

func TestMoreShardsRememberNoMore(t *testing.T) {
	kept := func(shards int) [3]int {
		m := recall.New[struct{}](1000, shards)
		for i := range int64(300_000) {
			hash := common.BigToHash(big.NewInt(i))
			m.Unanswered.Add(hash, struct{}{})
			m.Signers.Add(hash, common.Address{})
			m.UnheardGaps.Add(hash, recall.Gap{})
		}
		return [3]int{shards * m.Unanswered.Len(), shards * m.Signers.Len(), shards * m.UnheardGaps.Len()}
	}
	if one, eight := kept(1), kept(8); one != eight {
		t.Errorf("one shard keeps %v, and eight %v", one, eight)
	}
}
