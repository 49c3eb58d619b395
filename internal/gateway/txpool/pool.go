// Package txpool takes a client's transaction to its final outcome.
//
// The pool checks the signature, runs the transaction to find its keys, and fetches their witnesses (prepare.go). If none of
// them is hot, it submits the attempt itself (direct.go). Otherwise it offers the transaction to the lane (lane.go), as far as it has
// credit (window.go). Steady calls it submits itself, hot or not (steady.go). It takes no locks, and predicts on no attempt's writes.
//
// Whatever can't go on waits as bytes, without a run, a witness or a timer, and is prepared again when its turn comes: for a
// core (cores.go), for credit, for an earlier nonce (sender.go), or for a group that is down (groups.go) or lags (lag.go).
//
// Its cores work in package draft. Package admission keeps the accounts of its room, and package recall what it knows of transactions that have left.
//
// No outcome is decided here: see package finish. Two promises rest on this package: a refused submission
// never executes (refusal.go), and no prediction is a reason to refuse (confirm.go). The rest decides only how long things take.
//
// A Pool is a step function. Its driver gives it requests, the lane's reports and the sequencers' updates, the last after the cache has
// had them. It calls Flush after each step, and again no later than the time that Flush returns or that the clock's next timer has.
package txpool

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/fetch"
	"weft.dev/weft/internal/attempt/finish"
	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/admission"
	"weft.dev/weft/internal/gateway/draft"
	"weft.dev/weft/internal/gateway/recall"
	"weft.dev/weft/internal/gateway/signers"
	"weft.dev/weft/internal/gateway/steady"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/step"
)

// tickEvery is the grain of everything that is periodic.
const tickEvery = 25 * time.Millisecond

// A World is the rest of the network, and the gateway's other cores. No method blocks or calls back before it returns.
// Each keeps trying nodes until it has an answer, so an error means that asking the same again will not help.
type World interface {
	fetch.Hosts
	finish.World

	// Work has a core do the tasks with a draft.Worker, and set the time that each took.
	Work(tasks []*draft.Task, done func())
	// Offer tries only once. A gateway's standby lane goes by the gateway's name.
	Offer(lane string, request *protocol.OfferRequest, done func(error))
	// TellBacklog tries only once. If no gateway is named, the news is for all the others.
	TellBacklog(gateway string, news *protocol.BacklogNews)

	// SendCode puts code in the log, but for a small rest, which is to travel with the next request.
	SendCode(missing []protocol.CodeRef, done func(rest [][]byte))
	// Nonces asks the leader. If confirmed, the answer covers all that was saved before the call.
	Nonces(senders []common.Address, confirmed bool, done func(*protocol.NoncesReply, error))
	// Find returns the place of a transaction's last attempt in a log that reaches seq, or nil.
	Find(hash common.Hash, seq uint64, done func(*entry.Place, error))
	// FindRecent is Find in only as much of the log as the relays have, so it needs no history, and nil proves nothing.
	FindRecent(hash common.Hash, seq uint64, done func(*entry.Place, error))
	// Replicas returns how many hosts a group has.
	Replicas(group entry.Group) int
	// Progress asks one of those, or brake.AnyReplica, how far it has got.
	Progress(group entry.Group, replica int, done func(*protocol.ProgressReply, error))
	// Samples returns one address of each group that hosts any.
	Samples() []common.Address
	// DryRun runs a transaction with predict.OnState, at a client's expense, on the state after all that was saved before the call.
	DryRun(client string, tx *evm.Tx, done func(DryRun, error))
}

// A Config describes a pool.
type Config struct {
	Name    string
	ChainID uint64
	// NeedsChainID refuses transactions that were signed without one. It may have been off before, so the log may have them.
	NeedsChainID bool
	// Seed is finish.Config's.
	Seed  uint64
	Cache *cache.Cache
	Cores int // how many calls of Work may be open
	// Waiting bounds the gateway's transactions that have waited for long, if they are small.
	Waiting int
	// Post has an event happen in a later step, in the order of the calls. The gateway's other shards call it, on their own loops.
	Post func(event func())
	// Admit, if set, is asked before each submission or offer of a transaction that is not saved, and may answer protocol.Postponed.
	// charge is called once: with the outcome; with nil, if this admission does not get the transaction into
	// the log after all; or with an outcome that has no verdict, if the gateway will never know.
	Admit func(client string, tx *evm.Tx, predicted *evm.Result) (charge func(*entry.Outcome), refusal *protocol.Refusal)
	// Extend, if set, follows Admit before an offer. It is asked for what a lane has found the transaction to add beyond the
	// gateway's run, which may be nothing, and holds that until release. spare is how far the lane may go beyond the gateway's run.
	Extend func(client string, tx *evm.Tx, more protocol.Addition) (spare protocol.Addition, release func(), refusal *protocol.Refusal)
	// MayLead, if set, says whether Admit has room to spare for a transaction that is so many nonces ahead of its turn.
	MayLead func(client string, tx *evm.Tx, nonces uint64) bool
	// HasSpareGas, if set, says whether a client that is catching up may ask Admit. It needs Charged.
	HasSpareGas func(client string, tx *evm.Tx) bool
	// IsInquiring, if set, says whether Admit has postponed a transaction only to ask other nodes about it.
	IsInquiring func(client string, tx *evm.Tx) bool
	// Payer, if set, names the stake that a transaction would take. A client has one for each of its sponsors.
	Payer func(client string, tx *evm.Tx) string
	// Charged, if set, follows Admit, and says whom that has charged.
	Charged func(client string, tx *evm.Tx) protocol.Payer
	// RefusedElsewhere, if set, finds out which of some transactions other gateways have lately refused. It is like a method of World.
	RefusedElsewhere func(hashes []common.Hash, done func([]RefusedCopy))
	// FindMissing, if set, asks all gateways about a nonce. It is like a method of World too.
	FindMissing func(gap protocol.Gap, done func(Whereabouts))
	// Checked, if set, is told how long each new transaction has waited for its first core. Clients with slow runs are left out: they wait for their own.
	Checked func(waited time.Duration)
	// Ended, if set, is told of each transaction that this gateway took to its outcome.
	Ended func(common.Hash, *Timeline)
}

