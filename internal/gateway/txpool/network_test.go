package txpool_test

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/feed"
	"weft.dev/weft/internal/sequencer/order"
)

const (
	ms     = time.Millisecond
	groups = 2
	cores  = 4
	// Each message takes a step of the clock, each way.
	step    = ms / 2
	startMs = 1_800_000_000_000
)

// A network is real pools and the real rules of the log, on a clock of its own. In place of hosts,
// one executor runs each entry as it is placed. A test can hold back any question or answer.
type network struct {
	*testing.T
	now      time.Duration
	messages []message
	gateways []*gateway
	names    int // of accounts and addresses so far

	rules    *order.Machine
	feed     feed.Feed
	log      []logged
	versions map[entry.Key][]entry.Witness
	code     map[common.Hash][]byte
	executor *execute.Executor

	down      [groups]bool // it gives no witnesses; its entries are recomputed
	noPages   bool         // as if contracts were too large for any page to help
	moved     map[common.Address]entry.Group
	relaySeq  uint64          // unless it is 0, relays have the log only this far
	hostsTake time.Duration   // for an outcome, give or take a half, however many they are asked for
	perGas    time.Duration   // what a run takes
	slowFor   *common.Address // hosts give no outcome of an entry that claims a key of it

	hostsNeed   time.Duration // for each entry, one after the other
	hostsFreeAt time.Duration
}

type logged struct {
	*entry.Entry
	seq     uint64
	work    entry.Work
	outcome *entry.Outcome
	doneAt  time.Duration
}

// A message is delivered once it is due and nothing holds it.
type message struct {
	due     time.Duration
	held    func() bool
	deliver func()
}

// A topic is a kind of call.
type topic int

const (
	submissions topic = iota
	nonces
	forwards
	outcomes
	updates
	others
	topics
)

type gateway struct {
	*txpool.Pool
	n      *network
	name   string
	codes  txpool.Codes
	worker *txpool.Worker
	busy   int // cores
	dead   bool

	holdQuestions, holdAnswers [topics]bool
	// repeats makes each submission ambiguous, as if a copy had gone unanswered.
	repeats bool
	quota   *protocol.Refusal
}

type setup struct {
	gateways  int // 1 unless it says otherwise
	waiting   int // the room for transactions that wait for long; plenty unless it says otherwise
	contracts map[common.Address]cluster.Account
}

func start(t *testing.T, s setup) *network {
	t.Parallel()
	return startAlone(t, s)
}

// startAlone is for a test that measures its process.
func startAlone(t *testing.T, s setup) *network {
	file := &cluster.File{ChainID: cluster.DevChainID, Groups: groups, Genesis: s.contracts}
	n := &network{
		T: t, rules: order.New(file), executor: execute.New(file.ChainID), perGas: 5 * time.Nanosecond,
		versions: map[entry.Key][]entry.Witness{}, code: map[common.Hash][]byte{}, moved: map[common.Address]entry.Group{},
	}
	for g := range entry.Group(groups) {
		n.store(file.GenesisOutcome(g))
	}
	for i := range max(s.gateways, 1) {
		g := &gateway{n: n, name: fmt.Sprint("gateway-", i), worker: txpool.NewWorker(file.ChainID), codes: lru.NewSizeConstrainedCache[common.Hash, []byte](1 << 30)}
		g.Pool = txpool.New(txpool.Config{
			Name: g.name, ChainID: file.ChainID, Seed: uint64(i+1) << 40, Cores: cores, Waiting: cmp.Or(s.waiting, 100_000), Codes: g.codes,
			Admit: func(string, *evm.Tx, *evm.Result) (func(*entry.Outcome), *protocol.Refusal) { return nil, g.quota },
		}, g)
		n.gateways = append(n.gateways, g)
		g.follow(&protocol.UpdatesRequest{Gateway: g.name, Seed: uint64(i+1) << 40})
	}
	t.Cleanup(func() {
		for _, g := range n.gateways {
			if err := g.Check(); err != nil {
				t.Errorf("%s: %v", g.name, err)
			}
		}
	})
	n.pass(10 * ms)
	return n
}

func (n *network) send(delay time.Duration, held func() bool, deliver func()) {
	n.messages = append(n.messages, message{n.now + delay, held, deliver})
}

