package finish_test

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/attempt/agreement"
	"weft.dev/weft/internal/attempt/finish"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/step"
	"weft.dev/weft/internal/sequencer/feed"
	"weft.dev/weft/internal/sequencer/order"
	"weft.dev/weft/internal/sequencer/order/logtest"
)

// The one contract counts its calls, and logs the count. With calldata, it then reads a slot that no attempt claims if the count is even.
var (
	counter = common.Address{0xc0}
	count   = entry.Key{Address: counter}
	code    = func() []byte {
		p := program.New().Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.DUP1, vm.PUSH0, vm.SSTORE, vm.DUP1, vm.PUSH0, vm.MSTORE).Push(32).Op(vm.PUSH0, vm.LOG0)
		return p.Push(1).Op(vm.AND, vm.ISZERO, vm.CALLDATASIZE, vm.MUL, vm.SLOAD).Bytes()
	}()
)

func word(n int) common.Hash { return common.BigToHash(big.NewInt(int64(n))) }

// A network is finishers and the real rules of the log. In place of hosts, it runs each entry as that is placed.
// Each answer takes a random time, and every outcome that a finisher calls final is compared with the hosts'.
type network struct {
	*testing.T
	random   *rand.Rand
	clock    step.Clock
	rules    *order.Machine
	feed     feed.Feed
	executor *execute.Executor
	nodes    []*node
	senders  int

	outcomes      []*entry.Outcome // by position, from 1
	counts        []common.Hash    // after each position, from 0
	entries       []*entry.Entry   // likewise, from 1
	notes         map[entry.Position]*entry.Settlement
	relaysErr     error
	relaysTake    time.Duration
	hostsErr      error
	hostsTake     time.Duration
	runTakes      time.Duration
	onDisk        entry.Position // up to here, hosts have no outputs
	prunedThrough entry.Position // by relays
	crowded       bool

	listed      []cluster.Node
	others      map[string]*other // the nodes that only make second runs
	objections  []protocol.Objection
	works       []*entry.Work // by position, from 1
	forerunners []*forerunner
}

// A node is a finisher and its finish.World.
type node struct {
	*finish.Finisher
	*network
	codes     *lru.SizeConstrainedCache[common.Hash, []byte]
	name      string
	roster    *agreement.Roster
	own       *execute.Executor
	paused    bool
	ended     map[*finish.Attempt]finish.Event
	blamed    []entry.Key
	open      map[entry.Position]bool // placed, and not ended
	questions int                     // about outputs
	pages     int                     // of entries
	workers   int                     // that it has started
}

func start(t *testing.T, seed uint64, nodes int) *network {
	file := &cluster.File{ChainID: cluster.DevChainID, Groups: 1}
	n := &network{T: t, random: rand.New(rand.NewPCG(seed, 0)), rules: order.New(file), executor: execute.New(file.ChainID), counts: []common.Hash{{}}}
	n.addOthers()
	n.notes = map[entry.Position]*entry.Settlement{}
	n.apply(&protocol.SubmitRequest{Gateway: "node-0", Code: [][]byte{code}})
	for range nodes {
		n.addNode().codes.Add(crypto.Keccak256Hash(code), code)
	}
	n.pass(10 * time.Millisecond)
	return n
}

// addNode starts a finisher that has no code yet.
func (n *network) addNode() *node {
	i := len(n.nodes)
	d := &node{network: n, ended: map[*finish.Attempt]finish.Event{}, open: map[entry.Position]bool{}, codes: lru.NewSizeConstrainedCache[common.Hash, []byte](1 << 20)}
	d.name, d.own = fmt.Sprint("node-", i), execute.New(cluster.DevChainID)
	d.Finisher = finish.New(finish.Config{Name: d.name, ChainID: cluster.DevChainID, Seed: uint64(i+1) << 40, Codes: d.codes}, &n.clock, d)
	n.nodes = append(n.nodes, d)
	return d
}

