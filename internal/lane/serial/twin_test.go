package serial

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/codecache"
	"weft.dev/weft/internal/platform/step"
)

// Otherwise the log's word on the old payer, such as that its key is revoked, would be reported as one on the new payer.
func TestAnOfferWithAnotherPayerDoesNotTakeItsTwinOver(t *testing.T) {
	l := New(Config{ChainID: 1, Cache: cache.New(1, codecache.New(1<<20))}, new(step.Clock), nil)
	raw, _ := types.NewTx(&types.LegacyTx{To: &common.Address{1}, Gas: 21_000}).MarshalBinary()
	teams := []string{"old", "new"}
	for ticket, team := range teams {
		offer, err := l.Decode(&protocol.Offered{Ticket: uint64(ticket), Raw: raw, Payer: protocol.Payer{Team: team}})
		if err != nil {
			t.Fatal(err)
		}
		l.Take("gateway", []*Offer{offer})
	}
	if j := l.queue.Peek(); j.Payer.Team != teams[j.Ticket] {
		t.Errorf("the %s payer's offer would be submitted for the %s payer", teams[j.Ticket], j.Payer.Team)
	}
}

// Otherwise a gateway that has restarted would take the old attempt for proof that its client's transaction had yet to run.
func TestOnlyARepeatOfItsOfferTakesAnAttemptOver(t *testing.T) {
	const first = 7
	for ticket, isTakenOver := range map[uint64]bool{protocol.RepeatTicket(first): true, protocol.NextTicket(first): false} {
		l := New(Config{ChainID: 1, Cache: cache.New(1, codecache.New(1<<20))}, new(step.Clock), nil)
		raw, _ := types.NewTx(&types.LegacyTx{To: &common.Address{1}, Gas: 21_000}).MarshalBinary()
		take := func(ticket uint64) {
			offer, err := l.Decode(&protocol.Offered{Ticket: ticket, Raw: raw})
			if err != nil {
				t.Fatal(err)
			}
			l.Take("gateway", []*Offer{offer})
		}
		take(first)
		j := l.queue.Peek()
		j.attempt = &attempt{job: j}
		if take(ticket); (j.Ticket == ticket) != isTakenOver {
			t.Errorf("after an offer with ticket %d, the attempt would be reported under %d", ticket, j.Ticket)
		}
	}
}
