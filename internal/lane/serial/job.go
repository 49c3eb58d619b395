package serial

import (
	"errors"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/fetch"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/fair"
)

// An Offer is a gateway's transaction, decoded.
type Offer struct {
	protocol.Offered
	Tx *evm.Tx
	// isSteady means that calls like it could skip the lane when it came.
	isSteady bool
	hasHelp  bool // its gateway has told the results of precompiles
	family   protocol.Family

	cells      []*cell          // one for each of its Keys
	watched    []*cell          // those of them that are neither loose nor code that exists
	written    []*cell          // those of watched that the gateway's run wrote, and perhaps a loose one that is its hottest
	news       []offeredWitness // those of its witnesses that their cells lacked
	senderTag  uint64
	senderCell *cell
	hottest    *cell  // of all those
	generation uint32 // the table's, when they were looked up
	memory     runMemory
}

type offeredWitness struct {
	cell *cell
	entry.Witness
}

// runMemory is zeroed memory for an offer's first run. To get that takes a tenth of the time of a swap.
type runMemory struct {
	accesses []evm.Access
	claims   entry.Claims
	inputs   []common.Hash
}

// spareClaims allows for the claims that need no witness.
const spareClaims = 2

// Decode does the part of taking an offer that needs no step. Any goroutine may call it.
func (l *Lane) Decode(offered *protocol.Offered) (*Offer, error) {
	tx, err := evm.Decode(offered.Raw, offered.Sender)
	if err == nil {
		err = evm.Remember(offered.Verified)
	}
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(offered.Newer, func(v protocol.NewerValue) bool { return int(v.Key) >= len(offered.Keys) }) {
		return nil, errors.New("an offer has a value of a key that it lacks")
	}
	tx.Hash, tx.Delegations = offered.Hash, offered.Delegations
	o := &Offer{Offered: *offered, Tx: tx, family: protocol.FamilyOf(tx.Data)}
	o.Verified, o.hasHelp = nil, len(offered.Verified) > 0
	for _, writes := range o.Elsewhere {
		l.steering.credit(writes.Contract, int64(writes.Calls))
	}
	o.isSteady = l.judgeSteady(o)
	if n := len(o.Keys) + spareClaims; n <= keptUses { // a larger offer may wait long, and should take little meanwhile
		o.memory = runMemory{make([]evm.Access, 0, n), make(entry.Claims, n), make([]common.Hash, n)}
	}
	l.table.findCells(o)
	return o, nil
}

// A stage is what a job waits for.
type stage uint8

const (
	atHand     stage = iota // nothing: it is being dealt with, or the lane holds for it
	early                   // the nonce before its own
	queued                  // its turn, in the queue or a strand's backlog
	running                 // the return of its train. Until then its worker reads it
	fetching                // witnesses or code, outside the chain
	deferred                // the end of a rest between holds, or of a reservation, or of another's train, or its own reservation or block
	behindHold              // the end of another's hold
	chained                 // the end of its attempt
)

// A job is an offer that the lane has yet to finish or return.
type job struct {
	*Offer
	gateway *gateway
	client  *client
	sender  *sender

	stage   stage
	place   fair.Item[*job]   // in the queue, a backlog, or among those that wait for a reservation
	backlog *fair.Queue[*job] // that it has been in since it last left the queue, or nil
	attempt *attempt          // if it is chained

	awaitsReservation bool // its place is among those
	isForgotten       bool

	credited  bool          // it holds some of its gateway's credit
	ambiguous bool          // a submission of it went unanswered
	arrival   time.Duration // at its gateway
	offeredAt time.Duration
	queuedAt  time.Duration
	cost      time.Duration // of its last run
	took      time.Duration // and how long that really took
	rounds    int           // runs that needed witnesses which they could not guess, or which did not come
	holds     int
	misses    int // of its block
	voids     uint8

	mayNotDeploy bool // as the log has stamped on its first attempt, or probably will
	wasCorrected bool // the sequencers have said what its Delegations are
	hasListened  bool // see awaitsWrite
	wasPredicted bool // and so its gateway's witnesses have been absorbed
	hasWaited    bool // for another strand's train, since its last run
	hasRecalled  bool // see recallWriters
	hasStrayed   bool // a run of it here has used other keys than its gateway's
	wasOvertaken bool // a slow run of it on a worker has not stood

	footprint    footprint // of the first of its slow runs that made the same claims as the last
	wasFreed     bool      // see freeOfBlock
	followsBlock bool      // it has been void since

	// While it goes alone, its runs have an aim of their own. It stays out of the chain until that is the chain's too.
	aim, ahead time.Duration // and how far ahead that was when it was chosen
	block      uint64        // the number that they have read there, or 0
	kept       *prediction   // its last run, which may yet stand
	lastRead   []*cell       // by its last run, if it is heavy. They may have been dropped
	blockAt    time.Duration // when the chain will aim at the block of that run, or 0 if it does not wait for that

	furthest int // the most keys that it has had witnesses of in its reservations, before its first guess
	// followsWrites means that it has got no further in a reservation that was open.
	followsWrites bool

	awaited   *entry.Key      // see awaitsOwnWrites
	structure *common.Address // see finish.Attempt
	// mustReach has, for an exact attempt, the writers that the sequencers have found behind its witnesses.
	mustReach map[entry.Key]entry.Position
}