func (n *network) apply(request *protocol.SubmitRequest) *protocol.SubmitReply {
	proposal := &protocol.Proposal{WallMs: 1_800_000_000_000 + n.clock.Now().Milliseconds(), Crowded: n.crowded, Requests: []*protocol.SubmitRequest{request}}
	batch, replies := n.rules.Apply(proposal)
	n.feed.Add(proposal.Requests, batch.Pack())
	n.entries = append(n.entries, batch.Entries...)
	for _, note := range batch.Settled {
		n.notes[note.Position] = &note
	}
	for _, e := range batch.Entries {
		work := &entry.Work{Entry: e, Doomed: e.Previous != 0 && n.outcomes[e.Previous-1].Verdict == entry.Void}
		value := n.counts[e.Position-1]
		for _, c := range e.Claims {
			if c.Key == count {
				c.Value = value
			}
			work.Inputs = append(work.Inputs, c.Value)
		}
		tx, _ := evm.Decode(e.Raw, e.Sender)
		outcome := n.executor.Run(work, &tx.Message, func(common.Hash) ([]byte, bool) { return code, true })
		if outcome.Verdict == entry.Committed {
			value = common.BytesToHash(outcome.Logs[0].Data)
		}
		n.works = append(n.works, work)
		n.outcomes, n.counts = append(n.outcomes, outcome), append(n.counts, value)
	}
	return replies[0]
}

func (n *network) pass(d time.Duration) {
	for end := n.clock.Now() + d; n.clock.Now() < end; {
		n.clock.Advance(n.clock.Now() + 100*time.Microsecond)
		for _, node := range n.nodes {
			if !node.paused {
				node.Flush()
				node.takeEvents()
			}
		}
	}
}

func describe(o *entry.Outcome) string {
	text := fmt.Sprint("verdict ", o.Verdict, ", gas ", o.GasUsed, ", outputs ", o.Outputs)
	for _, log := range o.Logs {
		text += fmt.Sprint(", log ", log.Data)
	}
	return text
}

func (d *node) takeEvents() {
	for _, e := range d.Events() {
		if e.Kind == finish.Placed {
			d.open[e.Admission.Place.Position] = true
		}
		if e.Kind != finish.Ended {
			continue
		}
		if _, again := d.ended[e.Attempt]; again {
			d.Errorf("position %d has ended twice", e.Place.Position)
		}
		d.ended[e.Attempt] = e
		delete(d.open, e.Place.Position)
		for _, c := range e.Attempt.Claims {
			if d.open[c.Writer] {
				d.Errorf("position %d has ended before its writer", e.Place.Position)
			}
		}
		want := new(*d.outcomes[e.Place.Position-1])
		if e.Err == nil && e.Place.Position <= d.onDisk && e.Outcome.Outputs == nil {
			want.Outputs = nil
		}
		if e.Err == nil && describe(e.Outcome) != describe(want) {
			d.Errorf("position %d ends with %s, but its hosts have %s", e.Place.Position, describe(e.Outcome), describe(want))
		}
	}
}

func (d *node) later(event func()) {
	d.clock.After(time.Duration(d.random.Int64N(int64(2*time.Millisecond))), event)
}

func (d *node) Submit(request *protocol.SubmitRequest, done func(*protocol.SubmitReply, bool, error)) {
	for i := range request.Submissions { // the sequencer stamps its own copy
		attempt := &request.Submissions[i].Attempt
		attempt.Claims = slices.Clone(attempt.Claims)
	}
	for _, note := range request.Settled {
		if !d.outcomes[note.Position-1].Checksums().Match(&note) {
			d.Errorf("%s settles position %d wrongly", d.name, note.Position)
		}
	}
	d.blamed = append(d.blamed, request.Misleading...)
	reply := d.apply(request)
	d.feed.TellInputs(request, reply)
	d.later(func() { done(reply, false, nil) })
}

func (d *node) Outputs(request *protocol.OutputsRequest, done func(*protocol.OutputsReply, error)) {
	reply := d.feed.Outputs(request)
	d.questions++
	d.later(func() { done(reply, nil) })
}

func (d *node) Entries(request *protocol.EntriesRequest, done func(*protocol.EntriesReply, error)) {
	reply := logtest.WithSources(request.Positions, 512, func(p entry.Position) (*entry.Entry, *entry.Settlement) { return d.entries[p-1], d.notes[p] })
	d.pages++
	d.clock.After(d.relaysTake, func() {
		d.later(func() {
			if slices.Min(request.Positions) <= d.prunedThrough {
				done(nil, errPruned)
			} else {
				done(reply, d.relaysErr)
			}
		})
	})
}

