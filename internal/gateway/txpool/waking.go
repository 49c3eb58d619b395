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

// A wish says whether a client still means a transaction to run. It goes with the transaction, from an inbox to a job, and from shard to shard.
type wish struct {
	madeAt    time.Duration // when its last request was sent, at the earliest. A refusal before that has invited it
	checkedAt time.Duration // when that came, or when other gateways were last asked about it. Only a pause after this can hide a refusal
	// refusedAt is when another gateway last refused a copy, if wasRefused.
	refusedAt  time.Duration
	wasRefused bool
	withdrawal withdrawal // the last
}

// renew takes a request. One that stands for a resend at another gateway does not count: that gateway may have refused the resend since.
func (w *wish) renew(r *Request) {
	if r.asker == "" {
		readAt := r.arrived - r.Queued
		w.madeAt, w.checkedAt = max(w.madeAt, readAt-r.Unread), max(w.checkedAt, readAt)
	}
	if r.withdrawal.at > w.withdrawal.at {
		w.withdrawal = r.withdrawal
	}
}

func (w *wish) isRefused() bool { return w.wasRefused && w.madeAt <= w.refusedAt }

// waking is what a pool knows of its own pauses. In one of over CopiesWait, others may have refused copies of its transactions.
type waking struct {
	ranAt  time.Duration // when it last looked for a pause
	wokeAt time.Duration // from the last pause

	asking  map[common.Hash]bool // those of the open questions, and of the next
	unasked []common.Hash        // the next question
}

// hasSleptOn reports whether a transaction has lain through the last pause, and no answer about its copies has come since.
func (w *waking) hasSleptOn(of *wish) bool { return w.wokeAt-of.checkedAt > CopiesWait }

func (w *waking) ask(hash common.Hash) {
	if !w.asking[hash] {
		w.asking[hash], w.unasked = true, append(w.unasked, hash)
	}
}

// noticePause has the other gateways asked about all that is unsent, if the pool has just woken. While it has any, it otherwise runs at every tick.
func (p *Pool) noticePause() {
	w, now := &p.waking, p.clock.Now()
	pause := now - w.ranAt
	if w.ranAt = now; pause <= CopiesWait || p.config.RefusedElsewhere == nil {
		return
	}
	w.wokeAt = now
	for _, j := range p.jobs {
		if j.exposure == unsent && w.hasSleptOn(&j.wish) {
			w.ask(j.tx.Hash)
		}
	}
	for _, s := range p.inboxes.byTag {
		if w.hasSleptOn(&s.wish) {
			w.ask(s.hash)
		}
	}
}

// mayBeRefusedElsewhere reports whether a job has to wait for the other gateways' word on its copies. If it
// was not here when the pool woke, as when it was on its way from another shard, they are asked now.
func (p *Pool) mayBeRefusedElsewhere(j *job) bool {
	p.noticePause() // a job can get this far before the step's Flush
	if !p.waking.hasSleptOn(&j.wish) {
		return false
	}
	p.waking.ask(j.tx.Hash)
	return true
}

func (p *Pool) askAboutCopies() {
	hashes, askedAt := p.waking.unasked, p.clock.Now()
	if p.waking.unasked = nil; hashes == nil {
		return
	}
	p.config.RefusedElsewhere(hashes, func(refused []RefusedCopy) {
		for _, r := range refused {
			if w := p.waitersOf(r.Hash); w != nil {
				w.wish.wasRefused, w.wish.refusedAt = true, p.clock.Now()-r.Ago
			}
		}
		for _, hash := range hashes {
			delete(p.waking.asking, hash)
			if w := p.waitersOf(hash); w != nil {
				w.wish.checkedAt = max(w.wish.checkedAt, askedAt)
			}
		}
	})
}
