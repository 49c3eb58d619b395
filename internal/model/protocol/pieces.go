package protocol

import (
	"github.com/tinylib/msgp/msgp"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
)

// GrowthOf returns that of one of Settled.
func (r *SubmitRequest) GrowthOf(i int) entry.Growth {
	if i >= len(r.Grown) {
		return entry.Growth{}
	}
	return r.Grown[i]
}

// Pieces cuts a request into ones that the sequencer takes, whatever its size. Applied in
// order they do what the whole would.
func (r *SubmitRequest) Pieces() []*SubmitRequest {
	if r.Msgsize() <= limits.PieceBytes || r.Move != nil {
		return []*SubmitRequest{r}
	}
	var pieces []*SubmitRequest
	filled := 0
	pieceFor := func(bytes int) *SubmitRequest {
		if filled += bytes; pieces == nil || filled > limits.PieceBytes {
			pieces, filled = append(pieces, &SubmitRequest{Gateway: r.Gateway, LaneOnly: r.LaneOnly, Trust: r.Trust}), bytes
		}
		return pieces[len(pieces)-1]
	}
	for _, code := range r.Code {
		p := pieceFor(len(code))
		p.Code = append(p.Code, code)
	}
	for i, settlement := range r.Settled {
		growth := r.GrowthOf(i)
		p := pieceFor(settlement.Msgsize() + growth.Msgsize())
		p.Settled, p.Grown = append(p.Settled, settlement), append(p.Grown, growth)
	}
	for _, position := range r.Delayed {
		p := pieceFor(msgp.Uint64Size)
		p.Delayed = append(p.Delayed, position)
	}
	for _, key := range r.Misleading {
		p := pieceFor(key.Msgsize())
		p.Misleading = append(p.Misleading, key)
	}
	for _, key := range r.Reserved {
		p := pieceFor(key.Msgsize())
		p.Reserved = append(p.Reserved, key)
	}
	for _, submission := range r.Submissions {
		p := pieceFor(submission.Msgsize())
		p.Submissions = append(p.Submissions, submission)
	}
	last := pieceFor(0)
	last.Division, last.Proposed, last.Passed = r.Division, r.Proposed, r.Passed
	return pieces
}
