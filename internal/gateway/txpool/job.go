package txpool

import (
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/admission"
	"weft.dev/weft/internal/gateway/draft"
	"weft.dev/weft/internal/gateway/recall"
	"weft.dev/weft/internal/gateway/signers"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/fair"
)

// A state is what a job waits for.
type state uint8

const (
	// In these it holds nothing but its bytes, and so do its sender's later nonces.
	awaitingNonce  state = iota // its sender's earlier transactions
	awaitingGroup               // a group that is suspected to be down
	awaitingHosts               // its turn with a group that lags
	awaitingCredit              // its flow's turn with the lane
	resting                     // a moment, after something has failed

	// In these it is being prepared. If it is for the lane, or is steady and has hot keys, it holds credit.
	queued        // a core
	running       // the end of its signature check or run
	fetching      // witnesses, code, its sender's nonce or the check of its signers
	awaitingWrite // the value of a write that is under way
	awaitingBlock // the block that its run was for

	checking  // the log's word on its nonce or its original, or a dry run
	atLane    // the lane's report
	submitted // the sequencers' answer
	ordered   // its outcome
	ended
)

var stateNames = [ended]string{"nonce", "group", "hosts", "credit", "retry", "core", "core", "witnesses", "write", "block", "check", "lane", "log", "outcome"}

func (s state) isWaiting() bool { return s <= resting }

// isIdle reports whether no core, lane or log has the job, so that it can be woken at any time.
func (s state) isIdle() bool { return s <= queued }

// An exposure says whether a transaction can still be refused. It only ever grows.
type exposure uint8

const (
	unsent    exposure = iota // every submission or offer of it so far was turned down
	ambiguous                 // one went unanswered, and may yet be applied
	saved                     // it is in the log, so it must run
)

// A job is one transaction in progress.
//
// An ordinary one is queued, running, perhaps fetching and then running again, submitted, ordered and ended. One for
// the lane is atLane in place of submitted and ordered. Only setState moves it on, and takes away what the next state may not hold.
type job struct {
	tx     *evm.Tx // without From until its signature has been checked
	sender *sender // nil until then
	client *client
	tag    uint64 // of its protocol.TransactionKey
	waiters
	firstRequest [1]*Request   // memory for their requests
	serial       uint64        // its number
	rank         time.Duration // its place in queues: when its bytes first came to a gateway, even if they were turned away then
	isAnnounced  bool          // other gateways have been told that it is here

	state state
	epoch uint32            // counts changes of state, so that what was meant for an earlier one can be ignored
	queue *fair.Queue[*job] // the one that it is in, if it waits for a core, credit or a group
	place fair.Item[*job]

	signers  signers.Check
	exposure exposure
	replaces entry.Position // its last void attempt
	// voidBytes is about what the sequencers keep of that.
	voidBytes int
	// resubmittedBytes is about the size of its last attempt, if that followed a stale one.
	resubmittedBytes int
	bill

	nature         nature
	search         search
	headStart      headStart
	credit         *gate // whose credit it holds, or nil
	credits        int   // how much of that
	creditedAt     time.Duration
	prepared       *draft.Draft      // its last run, from the end of that until it waits, is offered, or has its outcome
	offer          *protocol.Offered // while it is atLane, so that another lane can be sent it
	link           *laneLink         // of its last offer
	staysHere      bool              // that offer is for the gateway's own lane. See mayStayHere
	isOfferedAhead bool              // and was made before its nonce was next
	leftLaneAt     time.Duration     // when it gave up on the lane's report of an attempt that is in the log, or 0
	lateUpTo       entry.Position    // the lane had had reportWithin by then to finish an attempt up to here, and not a retry after it
	footprint      admission.Footprint
	arrival        int               // its number in room.lookedAt
	overloadedFor  time.Duration     // it has waited so long for resources that worked. See isTooOld
	followsShed    bool              // an earlier nonce of its sender was too old
	rescuedIn      *rescueLine       // nil unless it counts among the open rescues
	isOverdue      bool              // it was under way at backlogAge, and has yet to be given room to stay
	rivalUntil     time.Duration     // see awaitsRival
	outbid         *protocol.Refusal // unless it is nil, the job gets this as soon as it is not under way. See judgeRivals
	trial          *trial            // nil until it has a rival. See canRun
	dryRunSince    time.Duration     // 0 unless its state is a wait for one
	isRefusing     bool              // its state is a wait for the log's word before a refusal
	hasBid         bool              // the other gateways have been told its price, or are about to be
	earlierGap     recall.Gap        // see recall.Memory
	timeline       Timeline
	freedAt        time.Duration // when it last stopped waiting for its sender's earlier transactions
}

