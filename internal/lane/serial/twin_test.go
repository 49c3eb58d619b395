package serial

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/step"
)

// Otherwise the log's word on the old payer, such as that its key is revoked, would be reported as one on the new payer.
func TestAnOfferWithAnotherPayerDoesNotTakeItsTwinOver(t *testing.T) {
	l := New(Config{ChainID: 1, Cache: cache.New(1, lru.NewSizeConstrainedCache[common.Hash, []byte](1<<20))}, new(step.Clock), nil)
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
