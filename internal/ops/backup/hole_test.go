package backup

import (
	"errors"
	"testing"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

func TestARecoveryDoesNotEndAtAHoleInTheUnsealedBatches(t *testing.T) {
	for _, c := range []struct {
		name    string
		next    entry.Batch
		refuses bool
	}{
		{"an entry follows the hole", entry.Batch{Seq: 9, Last: 4}, true},
		{"only empty blocks follow it", entry.Batch{Seq: 9, Last: 3}, false},
		{"the next batch is of another side", entry.Batch{Seq: 6, Last: 4}, false},
	} {
		p := &plan{recovery: &recovery{}, unsealed: [][]*entry.Batch{{{Seq: 5, Last: 3}, &c.next}}}
		if err := p.checkBeyond(protocol.Head{Seq: 5, Position: 3}); errors.Is(err, errUnreachable) != c.refuses {
			t.Errorf("%s: got %v", c.name, err)
		}
	}
}

// Another survivor has brought the recovery that far.
func TestARecoveryDoesNotEndInsideAHoleOfHistorysOwnBatches(t *testing.T) {
	p := &plan{recovery: &recovery{fromSealed: []series{{batches: []*entry.Batch{{Seq: 5, Last: 3}, {Seq: 9, Last: 7}}}}}}
	for seq, refuses := range map[uint64]bool{6: true, 7: true, 8: false, 9: false} {
		if err := p.checkBeyond(protocol.Head{Seq: seq, Position: 4}); errors.Is(err, errUnreachable) != refuses {
			t.Errorf("after batch %d: got %v", seq, err)
		}
	}
}