func (d *node) Code(ref protocol.CodeRef, done func(error)) {
	d.later(func() {
		d.codes.Add(ref.Hash, code)
		done(nil)
	})
}

func (d *node) Outcome(place *entry.Place, done func(*entry.Outcome, error)) {
	o := *d.outcomes[place.Position-1]
	if o.Answerer = entry.NodeIDOf("host"); d.others["host"].x.Miscompute != nil {
		o.GasUsed, o.Digest, o.Outputs = o.GasUsed+1, o.Digest+1, entry.AppendValue(nil, 1, new(word(1000)))
	}
	if place.Position <= d.onDisk {
		o.Inputs, o.Outputs = nil, nil
	}
	answer := func() { d.later(func() { done(&o, d.hostsErr) }) }
	if d.hostsTake > 0 {
		d.clock.After(d.hostsTake, answer)
	} else {
		answer()
	}
}

// Execute lets steps of the loop and of other workers fall before, within and between a worker's runs.
func (d *node) Execute(w *finish.Worker) {
	soon := func(event func()) {
		if d.random.IntN(32) == 0 {
			d.clock.After(100*time.Microsecond, event)
		} else {
			event()
		}
	}
	var next func()
	next = func() {
		if w.Next(func() {}) {
			soon(func() {
				if gas := w.Run(d.own); gas > 0 && d.runTakes > 0 {
					w.Charge(d.runTakes)
					d.clock.After(d.runTakes, next)
				} else {
					soon(next)
				}
			})
		}
	}
	d.workers++
	d.later(next)
}

func (n *network) newSender() common.Address {
	n.senders++
	return common.BytesToAddress(word(1000 + n.senders).Bytes())
}

// attempt returns a call that was predicted on a count, with a true witness from the start of the log.
func attempt(sender common.Address, nonce uint64, predicted int, data []byte) *finish.Attempt {
	raw, _ := types.NewTx(&types.LegacyTx{Nonce: nonce, To: &counter, Gas: 1_000_000, Data: data}).MarshalBinary()
	tx, _ := evm.Decode(raw, sender)
	tx.Hash = crypto.Keccak256Hash(raw, sender[:])
	hash, forever := crypto.Keccak256Hash(code), entry.Witness{AsOf: entry.Forever}
	a := &finish.Attempt{Tx: tx, LogClaim: 1, Inputs: []common.Hash{hash, word(predicted)}, Claims: entry.Claims{
		{Key: entry.Key{Address: counter, Kind: entry.Code}, Witness: entry.Witness{Value: hash, AsOf: entry.Forever}},
		{Key: count, Write: true},
	}}
	if nonce == 0 {
		a.Claims, a.Inputs = append(a.Claims, entry.Claim{Key: entry.Key{Address: sender, Kind: entry.Nonce}, Write: true, Witness: forever}), append(a.Inputs, common.Hash{})
	}
	return a
}

// call submits a new sender's attempt.
func (d *node) call(predicted int, data []byte) *finish.Attempt {
	a := attempt(d.newSender(), 0, predicted, data)
	d.Finisher.Submit(a)
	return a
}

// logs demands that an attempt has been committed with a count.
func (d *node) logs(a *finish.Attempt, want int) {
	d.Helper()
	if o := d.ended[a].Outcome; o == nil || o.Verdict != entry.Committed || common.BytesToHash(o.Logs[0].Data) != word(want) {
		d.Errorf("the outcome is %+v, and should have logged %d", o, want)
	}
}

const roundTrips = 12 * time.Millisecond

func TestAChainThatWasPredictedRightIsRunOnceAndNeedsNobody(t *testing.T) {
	d := start(t, 1, 1).nodes[0]
	var chain []*finish.Attempt
	for i := range 100 {
		chain = append(chain, d.call(i, nil))
	}
	d.pass(roundTrips)
	for i, a := range chain {
		d.logs(a, i+1)
	}
	if d.ownCounts() != (finish.Counts{Runs: 100}) {
		t.Errorf("%+v", d.Counts)
	}
}

