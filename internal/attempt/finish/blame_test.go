package finish_test

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

func TestAVoidBlamesNoWholeContractThatOnlyStoodBy(t *testing.T) {
	n, token := start(t, 1, 2), common.Address{0xd0}
	others := []entry.Key{{Address: counter, Slot: word(7)}, {Address: token, Slot: word(1)}, {Address: token, Slot: word(2)}}
	// The second call is predicted on wrong values of all the keys that the first writes. Only the count makes it void.
	for i, d := range n.nodes {
		a := attempt(n.newSender(), 0, 0, make([]byte, i))
		for _, k := range slices.Backward(others) {
			a.Claims, a.Inputs = slices.Insert(a.Claims, 2, entry.Claim{Key: k, Write: true}), slices.Insert(a.Inputs, 2, word(i))
		}
		d.Finisher.Submit(a)
		n.pass(2 * roundTrips)
	}
	want := slices.Concat([]entry.Key{count}, others, []entry.Key{{Address: counter, Kind: entry.Code}})
	if got := n.nodes[1].blamed; !slices.Equal(got, want) {
		t.Errorf("it blames %v\nand not %v", got, want)
	}
}
