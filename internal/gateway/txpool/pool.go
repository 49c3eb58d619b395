// Package txpool takes a client's transaction to its final outcome.
//
// The pool works like a processor's pipeline. It runs each transaction on an overlay: recent values
// of the keys in use, with the predicted writes of all its unfinished attempts on top. It submits
// the attempt without waiting for those before it, and has a host run it on the inputs that the overlay
// predicts. When every assumed input has turned out to be what a host computed, the outcome is final.
// A wrong prediction discards or repairs what depended on it. Leases send all the writers of a
// contended key to one gateway, so that its overlay is right. docs/architecture.md follows an example.
//
// Safety rests on two places. confirm.go decides when a host's answer is final, and which values
// count as witnesses. refuse, in admission.go, is the only way to a refusal, but for a nonce that the log says is used.
// All the rest decides only how long things take: any gateway may attempt any transaction, and the log lets it run once.
//
// A Pool has no goroutines, clock or sockets, and is not safe for concurrent use. Its driver must:
//
//  1. Make every call, and every callback that the pool gave to its World, inside Step.
//  2. Take tasks from Work while it has free cores, Run each outside Step, and then call Done. If a task has a Next, the same core runs that.
//  3. Call Flush after some steps, and step again no later than the time that Flush returns.
//  4. Follow the sequencer's updates, with Config.Seed as their seed, and pass each page to Sift and then to Hear.
package txpool

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A World is the rest of the network. No method blocks or calls back before it returns.
// Each keeps trying nodes until it has an answer, so an error means that asking the same again will not help.
type World interface {
	GroupOf(common.Address) entry.Group

	// Submit sends requests in the order of the calls, as far as it can. ambiguous means that an unanswered copy may be applied too.
	Submit(request *protocol.SubmitRequest, done func(reply *protocol.SubmitReply, ambiguous bool, err error))
	// SendCode puts code in the log, but for a small rest, which is to travel with the next request.
	SendCode(missing []Code, done func(rest [][]byte))
	// Nonces asks the leader. If confirmed, the answer covers all that was saved before the call.
	Nonces(senders []common.Address, confirmed bool, done func(*protocol.NoncesReply, error))
	// Find returns the place of a transaction's last attempt in a log that reaches seq, or nil.
	Find(hash common.Hash, seq uint64, done func(*entry.Place, error))

	Witness(group entry.Group, wants []protocol.Want, done func(*protocol.WitnessReply, error))
	// Code adds a contract's code to Config.Codes.
	Code(code Code, done func(error))
	// Slots tries only once. What it returns is only guessed from, and may be anything but code under another's hash.
	Slots(group entry.Group, request *protocol.SlotsRequest, done func(*protocol.SlotsReply, error))
	// Balance reads an account's balance at the end of the log.
	Balance(address common.Address, done func(common.Hash, error))
	Outcome(place *entry.Place, assumed entry.Assumptions, done func(*entry.Outcome, error))

	// Forward tries only once. After an error the transaction may yet run.
	Forward(gateway string, request *protocol.ForwardRequest, done func(*protocol.ForwardReply, error))
}

// A Code names a contract's code.
type Code struct {
	Address common.Address
	Hash    common.Hash
}

// Codes is a cache of code by its hash. It must be safe for concurrent use.
type Codes interface {
	Get(common.Hash) ([]byte, bool)
	Add(common.Hash, []byte) (evicted bool)
}

// A Config describes one gateway.
type Config struct {
	Name    string
	ChainID uint64
	// Seed must differ from that of every other pool, earlier ones of this gateway included.
	Seed  uint64
	Cores int // how many tasks the driver runs at once
	// Waiting bounds the transactions that have waited for long, if they are small.
	Waiting int
	Codes   Codes
	// Admit, if set, is asked once before a new transaction is submitted. charge
	// is told the outcome, or nil if this gateway does not submit it after all.
	Admit func(client string, tx *evm.Tx, predicted *evm.Result) (charge func(*entry.Outcome), refusal *protocol.Refusal)
	// Hung, if set, is told again and again of a group that has long given no witness. It may still answer pings.
	Hung func(entry.Group)
	// Ended, if set, is told of each transaction that this gateway took to its outcome.
	Ended func(common.Hash, Timeline)
}