// callUnpredicted submits so many attempts without predicted inputs.
func (d *node) callUnpredicted(count int) (chain []*finish.Attempt) {
	for range count {
		a := attempt(d.newSender(), 0, 0, nil)
		a.Inputs = nil
		d.Finisher.Submit(a)
		chain = append(chain, a)
	}
	return chain
}

func TestAChainWithoutPredictionsIsRunOnceByOneWorker(t *testing.T) {
	d := start(t, 1, 1).nodes[0]
	chain := d.callUnpredicted(100)
	d.pass(roundTrips)
	for i, a := range chain {
		d.logs(a, i+1)
	}
	if d.ownCounts() != (finish.Counts{Runs: 100}) || d.workers != 1 {
		t.Errorf("%+v, on %d workers", d.Counts, d.workers)
	}
}

func TestAWrongPredictedInputNeverReachesAReceipt(t *testing.T) {
	var total finish.Counts
	voids := 0
	for seed := range uint64(20) {
		n := start(t, seed, 3)
		submitted := 0
		for range 100 {
			d, sender := n.nodes[n.random.IntN(len(n.nodes))], n.newSender()
			for nonce := range 1 + n.random.Uint64N(3) {
				a := attempt(sender, nonce, len(n.counts)-n.random.IntN(30), make([]byte, n.random.IntN(8)/7))
				a.ByHosts = n.random.IntN(20) == 0
				if n.random.IntN(3) == 0 {
					a.Inputs = nil
				}
				d.Finisher.Submit(a)
				submitted++
			}
			n.pass(time.Duration(n.random.IntN(1000)) * time.Microsecond)
		}
		n.pass(time.Second)
		for _, d := range n.nodes {
			submitted -= len(d.ended)
			total.Repairs, total.Looked, total.FromHosts = total.Repairs+d.Counts.Repairs, total.Looked+d.Counts.Looked, total.FromHosts+d.Counts.FromHosts
		}
		for _, o := range n.outcomes {
			if o.Verdict == entry.Void {
				voids++
			}
		}
		if submitted != 0 {
			t.Errorf("seed %d: %d attempts have not ended", seed, submitted)
		}
	}
	if total.Repairs == 0 || total.Looked == 0 || total.FromHosts == 0 || voids == 0 {
		t.Errorf("not every case was reached: %+v, and %d voids", total, voids)
	}
}

// placeAndPause has a node's attempt placed, and stops the node before it has settled that.
func (d *node) placeAndPause(predicted int) {
	before := len(d.outcomes)
	d.call(predicted, nil)
	for len(d.outcomes) == before {
		d.pass(time.Microsecond)
	}
	d.paused = true
}

func TestEvenARightPredictionWaitsForItsWritersSettlement(t *testing.T) {
	n := start(t, 1, 2)
	writer, reader := n.nodes[0], n.nodes[1]
	writer.placeAndPause(0)
	a := reader.call(1, nil)
	n.pass(roundTrips)
	if len(reader.ended) > 0 {
		t.Fatal("it has ended on a prediction")
	}
	writer.paused = false
	n.pass(roundTrips)
	reader.logs(a, 2)
	if reader.ownCounts() != (finish.Counts{Runs: 1, Looked: 1}) {
		t.Errorf("%+v", reader.Counts)
	}
}

func TestASettledInputComesWithTheAdmission(t *testing.T) {
	n := start(t, 1, 2)
	n.nodes[0].call(0, nil)
	n.pass(roundTrips)
	reader := n.nodes[1]
	a := reader.call(7, nil)
	n.pass(roundTrips)
	if reader.logs(a, 2); reader.ownCounts() != (finish.Counts{Runs: 1, Looked: 1}) || reader.questions > 0 {
		t.Errorf("%+v, and %d questions", reader.Counts, reader.questions)
	}
}

func TestAWriterThatIsNeverSettledIsBorrowed(t *testing.T) {
	n := start(t, 1, 2)
	reader := n.nodes[1]
	n.nodes[0].placeAndPause(0)
	first, second := reader.call(0, nil), reader.call(1, nil)
	n.pass(100 * time.Millisecond)
	reader.logs(first, 2)
	reader.logs(second, 3)
	if counts := reader.Counts; counts.TimeOuts != 1 || counts.BorrowedRuns != 1 || counts.FromHosts != 0 {
		t.Errorf("%+v", counts)
	}
}

