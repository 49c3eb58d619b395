package txpool

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A Request is one caller's wait for a transaction.
type Request struct {
	// Tx needs its Hash. From counts only if Checked is set.
	Tx      *evm.Tx
	Checked bool
	Client  string
	Key     protocol.APIKeyID // that the client showed
	// Patience, unless it is 0, is when the request ends with context.DeadlineExceeded. The transaction goes on.
	Patience time.Duration
	// Unread is how long it may have lain in its socket while the gateway was paused.
	Unread time.Duration
	// Done is called once. A *protocol.Refusal means that this submission never executes, and so
	// does an Invalid. After ErrForgotten it has run, or never will. After any other error the transaction may yet run.
	Done func(Result, error)
	// Missed, if set, is told of an outcome that no request gets, if this was the last to be abandoned. It must not block.
	Missed func(*entry.Outcome)

	job     *job
	place   int  // in its job's requests
	asked   bool // it was here when the log was asked whether its transaction may be refused
	revoked bool // the log has turned down an attempt under its Key
	novelty novelty
	// Its place among the deadlines:
	tick  time.Duration
	index int
}

// A Result is what is known of a transaction.
type Result struct {
	Tx      *evm.Tx
	Place   entry.Place
	Outcome *entry.Outcome
	Saved   bool // it is in the log, so it will run. Only an Outcome fixes where
	// IsNew means that it had certainly not run when the request came. See novelty.
	IsNew bool
}

// An Invalid is the error for bytes that can never execute.
type Invalid struct{ Err error }

func (i Invalid) Error() string { return i.Err.Error() }
func (i Invalid) Unwrap() error { return i.Err }

// Receive takes a transaction to its final outcome. A duplicate joins the original, and keeps its place.
func (p *Pool) Receive(r *Request) {
	p.letCatchUp(r.Client, r.Unread)
	j := p.find(r.Tx.Hash)
	if j != nil {
		j.mayMissClient, j.wasRefusedElsewhere = true, false
	} else if late := p.late.find(r.Tx.Hash, p.clock.Now()); late != nil {
		p.answer(r, late.Result, nil)
		return
	} else {
		if j = p.newJob(r.Tx, r.Client); j == nil {
			p.answer(r, Result{Tx: r.Tx}, errFull)
			return
		}
		if j.key, j.unread = r.Key, r.Unread; r.Checked {
			p.joinSender(j)
		} else {
			p.recallSigner(j)
		}
		p.wake(j)
	}
	j.wantedAt = max(j.wantedAt, p.clock.Now()-r.Unread)
	r.Tx = j.tx // only one copy of its bytes is counted
	r.job, r.place, j.requests = j, len(j.requests), append(j.requests, r)
	if r.Patience > 0 {
		p.deadlines.add(r, p.clock.Now())
	}
}

// Abandon answers a request with an error, unless it has been answered. The transaction goes on.
// That takes constant time, since a client may have any number of requests for one transaction.
func (p *Pool) Abandon(r *Request, err error) {
	j := r.job
	if j == nil {
		return
	}
	j.mayMissClient, j.missed = true, r.Missed
	last := len(j.requests) - 1
	j.requests[r.place], j.requests[last].place = j.requests[last], r.place
	j.requests[last], j.requests = nil, j.requests[:last]
	p.answer(r, Result{Tx: j.tx, Saved: j.exposure == saved}, err)
}

// Adopt takes over an attempt that its gateway or lane seems to have dropped: what is saved runs even if nobody waits for it.
func (p *Pool) Adopt(e *entry.Entry) {
	if j := p.adopt(e); j != nil {
		p.follow(j, &e.Place)
	}
}

