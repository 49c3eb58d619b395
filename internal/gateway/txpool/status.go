package txpool

import (
	"reflect"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/finish"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/protocol"
)

// Counts are totals since the pool began.
type Counts struct {
	Committed, Reverted, Refused, Unknown uint64

	Runs        uint64 // predictions
	RoundTrips  uint64 // waits for the network, one after another, summed over transactions
	Voids       uint64 // of its own attempts
	Late        uint64 // predictions that missed their block
	Offers      uint64
	Stayed      uint64 // those of them that were for the gateway's own lane, as links of a sender's chain
	Skipped     uint64 // attempts on hot keys that it submitted itself, since their calls were steady
	SteadyVoids uint64 // steady calls' attempts that were void
	Ahead       uint64 // and those that it submitted before their nonces were known to be next
	TooSoon     uint64 // those of them that were turned down for that
	Returned    uint64 // by the lane
	TimeOuts    uint64 // waits for an update that were given up
	Reoffered   uint64 // for want of a report
	Adopted     uint64
	Joined      uint64 // resends that got their results from other gateways
	Brakes      uint64 // times that a transaction was held back because a group lagged
	Pages       uint64 // of a contract's state, fetched in bulk
	Finisher    finish.Counts
}

// Add adds another shard's totals.
func (c *Counts) Add(other Counts) { addFields(reflect.ValueOf(c).Elem(), reflect.ValueOf(other)) }

func addFields(sum, more reflect.Value) {
	if sum.Kind() != reflect.Struct {
		sum.SetUint(sum.Uint() + more.Uint())
		return
	}
	for i := range sum.NumField() {
		addFields(sum.Field(i), more.Field(i))
	}
}

// Counts returns the totals so far.
func (p *Pool) Counts() Counts {
	counts := p.counts
	counts.Pages, counts.Finisher = p.fetcher.Pages, p.finisher.Counts
	return counts
}

// A Status says what the pool holds now.
type Status struct {
	InState   map[string]int // transactions, by what they wait for
	Waiting   []protocol.GroupCount
	Jobs      int
	Backlog   int           // of those, how many have waited for over a second, or are in an inbox
	HeldByLog int           // of those that wait for a core, how many get none because the log is congested
	Bytes     int           // of the transactions, without their runs and offers
	Lane      protocol.Lane // as the sequencers name it
}

// Add adds what another shard holds.
func (s *Status) Add(other Status) {
	s.Jobs, s.Backlog, s.Bytes, s.Lane = s.Jobs+other.Jobs, s.Backlog+other.Backlog, s.Bytes+other.Bytes, other.Lane
	if s.HeldByLog += other.HeldByLog; s.InState == nil {
		s.InState = map[string]int{}
	}
	for state, n := range other.InState {
		s.InState[state] += n
	}
	for _, more := range other.Waiting {
		if i := slices.IndexFunc(s.Waiting, func(w protocol.GroupCount) bool { return w.Group == more.Group }); i >= 0 {
			s.Waiting[i].Count += more.Count
		} else {
			s.Waiting = append(s.Waiting, more)
		}
	}
}

// HeldUp counts the transactions that have had no outcome for over protocol.HeldUpAfter through no fault of their senders,
// by what they wait for. It looks at all, since a few must not go unseen among many that wait for a nonce.
func (p *Pool) HeldUp() map[string]int {
	held, limit := map[string]int{}, p.clock.Now()-protocol.HeldUpAfter
	for _, j := range p.jobs {
		if max(j.timeline.Arrived, j.freedAt) < limit && !j.waitsForSender() {
			held[stateNames[j.state]]++
		}
	}
	return held
}

// Status describes the pool.
func (p *Pool) Status() Status {
	stored := len(p.inboxes.byTag)
	s := Status{InState: map[string]int{stateNames[queued]: stored}, Jobs: len(p.jobs) + stored, Backlog: p.room.backlog + stored, Bytes: p.room.Used().All + p.room.Used().Stored, Lane: p.log.Lane}
	for state, n := range p.inState {
		s.InState[stateNames[state]] += n
	}
	if p.finisher.IsCongested() {
		s.HeldByLog = stored + p.inState[queued]
	}
	for _, g := range p.parked.groups {
		if g.queue.Len() > 0 {
			s.Waiting = append(s.Waiting, protocol.GroupCount{Group: g.id, Count: g.queue.Len()})
		}
	}
	return s
}

