package txpool_test

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/feed"
	"weft.dev/weft/internal/sequencer/order"
)

const (
	ms     = time.Millisecond
	groups = 2
	cores  = 4
	// A hop is the grain of the clock, and the time that each message takes.
	hop     = ms / 2
	startMs = 1_800_000_000_000
)

// A network is real pools, lanes and finishers (nodes_test.go) and the real rules of the log, on a clock of its own.
// In place of hosts, one executor runs each entry as it is placed. A test can hold back any question or answer.
//
// Whatever the test, each witness, settlement and receipt is compared with what the log yields, and nothing that was refused may be in the log.
type network struct {
	*testing.T
	now         time.Duration
	messages    []message
	gateways    []*gateway
	shards      txpool.Shards // if the setup says so
	lane        *lane         // on a node of its own, unless the setup has none
	lanes       []*lane       // that, and the gateways' own
	forerunners []*forerunner // if the setup says so
	names       int           // of accounts and addresses so far
	// unrefused counts each transaction's submissions, but for those that were refused.
	unrefused map[common.Hash]int
	// toldRefused are those whose refusal a gateway hears of, if it asks the others.
	toldRefused  []common.Hash
	lastRefusals map[common.Hash]time.Duration
	objects      func(*protocol.Objection) // if nil, an objection fails the test
	story        *story                    // nil unless a transcript is being written

	rules    *order.Machine
	feed     feed.Feed
	log      []logged
	versions map[entry.Key][]entry.Witness
	code     map[common.Hash][]byte
	executor *execute.Executor

	down           [groups]bool // it gives no witnesses; its entries are recomputed
	noPages        bool         // as if contracts were too large for any page to help
	moved          map[common.Address]entry.Group
	noHistory      bool           // a search that finds nothing at the relays fails
	historyHangs   bool           // or is never answered
	droppedHistory bool           // or fails for good
	pruned         entry.Position // nobody has an outcome up to here, and no relay an entry
	relaySeq       uint64         // unless it is 0, relays have the log only this far
	hostsTake      time.Duration  // for an outcome, give or take a half, however many they are asked for
	logTakes       time.Duration
	crowded        bool                  // see protocol.Proposal
	stalled        bool                  // the leader does nothing, so no block begins
	farBy          [groups]time.Duration // how much longer than usual each takes to give a witness
	perGas         time.Duration         // what a run takes
	slowFor        *common.Address       // hosts give no outcome of an entry that claims a key of it

	hostsNeed       time.Duration // for each entry, one after the other. Their witnesses lag accordingly
	hostsFreeAt     time.Duration
	logReachesHosts time.Duration  // this long after it is written, however much of it there is
	hostsJump       entry.Position // unless it is 0, they report their progress in steps of so many entries
	// slowReplicas of each group's three need twice hostsNeed. The first is the one that gateways prefer.
	slowReplicas int
	keepsUp      func(entry.Group) bool // if set, such groups report no lag
	// vouchAhead has hosts that lag give witnesses up to a key's first writer that they have yet to run, as real ones do.
	vouchAhead bool
	// fetchesLeaveLate has a lane's fetches leave only once the runs of their step are over, as real ones do.
	fetchesLeaveLate bool
}

type logged struct {
	*entry.Entry
	seq              uint64
	work             entry.Work
	outcome          *entry.Outcome
	placedAt, doneAt time.Duration
	settlement       *entry.Settlement
}

// A message is delivered once it is due and nothing holds it.
type message struct {
	due     time.Duration
	held    func() bool
	deliver func()
}

type setup struct {
	gateways    int           // 1 unless it says otherwise
	areShards   bool          // the gateways are the shards of one. Their caches give the same tags
	moreLanes   int           // lane nodes, besides the first
	forerunners bool          // without them, no call skips the lane
	noLaneNode  bool          // so the sequencers name a gateway's own lane
	waiting     int           // the room for transactions that wait for long; plenty unless it says otherwise
	logTakes    time.Duration // longer than usual to answer a submission
	contracts   map[common.Address]cluster.Account
	anonymous   *cluster.Quota // as the sequencers know it
}

func start(t *testing.T, s setup) *network {
	t.Parallel()
	return startAlone(t, s)
}

