package quota

import (
	"maps"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// Only hosts know whose state a transaction has cleared, and their credit takes about a second to reach a gateway.
// A client that clears state to make room must not be refused meanwhile, so its next transactions wait instead.

const (
	// creditWait covers a credit from a standby replica, and its way through the log.
	creditWait = 2*protocol.StandbyCreditsEvery + 2*time.Second
	// forgetWaitsAfter is well above the time for which the pool lets a postponed transaction rest.
	forgetWaitsAfter = time.Minute
)

type creditWaits struct {
	clearedAt map[payer]time.Time       // when each payer with a quota of state last cleared any
	since     map[common.Hash]time.Time // when each transaction first waited. A payer that keeps clearing must still get its refusals
}

// expect takes the outcome of a payer's transaction, or nil.
func (w creditWaits) expect(p payer, o *entry.Outcome, now time.Time) {
	if o != nil && p.Quota.StateBytes != cluster.Unlimited && o.Growth.Cleared() > 0 {
		w.clearedAt[p] = now
	}
}

// shouldWait is asked about a transaction for which the payer has no room.
func (w creditWaits) shouldWait(p payer, tx *evm.Tx, now time.Time) bool {
	if now.Sub(w.clearedAt[p]) >= creditWait {
		return false
	}
	if _, waits := w.since[tx.Hash]; !waits {
		w.since[tx.Hash] = now
	}
	return now.Sub(w.since[tx.Hash]) < creditWait
}

func (w creditWaits) forget(now time.Time) {
	maps.DeleteFunc(w.clearedAt, func(_ payer, at time.Time) bool { return now.Sub(at) >= creditWait })
	maps.DeleteFunc(w.since, func(_ common.Hash, at time.Time) bool { return now.Sub(at) >= forgetWaitsAfter })
}