// A Pool is the transactions in progress of one gateway, or of one of its Shards. It is not safe for concurrent use.
type Pool struct {
	config   Config
	clock    *step.Clock
	world    World
	cache    *cache.Cache
	view     *cache.View
	log      *predict.Log
	fetcher  *fetch.Fetcher
	finisher *finish.Finisher
	signers  *signers.Checker
	counts   Counts
	shards   Shards // this pool is one of them
	index    int    // among those

	serial   uint64 // numbers jobs
	lastRank time.Duration
	jobs     map[uint64]*job // by tag
	inState  [ended]int
	runnable step.FIFO[jobRef]         // to be looked at in this step
	awaited  step.FIFO[awaitedOutcome] // oldest first; some have come
	tickedAt time.Duration
	fetches  []*fetch.Fetch // spare memory for findings
	memory   recall.Memory[Result]
	catchUps *admission.CatchUps // of all shards

	// resubmittedBytes is the sum over the jobs that are submitted.
	resubmittedBytes int
	// orphans have been listed by the sequencers. See KnownOrphans.
	orphans map[entry.Position]common.Hash

	unchecked interests    // of the jobs that have no sender yet
	interests interests    // of senders and writes
	leaving   [][]handOver // by shard, until the step ends
	deadlines deadlines
	room      room
	cores     cores
	senders   senders
	probes    probes
	writes    writes
	parked    parked
	rollCall  rollCall
	waking    waking
	lags      lags
	permits   steady.Permits
	turns     step.FIFO[heldTurn] // oldest first
	windows   map[windowKey]*gate
	lanes     lanes
	rescues   rescues
	originals originals
	inboxes   inboxes
}

// New returns an empty pool.
func New(config Config, clock *step.Clock, world World) *Pool {
	p := &Pool{config: config, clock: clock, world: world, cache: config.Cache, view: config.Cache.NewView(), jobs: map[uint64]*job{}, windows: map[windowKey]*gate{}}
	p.finisher = finish.New(finish.Config{Name: config.Name, ChainID: config.ChainID, Seed: config.Seed, Codes: config.Cache.Codes}, clock, world)
	p.log, p.permits = p.finisher.Log(), steady.New()
	p.fetcher = fetch.New(clock, p.log, p.cache, world)
	p.signers = signers.New(clock, world, p.log, config.Seed)
	p.fetcher.OnReturn, p.fetcher.WaitsForSlow = p.unpark, true
	p.orphans, p.waking.asking, p.originals.waiting = map[entry.Position]common.Hash{}, map[common.Hash]bool{}, map[common.Hash][]*Request{}
	p.deadlines.due = map[time.Duration]*tick{}
	Join(p)
	p.senders.byTag = map[uint64]*sender{}
	p.inboxes.byTag = map[uint64]*stored{}
	p.writes.byTag = map[uint64]*write{}
	p.lanes.init(config.Seed)
	return p
}

// Flush does all that follows from the step, and returns when the next is due.
func (p *Pool) Flush() time.Duration {
	now := p.clock.Now()
	p.noticePause()
	p.cache.Advance(now, p.log.Usable)
	for _, e := range p.finisher.Events() {
		p.handle(&e)
	}
	if now-p.tickedAt >= tickEvery {
		p.tickedAt = now
		p.expireRequests()
		p.shedExcess()
		p.memory.Results.Expire(now)
		p.retryParked()
		p.watchLags()
		p.expireTurns()
		p.probeWaitingSenders()
		p.watchLanes()
		p.checkOnParticipants()
		p.tellBacklog()
	}
	due := p.releaseParked()
	p.releaseBraked()
	p.emptyInboxes()
	for p.runnable.Len() > 0 {
		if j := p.runnable.Pop().job(); j != nil {
			p.advance(j)
		}
	}
	p.startTasks()
	p.startRescues(now)
	p.flushHandOvers()
	p.askAboutCopies()
	due = min(p.nextRelease(due), p.flushOffers(), p.flushProbes(), p.fetcher.Flush(), p.signers.Flush(), p.finisher.Flush())
	switch {
	case p.runnable.Len() > 0:
		return now
	case len(p.jobs)+len(p.inboxes.clients) > 0 || !p.originals.isIdle():
		return min(due, p.tickedAt+tickEvery)
	}
	return due
}

// IsCongested reports whether the log is so slow to answer this pool that no new transaction gets a core.
func (p *Pool) IsCongested() bool { return p.finisher.IsCongested() }

// Load has the next page of a contract fetched, as far as the client's share allows.
func (p *Pool) Load(client string, address common.Address) { p.fetcher.Load(client, address) }

func (p *Pool) nextSerial() uint64 {
	p.serial++
	return p.serial
}

// Pending returns a transaction that is in progress here, or nil.
func (p *Pool) Pending(hash common.Hash) *evm.Tx {
	if j := p.find(hash); j != nil && j.sender != nil {
		return j.tx
	}
	return nil
}