// AdoptAll is Adopt for a page of orphans. One that is settled as void is tried again at once: no node but the sequencers need have kept anything of it.
func (p *Pool) AdoptAll(orphans *protocol.OrphansReply) {
	voids := orphans.Void // in the order of the entries
	for _, e := range orphans.Entries {
		if len(p.orphans) < mostKnownOrphans {
			p.orphans[e.Position] = e.Hash
		}
		if len(voids) == 0 || voids[0] != e.Position {
			p.Adopt(e)
			continue
		}
		voids = voids[1:]
		if j := p.adoptVoid(e); j != nil {
			s := j.sender
			if p.raiseFree(s, j.tx.Nonce+1); !s.known {
				s.next = j.tx.Nonce
			}
			p.noteVoid(j, e.Position)
			p.tryAgain(j)
		}
	}
}

// mostKnownOrphans keeps a request for orphans small.
const mostKnownOrphans = 1 << 15

// KnownOrphans returns those of AdoptAll's whose jobs know of them, and would gain nothing from hearing of them again. They may wait for as long as a group is down.
func (p *Pool) KnownOrphans() []entry.Position {
	maps.DeleteFunc(p.orphans, func(position entry.Position, hash common.Hash) bool {
		j := p.find(hash)
		return j == nil || j.replaces != position && (j.state != ordered || j.replaces > position)
	})
	return slices.Sorted(maps.Keys(p.orphans))
}

// adoptVoid is adopt, but it also returns the job of a resend that has yet to hear of this attempt, and is looking for it. That search may need history.
func (p *Pool) adoptVoid(e *entry.Entry) *job {
	if j := p.find(e.Hash); j != nil && j.state == checking && j.sender != nil && j.replaces < e.Position {
		return j
	}
	return p.adopt(e)
}

// adopt returns a new job for an entry's transaction, or nil if it has one already, or there is no room.
func (p *Pool) adopt(e *entry.Entry) *job {
	if p.find(e.Hash) != nil {
		return nil
	}
	tx, err := evm.Decode(e.Raw, e.Sender)
	if err != nil {
		return nil
	}
	tx.Hash = e.Hash
	j := p.newJob(tx, "")
	if j != nil {
		p.counts.Adopted++
		p.joinSender(j)
	}
	return j
}

func (p *Pool) answer(r *Request, result Result, err error) {
	r.job = nil
	p.deadlines.remove(r)
	switch _, refused := errors.AsType[*protocol.Refusal](err); {
	case refused:
		p.counts.Refused++
		p.unheardGaps.Remove(result.Tx.Hash)
	case err != nil:
		p.counts.Unknown++
	case result.Outcome.Verdict == entry.Committed:
		p.counts.Committed++
	default:
		p.counts.Reverted++
	}
	r.Done(result, err)
}

func (p *Pool) answerSome(j *job, which func(*Request) bool, err error) {
	j.requests = slices.DeleteFunc(j.requests, func(r *Request) bool {
		if !which(r) {
			return false
		}
		p.answer(r, Result{Tx: j.tx, Saved: j.exposure == saved}, err)
		return true
	})
	for i, r := range j.requests {
		r.place = i
	}
}

// deadlines holds the requests that have one, by the number of the tick at which it passes. A timer for each would make a backlog dear.
type deadlines struct {
	due    map[time.Duration][]*Request // nil for one that has been answered
	passed time.Duration
}

func (d *deadlines) add(r *Request, now time.Duration) {
	r.tick = max((now+r.Patience)/tickEvery, d.passed) + 1
	r.index = len(d.due[r.tick])
	d.due[r.tick] = append(d.due[r.tick], r)
}

func (d *deadlines) remove(r *Request) {
	if requests := d.due[r.tick]; requests != nil {
		requests[r.index] = nil
	}
}

func (p *Pool) expireRequests() {
	d, now := &p.deadlines, p.clock.Now()/tickEvery
	for d.passed < now && len(d.due) > 0 {
		d.passed++
		for _, r := range d.due[d.passed] {
			if r != nil {
				p.Abandon(r, context.DeadlineExceeded)
			}
		}
		delete(d.due, d.passed)
	}
	d.passed = now
}
