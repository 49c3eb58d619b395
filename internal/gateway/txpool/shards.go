package txpool

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/gateway/admission"
	"weft.dev/weft/internal/gateway/draft"
	"weft.dev/weft/internal/gateway/recall"
	"weft.dev/weft/internal/model/protocol"
)

// Shards are the pools of one gateway, each on its own loop. They share a cache, and divide the senders and the gateway's room.
//
// A transaction's sender is not known until its signature has been checked. So a request first goes to its home, which follows
// from its hash. The home has a core check and run the transaction, and hands it over to the sender's owner, with that run.
// Shards that both have a transaction are like two gateways that do, so no answer depends on any of this.
type Shards []*Pool

// Join makes new pools the shards of one gateway, in order.
func Join(pools ...*Pool) Shards {
	all, catchUps := admission.NewBacklogs(), admission.NewCatchUps()
	for i, p := range pools {
		p.shards, p.index, p.leaving, p.catchUps = pools, i, make([][]handOver, len(pools)), catchUps
		p.room.init(p.config.Waiting, len(pools), all)
		p.memory = recall.New[Result](p.config.Waiting, len(pools))
	}
	return pools
}

// Home returns the index of the shard that takes a transaction's requests. Any goroutine may call it.
func (s Shards) Home(hash common.Hash) int { return s.homeOf(idOf(hash)) }

func (s Shards) homeOf(id uint64) int { return int(uint16(id)) % len(s) }

func (s Shards) owner(sender common.Address) *Pool {
	return s[int(binary.LittleEndian.Uint16(sender[common.AddressLength-2:]))%len(s)]
}

// MayRun finds out which transactions may yet reach the log through this gateway, or have just done so without their clients.
// It first acts on the withdrawals, of which there is one for each hash, or none.
// Any goroutine may call it, and a shard's loop calls done.
//
// A transaction may be on its way from its home to its owner, and then neither has it. So each shard is asked
// twice: whatever had left one shard when that was first asked reaches the other before the second question does.
func (s Shards) MayRun(hashes []common.Hash, withdrawals []protocol.Withdrawal, done func(mayRun []bool)) {
	var mu sync.Mutex
	mayRun := make([]bool, len(hashes))
	if len(withdrawals) != len(hashes) {
		withdrawals = make([]protocol.Withdrawal, len(hashes))
	}
	ask := func(p *Pool) {
		p.flushHandOvers()
		for i, hash := range hashes {
			if withdrawals[i].IsSet {
				p.withdraw(hash, &withdrawals[i])
			}
			if p.mayRun(hash, &withdrawals[i]) {
				mu.Lock()
				mayRun[i] = true
				mu.Unlock()
			}
		}
	}
	s.visit(ask, func() { s.visit(ask, func() { done(mayRun) }) })
}

// visit has each shard's loop call each, and the last of them call then.
func (s Shards) visit(each func(*Pool), then func()) {
	var visited atomic.Int32
	for _, p := range s {
		p.config.Post(func() {
			if each(p); int(visited.Add(1)) == len(s) {
				then()
			}
		})
	}
}

// passOn has another shard receive a request.
func (p *Pool) passOn(r *Request, tag uint64, owner *Pool) {
	r.passedTo.Store(owner)
	p.flushHandOversTo(owner)
	owner.config.Post(func() { owner.receive(r, tag) })
}

// A handOver is a job on its way to its sender's owner. No shard may use it meanwhile.
type handOver struct {
	job      *job
	client   string
	prepared *draft.Draft
}

// handOver takes a job whose signature has just been checked out of this shard.
func (p *Pool) handOver(j *job, owner *Pool) {
	h := handOver{j, j.client.name, j.prepared}
	j.prepared = nil
	wasLate := j.isOverdue || j.footprint.Staying > 0
	if p.remove(j); wasLate { // room.overdue may still read it. No other jobRef outlasts the signature check
		h.job = new(*j)
	}
	p.leaving[owner.index] = append(p.leaving[owner.index], h)
	for _, r := range j.requests {
		p.deadlines.remove(r)
		r.passedTo.Store(owner)
	}
	p.memory.Sightings.Add(idOf(j.tx.Hash), j.rank, p.index).Shard = uint16(owner.index)
}

func (p *Pool) flushHandOvers() {
	for _, owner := range p.shards {
		p.flushHandOversTo(owner)
	}
}

// flushHandOversTo must come before anything else is posted to that shard, which may concern those jobs.
func (p *Pool) flushHandOversTo(owner *Pool) {
	if leaving := p.leaving[owner.index]; leaving != nil {
		p.leaving[owner.index] = nil
		owner.config.Post(func() {
			for _, h := range leaving {
				owner.takeOver(h.job, h.client, h.prepared)
			}
		})
	}
}

func (p *Pool) takeOver(j *job, client string, prepared *draft.Draft) {
	requests := j.requests
	j.isOverdue = false
	isKnown := p.jobs[j.tag] != nil || p.memory.Results.Find(j.tx.Hash, p.clock.Now()) != nil
	if isKnown || !p.tryAdd(j, client) {
		for _, r := range requests {
			r.Tx, r.Checked, r.job = j.tx, true, nil
			p.receive(r, j.tag)
		}
		return
	}
	j.requests = requests[:0]
	for _, r := range requests {
		p.attach(r, j)
	}
	if age := p.age(j); age > backlogAge/10 && age < backlogAge { // its wait at its home counts too
		p.clock.After(backlogAge-age, func() {
			if j.state != ended && j.footprint.Staying == 0 {
				p.keepOrShed(j)
			}
		})
	}
	if p.log.Heard { // or else this shard could not judge the run
		j.prepared = prepared
	}
	if p.joinSender(j) {
		p.advance(j)
	}
}
