package txpool

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/fair"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// Admission goes by age, so nothing needs to be known about a transaction in advance, and
// one that does not have to wait is never turned away for the sake of those that do.
const (
	// backlogAge is when a job begins to give way to newer ones. Twice the target for a whole wait.
	backlogAge = 200 * time.Millisecond
	// shedAge is when it is refused, unless there is room for it to stay. It outlasts a change of leader.
	shedAge = time.Second

	jobBytes = 1536 // what a waiting job takes besides its transaction
	// Each key of its last run takes keyBytes, with its cell. The first usualKeys are not counted: their cells are mostly shared.
	keyBytes  = 768
	usualKeys = 32
	// youngBytes is the room for jobs below shedAge, on top of the operator's room for older ones.
	youngBytes = 256 << 20
	// maxSenderJobs keeps one sender from taking all of a client's room.
	maxSenderJobs = 8192

	// maxUnfinished bounds the attempts in the overlay. If the log or the hosts are slow, more would only slow them further.
	maxUnfinished = 4096
	// The sequencer holds them too, so a client's attempts that are larger than smallAttempt may come to maxLargeBytes.
	smallAttempt  = 16 << 10
	maxLargeBytes = 8 << 20
	// A slow run counts as large too, so that a client has only about maxSlowWork waiting at the hosts.
	maxSlowWork = time.Second
	// The backlog may have a window of jobs under way. That shrinks while attempts take longer than slowAttempt, and than their baseline allows.
	leastWindow = 64
	slowAttempt = 50 * time.Millisecond
)

var errFull = errors.New("the gateway is full")

type admission struct {
	clients map[string]*client
	bytes   int // of all jobs

	baseline baseline

	room           int // for jobs that stay
	stayingBytes   int
	stayingClients int
	backlog        int
	troubledAt     time.Duration // when a job that was not itself waiting for a nonce last reached shedAge

	unfinished, backlogActive tally // what maxUnfinished and the window bound
	window                    int
	quick, slow               int       // attempts that ended since the last tick
	paused                    []*client // since the last tick; see pauseFull
}

// A client is a team, or else an IP address. It is forgotten with its last job, unless it has voids to pay for.
type client struct {
	name                string
	id                  uint64
	bytes, stayingBytes int
	largeBytes          int           // of its attempts in the overlay
	cost                time.Duration // of its recent runs

	unfinished, backlogActive int // its part of each tally
	paused                    bool
	locksPaidAt               time.Duration // see chargeLocks
	voidsPaidAt               time.Duration // see chargeOutcome
	turnedDown                uint64        // see chargeTurnedDown
	expiring                  bool          // a timer will forget it

	slow      line // its jobs that need a long run
	slowTaken bool // it has a turn for one of them coming, under way, or just behind it
}

func newAdmission(waiting int) admission {
	return admission{clients: map[string]*client{}, room: waiting * (jobBytes + 512), window: maxUnfinished / 4, troubledAt: -time.Hour}
}

// A weight is what a job counts for in the totals of bytes.
type weight struct {
	bytes        int
	stayingBytes int // as they were when it was given room to stay
}

func (j *job) bytesWith(keys int) int {
	return jobBytes + len(j.tx.Raw) + keyBytes*max(keys-usualKeys, 0)
}

// weigh brings a job's bytes up to date, after it may have got or dropped a run.
func (p *Pool) weigh(j *job) {
	keys := len(j.list)
	if j.run != nil {
		keys = max(keys, len(j.run.cells))
	}
	if change := j.bytesWith(keys) - j.bytes; change != 0 && j.state != ended {
		j.bytes, j.client.bytes, p.admission.bytes = j.bytes+change, j.client.bytes+change, p.admission.bytes+change
	}
	if j.run == nil && cap(j.needed) > usualKeys {
		j.needed = slices.Clone(j.needed[max(len(j.needed)-keptNeeds, 0):])
	}
}

// mayKeep reports whether there is room for the keys of a job's new run. If not, it has dealt with the job.
func (p *Pool) mayKeep(j *job, r *run) bool {
	if j.bytesWith(len(r.cells)) <= j.bytes || j.exposure == saved || p.admission.hasBytesFor(j.client) {
		return true
	}
	j.run = nil
	p.refuse(j, &protocol.Refusal{Message: "the gateway is full: try again later", Retry: true})
	return false
}

func (a *admission) hasBytesFor(c *client) bool {
	return fits(a.bytes, a.room+youngBytes, c.bytes, len(a.clients))
}

