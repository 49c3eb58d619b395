package subscriptions

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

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

func TestOnePageGivesOneClientOnlySoManyMatches(t *testing.T) {
	const subscriptions = 1024
	synctest.Test(t, func(t *testing.T) {
		l := newFakeLog()
		hub := l.newHub(1<<30, 1<<30)
		subscribe := func(client string) *Subscription {
			s, err := hub.Logs(client, l.head(), Query{})
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(s.Close)
			return s
		}
		other, greedy := subscribe("other"), subscribe("greedy")
		for range subscriptions - 1 {
			subscribe("greedy")
		}
		logs := make([]entry.Log, pageMatches/subscriptions+1)
		l.emit(logs...)
		time.Sleep(time.Second)
		if _, err := greedy.Take(1, func() {}); !errors.Is(err, ErrBehind) {
			t.Errorf("the greedy client got %v", err)
		}
		if events, err := other.Take(len(logs), func() {}); len(events) != len(logs) {
			t.Errorf("the other got %d of %d events, and %v", len(events), len(logs), err)
		}
	})
}