// Take receives a gateway's offers.
func (l *Lane) Take(gatewayName string, offers []*Offer) {
	g, now := l.gateway(gatewayName), l.clock.Now()
	for _, offer := range offers {
		l.Counts.Offers++
		l.shapes.noteSkips(offer, now)
		s := l.senderOf(offer)
		if twin := s.at(offer.Tx.Nonce); twin != nil {
			l.takeTwin(twin, g, offer)
			continue
		}
		j := &job{Offer: offer, gateway: g, client: l.clients.join(offer.Client), sender: s, credited: true, offeredAt: now}
		j.arrival, j.cost, j.place.Value = now-time.Duration(offer.AgeMicros)*time.Microsecond, j.client.cost, j
		if offer.Replaces != 0 {
			j.holds, _ = l.holdsHad.Peek(offer.Hash)
			l.holdsHad.Remove(offer.Hash)
		}
		if l.jobs++; j.Deadline.IsSet() {
			l.timed = append(l.timed, j)
		}
		s.add(j, now)
		l.advanceSender(s, offer.Next)
		l.admit(j)
	}
}

// takeTwin takes an offer whose nonce a job has already.
func (l *Lane) takeTwin(twin *job, g *gateway, offer *Offer) {
	if twin.Hash == offer.Hash { // an adopter's copy may have come first, and knows nothing of earlier reservations
		twin.Outlasted = max(twin.Outlasted, offer.Outlasted)
	}
	isOlder := twin.attempt != nil && !protocol.IsSameOffer(twin.Ticket, offer.Ticket)                                            // see protocol.Finished
	if twin.gateway == g && twin.Hash == offer.Hash && twin.Payer == offer.Payer && twin.Deadline == offer.Deadline && !isOlder { // its gateway has lost patience, and forgotten the old ticket
		l.Counts.Repeated++
		twin.Ticket, twin.Term, twin.Division, twin.credited = offer.Ticket, offer.Term, offer.Division, true
		l.returnCredit(twin)
		return
	}
	l.Counts.Returned++
	report := l.reportTo(g, 0)
	report.Returned = append(report.Returned, protocol.Returned{Ticket: offer.Ticket, Reason: protocol.NonceOffered})
}

// admit queues a job that has no attempt, if it is its turn.
func (l *Lane) admit(j *job) {
	j.stage, j.attempt, j.blockAt = atHand, nil, 0
	j.sender.needsOwnWrites = j.sender.needsOwnWrites && j.Tx.Nonce < j.sender.neededOwnAt+ownWritesFor
	if j.followsRun() || l.takeTurn(j) {
		j.queuedAt, j.backlog = l.clock.Now(), nil
		j.join(&l.queue)
	}
}

func (j *job) join(queue *fair.Queue[*job]) {
	j.stage = queued
	j.gateway.queued++
	j.client.queued++
	queue.Push(&j.place, j.client.id, j.Flow, int64(j.arrival), int64(j.cost))
}