// An attempt claims a quarter more gas than its prediction used, and spareGas, which pays for five slots that turn out
// to be empty. So even the dearest run of the fast class claims less than what hosts count as a long run.
const spareGas = 100_000

// gasClaim returns the claim of the attempt that a job's run makes. An exact attempt repeats that run, and so stays within it.
func (j *job) gasClaim() uint64 {
	peak := j.run.result.PeakGas
	if claim := peak + peak/4 + spareGas; claim < j.tx.Gas {
		return claim
	}
	return 0
}

// largeBytes estimates the size of the attempt that a job's run makes, unless that is small.
func (j *job) largeBytes() int {
	size := len(j.tx.Raw) + 100*len(j.run.cells)
	work := j.cost
	if j.slow { // gas that the prediction lost in an instant, as a failed frame does, may be real work at the hosts
		work = max(work, fair.LongestRun(j.run.result.PeakGas))
	}
	if work > fair.SlowRun {
		size = max(size, int(maxLargeBytes*work/maxSlowWork))
	}
	if size > smallAttempt {
		return size
	}
	return 0
}

// fits is hasShare for memory, which must end somewhere.
func fits(total, limit, own, clients int) bool {
	return hasShare(total, limit, own, clients+1) && total < 2*limit
}

func (p *Pool) makeRoom(j *job, name string) bool {
	a := &p.admission
	c := a.clients[name]
	if c == nil {
		c = &client{name: name, id: p.nextSerial()}
	}
	if !a.hasBytesFor(c) {
		return false
	}
	j.client, a.clients[name] = c, c
	p.weigh(j)
	return true
}

func (p *Pool) freeRoom(j *job) {
	a, c := &p.admission, j.client
	if a.bytes, c.bytes = a.bytes-j.bytes, c.bytes-j.bytes; c.bytes == 0 {
		p.forgetClient(c)
	}
	if j.backlog {
		a.backlog--
	}
	if j.stays {
		if a.stayingBytes, c.stayingBytes = a.stayingBytes-j.stayingBytes, c.stayingBytes-j.stayingBytes; c.stayingBytes == 0 {
			a.stayingClients--
		}
	}
}

// age deals with the jobs that have reached backlogAge or shedAge, and adjusts the backlog's window.
func (p *Pool) age() {
	for l := &p.jobs; l.fresh != nil && p.now-l.fresh.timeline.Arrived >= backlogAge; l.fresh = l.fresh.newer {
		p.toBacklog(l.fresh)
	}
	for l := &p.jobs; l.young != nil && p.now-l.young.timeline.Arrived >= shedAge; {
		j := l.young
		l.young = j.newer
		p.keepOrShed(j)
	}
	p.admission.baseline.review(p.now, p.admission.window)
	switch a := &p.admission; {
	case a.slow > a.quick/8:
		a.window = max(a.window*3/4, leastWindow)
	case a.backlogActive.total >= a.window/2 || a.backlog == 0:
		a.window = min(a.window+leastWindow/2, maxUnfinished/2)
	}
	p.admission.quick, p.admission.slow = 0, 0
	p.resumeAll()
}

func (p *Pool) toBacklog(j *job) {
	if j.backlog {
		return
	}
	line := j.line
	if line != nil {
		line.remove(j)
	}
	p.count(j, -1)
	j.backlog = true
	p.count(j, +1)
	if p.admission.backlog++; line != nil {
		line.push(j, j.flow)
	}
}

func (p *Pool) keepOrShed(j *job) {
	a, c := &p.admission, j.client
	if j.state != awaitingNonce && j.state != forwarded { // that may wait for a nonce too, at the other gateway
		a.troubledAt = p.now
	}
	why := p.reasonForWait(j)
	if why != "" {
		j.shrinkRun() // it would be out of date anyway, and takes more room than the job
		p.weigh(j)
	}
	switch {
	case j.exposure == saved:
	case why == "": // it can't be taken back now, but may come to wait again
		p.after(backlogAge, func() {
			if j.state != ended {
				p.keepOrShed(j)
			}
		})
		return
	case j.sender != nil && j.tx.Nonce-j.sender.jobs[0].tx.Nonce >= maxSenderJobs:
		p.refuse(j, &protocol.Refusal{Message: fmt.Sprintf("too many transactions of %s are waiting: try again later", j.tx.From), Retry: true})
		return
	case fits(a.stayingBytes, a.room, c.stayingBytes, a.stayingClients):
	case j.sender == nil: // a refusal would need its sender, and there is no core to spare for that
		p.end(j, errFull)
		return
	default:
		p.refuse(j, &protocol.Refusal{Message: why + ": try again later", Retry: true})
		return
	}
	if c.stayingBytes == 0 {
		a.stayingClients++
	}
	j.stays, j.stayingBytes = true, j.bytes
	a.stayingBytes, c.stayingBytes = a.stayingBytes+j.bytes, c.stayingBytes+j.bytes
}