// WaitOf says what a transaction waits for, or returns nil if it is not here.
func (p *Pool) WaitOf(hash common.Hash) *protocol.Wait {
	j := p.find(hash)
	if j == nil {
		if w := p.waitersOf(hash); w != nil {
			return &protocol.Wait{For: "gateway", Reason: "its client has more transactions here than the cores can take", Deadline: w.runBy, AgeMicros: (p.clock.Now() - w.wish.checkedAt).Microseconds()}
		}
		return nil
	}
	w := &protocol.Wait{IsSaved: j.exposure == saved, Deadline: j.runBy, AgeMicros: p.age(j).Microseconds()}
	words := waitWords[j.state]
	switch isBeingPrepared := j.state >= queued && j.state <= fetching; {
	case j.state == awaitingGroup, isBeingPrepared && j.hasWaitedForGroup() && p.fetcher.IsSuspected(j.nature.group): // it is tried again now and then
		words, w.Group = waitWords[awaitingGroup], new(j.nature.group)
	case j.state == awaitingHosts:
		w.Group = new(j.nature.lagging)
	case j.state == awaitingNonce && j.sender.known:
		w.Nonce = new(j.sender.next)
	case j.state == resting:
		words = restWords[j.nature.restsFor]
	case j.state == queued && p.finisher.IsCongested():
		words = waitWords[submitted]
	}
	w.For, w.Reason = words.what, words.why
	return w
}

// words are the For and the Reason of a protocol.Wait.
type words struct{ what, why string }

var waitWords = [ended]words{
	awaitingNonce:  {"nonce", "an earlier nonce of its sender has not come, or is held up"},
	awaitingGroup:  {"group", "a group that it needs is not answering in time"},
	awaitingHosts:  {"group", "a group that it needs is overloaded"},
	awaitingCredit: {"lane", "a contract that it uses is busy, and it waits its turn"},
	queued:         {"gateway", "it waits for a core"},
	running:        {"gateway", "it is being checked and predicted"},
	fetching:       {"group", "the values that it reads are being fetched"},
	awaitingWrite:  {"outcome", "an earlier transaction is writing a key that it uses"},
	awaitingBlock:  {"log", "it reads its block's number or time, and waits for that block"},
	checking:       {"log", "the log is being asked about its nonce"},
	atLane:         {"lane", "a lane has it, since it uses a hot key or closely follows its sender's earlier nonce"},
	submitted:      {"log", "the sequencers have yet to answer"},
	ordered:        {"outcome", "it has a position, and waits for its inputs or for two runs that agree"},
}

var restWords = map[cause]words{
	forStake:     {"quota", "its payer's quota has no room for it yet"},
	forOwners:    {"quota", "whose state it clears has yet to be found out"},
	forSender:    {"nonce", "its sender's earlier transactions have yet to end"},
	forRival:     {"nonce", "another transaction or copy with its sender and nonce goes first"},
	forAuthority: {"nonce", "an unfinished transaction may use a nonce that it needs"},
	forLaneGroup: {"group", "a group that it needs is not answering the lane in time"},
	forBusyLane:  {"lane", "the lane could not take it"},
	forLine:      {"log", "the line to the sequencers is full"},
	forBlock:     {"log", "the open block has no room for it"},
	forDryRun:    {"gateway", "what it would do has yet to be found out"},
	forCopies:    {"gateway", "this gateway has just been paused, and is asking the others about copies"},
}

// An Unfinished is a transaction that a pool holds.
type Unfinished struct {
	*evm.Tx
	IsEarly bool // it waits for an earlier nonce
}

// AppendUnfinished appends a client's transactions whose signatures have been checked, in no order. It looks at every job.
func (p *Pool) AppendUnfinished(list []Unfinished, client string) []Unfinished {
	for _, j := range p.jobs {
		if j.sender != nil && j.client.name == client {
			list = append(list, Unfinished{j.tx, j.state == awaitingNonce})
		}
	}
	return list
}
