package txpool

import (
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// CopiesWait is how long a gateway's refusal waits for another gateway to say whether it has a copy of the transaction.
const CopiesWait = 500 * time.Millisecond

// ErrRefusedElsewhere is for a submission that is dropped, so that its client does not see it run after a refusal.
var ErrRefusedElsewhere = errors.New("this gateway was paused, and another has refused a copy of it")

// A RefusedCopy says how long ago another gateway last refused a transaction.
type RefusedCopy struct {
	Hash common.Hash
	Ago  time.Duration
}

// waking is what a pool knows of its own pauses. In one of over CopiesWait, others may have refused copies of its jobs.
type waking struct {
	ranAt  time.Duration // when it last looked for a pause
	wokeAt time.Duration // from the last pause that it has asked about
	asking int           // how many such questions are open
}

// noticePause asks the other gateways about the unsent jobs, if the pool has just woken. With jobs, it otherwise runs at every tick.
func (p *Pool) noticePause() {
	w, now := &p.waking, p.clock.Now()
	pause := now - w.ranAt
	if w.ranAt = now; pause <= CopiesWait || p.config.RefusedElsewhere == nil {
		return
	}
	var hashes []common.Hash
	for _, j := range p.jobs {
		if j.exposure == unsent && p.age(j) > CopiesWait {
			hashes = append(hashes, j.tx.Hash)
		}
	}
	if hashes == nil {
		return
	}
	w.wokeAt = now
	w.asking++
	p.config.RefusedElsewhere(hashes, func(refused []RefusedCopy) {
		w.asking--
		for _, r := range refused {
			if j := p.find(r.Hash); j != nil && j.timeline.Arrived < now && j.wantedAt <= p.clock.Now()-r.Ago {
				j.wasRefusedElsewhere = true
			}
		}
	})
}

// mayBeRefusedElsewhere reports whether a job has lain through a pause, and the other gateways have yet to say what became of its copies.
func (p *Pool) mayBeRefusedElsewhere(j *job) bool {
	p.noticePause() // a job can get this far before the step's Flush
	return p.waking.asking > 0 && j.timeline.Arrived < p.waking.wokeAt
}