// startAlone is for a test that measures its process.
func startAlone(t *testing.T, s setup) *network {
	file := &cluster.File{ChainID: cluster.DevChainID, Groups: groups, Genesis: s.contracts, Anonymous: s.anonymous}
	n := &network{
		T: t, logTakes: s.logTakes, rules: order.New(file), executor: execute.New(file.ChainID), perGas: 5 * time.Nanosecond,
		versions: map[entry.Key][]entry.Witness{}, code: map[common.Hash][]byte{}, moved: map[common.Address]entry.Group{},
		lastRefusals: map[common.Hash]time.Duration{}, unrefused: map[common.Hash]int{},
	}
	for g := range entry.Group(groups) {
		n.store(file.GenesisOutcome(g))
	}
	if s.forerunners {
		n.startForerunners()
	}
	if !s.noLaneNode {
		n.lane = n.newNode("lane", 0).startLane(true)
	}
	for i := range s.moreLanes {
		n.newNode(fmt.Sprint("lane-", i+1), 100+i).startLane(true)
	}
	for i := range max(s.gateways, 1) {
		number := i + 1
		if s.areShards {
			number = 1
		}
		n.newNode(fmt.Sprint("gateway-", i), number).startGateway(cmp.Or(s.waiting, 100_000))
		if s.areShards {
			n.shards = txpool.Join(append(n.shards, n.gateways[i].Pool)...)
		}
	}
	t.Cleanup(func() {
		n.check()
		for _, e := range n.log {
			if count, wasSent := n.unrefused[e.Hash]; wasSent && count == 0 {
				t.Errorf("position %d has a transaction that was refused", e.Position)
			}
		}
	})
	n.pass(10 * ms)
	return n
}

// check demands that each pool and lane keeps its invariants.
func (n *network) check() {
	for _, g := range n.gateways {
		if err := g.Check(); err != nil {
			n.Errorf("%s: %v", g.name, err)
		}
	}
	for _, l := range n.lanes {
		if err := l.Check(); err != nil {
			n.Errorf("the lane of %s: %v", l.name, err)
		}
	}
}

// send delivers a message after a delay, and once it is not held. held may be nil.
func (n *network) send(delay time.Duration, held func() bool, deliver func()) {
	n.messages = append(n.messages, message{n.now + delay, held, deliver})
}

func (n *network) step() {
	n.now += hop
	if n.now%entry.BlockInterval == 0 && !n.stalled {
		n.apply()
	}
	for _, g := range n.gateways {
		g.advance()
	}
	for _, l := range n.lanes {
		l.advance()
	}
	for _, f := range n.forerunners {
		f.advance()
	}
	messages := n.messages
	n.messages = nil
	messages = slices.DeleteFunc(messages, func(m message) bool {
		if m.due > n.now || m.held != nil && m.held() {
			return false
		}
		m.deliver()
		return true
	})
	n.messages = append(messages, n.messages...)
	for _, f := range n.forerunners {
		f.settle(f.Flush)
	}
	for _, l := range n.lanes {
		l.flush()
	}
	for _, g := range n.gateways {
		g.flush()
	}
}

func (n *network) pass(d time.Duration) {
	for end := n.now + d; n.now < end; {
		n.step()
	}
}

func (n *network) until(what string, within time.Duration, holds func() bool) {
	n.Helper()
	for end := n.now + within; !holds(); n.step() {
		if n.now >= end {
			for _, g := range n.gateways {
				n.Logf("%s: %+v %+v", g.name, g.Status(), g.Counts())
			}
			if n.lane != nil {
				n.Logf("lane: %+v %+v", n.lane.Status(), n.lane.Counts)
			}
			n.Fatalf("waited %v in vain until %s", within, what)
		}
	}
}

