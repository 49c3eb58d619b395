package history

import (
	"math/big"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
)

func TestABlockKeepsTheCodeThatItTakesFromAnEarlierOne(t *testing.T) {
	w := newBench(t, 0).newWriter(0)
	contract, signer := crypto.CreateAddress(common.Address{}, 0), types.LatestSignerForChainID(big.NewInt(cluster.DevChainID))
	deploysOneByte := common.FromHex("60015ff3")
	for i, tx := range []*types.LegacyTx{{Gas: 100_000, Data: deploysOneByte}, {Nonce: 1, To: &contract, Gas: 100_000}} {
		e := &entry.Entry{Place: entry.Place{Position: entry.Position(i + 1), Block: uint64(i + 1), Rules: compat.Rules.Newest}}
		e.Raw, _ = types.MustSignNewTx(cluster.DevKeys()[0], signer, tx).MarshalBinary()
		for _, address := range []common.Address{{}, contract} {
			for _, kind := range []entry.Kind{entry.Balance, entry.Nonce, entry.Code} {
				e.Claims = append(e.Claims, entry.Claim{Key: entry.Key{Address: address, Kind: kind}, Write: i == 0, Writer: entry.Position(i)})
			}
		}
		b := &block{entries: []*entry.Entry{e}, notes: make([]*entry.Settlement, 1)}
		b.First, b.Last = e.Position, e.Position
		ran, err := w.replay(t.Context(), b, 0)
		if err != nil || ran.records[0].Verdict != entry.Committed {
			t.Fatalf("block %d has the records %+v: %v", e.Block, ran, err)
		}
		if len(ran.code) == 0 {
			t.Errorf("block %d is sealed without the contract's code", e.Block)
		}
	}
}
