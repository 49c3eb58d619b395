package txpool

// A novelty is one request's evidence that its transaction had not run when the request came, so that no gateway can have given its receipt by then.
//
// The log places an attempt only if all the transaction's earlier ones are void. So one attempt that was made after the request
// came, and was placed, is proof. That a job is still under way here proves nothing: another gateway may have followed its attempt to the end.
type novelty uint8

const (
	unproven        novelty = iota
	precedesAttempt         // it was here when the job was last submitted or offered
	proven
)

// noteSent is called when the job submits an attempt, or makes an offer that repeats none.
func (j *job) noteSent() {
	for _, r := range j.requests {
		r.novelty = max(r.novelty, precedesAttempt)
	}
}

// proveNovelty is called when that attempt has been placed, or one that a lane has made for that offer.
func (j *job) proveNovelty() {
	for _, r := range j.requests {
		if r.novelty == precedesAttempt {
			r.novelty = proven
		}
	}
}
