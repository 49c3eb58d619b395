package subscriptions

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

func TestToTakeASubscriptionOffTheIndexMovesOneOtherAtMost(t *testing.T) {
	x, r := newIndex(), rand.New(rand.NewPCG(1, 2))
	var all []*logSubscription
	for range 200 {
		filter := protocol.Filter{Addresses: []common.Address{{1}, {byte(r.IntN(4))}, {byte(r.IntN(4))}}}
		all = append(all, &logSubscription{listing: listingOf(&filter)})
		x.add(all[len(all)-1])
	}
	log := &entry.Log{Address: common.Address{1}}
	for _, i := range r.Perm(len(all)) {
		before := x.appendCandidates(nil, log)
		x.remove(all[i])
		after, moved := x.appendCandidates(nil, log), 0
		for slot := range after {
			if after[slot] != before[slot] {
				moved++
			}
		}
		if moved > 1 || len(after) != len(before)-1 || slices.Contains(after, all[i]) {
			t.Fatalf("of %d subscriptions %d are left, and %d have moved", len(before), len(after), moved)
		}
	}
	if len(x.byKey) > 0 {
		t.Errorf("%d keys are left", len(x.byKey))
	}
}
