package txpool

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/bids"
	"weft.dev/weft/internal/gateway/recall"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/step"
)

// requestBytes is what a request without a job takes besides its transaction.
const requestBytes = 640

// A transaction that has mostAskers requests takes no more from other gateways. No client's room counts those, and they outlast a client that hangs up.
const mostAskers = 4

// mostResends bounds the requests for one transaction that wait for its original. Further ones share a job.
const mostResends = 256

var errNotHeld = errors.New("this gateway does not have the transaction")

// originals keeps an overload from multiplying its own work.
//
// A client that times out sends its transaction again, as a rule to another gateway. If each of those made a job of it, a long
// wait would have every transaction checked, run and offered at every gateway, and then looked up in the log. So gateways tell each
// other what joins their backlogs, and a resend only waits for the result of its original. See journal/resends-at-other-gateways.md.
//
// It waits only while the original's gateway is working off its backlog, and while its client has a backlog here too. Otherwise
// it is likely to be served sooner here. No refusal is passed on, and any news may be lost.
type originals struct {
	peers   []*peer                    // a sighting's holder counts from 1
	waiting map[common.Hash][]*Request // the resends that wait for any of them. Never empty

	// For the next news to all gateways:
	sightings []protocol.LateArrival
	hasMoved  bool
	herald    bids.Herald[*job]
}

// A peer is another gateway.
type peer struct {
	name        string
	movesUntil  time.Duration     // it last said that its backlog moves a horizon before this
	resends     step.FIFO[resend] // those that wait for it, oldest first
	firstTicket uint64            // of the first of those. The others follow

	news      *protocol.BacklogNews // for it alone, or nil
	newsBytes int
}

type resend struct {
	request *Request // nil once it no longer waits
	client  *client
	at      time.Duration
}

// peerNumber returns a gateway's number as a holder.
func (o *originals) peerNumber(name string) int {
	i := slices.IndexFunc(o.peers, func(g *peer) bool { return g.name == name })
	if i < 0 {
		i, o.peers = len(o.peers), append(o.peers, &peer{name: name})
	}
	return i + 1
}

func (o *originals) isIdle() bool {
	return !o.hasMoved && o.sightings == nil && !slices.ContainsFunc(o.peers, func(g *peer) bool { return g.news != nil || g.resends.Len() > 0 })
}

// announce has the other gateways told when a transaction first came.
func (p *Pool) announce(hash common.Hash, rank time.Duration, isHeld bool) {
	age := min(p.clock.Now()-rank, time.Hour)
	p.originals.sightings = append(p.originals.sightings, protocol.LateArrival{ID: idOf(hash), AgeMicros: uint32(max(age, 0).Microseconds()), Held: isHeld})
}

// A transaction that is larger than this would take the pool's loop too long to decode.
const mostRecalledBytes = 4096

// keepPlace is for a transaction that is turned away.
func (p *Pool) keepPlace(hash common.Hash, rank time.Duration) {
	if p.memory.Sightings.Find(idOf(hash)) == nil {
		p.memory.Sightings.Add(idOf(hash), rank, p.index)
		p.announce(hash, rank, false)
	}
}

// rememberSigner is for a job that is refused, and may be sent again.
func (p *Pool) rememberSigner(j *job) {
	if j.tx.Bytes() <= mostRecalledBytes {
		p.memory.Signers.Add(j.tx.Hash, j.tx.From)
	}
}

// recallSigner gives a request its sender, if the same bytes have passed evm.Check here. Their hash covers the signature.
func (p *Pool) recallSigner(r *Request) {
	from, ok := p.memory.Signers.Peek(r.Tx.Hash)
	if !ok {
		return
	}
	p.memory.Signers.Remove(r.Tx.Hash)
	if tx, err := evm.Decode(r.Tx.Raw, from); err == nil {
		tx.Hash = r.Tx.Hash
		r.Tx, r.Checked = tx, true
	}
}

// awaitOriginal has a request wait for another gateway, and reports whether it has dealt with the request.
func (p *Pool) awaitOriginal(r *Request, seen recall.Sighting) bool {
	if seen.Holder == 0 || r.Tx.Bytes() > mostRecalledBytes || len(p.originals.waiting[r.Tx.Hash]) >= mostResends {
		return false
	}
	g, c, now := p.originals.peers[seen.Holder-1], p.room.clients[r.Client], p.clock.Now()
	if now >= g.movesUntil || c == nil || len(c.inbox) == 0 && c.footprint.Staying == c.footprint.Stranded {
		return false
	}
	if !p.room.AdmitsStored(&c.footprint) || !p.room.Admits(&c.footprint) {
		p.answer(r, Result{Tx: r.Tx, RetryAfter: recall.KeptFor / 2}, ErrFull)
		return true
	}
	p.room.AddStored(&c.footprint, requestBytes+r.Tx.Bytes())
	r.holder, r.ticket = g, g.firstTicket+uint64(g.resends.Len())
	g.resends.Push(resend{r, c, now})
	p.originals.waiting[r.Tx.Hash] = append(p.originals.waiting[r.Tx.Hash], r)
	patience := recall.KeptFor
	if r.deadline > 0 {
		patience = min(patience, max(r.deadline-now, tickEvery))
		p.deadlines.add(r)
	}
	news := p.newsFor(g)
	news.Resends = append(news.Resends, protocol.Resend{Ticket: r.ticket, Hash: r.Tx.Hash, PatienceMicros: uint32(patience.Microseconds())})
	return true
}

