package serial

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/fetch"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/fair"
)

// An Offer is a gateway's transaction, decoded.
type Offer struct {
	protocol.Offered
	Tx         *evm.Tx
	cells      []*cell // one for each of its Keys, until it has been run
	senderCell *cell
	generation uint32 // the table's, when those were looked up
	// claims is memory for its first attempt. To get that takes a tenth of the time of a swap.
	claims entry.Claims
	inputs []common.Hash
}

// spareClaims allows for the claims that need no witness.
const spareClaims = 2

// Decode does the part of taking an offer that needs no step. Any goroutine may call it.
func (l *Lane) Decode(offered *protocol.Offered) (*Offer, error) {
	tx, err := evm.Decode(offered.Raw, offered.Sender)
	if err != nil {
		return nil, err
	}
	tx.Hash = offered.Hash
	n := len(offered.Keys) + spareClaims
	o := &Offer{Offered: *offered, Tx: tx, claims: make(entry.Claims, n), inputs: make([]common.Hash, n)}
	l.table.findCells(o)
	return o, nil
}

// A stage is what a job waits for.
type stage uint8

const (
	atHand      stage = iota // nothing: it is being dealt with, or the lane holds for it
	early                    // the nonce before its own
	queued                   // the lane's core
	fetching                 // witnesses or code, outside the chain
	deferred                 // the end of a rest between holds, or of a reservation, or its own reservation or block
	behindHeavy              // the end of the heavy hold
	chained                  // the end of its attempt
)

// A job is an offer that the lane has yet to finish or return.
type job struct {
	*Offer
	gateway *gateway
	client  *client
	sender  *sender

	stage   stage
	place   fair.Item[*job] // in the queue, or among those that wait for a reservation
	attempt *attempt        // if it is chained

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

	footprint    footprint // of the first of its slow runs that made the same claims as the last
	wasFreed     bool      // see freeOfBlock
	followsBlock bool      // it has been void since

	// While it goes alone, its runs have an aim of their own. It stays out of the chain until that is the chain's too.
	aim, ahead time.Duration // and how far ahead that was when it was chosen
	block      uint64        // the number that they have read there, or 0
	kept       prediction    // its last run, which may yet stand
	lastRead   []*cell       // by its last run, if it is heavy. They may have been dropped
	blockAt    time.Duration // when the chain will aim at the block of that run, or 0 if it does not wait for that

	furthest int // the most keys that it has had witnesses of in its reservations, before its first guess
	// followsWrites means that it has got no further in a reservation that was open.
	followsWrites bool

	structure *common.Address // see finish.Attempt
	// mustReach has, for an exact attempt, the writers that the sequencers have found behind its witnesses.
	mustReach map[entry.Key]entry.Position
}

// Take receives a gateway's offers.
func (l *Lane) Take(gatewayName string, offers []*Offer) {
	g, now := l.gateway(gatewayName), l.clock.Now()
	for _, offer := range offers {
		l.Counts.Offers++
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
		l.jobs++
		s.add(j, now)
		l.advanceSender(s, offer.Next)
		l.admit(j)
	}
}

// takeTwin takes an offer whose nonce a job has already.
func (l *Lane) takeTwin(twin *job, g *gateway, offer *Offer) {
	isOlder := twin.attempt != nil && !protocol.IsSameOffer(twin.Ticket, offer.Ticket)         // see protocol.Finished
	if twin.gateway == g && twin.Hash == offer.Hash && twin.Payer == offer.Payer && !isOlder { // its gateway has lost patience, and forgotten the old ticket
		l.Counts.Repeated++
		twin.Ticket, twin.Term, twin.credited = offer.Ticket, offer.Term, true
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
	if l.takeTurn(j) {
		l.enqueue(j)
	}
}

func (l *Lane) enqueue(j *job) {
	j.stage, j.queuedAt = queued, l.clock.Now()
	j.gateway.queued++
	j.client.queued++
	l.queue.Push(&j.place, j.client.id, j.Flow, int64(j.arrival), int64(j.cost))
}

// dequeue takes the next job out of the queue. One that is ahead of others which are in hand may have to go back.
func (l *Lane) dequeue(isAhead bool) (j *job) {
	if isAhead {
		j = l.queue.PopAhead()
	} else {
		j = l.queue.Pop()
	}
	j.stage = atHand
	j.gateway.queued--
	j.client.queued--
	return j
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
	j.stage, j.attempt = atHand, nil
	l.leaveSender(j)
}