// reasonForWait returns nothing if the job is under way, and can't be taken back.
func (p *Pool) reasonForWait(j *job) string {
	switch {
	case j.holding:
	case j.state == awaitingGroup:
		return fmt.Sprintf("group %d is down and too many transactions wait for it", j.group.id)
	case j.state == awaitingNonce && j.sender.jobs[0].state == awaitingGroup:
		return p.reasonForWait(j.sender.jobs[0])
	case j.state == awaitingNonce:
		return fmt.Sprintf("the gateway is nearly full, and an earlier transaction of %s is held up", j.tx.From)
	case j.state == inLine:
		return "a contract that this transaction uses is overloaded"
	case j.state == queued || j.state == resting:
		return "the gateway is overloaded"
	}
	return ""
}

// refuse is the only way to a refusal, but for that of a nonce which another transaction has taken.
//
// A duplicate must get its original's answer, and a refused submission must never execute. So the log is asked
// about the nonce after the requests have come, and a job that may have reached the log gets an error that promises nothing.
func (p *Pool) refuse(j *job, refusal *protocol.Refusal) {
	p.wait(j, checking)
	for _, r := range j.requests {
		r.asked = true
	}
	ref := j.ref()
	p.probes.confirmed.add(j.sender, func(err error) {
		switch {
		case ref.job() == nil:
			return
		case err == nil && (j.exposure == saved || j.sender.free > j.tx.Nonce):
			p.advance(j)
			return
		case err == nil && j.exposure == unsent:
			err = refusal
		case err == nil:
			err = fmt.Errorf("an earlier attempt went unanswered, and now: %s", refusal.Message)
		}
		if p.answerSome(j, func(r *Request) bool { return r.asked }, err); len(j.requests) > 0 {
			p.refuse(j, refusal)
		} else {
			p.end(j, nil)
		}
	})
}

// mayRun reports whether a job that is ready for its attempt is allowed one. If not, it has dealt with the job.
func (p *Pool) mayRun(j *job) bool {
	result := j.run.result
	switch {
	case j.largeBytes() > 0 && j.client.largeBytes >= maxLargeBytes:
		p.rest(j, retryAfter)
		return false
	case j.exposure != unsent:
	case errors.Is(result.Err, evm.ErrTooMuchCode):
		p.refuse(j, &protocol.Refusal{Message: result.Err.Error()})
		return false
	case errors.Is(result.Err, evm.ErrInsufficientFunds) && !j.funded:
		p.checkFunds(j)
		return false
	case j.charge == nil && p.config.Admit != nil:
		var refusal *protocol.Refusal
		if j.charge, refusal = p.config.Admit(j.client.name, j.tx, result); refusal != nil {
			p.refuse(j, refusal)
			return false
		}
	}
	return true
}

// checkFunds refuses a transfer that the sender can't afford at the end of the log. A witness may be out of date.
func (p *Pool) checkFunds(j *job) {
	if j.sender.jobs[0].tx.Nonce < j.tx.Nonce { // an earlier transaction may yet bring the money
		p.rest(j, retryAfter)
		return
	}
	p.wait(j, checking)
	ref := j.ref()
	p.world.Balance(j.tx.From, func(value common.Hash, err error) {
		balance := new(uint256.Int).SetBytes32(value[:])
		switch {
		case ref.job() == nil:
		case err != nil:
			p.rest(j, retryAfter)
		case balance.Lt(&j.tx.Value):
			p.refuse(j, &protocol.Refusal{Message: fmt.Sprintf("%v: address %s have %d want %d", evm.ErrInsufficientFunds, j.tx.From, balance, &j.tx.Value)})
		default:
			c := p.cellOf(entry.Key{Address: j.tx.From, Kind: entry.Balance})
			j.funded, c.foreign = true, max(c.foreign, p.log.head.Position)
			p.advance(j)
		}
	})
}
