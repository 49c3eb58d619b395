package segment_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// Bug 571.
func TestAnExpiredCallIsAmongItsRecipientsTransactions(t *testing.T) {
	to := common.Address{2}
	raw, err := types.NewTx(&types.LegacyTx{Nonce: 1, To: &to}).MarshalBinary()
	if err != nil {
		t.Fatal(err)
	}
	r := &segment.Record{Verdict: entry.Reverted, Entry: &entry.Entry{Place: entry.Place{Expired: true}, Attempt: entry.Attempt{Sender: common.Address{1}, Raw: raw}}}
	var index segment.AddressIndex
	if index.Add(r); index.Postings() != 1 || !r.Has(protocol.Touches, to) || r.Has(protocol.Touches, common.Address{3}) {
		t.Errorf("it has %d postings, and is its recipient's: %v", index.Postings(), r.Has(protocol.Touches, to))
	}
}