// apply has the sequencer take requests, and executes what it places.
func (n *network) apply(requests ...*protocol.SubmitRequest) []*protocol.SubmitReply {
	proposal := &protocol.Proposal{Rules: compat.Rules.Newest, WallMs: startMs + n.now.Milliseconds(), Crowded: n.crowded, Requests: requests}
	batch, replies := n.rules.Apply(proposal)
	packed := batch.Pack()
	n.feed.Add(proposal.Requests, packed)
	for _, f := range n.forerunners {
		f.read(packed)
	}
	for _, e := range batch.Entries {
		work := entry.Work{Entry: e, Doomed: e.Previous != 0 && n.log[e.Previous-1].outcome.Verdict == entry.Void}
		for _, c := range e.Claims {
			if c.AsOf != entry.Forever && c.Value != n.valueAt(c.Key, c.AsOf) {
				n.Fatalf("position %d has a false witness: %+v", e.Position, c)
			}
			if c.Writer != 0 {
				c.Value = n.valueAt(c.Key, e.Position)
			}
			work.Inputs = append(work.Inputs, c.Value)
		}
		outcome := n.execute(work)
		n.hostsFreeAt = max(n.hostsFreeAt, n.now+n.logReachesHosts) + n.hostsNeed
		n.log = append(n.log, logged{e, batch.Seq, work, outcome, n.now, n.hostsFreeAt, nil})
		n.store(outcome)
	}
	for _, s := range batch.Settled {
		n.log[s.Position-1].settlement = &s
		want := n.log[s.Position-1].outcome.Settlement(s.Sender, s.Nonce)
		if s.Verdict != want.Verdict || s.Outputs != nil && !bytes.Equal(s.Outputs, want.Outputs) {
			n.Errorf("position %d is settled as %+v, but the log yields %+v", s.Position, s, want)
		}
	}
	return replies
}

func (n *network) execute(work entry.Work) *entry.Outcome {
	tx, _ := evm.Decode(work.Entry.Raw, work.Entry.Sender)
	outcome := n.executor.Run(&work, &tx.Message, func(hash common.Hash) ([]byte, bool) { return n.code[hash], true })
	if n.executor.Crash != nil { // the hosts get no further
		n.hostsFreeAt, outcome = n.now+time.Hour, &entry.Outcome{Position: work.Entry.Position}
	}
	return outcome
}

func (n *network) store(o *entry.Outcome) {
	for _, c := range o.Changes {
		n.versions[c.Key] = append(n.versions[c.Key], entry.Witness{Value: c.After, AsOf: o.Position})
	}
	for _, code := range o.Code {
		n.code[crypto.Keccak256Hash(code)] = code
	}
}

func (n *network) valueAt(k entry.Key, p entry.Position) common.Hash {
	for _, w := range slices.Backward(n.versions[k]) {
		if w.AsOf <= p {
			return w.Value
		}
	}
	return common.Hash{}
}

// attempts returns a transaction's, among the batches up to seq.
func (n *network) attempts(hash common.Hash, seq uint64) (found []logged) {
	for _, e := range n.log {
		if e.Hash == hash && e.seq <= seq {
			found = append(found, e)
		}
	}
	return found
}

// watermark returns the position up to which the hosts have run every entry.
func (n *network) watermark() entry.Position {
	done, _ := slices.BinarySearchFunc(n.log, n.now+1, func(e logged, at time.Duration) int { return cmp.Compare(e.doneAt, at) })
	return entry.Position(done)
}

// slowWatermark is watermark for slowReplicas.
func (n *network) slowWatermark() entry.Position {
	var freeAt time.Duration
	for i, e := range n.log {
		if freeAt = max(freeAt, e.placedAt) + 2*n.hostsNeed; freeAt > n.now {
			return entry.Position(i)
		}
	}
	return entry.Position(len(n.log))
}

// witnessedAt returns the position as of which the hosts would give a key's witness.
func (n *network) witnessedAt(k entry.Key) entry.Position {
	ran, at := n.watermark(), entry.Position(len(n.log))
	if !n.vouchAhead {
		return ran
	}
	for _, w := range slices.Backward(n.versions[k]) {
		if w.AsOf <= ran {
			break
		}
		at = w.AsOf - 1
	}
	return at
}

// heat makes a key hot for its writers, and for its readers until a second after its last write. It waits until the gateways have heard that.
func (n *network) heat(k entry.Key) {
	n.apply(&protocol.SubmitRequest{Gateway: n.gateways[0].name, Misleading: []entry.Key{k}})
	n.pass(4 * hop)
}
