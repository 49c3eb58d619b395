package txpool

import (
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
)

// mostUnheardGaps bounds unheardGaps in all shards together, to about 10 MiB.
const mostUnheardGaps = 1 << 16

// A gap is a sender's missing nonce, and since when a transaction has waited for it. The zero value is none.
type gap struct {
	isSet bool
	nonce uint64
	since time.Duration
}

// waited returns for how long the gap has been there, if it still is.
func (g gap) waited(s *sender, now time.Duration) time.Duration {
	if !g.isSet || g.nonce != s.next {
		return 0
	}
	return now - g.since
}

// unheardGaps has the transactions that were refused for a gap and of which no request has heard a refusal since.
//
// Their clients wait for less than a gap is waited for, and are then elsewhere. If each resend began a new wait, they might never hear.
// So a resend goes on with the old wait, as long as the same nonce is missing. That decides only when a refusal comes, and not whether it is true.
type unheardGaps = lru.BasicLRU[common.Hash, gap]

// recallGap has a job that has just joined its sender go on with an earlier copy's wait.
func (p *Pool) recallGap(j *job) {
	if g, ok := p.unheardGaps.Peek(j.tx.Hash); ok {
		j.earlierGap, j.sender.earlierGap = g, g
	}
}
