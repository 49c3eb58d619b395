package protocol

import "github.com/tinylib/msgp/msgp"

// Where the fields that IsIrreplaceable reads are in their tuples.
const (
	proposalFields, requestsField   = 8, 7
	requestFields, submissionsField = 15, 8
)

// IsIrreplaceable reports whether an encoded Proposal has a transaction, a move or a change of teams, or has an unknown form.
// A recovery needs nothing else of it: settlements are computed again, and filters end with their log.
// It decodes nothing, since it runs before each record is written.
func IsIrreplaceable(proposal []byte) bool {
	rest, ok := seekField(proposal, proposalFields, requestsField)
	requests, rest, err := msgp.ReadArrayHeaderBytes(rest)
	for ok = ok && err == nil; ok && requests > 0; requests-- {
		rest, ok = skipReplaceable(rest)
	}
	return !ok
}

// skipReplaceable passes over an encoded SubmitRequest, unless that is irreplaceable.
func skipReplaceable(request []byte) (rest []byte, ok bool) {
	rest, ok = seekField(request, requestFields, submissionsField)
	submissions, rest, err := msgp.ReadArrayHeaderBytes(rest)
	if !ok || err != nil || submissions > 0 {
		return nil, false
	}
	if hasMoveOrTeam := !msgp.IsNil(rest) || !msgp.IsNil(rest[msgp.NilSize:]); hasMoveOrTeam {
		return nil, false
	}
	return skipFields(rest, requestFields-submissionsField-1)
}

func seekField(tuple []byte, fields, field uint32) (rest []byte, ok bool) {
	count, rest, err := msgp.ReadArrayHeaderBytes(tuple)
	if err != nil || count != fields {
		return nil, false
	}
	return skipFields(rest, field)
}

func skipFields(rest []byte, count uint32) (_ []byte, ok bool) {
	var err error
	for ; count > 0 && err == nil; count-- {
		rest, err = msgp.Skip(rest)
	}
	return rest, err == nil
}