// A nature is what has been learned of a transaction. It outlasts any wait.
type nature struct {
	cost        time.Duration // of its last run
	heavy       bool          // it needs more than fair.GasBudget
	hot         bool          // it has used a hot or contended key, or been void
	flow        uint64        // names the hot keys that it uses, once it is known to need credit
	shape       uint64        // of its last run, or 0 if it may not skip the lane whatever that is
	isSteady    bool          // a permit covers that shape, and only its sender's chain could take it to the lane
	skipsLane   bool          // and that does not
	isPaced     bool          // and it has hot keys, so its credit is of a chainQueue
	isSample    bool          // it goes to the lane so that its permit is renewed
	coreFlow    uint64        // see streak
	lateFlow    uint64        // if it has waited long for a group or a nonce. See lateFlowOf
	group       entry.Group   // the last that it waited for
	needsGroup  bool          // and that is not in doubt
	inOutage    bool          // it grew late while others of its client waited for a group. Until it has run, nobody knows if it needs that too
	lagging     entry.Group   // the last at whose brake it waited
	passed      []entry.Group // those at whose brakes it has had its turn
	gas         uint64        // of the run with which it last came to a brake
	setbacks    int           // voids, searches that ended on a wrong guess, and runs in the lane that went over the budget
	outlasted   uint8         // see protocol.Returned
	reserved    bool          // its last run writes a key that the lane has reserved
	exact       bool          // the sequencers take only an exact attempt
	insists     bool          // see protocol.Offered
	isCopy      bool          // the updates had named it before its signature was checked
	hasAsked    bool          // the log, about its authorities' nonces
	wasLatched  bool          // see awaitLatch
	wasStale    bool          // a witness expired on the way to the log. See staleBytes
	funded      bool          // its sender was seen to have the value
	dryRuns     int           // that did not confirm a refusal
	lackedCodes int           // see lackedCode
	failures    int           // rests so far
	restsFor    cause         // of the last
}

// A Timeline says where a transaction's time went.
type Timeline struct {
	Arrived  time.Duration // on the pool's clock
	Unparked time.Duration // from then until it last stopped waiting for a group that was suspected to be down
	InTurn   time.Duration // likewise, for an earlier nonce
	// These are counted from its arrival, and are of its last attempt.
	Prepared, Predicted, Submitted, Placed, Ended time.Duration
	Attempts                                      int
	IsOrdinary                                    bool // see job.isOrdinary
	InLane                                        bool // otherwise it was Predicted when it was Prepared
}

func (p *Pool) age(j *job) time.Duration { return p.clock.Now() - j.timeline.Arrived }

// waitsForSender reports whether the job's wait may be its client's doing, as when a nonce has been left out.
func (j *job) waitsForSender() bool {
	return j.sender != nil && (j.state == awaitingNonce || j.sender.known && j.tx.Nonce > j.sender.next)
}

// holdsBack reports whether its sender's later nonces must wait for the job. While it tries its quota again, they would take the very room that it needs.
func (j *job) holdsBack() bool { return j.state.isWaiting() || j.isUnadmitted }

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

// setState ends whatever wait the job was in, and has it give up what its next state does not hold.
func (p *Pool) setState(j *job, next state) {
	if j.queue != nil {
		j.queue.Remove(&j.place)
		j.queue = nil
	}
	heldBack := j.holdsBack()
	if j.waitsForSender() {
		j.freedAt = p.clock.Now()
	}
	if j.state == awaitingGroup {
		j.timeline.Unparked = p.age(j)
	} else if j.state == awaitingNonce {
		j.timeline.InTurn = p.age(j)
	}
	p.count(j, -1)
	j.state, j.dryRunSince, j.isRefusing = next, 0, false
	j.epoch++
	p.count(j, +1)

	if next.isWaiting() {
		j.search = search{}
	}
	if next.isWaiting() || next == ended {
		p.passTurn(j)
	}
	if next <= queued || next == checking || next == ended {
		p.dropDraft(j)
	}
	if next <= queued && j.exposure == unsent { // its next run will be admitted anew
		j.settle(nil)
	}
	if next != atLane {
		p.lanes.dropOffer(j)
	}
	keepsCredit := next == atLane || (next == submitted || next == ordered) && j.holdsTurn()
	if next.isWaiting() || next >= checking && !keepsCredit {
		p.returnCredit(j)
	}
	p.measure(j)
	if j.isOverdue && next <= queued {
		p.room.overdue.Push(j.ref())
	}
	j.isUnadmitted = j.isUnadmitted && next < atLane
	if heldBack && !j.holdsBack() {
		p.wakeSuccessors(j)
	}
}