// Counts are totals since the pool began.
type Counts struct {
	Committed, Reverted, Refused, Unknown uint64

	Runs        uint64 // of the EVM
	RoundTrips  uint64 // waits for the network, one after another, summed over transactions
	Voids       uint64
	Withdrawals uint64 // predictions that were discarded before they had a position
	Repairs     uint64 // attempts that were run again because an input changed
	Guesses     uint64 // attempts that entered the overlay before their witnesses had come
	Late        uint64 // predictions that missed their block
	Forwards    uint64
	Leases      uint64 // taken
	Adopted     uint64
	Loads       uint64 // pages of a contract's state that were fetched in bulk
}

// A Pool is one gateway's transactions in progress.
type Pool struct {
	Counts Counts

	config Config
	world  World
	now    time.Duration
	timers timers
	serial uint64 // numbers jobs, cells, runs and attempts

	jobs    jobList
	byHash  map[common.Hash]*job
	inState [ended]int

	cache     *cache
	clock     clock
	log       logState
	admission admission
	groups    groups
	loads     loads
	leases    leases
	probes    probes
	work      work

	// What the current step still has to do, in order of precedence.
	withdrawals []*attempt
	confirmable fifo[*attempt]
	sendable    fifo[*attempt]
	runnable    fifo[jobRef]
}

// New returns an empty pool, at time zero.
func New(config Config, world World) *Pool {
	p := &Pool{config: config, world: world, byHash: map[common.Hash]*job{}, cache: newCache(config.Seed, config.Codes)}
	p.clock.lead = firstLead
	p.admission = newAdmission(config.Waiting)
	p.groups.code = map[common.Hash][]jobRef{}
	p.leases.gateways = map[string]*gateway{}
	p.leases.self = p.gateway(config.Name)
	p.tick()
	return p
}

// Step moves the pool's clock forward, calls event unless it is nil, and does all that follows from both.
func (p *Pool) Step(now time.Duration, event func()) {
	p.now = max(p.now, now)
	if event != nil {
		event()
		p.drain()
	}
	for len(p.timers) > 0 && p.timers[0].at <= p.now {
		p.timers.pop()()
		p.drain()
	}
}

func (p *Pool) drain() {
	for {
		switch {
		case len(p.withdrawals) > 0:
			p.withdrawAll()
		case p.confirmable.len() > 0:
			p.confirm(p.confirmable.pop())
		case p.sendable.len() > 0:
			p.send(p.sendable.pop())
		case p.runnable.len() > 0:
			if j := p.runnable.pop().job(); j != nil {
				p.advance(j)
				p.weigh(j)
			}
		default:
			return
		}
	}
}

// Flush sends the questions and submissions that have gathered, and returns when the next step is due.
func (p *Pool) Flush() time.Duration {
	p.flushFetches()
	return min(p.flushLoads(), p.flushProbes(), p.flushLog(), p.timers[0].at)
}

const (
	// tickEvery is the grain of everything that is periodic.
	tickEvery = 25 * time.Millisecond
	never     = time.Duration(1<<63 - 1)
)

func (p *Pool) tick() {
	p.age()
	p.reportHung()
	p.reviewLeases()
	p.sweep()
	if len(p.byHash) == 0 {
		p.after(heartbeatEvery, p.tick)
	} else {
		p.after(tickEvery, p.tick)
	}
}

func (p *Pool) nextSerial() uint64 {
	p.serial++
	return p.serial
}

// Pending returns a transaction that is in progress here, or nil.
func (p *Pool) Pending(hash common.Hash) *evm.Tx {
	if j := p.byHash[hash]; j != nil && j.sender != nil {
		return j.tx
	}
	return nil
}

// A Status says what the pool holds now.
type Status struct {
	InState map[string]int // transactions
	Waiting []protocol.GroupCount
	Jobs    int
	Backlog int // of those, how many have waited for long
	Bytes   int
	Keys    int // in the overlay
	Leases  int // held here
}

// Status describes the pool.
func (p *Pool) Status() Status {
	s := Status{InState: map[string]int{}, Jobs: len(p.byHash), Backlog: p.admission.backlog, Bytes: p.admission.bytes, Keys: p.cache.listed.len()}
	for state, n := range p.inState {
		s.InState[stateNames[state]] = n
	}
	for _, g := range p.groups.all {
		if g != nil && g.parked > 0 {
			s.Waiting = append(s.Waiting, protocol.GroupCount{Group: g.id, Count: g.parked})
		}
	}
	for _, c := range p.leases.cells {
		if c.holder == p.leases.self {
			s.Leases++
		}
	}
	return s
}
