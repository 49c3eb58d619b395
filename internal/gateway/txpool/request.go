package txpool

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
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
	// RunBy is the transaction's deadline, if it has one.
	RunBy entry.Deadline
	// Latch, if set, must be opened no later than Done is called.
	Latch *Latch
	// Unread is how long it may have lain in its socket while the gateway was paused.
	Unread time.Duration
	// Queued is how long it then waited for the pool to take it. The gateway may have been paused during that too.
	Queued time.Duration
	// Done is called once. A *protocol.Refusal means that this submission never executes, and so
	// does an Invalid. After ErrForgotten it has run, or never will. After any other error the transaction may yet run.
	Done func(Result, error)
	// Missed, if set, is told of an outcome that no request gets, if this was the last to be abandoned. It must not block.
	Missed func(*entry.Outcome)

	// passedTo is the shard that has the request, unless that is its home. Only the shard that has it uses the other fields.
	passedTo atomic.Pointer[Pool]

	job      *job
	stored   *stored // in place of that
	place    int     // among the waiters of either
	asked    bool    // it was here when the log was asked whether its transaction may be refused
	revoked  bool    // the log has turned down an attempt under its Key
	novelty  novelty
	arrived  time.Duration // at its home
	deadline time.Duration // or 0
	// Its place among the deadlines, or nil:
	tick  *tick
	index int

	// A request without a job may wait for the holder of its original. There, a request of the asker stands for it, without a Done.
	holder     *peer
	asker      string
	ticket     uint64     // between those two
	withdrawal withdrawal // that came during that wait
}

// A Result is what is known of a transaction.
type Result struct {
	Tx      *evm.Tx
	Place   entry.Place
	Outcome *entry.Outcome
	Saved   bool // it is in the log, so it will run. Only an Outcome fixes where
	// IsNew means that it had certainly not run when the request came. See novelty.
	IsNew bool
	// RetryAfter goes with ErrFull. The transaction's turn will come no sooner.
	RetryAfter time.Duration
}

// ForReceipt returns as much of the Outcome as another gateway needs.
func (r *Result) ForReceipt() *entry.Outcome {
	o := r.Outcome
	return &entry.Outcome{Position: o.Position, Verdict: o.Verdict, GasUsed: o.GasUsed, Logs: o.Logs, Output: o.Output, Growth: o.Growth}
}

// An Invalid is the error for bytes that can never execute.
type Invalid struct{ Err error }

func (i Invalid) Error() string { return i.Err.Error() }
func (i Invalid) Unwrap() error { return i.Err }

// Receive takes a transaction to its final outcome. A duplicate joins the original, and keeps its place.
// Of several Shards, the pool must be the transaction's home.
func (p *Pool) Receive(r *Request) {
	p.catchUps.NoteDelay(r.Client, r.Unread, p.clock.Now())
	if r.Unread+r.Queued >= backlogAge {
		p.noteUnchecked(r.Client)
	}
	if r.arrived = p.clock.Now(); r.Patience > 0 {
		r.deadline = r.arrived + r.Patience
	}
	p.route(r)
}

func (p *Pool) route(r *Request) {
	tag := p.tagOf(r.Tx.Hash)
	owner := p
	if seen := p.memory.Sightings.Find(idOf(r.Tx.Hash)); seen != nil {
		owner = p.shards[seen.Shard]
	}
	if r.Checked {
		owner = p.shards.owner(r.Tx.From)
	}
	if owner != p {
		p.passOn(r, tag, owner)
	} else {
		p.receive(r, tag)
	}
}

func (p *Pool) receive(r *Request, tag uint64) {
	if j := p.jobs[tag]; j != nil && j.tx.Hash == r.Tx.Hash {
		if j.mayMissClient = true; r.asker != "" && (j.state == awaitingGroup || len(j.requests) >= mostAskers) {
			p.answer(r, Result{}, errNotHeld) // the asker may hear that group
		} else {
			p.attach(r, j)
		}
		return
	}
	if late := p.memory.Results.Find(r.Tx.Hash, p.clock.Now()); late != nil {
		p.answer(r, *late, nil)
		return
	}
	if s := p.inboxes.byTag[tag]; s != nil && s.hash == r.Tx.Hash && (r.asker == "" || len(s.requests) < mostAskers) {
		if s.mayMissClient = true; r.asker == "" {
			r.Tx = &evm.Tx{Hash: s.hash, Raw: s.raw} // only one copy of its bytes is counted
		}
		p.awaitStored(r, s)
		return
	}
	if r.asker != "" {
		p.answer(r, Result{}, errNotHeld)
		return
	}
	rank := p.nextRank()
	if seen := p.memory.Sightings.Find(idOf(r.Tx.Hash)); seen != nil {
		if rank = seen.Rank; p.awaitOriginal(r, *seen) {
			return
		}
	}
	p.recallSigner(r)
	if c := p.room.clients[r.Client]; !p.accept(r, c, tag, rank) {
		p.keepPlace(r.Tx.Hash, rank)
		p.answer(r, Result{Tx: r.Tx, RetryAfter: c.untilTurn(rank)}, ErrFull)
	}
}

// accept takes a transaction that is new here, and reports false if there is no room for it. Its client is nil if that is new too.
func (p *Pool) accept(r *Request, c *client, tag uint64, rank time.Duration) bool {
	flow, isCopy := uint64(0), false
	if c != nil && !r.Checked {
		flow = c.streak.flowFor(r.Tx.To)
		if p.isBehind(c) {
			if isCopy = p.isOrdered(r.Tx.Hash, tag); flow == 0 && !isCopy {
				return p.store(r, c, tag, rank)
			}
		}
	}
	j := newJob(r.Tx, tag, rank, p.clock.Now())
	j.key, j.unread, j.runBy, j.nature.coreFlow, j.nature.isCopy = r.Key, r.Unread, r.RunBy, flow, isCopy
	if !p.tryAdd(j, r.Client) {
		return false
	}
	if p.attach(r, j); !r.Checked || p.joinSender(j) {
		p.wake(j)
	}
	return true
}

