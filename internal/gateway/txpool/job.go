package txpool

import (
	"errors"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/fair"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A state is what a job waits for.
type state uint8

const (
	queued        state = iota // a core
	running                    // the end of its signature check or run
	fetching                   // witnesses or code
	awaitingNonce              // its sender's earlier transactions
	awaitingGroup              // a group that is suspected to be down
	inLine                     // room in the queue of a contended key
	locking                    // its turn on its keys
	resting                    // a moment
	forwarded                  // the gateway that holds its lease
	checking                   // the log's word on its nonce, its funds or its original
	predicted                  // in the overlay: its witnesses, its block, or attempts that must go first
	submitted                  // the sequencer's answer
	ordered                    // its outcome
	ended
)

var stateNames = [ended]string{
	"queued", "running", "fetching", "awaiting_nonce", "awaiting_group", "in_line", "locking", "resting", "forwarded", "checking",
	"predicted", "submitted", "ordered",
}

// isActive reports whether a job in this state is using a core, a host or the log.
func (s state) isActive() bool { return s == running || s == fetching || s >= predicted }

// An exposure says whether a transaction can still be refused. It only ever grows.
type exposure uint8

const (
	unsent    exposure = iota // every submission of it so far was turned down
	ambiguous                 // one went unanswered, and may yet be applied
	saved                     // it is in the log, so it must run
)

// A job is one transaction in progress.
type job struct {
	tx       *evm.Tx // without From until its signature has been checked
	sender   *sender // nil until then
	client   *client
	requests []*Request
	own      bool // it came from a client or from the log, and not only from another gateway
	serial   uint64

	state    state
	epoch    uint32 // counts changes of state, so that what was meant for an earlier one can be ignored
	exposure exposure
	replaces entry.Position // its last void attempt
	backlog  bool           // it has waited for long, and gives way to new jobs
	stays    bool           // it has been given room to wait for as long as it takes
	charge   func(*entry.Outcome)
	pays     bool // this gateway's submission may be the one that got it into the log; a duplicate is free
	timeline Timeline

	weight
	prediction
	route
	locks
	attempt *attempt // while it is predicted, submitted or ordered
	missing int      // witnesses that it waits for
	group   *group   // while it is awaitingGroup

	line         *line // while it is in one
	flow         uint64
	place        fair.Item[*job]
	older, newer *job
}

// A jobRef is a job for as long as that stays in its state.
type jobRef struct {
	j     *job
	epoch uint32
}

func (j *job) ref() jobRef { return jobRef{j, j.epoch} }

func (r jobRef) job() *job {
	if r.j.epoch != r.epoch {
		return nil
	}
	return r.j
}

// A Timeline says when a transaction's last attempt reached each step, counted from its arrival.
type Timeline struct {
	Arrived                             time.Duration // on the pool's clock
	Predicted, Submitted, Placed, Ended time.Duration
	Attempts                            int
	Forwarded                           bool // from another gateway
}

// setState ends whatever wait the job was in.
func (p *Pool) setState(j *job, next state) {
	if j.line != nil {
		j.line.remove(j)
	}
	if j.group != nil {
		j.group.parked--
		j.group = nil
	}
	p.count(j, -1)
	j.state, j.missing = next, 0
	j.epoch++
	p.count(j, +1)
}

func (p *Pool) count(j *job, n int) {
	if j.state == ended {
		return
	}
	p.inState[j.state] += n
	p.countShares(j, n)
}

// wait puts a job in a state in which it holds up nobody else.
func (p *Pool) wait(j *job, next state) {
	p.setState(j, next)
	p.unlock(j)
}

// wake has a waiting job looked at again before this step ends.
func (p *Pool) wake(j *job) { p.runnable.push(j.ref()) }

// wakeAfter does so later, unless the job has moved on by then.
func (p *Pool) wakeAfter(j *job, d time.Duration) {
	ref := j.ref()
	p.after(d, func() { p.runnable.push(ref) })
}

func (p *Pool) rest(j *job, d time.Duration) {
	p.wait(j, resting)
	p.wakeAfter(j, d)
}

// A Request is one caller's wait for a transaction.
type Request struct {
	// Tx needs its Hash. From counts only if Checked is set.
	Tx      *evm.Tx
	Checked bool
	Client  string
	// Forward is set if another gateway is the caller.
	Forward *protocol.ForwardRequest
	// Done is called once. A *protocol.Refusal means that this submission never executes, and so
	// does an Invalid. After any other error the transaction may yet run. Only another gateway gets a Redirect.
	Done func(Result, error)

	outline *run // see Prepare
	job     *job
	asked   bool // it was here when the log was asked whether its transaction may be refused
}

// A Result is what is known of a transaction.
type Result struct {
	Tx      *evm.Tx
	Place   entry.Place
	Outcome *entry.Outcome
	Saved   bool // it is in the log, so it will run
}

// An Invalid is the error for bytes that can never execute.
type Invalid struct{ Err error }

func (i Invalid) Error() string { return i.Err.Error() }
func (i Invalid) Unwrap() error { return i.Err }

// Receive takes a transaction to its final outcome. A duplicate gets the original's.
func (p *Pool) Receive(r *Request) {
	if r.outline != nil {
		p.listCells(r.outline)
	}
	j := p.byHash[r.Tx.Hash]
	isNew := j == nil
	if isNew {
		if j = p.newJob(r.Tx, r.Client); j == nil {
			p.answer(r, Result{Tx: r.Tx}, errFull)
			return
		}
	}
	r.job, j.requests = j, append(j.requests, r)
	if j.own = j.own || r.Forward == nil; isNew && r.Checked {
		p.joinSender(j)
	}
	if r.outline != nil {
		p.takeOutline(j, r, isNew)
	}
	if r.Forward != nil {
		p.receiveForward(j, r.Forward, isNew)
	}
	if isNew {
		p.advance(j)
		p.weigh(j)
	}
}

// Abandon answers a request with an error, unless it has been answered. The transaction goes on.
func (p *Pool) Abandon(r *Request, err error) {
	if j := r.job; j != nil {
		p.answerSome(j, func(other *Request) bool { return other == r }, err)
	}
}

// Adopt takes over an attempt that its gateway seems to have dropped: what is saved runs even if nobody waits for it.
func (p *Pool) Adopt(e *entry.Entry) {
	if p.byHash[e.Hash] != nil {
		return
	}
	tx, err := evm.Decode(e.Raw, e.Sender)
	if err != nil {
		return
	}
	tx.Hash = e.Hash
	if j := p.newJob(tx, ""); j != nil {
		j.own = true
		p.Counts.Adopted++
		p.joinSender(j)
		p.follow(j, &e.Place)
	}
}

// newJob returns nil if there is no room.
func (p *Pool) newJob(tx *evm.Tx, clientName string) *job {
	j := &job{tx: tx, serial: p.nextSerial(), timeline: Timeline{Arrived: p.now}}
	if !p.makeRoom(j, clientName) {
		return nil
	}
	j.place.Value = j
	j.prediction = prediction{cost: fair.UsualCost, patience: firstPatience}
	p.byHash[tx.Hash] = j
	p.jobs.add(j)
	p.count(j, +1)
	return j
}

func (p *Pool) answer(r *Request, result Result, err error) {
	r.job = nil
	if _, refused := errors.AsType[*protocol.Refusal](err); r.Forward == nil {
		switch {
		case refused:
			p.Counts.Refused++
		case err != nil:
			p.Counts.Unknown++
		case result.Outcome.Verdict == entry.Committed:
			p.Counts.Committed++
		default:
			p.Counts.Reverted++
		}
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
}

func (p *Pool) finish(j *job, place *entry.Place, outcome *entry.Outcome) {
	j.sender.placed(j.tx.Nonce)
	for _, r := range j.requests {
		p.answer(r, Result{j.tx, *place, outcome, true}, nil)
	}
	if j.requests = nil; j.charge != nil && j.pays {
		j.charge(outcome)
		j.charge = nil
	}
	p.end(j, nil)
}

// end forgets a job. Its requests, if it has any left, get the error.
func (p *Pool) end(j *job, err error) {
	p.answerSome(j, func(*Request) bool { return true }, err)
	p.wait(j, ended)
	if j.charge != nil && !j.pays {
		j.charge(nil)
	}
	delete(p.byHash, j.tx.Hash)
	p.jobs.remove(j)
	p.freeRoom(j)
	if j.sender != nil {
		p.leaveSender(j)
	}
	j.run, j.attempt, j.needed = nil, nil, nil
}

// A jobList holds all jobs, oldest first.
type jobList struct {
	first, last *job
	// The oldest that have not yet reached each age of admission.go.
	fresh, young *job
}

func (l *jobList) add(j *job) {
	if j.older = l.last; l.last == nil {
		l.first = j
	} else {
		l.last.newer = j
	}
	if l.last = j; l.fresh == nil {
		l.fresh = j
	}
	if l.young == nil {
		l.young = j
	}
}

func (l *jobList) remove(j *job) {
	for _, cursor := range [...]**job{&l.first, &l.fresh, &l.young} {
		if *cursor == j {
			*cursor = j.newer
		}
	}
	if j.older != nil {
		j.older.newer = j.newer
	}
	if j.newer != nil {
		j.newer.older = j.older
	} else {
		l.last = j.older
	}
	j.older, j.newer = nil, nil
}

// flowOf names a job's contract.
func flowOf(to *common.Address) (flow uint64) {
	if to != nil {
		for _, b := range to[12:] {
			flow = flow<<8 | uint64(b)
		}
	}
	return flow
}