func (p *Pool) count(j *job, n int) {
	if j.state != ended {
		p.inState[j.state] += n
		j.client.inState[j.state] += n
	}
	if j.isBehind() {
		p.room.behind, j.client.behind = p.room.behind+n, j.client.behind+n
	}
	if j.state == submitted {
		p.resubmittedBytes += n * j.resubmittedBytes
	}
}

// enqueue puts a job in a state in which it waits its turn.
func (p *Pool) enqueue(j *job, next state, q *fair.Queue[*job], flow uint64) {
	p.setState(j, next)
	j.queue = q
	if j.hasWaitedForGroup() || j.nature.lateFlow != 0 && j.nature.inOutage {
		j.place.Surcharge = (lateShare - 1) * int64(j.nature.cost)
	}
	q.Push(&j.place, j.client.id, flow, int64(j.rank), int64(j.nature.cost))
}

// dequeue takes the next job out of a queue. The caller gives it another state, or wakes it.
func dequeue(q *fair.Queue[*job]) *job {
	j := q.Pop()
	j.queue = nil
	return j
}

// wake has a job looked at again before this step ends.
func (p *Pool) wake(j *job) { p.runnable.Push(j.ref()) }

// waker returns a function that wakes a job, unless that has moved on by then.
func (p *Pool) waker(j *job) func() {
	ref := j.ref()
	return func() { p.runnable.Push(ref) }
}

const (
	shortestRest = 5 * time.Millisecond
	longestRest  = 320 * time.Millisecond
)

// A cause says why a job rests, in the words of its refusal if there turns out to be no room for it to wait.
type cause string

const (
	forStake     cause = "too many of this client's transactions are unfinished"
	forSender    cause = "too many transactions are waiting, and this one needs its sender's earlier ones to end"
	forRival     cause = "too many transactions are waiting, and another with the same sender and nonce is under way"
	forLaneGroup cause = "too many transactions are waiting, and a group that this one needs is not answering the lane in time"
	forBusyLane  cause = "too many transactions are waiting, and the lane could not take this one"
	forLine      cause = "too many transactions are waiting, and the line to the sequencers is full"
	forDryRun    cause = "too many transactions are waiting, and what this one would do has yet to be found out"
	forCopies    cause = "too many transactions are waiting, and this gateway has just been paused"
	forOwners    cause = "too many transactions are waiting, and whose state this one clears has yet to be found out"
	forBlock     cause = "too many transactions are waiting, and the blocks have no room for this one's logs"
)

// rest has a job try again later, each time after twice as long.
func (p *Pool) rest(j *job, why cause) {
	p.restFor(j, why, min(shortestRest<<min(j.nature.failures, 16), longestRest))
	j.nature.failures++
}

func (p *Pool) restFor(j *job, why cause, d time.Duration) {
	p.setState(j, resting)
	j.nature.restsFor = why
	p.clock.After(d, p.waker(j))
}

// A bar ends a job whatever its run would do.
type bar uint8

const (
	unbarred bar = iota
	isMisread
	lacksChainID
	isPastDeadline
	isOutbid
	isShedElsewhere
)

func (p *Pool) barOf(j *job) bar {
	switch {
	case j.sender == nil:
	case j.signers.IsWrong():
		return isMisread
	case p.config.NeedsChainID && j.exposure != saved && evm.IsUnprotected(j.tx.Raw):
		return lacksChainID
	case p.isLate(j):
		return isPastDeadline
	case j.outbid != nil && j.exposure != saved:
		return isOutbid
	case j.wish.withdrawal.isForLoad && j.isWithdrawn():
		return isShedElsewhere
	}
	return unbarred
}

// advance decides what a job does next. Whatever it waited for has come, or may have.
//
// It starts from the facts each time, and not from the job's last state, so it does no harm to wake a job too often.
// A job without a sender has yet to have its signature checked, and one with a flow is known to need credit.
func (p *Pool) advance(j *job) {
	p.judgeRivals(j)
	switch s, bar := j.sender, p.barOf(j); {
	case s == nil && j.nature.isCopy && len(j.requests) == 0: // its client has sent it again elsewhere
		p.end(j, nil)
	case s == nil:
		p.awaitCore(j)
	case bar == isMisread:
		p.end(j, ErrMisread)
	case s.hasPassed(j):
		p.findOriginal(j)
	case bar == lacksChainID:
		p.refuseUnprotected(j)
	case bar == isPastDeadline:
		p.expire(j)
	case bar == isOutbid:
		p.refuse(j, j.outbid)
	case bar == isShedElsewhere:
		p.refuse(j, protocol.Withdrawn)
	case s.holdsUp(j), j.prepared == nil && p.isTooEarly(j):
		j.noteFlow()
		p.awaitNonce(j)
	case p.yieldsToRival(j):
		p.rest(j, forRival)
	case j.lacksDelegation():
		p.takeDelegations(j, draft.OfDelegatedSender(j.tx.Delegations))
	case j.prepared != nil:
		p.advancePrepared(j)
	case j.nature.needsGroup && p.fetcher.IsSuspected(j.nature.group):
		p.awaitGroup(j, j.nature.group)
	case j.nature.flow != 0 && !p.takeCredit(j):
		p.awaitCredit(j)
	default:
		p.awaitCore(j)
	}
}

