package backup

import (
	"errors"
	"fmt"
)

// A Question is what a recovery or a restore can't tell, and will not guess. A flag of "weft recover" is the answer "yes".
//
// Returned as an error, it means that nothing was changed. It has the parts of a node's protocol.Question, after the reason for asking.
type Question struct {
	Why     error  // what is missing
	Unknown string // completes "can't tell"
	Yes     string // how to say so
	Risk    string // what a wrong "yes" costs
	Instead string // what else settles it
}

func (q *Question) Error() string {
	return fmt.Sprintf("%v. So this can't tell %s. If so, %s. If that is wrong, %s. Or else %s", q.Why, q.Unknown, q.Yes, q.Risk, q.Instead)
}

func (q *Question) Unwrap() error { return q.Why }

// ErrUnlinked is about a snapshot, a ledger or a host's store that history neither contradicts nor confirms.
var ErrUnlinked = errors.New("no hash links it to history")

// askOneSide is answered by recovery.Options.JoinGaps, or by a setting that covers the blocks before one.
func askOneSide(why error, before uint64, instead string) *Question {
	return &Question{why, "whether the log has never forked or gone back",
		fmt.Sprintf(`add --join-gaps to "weft recover", or set history.vouchedBeforeBlock to %d`, before),
		"the state of one side meets the receipts of the other", instead}
}