// leaveOriginal ends a request's wait for another gateway.
func (p *Pool) leaveOriginal(r *Request) {
	waiting := &r.holder.resends.All()[r.ticket-r.holder.firstTicket]
	c := waiting.client
	p.room.AddStored(&c.footprint, -requestBytes-r.Tx.Bytes())
	*waiting, r.holder = resend{}, nil
	others := slices.DeleteFunc(p.originals.waiting[r.Tx.Hash], func(other *Request) bool { return other == r })
	if p.originals.waiting[r.Tx.Hash] = others; len(others) == 0 {
		delete(p.originals.waiting, r.Tx.Hash)
	}
	p.deadlines.remove(r)
	p.forgetClient(c)
}

// HearBacklog takes another gateway's news. Each shard is given all of it.
func (p *Pool) HearBacklog(news *protocol.BacklogNews) {
	number, now := p.originals.peerNumber(news.Gateway), p.clock.Now()
	g := p.originals.peers[number-1]
	if news.Moving {
		g.movesUntil = now + horizon
	}
	for _, s := range news.Arrivals {
		if p.shards.homeOf(s.ID) == p.index {
			if seen := p.memory.Sightings.Add(s.ID, now-micros(s.AgeMicros), p.index); s.Held {
				seen.Holder = uint16(number)
			}
		}
	}
	for i := range news.Bids {
		p.hearBid(g, &news.Bids[i])
	}
	for _, asked := range news.Resends {
		if p.shards.Home(asked.Hash) == p.index {
			p.Receive(&Request{Tx: &evm.Tx{Hash: asked.Hash}, Patience: max(micros(asked.PatienceMicros), 1), asker: g.name, ticket: asked.Ticket})
		}
	}
	for i := range news.Originals {
		o, waiting := &news.Originals[i], g.resends.All()
		if at := o.Ticket - g.firstTicket; p.shards.Home(o.Hash) == p.index && at < uint64(len(waiting)) {
			if r := waiting[at].request; r != nil && r.Tx.Hash == o.Hash {
				p.takeOriginal(r, o)
			}
		}
	}
}

// takeOriginal needs no signature check: the other gateway has made that, and the hash covers the signature.
func (p *Pool) takeOriginal(r *Request, o *protocol.Original) {
	p.leaveOriginal(r)
	if tx, err := evm.Decode(r.Tx.Raw, o.Sender); err == nil && o.Outcome != nil {
		tx.Hash = o.Hash
		p.counts.Joined++
		p.answer(r, Result{Tx: tx, Place: o.Place, Outcome: o.Outcome, Saved: true}, nil)
		return
	}
	if seen := p.memory.Sightings.Find(idOf(o.Hash)); seen != nil {
		seen.Holder = 0
	}
	p.route(r)
}

// answerAsker answers a request that stands for a resend at another gateway. That gateway looks up a large result for itself.
func (p *Pool) answerAsker(r *Request, result *Result, err error) {
	number := p.originals.peerNumber(r.asker)
	g, original := p.originals.peers[number-1], protocol.Original{Ticket: r.ticket, Hash: r.Tx.Hash}
	if o := result.Outcome; err == nil && o.Msgsize() <= recall.LargestKeptBytes {
		original.Sender, original.Place, original.Outcome = result.Tx.From, result.Place, result.ForReceipt()
	}
	news := p.newsFor(g)
	news.Originals = append(news.Originals, original)
	if g.newsBytes += original.Msgsize(); g.newsBytes >= limits.PieceBytes {
		p.tell(g)
	}
}

func (p *Pool) newsFor(g *peer) *protocol.BacklogNews {
	if g.news == nil {
		g.news = &protocol.BacklogNews{Gateway: p.config.Name}
	}
	return g.news
}

func (p *Pool) tell(g *peer) {
	if g.news != nil {
		p.world.TellBacklog(g.name, g.news)
		g.news, g.newsBytes = nil, 0
	}
}

// tellBacklog is called at each tick. It also takes back the resends that have waited in vain.
func (p *Pool) tellBacklog() {
	o, now := &p.originals, p.clock.Now()
	for _, g := range o.peers {
		for taken := 0; g.resends.Len() > 0 && taken < releaseAtOnce; g.firstTicket++ {
			first := g.resends.Peek()
			if r := first.request; r != nil {
				if now < g.movesUntil && now-first.at < recall.KeptFor && first.client.footprint.All > 0 {
					break
				}
				p.leaveOriginal(r)
				p.route(r)
				taken++
			}
			g.resends.Pop()
		}
		p.tell(g)
	}
	if due := p.dueBids(); o.hasMoved || o.sightings != nil || due != nil {
		p.world.TellBacklog("", &protocol.BacklogNews{Gateway: p.config.Name, Moving: o.hasMoved, Arrivals: o.sightings, Bids: due})
		o.hasMoved, o.sightings = false, nil
	}
}

// idOf returns what stands for a transaction in sightings. Two with the same only get a wrong place in a queue, or a needless question.
func idOf(hash common.Hash) uint64 { return binary.LittleEndian.Uint64(hash[:]) }