func TestALateSettlementEndsAChainThoughNoRelayOrHostAnswers(t *testing.T) {
	n := start(t, 1, 2)
	n.hostsTake, n.relaysTake = time.Hour, time.Hour
	writer, reader := n.nodes[0], n.nodes[1]
	writer.placeAndPause(0)
	chain := reader.callUnpredicted(100)
	if n.pass(time.Second); reader.Counts.Borrowed != 1 || len(reader.ended) > 0 {
		t.Fatalf("%d have ended: %+v", len(reader.ended), reader.Counts)
	}
	writer.paused = false
	n.pass(roundTrips)
	reader.logs(chain[99], 101)
}

// The nodes check that each attempt ends once, after its writers, and as its hosts have it.
func TestASettlementMayRaceTheRunOfTheBorrowedEntry(t *testing.T) {
	isFirst := map[bool]int{} // the run
	for seed := range uint64(100) {
		n := start(t, seed, 2)
		n.relaysTake = 3 * time.Millisecond
		writer, reader := n.nodes[0], n.nodes[1]
		writer.placeAndPause(0)
		chain := append(reader.callUnpredicted(int(seed%3)*10), reader.call(1, nil), reader.call(2, nil))
		for reader.Counts.Borrowed == 0 && n.clock.Now() < time.Second {
			n.pass(time.Millisecond)
		}
		n.pass(time.Duration(seed) * 80 * time.Microsecond)
		isFirst[len(reader.ended) > 0]++
		writer.paused = false
		n.pass(10 * roundTrips)
		for i, a := range chain {
			reader.logs(a, i+2)
		}
	}
	if len(isFirst) < 2 {
		t.Errorf("one side has always won: %v", isFirst)
	}
}

func TestNobodyElseIsAskedWhileTheWritersNodeIsOnlyBehind(t *testing.T) {
	n := start(t, 1, 2)
	n.runTakes = 400 * time.Millisecond
	n.nodes[0].call(0, nil)
	n.pass(roundTrips)
	n.runTakes = 0
	reader := n.nodes[1]
	a := reader.call(1, nil)
	n.pass(time.Second)
	if reader.logs(a, 2); reader.Counts.FromHosts+reader.Counts.Borrowed > 0 {
		t.Errorf("%+v", reader.Counts)
	}
}

// The readers may not write the count, and so wait only for the one writer.
func TestManyReadersOfAnOverdueWriterBorrowItOnce(t *testing.T) {
	n := start(t, 1, 2)
	n.nodes[0].placeAndPause(0)
	reader := n.nodes[1]
	for range 200 {
		a := attempt(n.newSender(), 0, 0, nil)
		a.Claims[1].Write = false
		reader.Finisher.Submit(a)
	}
	if n.pass(time.Second); len(reader.ended) != 200 || reader.Counts.FromHosts > 0 || reader.pages != 1 {
		t.Errorf("%+v", reader.Counts)
	}
}

func TestAnOutcomeThatIsNotToBeHadEndsItsReadersWithAnError(t *testing.T) {
	n := start(t, 1, 2)
	n.hostsErr, n.relaysErr = errPruned, errPruned
	n.nodes[0].placeAndPause(0)
	d := n.nodes[1]
	chain := d.callUnpredicted(2)
	d.pass(2*entry.BlockInterval + 2*roundTrips)
	for _, a := range chain {
		if e := d.ended[a]; e.Err == nil {
			t.Errorf("it has ended with %+v", e.Outcome)
		}
	}
}

func TestAHeavyEntryWhoseHostsHaveNoOutcomeIsRunHere(t *testing.T) {
	d := start(t, 1, 1).nodes[0]
	d.hostsErr = errPruned
	writer := attempt(d.newSender(), 0, 0, nil)
	writer.ByHosts = true
	d.Finisher.Submit(writer)
	reader := d.call(1, nil)
	d.pass(2 * roundTrips)
	d.logs(writer, 1)
	d.logs(reader, 2)
}

