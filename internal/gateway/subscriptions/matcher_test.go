package subscriptions

import (
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// The test spoils a long list once the subscription has been made, which only a search of the list would notice.
func TestASubscriptionSearchesNoLongList(t *testing.T) {
	r, matched := rand.New(rand.NewPCG(1, 2)), 0
	topic := func() common.Hash { return common.Hash{byte(r.IntN(2 * fewChoices))} }
	for range 2000 {
		filter := protocol.Filter{Topics: make([][]common.Hash, r.IntN(3))}
		for i := range filter.Topics {
			for range r.IntN(3 * fewChoices) {
				filter.Topics[i] = append(filter.Topics[i], topic())
			}
		}
		event := &protocol.Event{Record: protocol.Record{Position: 1}, Log: entry.Log{Topics: []common.Hash{topic(), topic()}[:r.IntN(3)]}}
		s, want := &logSubscription{query: Query{Filter: filter}, matcher: matcherOf(&filter)}, filter.Matches(&event.Log)
		for _, topics := range filter.Topics {
			if len(topics) > fewChoices {
				clear(topics)
			}
		}
		if s.wants(event) != want {
			t.Fatalf("%v: want %v", event.Log.Topics, want)
		}
		if want {
			matched++
		}
	}
	if matched < 100 || matched > 1900 {
		t.Errorf("%d of the filters matched", matched)
	}
}
