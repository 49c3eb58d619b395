package protocol

import (
	"slices"

	"github.com/tinylib/msgp/msgp"
)

// irreplaceableFlag is in the byte after a record's header.
const irreplaceableFlag = 1

// IsIrreplaceable reports whether a record has a transaction, a move or a change of teams, or has an unknown form.
// A recovery needs nothing else of it: settlements are computed again, and filters end with their log.
// It runs before each record is written, and so decodes only those of earlier releases.
func IsIrreplaceable(record []byte) bool {
	rest, err := msgp.Skip(record)
	if err != nil {
		return true
	}
	if len(rest) > 0 {
		return rest[0] != 0
	}
	var whole ProposalDecoder
	return whole.Decode(record) != nil || slices.ContainsFunc(whole.Requests, (*SubmitRequest).isIrreplaceable)
}

// isIrreplaceable takes a request in either form, but not a compressed one.
func (r *SubmitRequest) isIrreplaceable() bool {
	if r == nil {
		return false
	}
	hasSubmissions := len(r.Submissions) > 0 || len(r.Packed) > 0 && r.Packed[0] != 0
	return hasSubmissions || r.Move != nil || r.Team != nil
}