func (n *network) step() {
	if n.now += step; n.now%entry.BlockInterval == 0 {
		n.apply()
	}
	messages := n.messages
	n.messages = nil
	messages = slices.DeleteFunc(messages, func(m message) bool {
		if m.due > n.now || m.held() {
			return false
		}
		m.deliver()
		return true
	})
	n.messages = append(messages, n.messages...)
	for _, g := range n.gateways {
		if !g.dead {
			g.Step(n.now, nil)
			g.work()
			g.Flush()
		}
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
				n.Logf("%s: %+v %+v", g.name, g.Status(), g.Counts)
			}
			n.Fatalf("waited %v in vain until %s", within, what)
		}
	}
}

// apply has the sequencer take requests, and executes what it places.
func (n *network) apply(requests ...*protocol.SubmitRequest) []*protocol.SubmitReply {
	proposal := &protocol.Proposal{WallMs: startMs + n.now.Milliseconds(), Requests: requests}
	batch, replies := n.rules.Apply(proposal)
	n.feed.Add(proposal, batch, replies, n.rules.Moved())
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
		n.hostsFreeAt = max(n.hostsFreeAt, n.now) + n.hostsNeed
		n.log = append(n.log, logged{e, batch.Seq, work, outcome, n.hostsFreeAt})
		n.store(outcome)
	}
	return replies
}

