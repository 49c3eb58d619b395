package store_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

func TestLargestFindsTheLargeAmongTheSmall(t *testing.T) {
	t.Parallel()
	s, genesis := open(t, vfs.NewMem()), &entry.Outcome{Verdict: entry.Committed}
	fill := func(address common.Address, slots int) {
		for i := range slots {
			random := crypto.Keccak256Hash(address[:], word(uint64(i)).Bytes())
			genesis.Changes = append(genesis.Changes, entry.Change{Key: entry.Key{Address: address, Slot: random}, After: crypto.Keccak256Hash(random[:])})
		}
	}
	large, larger := common.Address{0x80}, common.Address{0: 0x80, 19: 1}
	fill(large, 10_000)
	fill(larger, 20_000)
	for i := range uint64(2000) {
		fill(common.BytesToAddress(crypto.Keccak256(word(i).Bytes())), 10)
	}
	must(t, s.Apply([]protocol.Result{{Outcome: genesis}}, 0))
	must(t, s.Sync())
	sizes, err := s.Largest()
	must(t, err)
	if len(sizes) != 2 || sizes[0].Address != larger || sizes[1].Address != large || sizes[1].Bytes < 10_000*64 || sizes[1].Bytes > 10_000*100 {
		t.Errorf("got %+v", sizes)
	}
}
