package feed

import (
	"strings"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A Conflict is a node's settlement that tells of another receipt than the entry's settlement in the log. One of the two nodes computes wrongly.
// Only the first settlement enters the log, so hosts never see the second, although its node may have given the client the receipt.
type Conflict struct {
	Position entry.Position
	Node     string
}

func (f *Feed) appendConflicts(conflicts []Conflict, request *protocol.SubmitRequest) []Conflict {
	for i := range request.Settled {
		note := &request.Settled[i]
		if e, r := f.find(note.Position); r != nil && r.verdict != 0 && !r.hasReceiptOf(note) && e.Sender() == note.Sender && e.Nonce() == note.Nonce {
			conflicts = append(conflicts, Conflict{note.Position, strings.Clone(request.Gateway)})
		}
	}
	return conflicts
}

func (r *result) hasReceiptOf(note *entry.Settlement) bool {
	isEitherBare := r.receipt == 0 || note.IsBare()
	return r.verdict == note.Verdict && (isEitherBare || r.verdict == entry.Void || r.gasUsed == note.GasUsed && r.receipt == note.Receipt)
}