func (n *network) execute(work entry.Work) *entry.Outcome {
	tx, _ := evm.Decode(work.Entry.Raw, work.Entry.Sender)
	return n.executor.Run(&work, &tx.Message, func(hash common.Hash) ([]byte, bool) { return n.code[hash], true })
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

// work gives tasks to the free cores.
func (g *gateway) work() {
	for g.busy < cores {
		task := g.Work()
		if task == nil {
			return
		}
		g.busy++
		g.run(task)
	}
}

// run does a task, and those that follow it on its core.
func (g *gateway) run(task *txpool.Task) {
	g.worker.Run(task)
	gas, _ := task.Gas()
	took := time.Duration(gas) * g.n.perGas
	finish := func() {
		next := task.Next()
		if g.Step(g.n.now, func() { g.Done(task, took) }); next == nil {
			g.busy--
		} else {
			g.run(next)
		}
	}
	if took < step/2 {
		finish()
	} else {
		g.n.send(took, func() bool { return g.dead }, finish)
	}
}

// ask carries a question to where it is served, once nothing is in its way, and the answer back.
func (g *gateway) ask(about topic, blocked func() bool, serve func() (answer func())) {
	g.n.send(step, func() bool { return g.holdQuestions[about] || blocked != nil && blocked() }, func() { g.answer(about, serve()) })
}

func (g *gateway) answer(about topic, event func()) {
	g.n.send(step, func() bool { return g.dead || g.holdAnswers[about] }, func() { g.Step(g.n.now, event) })
}

func (g *gateway) follow(request *protocol.UpdatesRequest) {
	g.ask(updates, nil, func() func() {
		page := g.n.feed.Read(request)
		return func() {
			if heard := g.Sift(page); heard != nil {
				g.Hear(heard)
			}
			request.After = page.Next
			g.follow(request)
		}
	})
}

func (g *gateway) GroupOf(address common.Address) entry.Group {
	if to, moved := g.n.moved[address]; moved {
		return to
	}
	return placement.ByHash(address, groups)
}

func (g *gateway) Submit(request *protocol.SubmitRequest, done func(*protocol.SubmitReply, bool, error)) {
	encoded, _ := request.MarshalMsg(nil) // the sequencer stamps its own copy
	g.ask(submissions, nil, func() func() {
		request := new(protocol.SubmitRequest)
		if _, err := request.UnmarshalMsg(encoded); err != nil {
			g.n.Fatal(err)
		}
		reply := g.n.apply(request)[0]
		return func() { done(reply, g.repeats, nil) }
	})
}

func (g *gateway) SendCode(missing []txpool.Code, done func([][]byte)) {
	var rest [][]byte
	for _, code := range missing {
		rest = append(rest, g.n.code[code.Hash])
	}
	g.answer(others, func() { done(rest) })
}

func (g *gateway) Nonces(senders []common.Address, _ bool, done func(*protocol.NoncesReply, error)) {
	g.ask(nonces, nil, func() func() {
		reply := g.n.rules.Nonces(&protocol.NoncesRequest{Senders: senders})
		return func() { done(reply, nil) }
	})
}

func (g *gateway) Find(hash common.Hash, seq uint64, done func(*entry.Place, error)) {
	reach := func() uint64 { return cmp.Or(g.n.relaySeq, g.n.rules.Head().Seq) }
	g.ask(others, func() bool { return reach() < seq }, func() func() {
		var place *entry.Place
		for _, e := range g.n.attempts(hash, reach()) {
			place = &e.Place
		}
		return func() { done(place, nil) }
	})
}

func (g *gateway) Witness(group entry.Group, wants []protocol.Want, done func(*protocol.WitnessReply, error)) {
	g.ask(others, func() bool { return g.n.down[group] }, func() func() {
		reply := &protocol.WitnessReply{Watermark: g.n.rules.Head().Position}
		for _, want := range wants {
			if g.GroupOf(want.Key.Address) != group {
				return func() { done(nil, errors.New("the key has moved")) }
			}
			reply.Witnesses = append(reply.Witnesses, entry.Witness{Value: g.n.valueAt(want.Key, reply.Watermark), AsOf: reply.Watermark})
		}
		return func() { done(reply, nil) }
	})
}

func (g *gateway) Code(code txpool.Code, done func(error)) {
	g.ask(others, nil, func() func() {
		return func() {
			g.codes.Add(code.Hash, g.n.code[code.Hash])
			done(nil)
		}
	})
}

func (g *gateway) Slots(group entry.Group, request *protocol.SlotsRequest, done func(*protocol.SlotsReply, error)) {
	g.ask(others, func() bool { return g.n.down[group] || g.n.noPages }, func() func() {
		reply := &protocol.SlotsReply{CodeHash: g.n.valueAt(entry.Key{Address: request.Address, Kind: entry.Code}, entry.Forever)}
		for k := range g.n.versions {
			if k.Address == request.Address && k.Kind == entry.Storage && k.Slot.Cmp(request.Start) >= 0 {
				reply.Slots = append(reply.Slots, protocol.Slot{Key: k.Slot, Value: g.n.valueAt(k, entry.Forever)})
			}
		}
		slices.SortFunc(reply.Slots, func(a, b protocol.Slot) int { return a.Key.Cmp(b.Key) })
		if len(reply.Slots) > request.Limit {
			reply.Slots, reply.Next = reply.Slots[:request.Limit], reply.Slots[request.Limit].Key
		}
		return func() { done(reply, nil) }
	})
}

func (g *gateway) Balance(address common.Address, done func(common.Hash, error)) {
	g.ask(others, func() bool { return g.n.down[g.GroupOf(address)] }, func() func() {
		balance := g.n.valueAt(entry.Key{Address: address, Kind: entry.Balance}, entry.Forever)
		return func() { done(balance, nil) }
	})
}

func (g *gateway) Outcome(place *entry.Place, assumed entry.Assumptions, done func(*entry.Outcome, error)) {
	e := g.n.log[place.Position-1]
	due := max(e.doneAt, g.n.now+g.n.hostsTake*time.Duration(50+place.Position*37%100)/100)
	slow := g.n.slowFor != nil && slices.ContainsFunc(e.Claims, func(c entry.Claim) bool { return c.Address == *g.n.slowFor })
	g.ask(outcomes, func() bool { return g.n.now < due || slow && g.n.slowFor != nil }, func() func() {
		if assumed.Any() {
			e.work.Inputs = slices.Clone(e.work.Inputs)
			for i, value := range entry.Unpack(assumed.Inputs, len(e.Claims)) {
				e.work.Inputs[i] = value
			}
			if assumed.Previous != 0 {
				e.work.Doomed = assumed.Previous == entry.Void
			}
			e.outcome = g.n.execute(e.work)
		}
		return func() { done(e.outcome, nil) }
	})
}

func (g *gateway) Forward(name string, request *protocol.ForwardRequest, done func(*protocol.ForwardReply, error)) {
	to := g.n.gateways[slices.IndexFunc(g.n.gateways, func(g *gateway) bool { return g.name == name })]
	tx, _ := evm.Decode(request.Raw, request.Sender)
	tx.Hash = request.Hash
	g.n.send(step, func() bool { return to.dead || g.holdQuestions[forwards] }, func() {
		r := &txpool.Request{Tx: tx, Checked: true, Client: request.Client, Forward: request, Done: func(result txpool.Result, err error) {
			g.answer(forwards, func() { done(txpool.ForwardReply(result, err), nil) })
		}}
		to.Prepare(r)
		to.Step(g.n.now, func() { to.Receive(r) })
	})
}