func TestAnotherNodesWriteThatMakesAnAttemptVoidIsBlamed(t *testing.T) {
	n := start(t, 1, 2)
	d := n.nodes[1]
	n.nodes[0].call(0, nil)
	n.pass(roundTrips)
	a := d.call(0, []byte{1})
	n.pass(2 * roundTrips)
	if o := d.ended[a].Outcome; o == nil || o.Verdict != entry.Void || !slices.Equal(d.blamed, []entry.Key{count}) {
		t.Errorf("the outcome is %+v, and it has blamed %v", o, d.blamed)
	}
}

// All three are exact, but the first was predicted on another count than its witness, and the second for any block.
func TestACrowdedLogTakesOnlyARunThatItsEntryWouldRepeat(t *testing.T) {
	d := start(t, 1, 1).nodes[0]
	d.crowded = true
	d.call(1, nil)
	anyBlock := attempt(d.newSender(), 0, 0, nil)
	anyBlock.AnyBlock = true
	d.Finisher.Submit(anyBlock)
	sure := d.call(0, nil)
	d.pass(roundTrips)
	if d.logs(sure, 1); len(d.outcomes) != 1 {
		t.Errorf("the log has %d entries", len(d.outcomes))
	}
}

// The first entry's outcome has to come from hosts. Each later one reads the count that the one before it has left.
func TestAWaitForASettlementAllowsForItsWritersHostsButNotForLong(t *testing.T) {
	for name, c := range map[string]struct {
		nodes     []int // of the later entries
		hostsTake time.Duration
		timeOuts  uint64
	}{
		"the writer waits for hosts":            {[]int{1}, 90 * time.Millisecond, 0},
		"it waits for its own node's entry":     {[]int{0, 0, 1}, 90 * time.Millisecond, 0},
		"it waits for another node's":           {[]int{1, 1, 2, 0}, 90 * time.Millisecond, 0},
		"the hosts are slower than they may be": {[]int{1}, 200 * time.Millisecond, 1},
	} {
		for _, apart := range []time.Duration{time.Microsecond, 5 * time.Millisecond} {
			t.Run(fmt.Sprint(name, "/", apart), func(t *testing.T) {
				n := start(t, 1, 3)
				n.hostsTake = c.hostsTake
				last := attempt(n.newSender(), 0, 0, nil)
				last.ByHosts = true
				d := n.nodes[0]
				d.Finisher.Submit(last)
				for i, node := range c.nodes {
					for n.pass(apart); len(n.outcomes) <= i; {
						n.pass(time.Microsecond)
					}
					d = n.nodes[node]
					last = d.call(i+1, nil)
				}
				n.pass(time.Second)
				d.logs(last, len(c.nodes)+1)
				var timeOuts uint64
				for _, d := range n.nodes {
					timeOuts += d.Counts.TimeOuts
				}
				if timeOuts != c.timeOuts {
					t.Errorf("%d time-outs, not %d", timeOuts, c.timeOuts)
				}
			})
		}
	}
}

// The chain has voids, doomed attempts, wrong predictions, outcomes from hosts and another node's writes.
func TestAChainEndsRightlyAmidTrouble(t *testing.T) {
	for seed := range uint64(10) {
		n := start(t, seed, 2)
		n.runTakes = 500 * time.Microsecond
		d, submitted := n.nodes[0], 0
		for range 300 {
			sender := n.newSender()
			for nonce := range 1 + n.random.Uint64N(3) {
				a := attempt(sender, nonce, len(n.counts), make([]byte, n.random.IntN(16)/15))
				if a.ByHosts = n.random.IntN(200) == 0; n.random.IntN(20) > 0 {
					a.Inputs = nil
				}
				d.Finisher.Submit(a)
				submitted++
			}
			if n.random.IntN(50) == 0 {
				n.nodes[1].call(0, nil)
			}
			n.pass(100 * time.Microsecond)
		}
		n.pass(2 * time.Second)
		if len(d.ended) != submitted {
			t.Errorf("seed %d: %d of %d have ended: %+v", seed, len(d.ended), submitted, d.Counts)
		}
	}
}