// waiters are the requests for one transaction.
type waiters struct {
	requests []*Request
	missed   func(*entry.Outcome) // see Request
	// mayMissClient means that a request has been given up or repeated. See recall.Results.
	mayMissClient bool
	wish          wish
	// runBy is the deadline of the first request, or of a saved transaction's entry. See expire.
	runBy entry.Deadline
}

// waitersOf returns those of a transaction that has a job or is in an inbox, or else nil.
func (p *Pool) waitersOf(hash common.Hash) *waiters {
	if j := p.find(hash); j != nil {
		return &j.waiters
	}
	if s := p.findStored(hash); s != nil {
		return &s.waiters
	}
	return nil
}

// addWaiter reports whether the request renews a wish that had ended.
func (p *Pool) addWaiter(w *waiters, r *Request) (renews bool) {
	r.place, w.requests = len(w.requests), append(w.requests, r)
	hadEnded := w.wish.hasEnded()
	w.wish.renew(r)
	if r.deadline > 0 {
		p.deadlines.add(r)
	}
	return hadEnded && !w.wish.hasEnded()
}

func (w *waiters) abandon(r *Request) {
	if r.asker == "" {
		w.mayMissClient, w.missed = true, r.Missed
	}
	last := len(w.requests) - 1
	w.requests[r.place], w.requests[last].place = w.requests[last], r.place
	w.requests[last], w.requests = nil, w.requests[:last]
}

func (p *Pool) attach(r *Request, j *job) {
	r.Tx, r.job = j.tx, j // only one copy of its bytes is counted
	if p.addWaiter(&j.waiters, r) && j.exposure == unsent {
		if p.revive(&j.waiters, r); r.Client == j.client.name {
			j.key = r.Key
		}
	}
}

// Abandon answers a request with an error, unless it has been answered. The transaction goes on.
// That takes constant time, since a client may have any number of requests for one transaction.
func (p *Pool) Abandon(r *Request, err error) {
	if owner := r.passedTo.Load(); owner != nil && owner != p {
		p.flushHandOversTo(owner)
		owner.config.Post(func() { owner.Abandon(r, err) })
		return
	}
	switch j := r.job; {
	case j != nil:
		j.abandon(r)
		p.answer(r, Result{Tx: j.tx, Saved: j.exposure == saved}, err)
	case r.stored != nil:
		p.leaveStored(r)
		p.answer(r, Result{Tx: r.Tx}, err)
	case r.holder != nil:
		p.leaveOriginal(r)
		p.answer(r, Result{Tx: r.Tx}, err)
	}
}

// adopter is the client of adopted transactions.
const adopter = ""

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
		if p.shards.owner(e.Sender) == p && len(p.orphans) < mostKnownOrphans/len(p.shards) {
			p.orphans[e.Position] = e.Hash
		}
		if j := p.find(e.Hash); j != nil { // a resend may have come with another deadline, or none
			j.runBy = e.Deadline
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

// adopt returns a new job for an entry's transaction, or nil if it has one already, is another shard's, or finds no room.
func (p *Pool) adopt(e *entry.Entry) *job {
	if p.shards.owner(e.Sender) != p || p.find(e.Hash) != nil {
		return nil
	}
	tx, err := evm.Decode(e.Raw, e.Sender)
	if err != nil {
		return nil
	}
	tx.Hash, tx.Delegations = e.Hash, e.Delegations
	j := newJob(tx, p.tagOf(tx.Hash), p.nextRank(), p.clock.Now())
	if !p.tryAdd(j, adopter) {
		return nil
	}
	p.counts.Adopted++
	j.runBy = e.Deadline
	p.joinSender(j)
	return j
}

func (p *Pool) answer(r *Request, result Result, err error) {
	r.job = nil
	p.deadlines.remove(r)
	if r.asker != "" {
		p.answerAsker(r, &result, err)
		return
	}
	switch _, refused := errors.AsType[*protocol.Refusal](err); {
	case refused:
		p.counts.Refused++
		p.memory.UnheardGaps.Remove(result.Tx.Hash)
	case err != nil:
		if p.counts.Unknown++; err == ErrFull {
			p.noteUnchecked(r.Client)
		}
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
	due    map[time.Duration]*tick
	last   *tick // that a request was added to. Most have the same patience
	passed time.Duration
}

type tick struct {
	number   time.Duration
	requests []*Request // nil for one that has been answered
}

func (d *deadlines) add(r *Request) {
	if number := max(r.deadline/tickEvery, d.passed) + 1; d.last == nil || d.last.number != number {
		if d.last = d.due[number]; d.last == nil {
			d.last = &tick{number: number}
			d.due[number] = d.last
		}
	}
	r.tick, r.index, d.last.requests = d.last, len(d.last.requests), append(d.last.requests, r)
}

func (d *deadlines) remove(r *Request) {
	if r.tick != nil {
		r.tick.requests[r.index], r.tick = nil, nil
	}
}

func (p *Pool) expireRequests() {
	d, now := &p.deadlines, p.clock.Now()/tickEvery
	for d.passed < now && len(d.due) > 0 {
		d.passed++
		if d.due[d.passed] == nil {
			continue
		}
		for _, r := range d.due[d.passed].requests {
			if r != nil {
				p.Abandon(r, context.DeadlineExceeded)
			}
		}
		delete(d.due, d.passed)
	}
	d.passed = now
}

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