// dequeue takes the next job out of the queue. One that is ahead of others which are in hand may have to go back.
func (l *Lane) dequeue(isAhead bool) (j *job) {
	if isAhead {
		j = l.queue.PopAhead()
	} else {
		j = l.queue.Pop()
	}
	if at, isKnown := l.queue.TimeOf(j.client.id); isKnown {
		j.client.standing = at
	}
	l.chain.begun++
	j.leaveQueue()
	return j
}

func (j *job) leaveQueue() {
	j.stage = atHand
	j.gateway.queued--
	j.client.queued--
}

// stepAside has a job wait for fetches while the lane goes on, unless the lane holds for it.
func (l *Lane) stepAside(j *job, fetches []*fetch.Fetch) {
	l.Counts.StepsAside++
	if l.isHeld(j) && l.reserved.job != j {
		l.holdOf(j).fetches = fetches
		return
	}
	l.endHold(j)
	j.stage, j.attempt = fetching, nil
	l.fetcher.Await(fetches, func() { l.admit(j) })
}

const (
	// listenEvery is how often a job that waits for a write looks for it.
	listenEvery = time.Millisecond
	// A sender with leastBurst jobs has a burst.
	leastBurst = 4
)

// awaitsWrite reports true, and has a job that has left the queue wait, if the log has a write of one of its keys whose value the map lacks.
// Its attempt might be void, and so might all that is built on that. A job waits only once.
func (l *Lane) awaitsWrite(j *job) bool {
	if j.hasListened {
		return false
	}
	for _, c := range j.watched {
		if writer := entry.Position(c.claimedAt.Load()); writer > c.baseAt && c.last == nil && writer > l.log.Recent && c.strand() == nil && c.key.Kind != entry.Code && l.isWorthAWait(j, c) {
			l.Counts.Listened++
			j.stage, j.hasListened = deferred, true
			l.listen(j, c, writer, l.clock.Now()+l.log.Overdue())
			return true
		}
	}
	return false
}

// isWorthAWait weighs a wait for a key's value against the chance of a void. A job with others behind it would keep them all waiting, and
// a long burst meets several such writes in turn. So it waits only for a key that may well decide its other keys. A payee's balance is none.
func (l *Lane) isWorthAWait(j *job, c *cell) bool {
	if j.sender.jobs.Len() < leastBurst || !j.Run.Succeeded || cache.IsVariable(&c.key) || l.steering.isInDebt(c.key.Address) {
		return true
	}
	code := entry.Key{Address: c.key.Address, Kind: entry.Code}
	return l.config.Cache.Look(&c.key, c.tag).Misleading || l.config.Cache.Look(&code, l.config.Cache.Tag(&code)).Hot
}

func (l *Lane) listen(j *job, c *cell, writer entry.Position, until time.Duration) {
	if c.baseAt >= writer || l.clock.Now() >= until {
		l.requeue(j)
	} else {
		l.clock.After(listenEvery, func() { l.listen(j, c, writer, until) })
	}
}

// giveBack returns a job to its gateway.
func (l *Lane) giveBack(j *job, reason protocol.Reason, code []protocol.CodeRef) {
	l.Counts.Returned++
	report := l.reportTo(j.gateway, 0)
	report.Returned = append(report.Returned, protocol.Returned{Ticket: j.Ticket, Reason: reason, Replaces: j.Replaces, Ambiguous: j.ambiguous, Code: code, Outlasted: j.Outlasted})
	l.forget(j)
}

func (l *Lane) forget(j *job) {
	l.jobs--
	l.endHold(j)
	l.endReservation(j)
	j.client.leave(l.clock.Now())
	j.stage, j.attempt, j.isForgotten = atHand, nil, true
	l.leaveSender(j)
}

// retry has a job that has no attempt queue again, after those of the fetches that are open.
func (l *Lane) retry(j *job, fetches []*fetch.Fetch) {
	l.endHold(j)
	if anyOpen(fetches) {
		l.stepAside(j, fetches)
	} else {
		l.admit(j)
	}
}

func anyOpen(fetches []*fetch.Fetch) bool {
	for _, f := range fetches {
		if !f.Over {
			return true
		}
	}
	return false
}