func (p *Pool) tagOf(hash common.Hash) uint64 {
	key := protocol.TransactionKey(hash)
	return p.cache.Tag(&key)
}

// find returns a transaction's job, or nil.
func (p *Pool) find(hash common.Hash) *job {
	if j := p.jobs[p.tagOf(hash)]; j != nil && j.tx.Hash == hash {
		return j
	}
	return nil
}

// nextRank is for a transaction that has not been seen before.
func (p *Pool) nextRank() time.Duration {
	p.lastRank = max(p.clock.Now(), p.lastRank+1)
	return p.lastRank
}

func newJob(tx *evm.Tx, tag uint64, rank, arrived time.Duration) *job {
	j := &job{tx: tx, tag: tag, rank: rank, nature: nature{cost: fair.UsualCost}, timeline: Timeline{Arrived: arrived}}
	j.requests = j.firstRequest[:0]
	return j
}

// isOrdered reports whether the updates have named a transaction.
func (p *Pool) isOrdered(hash common.Hash, tag uint64) bool {
	key := protocol.TransactionKey(hash)
	return p.cache.Look(&key, tag).Writer != 0
}

// tryAdd is add, unless there is no room, or another transaction has the same tag.
func (p *Pool) tryAdd(j *job, clientName string) bool {
	c := p.room.clients[clientName]
	if c == nil {
		c = &client{name: clientName, id: fair.ClientID(clientName), room: &p.room}
	}
	if p.jobs[j.tag] != nil || !p.room.Admits(&c.footprint) {
		return false
	}
	if p.room.clients[clientName] == nil {
		p.room.clients[clientName] = c
		p.catchUps.Enter(clientName)
	}
	p.add(j, c)
	return true
}

// add makes a job this pool's.
func (p *Pool) add(j *job, c *client) {
	p.takeRoom(j, c)
	j.serial, j.state, j.place.Value, j.logEnd = p.nextSerial(), checking, j, p.log.Head.Position
	p.jobs[j.tag] = j
	*p.unchecked.of(j.tag)++
	p.count(j, +1)
}

// finish answers a job's requests with its final outcome.
func (p *Pool) finish(j *job, place *entry.Place, outcome *entry.Outcome) {
	if len(j.requests) == 0 && j.missed != nil {
		j.missed(outcome)
	}
	for _, r := range j.requests {
		p.answer(r, Result{Tx: j.tx, Place: *place, Outcome: outcome, Saved: true, IsNew: r.novelty == proven}, nil)
	}
	j.requests = nil
	if j.charge != nil && len(j.client.postponed) > 0 {
		p.wakePostponed(j.client.postponed[p.payerOf(j)])
	}
	j.settle(j.owedFor(place, outcome))
	p.noteDelay(j)
	if p.age(j) > backlogAge {
		j.client.lateUntil, j.mayMissClient = p.clock.Now()+gapPatience, true
	}
	p.originals.hasMoved = p.originals.hasMoved || p.clock.Now()-j.rank > backlogAge
	if j.mayMissClient {
		p.memory.Results.Keep(j.tx.Hash, Result{Tx: j.tx, Place: *place, Outcome: outcome, Saved: true}, j.tx.Bytes()+outcome.Msgsize(), p.clock.Now())
	}
	p.sendToGroups(j, place, outcome.GasUsed)
	p.noteAttempt(j)
	p.end(j, nil)
}

// end forgets a job. Its requests, if it has any left, get the error.
func (p *Pool) end(j *job, err error) {
	p.answerSome(j, func(*Request) bool { return true }, err)
	if errors.Is(err, ErrFull) {
		p.keepPlace(j.tx.Hash, j.rank)
	}
	p.remove(j)
	j.signers.Drop()
	j.settle(j.owedFor(nil, nil))
	if j.exposure == ambiguous && j.sender.free <= j.tx.Nonce {
		p.memory.Unanswered.Add(j.tx.Hash, struct{}{})
	}
	if j.sender != nil {
		p.leaveSender(j)
	}
	j.tx, j.missed, j.signers = nil, nil, signers.Check{} // a jobRef may keep the job in memory for a while
}

// remove undoes add.
func (p *Pool) remove(j *job) {
	p.setState(j, ended)
	delete(p.jobs, j.tag)
	if j.sender == nil {
		*p.unchecked.of(j.tag)--
	}
	p.freeRoom(j)
}
