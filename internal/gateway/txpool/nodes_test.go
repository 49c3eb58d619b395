package txpool_test

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"

	"weft.dev/weft/internal/attempt/agreement"
	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/finish"
	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/attempt/rerun"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/draft"
	"weft.dev/weft/internal/gateway/quota"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/lane/division"
	"weft.dev/weft/internal/lane/serial"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/detector"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/step"
	"weft.dev/weft/internal/sequencer/order/logtest"
)

// A topic is a kind of call.
type topic int

const (
	submissions topic = iota
	nonces
	offers
	reports // which are answers
	outcomes
	updates
	coreWork // likewise
	dryRuns
	backlogs // likewise
	others
	topics
)

// A node is the process of a gateway or a lane.
type node struct {
	n       *network
	name    string
	cache   *cache.Cache
	hearers []func(updates []byte)
	meter   detector.Meter
	roster  *agreement.Roster

	paused bool // it does nothing, and what is sent to it waits
	killed bool // likewise, but an offer to it fails

	unread time.Duration  // of the requests that it takes
	runBy  entry.Deadline // of the requests that it takes

	holdQuestions, holdAnswers [topics]bool
	// repeats makes each submission ambiguous, as if a copy had gone unanswered.
	repeats bool
	// holdsAttempts holds only the submissions that have any, so that the sequencers go on naming its lane.
	holdsAttempts bool
	// perSubmittedByte, unless it is 0, makes its line to the leader a narrow one.
	perSubmittedByte, lineFreeAt time.Duration

	losesReports     bool          // of its lane
	takesOffersAfter time.Duration // its lane acknowledges them at once all the same
}

func (n *network) newNode(name string, number int) *node {
	d := &node{n: n, name: name, cache: cache.New(uint64(number+1)<<40, lru.NewSizeConstrainedCache[common.Hash, []byte](1<<30))}
	(&loop{node: d}).followUpdates(&protocol.UpdatesRequest{Seed: d.cache.Seed})
	d.measureSpeed()
	return d
}

// measureSpeed is as node.Env.MeasureSpeed.
func (d *node) measureSpeed() {
	d.n.send(detector.SampleEvery, d.isStopped, func() {
		d.meter.Add(d.n.now, detector.Sample{})
		d.measureSpeed()
	})
}

func (d *node) isStopped() bool { return d.paused || d.killed }

// A loop drives a step function of a node, and is its fetch.Hosts and finish.World.
type loop struct {
	*node
	clock  step.Clock
	freeAt time.Duration // only a lane's serial loop is ever busy
	soon   []func()      // events that are due within this hop
}

func (l *loop) isBusy() bool { return l.isStopped() || l.freeAt >= l.n.now+hop }

func (l *loop) advance() {
	if !l.isBusy() {
		l.clock.Advance(max(l.n.now, l.freeAt))
	}
}

// settle flushes until nothing more is due within this hop.
func (l *loop) settle(flush func() time.Duration) {
	for !l.isStopped() && (flush() <= l.n.now || len(l.soon) > 0) {
		soon := l.soon
		l.soon = nil
		for _, event := range soon {
			event()
		}
	}
}

// afterWork has an event follow some work on another core. Less than half a hop counts as no time.
func (l *loop) afterWork(took time.Duration, event func()) {
	if took < hop/2 && !l.holdAnswers[coreWork] {
		l.soon = append(l.soon, event)
	} else {
		l.n.send(took, func() bool { return l.isStopped() || l.holdAnswers[coreWork] }, event)
	}
}

// ask carries a question to where it is served, once nothing is in its way, and the answer back.
func (l *loop) ask(about topic, blocked func() bool, serve func() (answer func())) {
	l.n.send(hop, func() bool { return l.holdQuestions[about] || blocked != nil && blocked() }, func() { l.answer(about, serve()) })
}

func (l *loop) answer(about topic, event func()) {
	l.n.send(hop, func() bool { return l.isBusy() || l.holdAnswers[about] }, event)
}

func (l *loop) followUpdates(request *protocol.UpdatesRequest) {
	l.ask(updates, nil, func() func() {
		page := l.n.feed.Read(request)
		return func() {
			if len(page.Updates) > 0 {
				l.cache.Hear(page.Updates)
				for _, hear := range l.hearers {
					hear(page.Updates)
				}
			}
			request.After = page.Seq
			l.followUpdates(request)
		}
	})
}

func (l *loop) GroupOf(address common.Address) entry.Group {
	if to, moved := l.n.moved[address]; moved {
		return to
	}
	return placement.ByHash(address, groups)
}

func (l *loop) Samples() []common.Address { return placement.New(groups).Samples() }

// IsDown is that of groups which still answer pings, and so take the longest to be suspected.
func (l *loop) IsDown(entry.Group) bool { return false }

func (l *loop) Overdue(entry.Group) func() { return func() {} }

func (l *loop) Witness(group entry.Group, wants []protocol.Want, _ bool, done func(*protocol.WitnessReply, error)) {
	n := l.n
	n.story.fetched(l.name, group, wants)
	isBehind := func(want protocol.Want) bool { return n.witnessedAt(want.Key) < want.After }
	due := n.now + n.farBy[group]
	if n.fetchesLeaveLate {
		due += max(l.freeAt-n.now, 0)
	}
	l.ask(others, func() bool { return n.now < due || n.down[group] || slices.ContainsFunc(wants, isBehind) }, func() func() {
		reply := &protocol.WitnessReply{Watermark: n.watermark()}
		for _, want := range wants {
			if l.GroupOf(want.Key.Address) != group {
				return func() { done(nil, errors.New("the key has moved")) }
			}
			at := n.witnessedAt(want.Key)
			reply.Witnesses = append(reply.Witnesses, entry.Witness{Value: n.valueAt(want.Key, at), AsOf: at})
		}
		return func() { done(reply, nil) }
	})
}

func (l *loop) Code(code protocol.CodeRef, done func(error)) {
	l.ask(others, nil, func() func() {
		return func() {
			l.cache.Codes.Add(code.Hash, l.n.code[code.Hash])
			done(nil)
		}
	})
}

func (l *loop) Slots(group entry.Group, request *protocol.SlotsRequest, done func(*protocol.SlotsReply, error)) {
	n := l.n
	l.ask(others, func() bool { return n.down[group] || n.noPages }, func() func() {
		reply := &protocol.SlotsReply{CodeHash: n.valueAt(entry.Key{Address: request.Address, Kind: entry.Code}, entry.Forever)}
		for k := range n.versions {
			if k.Address == request.Address && k.Kind == entry.Storage && k.Slot.Cmp(request.Start) >= 0 {
				reply.Slots = append(reply.Slots, protocol.Slot{Key: k.Slot, Value: n.valueAt(k, entry.Forever)})
			}
		}
		slices.SortFunc(reply.Slots, func(a, b protocol.Slot) int { return a.Key.Cmp(b.Key) })
		if len(reply.Slots) > request.Limit {
			reply.Slots, reply.Next = reply.Slots[:request.Limit], reply.Slots[request.Limit].Key
		}
		return func() { done(reply, nil) }
	})
}

func (l *loop) Submit(request *protocol.SubmitRequest, done func(*protocol.SubmitReply, bool, error)) {
	request.WaitedMs = uint32(l.meter.Waited().Milliseconds())
	encoded, _ := request.MarshalMsg(nil) // the sequencer stamps its own copy
	due := l.n.now + l.n.logTakes
	if l.perSubmittedByte > 0 {
		l.lineFreeAt = max(l.lineFreeAt, due) + time.Duration(len(encoded))*l.perSubmittedByte
		due = l.lineFreeAt
	}
	hasAttempts := len(request.Submissions) > 0
	l.ask(submissions, func() bool { return l.n.now < due || l.n.stalled || l.holdsAttempts && hasAttempts }, func() func() {
		request := new(protocol.SubmitRequest)
		if _, err := request.UnmarshalMsg(encoded); err != nil {
			l.n.Fatal(err)
		}
		reply := l.n.apply(request)[0]
		l.n.story.submitted(request, reply)
		return func() { done(reply, l.repeats, nil) }
	})
}

func (l *loop) Outputs(request *protocol.OutputsRequest, done func(*protocol.OutputsReply, error)) {
	l.ask(outcomes, nil, func() func() {
		reply := l.n.feed.Outputs(request)
		return func() { done(reply, nil) }
	})
}

func (l *loop) Entries(request *protocol.EntriesRequest, done func(*protocol.EntriesReply, error)) {
	n := l.n
	l.ask(others, nil, func() func() {
		if slices.Min(request.Positions) <= n.pruned {
			return func() { done(nil, rpc.Errorf(rpc.Pruned, "pruned")) }
		}
		reply := logtest.WithSources(request.Positions, 512, func(p entry.Position) (*entry.Entry, *entry.Settlement) {
			return n.log[p-1].Entry, n.log[p-1].settlement
		})
		return func() { done(reply, nil) }
	})
}

func (l *loop) Outcome(place *entry.Place, done func(*entry.Outcome, error)) {
	n := l.n
	e := n.log[place.Position-1]
	due := max(e.doneAt, n.now+n.hostsTake*time.Duration(50+place.Position*37%100)/100)
	slow := n.slowFor != nil && slices.ContainsFunc(e.Claims, func(c entry.Claim) bool { return c.Address == *n.slowFor })
	l.ask(outcomes, func() bool { return n.now < due || slow && n.slowFor != nil }, func() func() {
		if place.Position <= n.pruned {
			return func() { done(nil, errors.New("pruned")) }
		}
		answer := *e.outcome
		answer.Answerer = entry.NodeIDOf("host")
		return func() { done(&answer, nil) }
	})
}

// Roster has two nodes that make all second runs, on cores of their own, and one that stands for all hosts.
func (l *loop) Roster() *agreement.Roster {
	if l.roster == nil {
		nodes := []cluster.Node{{Name: l.name}, {Name: "relay-0", Role: cluster.Relay}, {Name: "relay-1", Role: cluster.Relay}, {Name: "host", Role: cluster.Host}}
		var forerunners []string
		for _, f := range l.n.forerunners {
			nodes, forerunners = append(nodes, cluster.Node{Name: f.name, Role: cluster.Forerunner}), append(forerunners, f.name)
		}
		l.roster = agreement.NewRoster(l.name, nodes, forerunners)
	}
	return l.roster
}

func (l *loop) Rerun(_ string, request *protocol.RerunRequest, done func(*protocol.RerunReply, error)) {
	reply, gas, err := rerun.Answer(l.n.executor, allCode(l.n.code), request)
	due := l.n.now
	if len(request.Wanted) > 0 && request.Wanted[0].Detail == protocol.SumOnly { // otherwise it runs beside the hosts, whose runs take no time here
		due += l.n.timeOf(gas)
	}
	l.ask(others, func() bool { return l.n.now < due }, func() func() { return func() { done(reply, err) } })
}

type allCode map[common.Hash][]byte

func (c allCode) Get(hash common.Hash) ([]byte, bool) { return c[hash], c[hash] != nil }

func (allCode) Add(common.Hash, []byte) bool { return false }

func (l *loop) Object(o *protocol.Objection) {
	if l.n.objects == nil {
		l.n.Errorf("%s objects: %+v", l.name, o)
	} else {
		l.n.objects(o)
	}
}

func (l *loop) TellStandoff(s agreement.Standoff) {
	l.n.Errorf("%s waits for a third machine: %+v", l.name, s)
}

func (l *loop) Execute(w *finish.Worker) { l.drive(w, l.n.now) }

// drive has a worker go on from the end of its last run, which may lie between two of the network's steps.
func (l *loop) drive(w *finish.Worker, at time.Duration) {
	for w.Next(func() { l.afterWork(0, func() {}) }) {
		took := time.Duration(w.Run(l.n.executor)) * l.n.perGas
		w.Charge(took)
		if at += took; at >= l.n.now+hop/2 || l.holdAnswers[coreWork] {
			l.afterWork(max(at-l.n.now, hop/2), func() { l.drive(w, max(at, l.n.now-hop)) })
			return
		}
	}
}

// timeOf returns how long a run keeps one of several cores. Less than half a hop counts as no time.
func (n *network) timeOf(gas uint64) time.Duration {
	if took := time.Duration(gas) * n.perGas; took >= hop/2 {
		return took
	}
	return 0
}

// A gateway is a pool and its txpool.World.
type gateway struct {
	*txpool.Pool
	loop
	ownLane *lane
	worker  *draft.Worker
	quota   *protocol.Refusal
	refuses func(client string, predicted *evm.Result) *protocol.Refusal // if set, it is asked before the quota
	payer   protocol.Payer
	meter   *quota.Meter // if set, it is asked too

	sponsors map[common.Address]*sponsor // they are asked in its place
	// The quota postpones this transaction until that time, and then admits it.
	inquiry struct {
		tx     *evm.Tx
		endsAt time.Duration
	}
	charged []*entry.Outcome
	onTask  func(*draft.Task)       // if set, it sees each once that is done
	onOffer func(*protocol.Offered) // likewise, as it is sent
}

func (d *node) startGateway(waiting int) {
	g := &gateway{loop: loop{node: d}, ownLane: d.startLane(false), worker: draft.NewWorker(cluster.DevChainID, d.cache)}
	g.worker.Interprets = true
	g.Pool = txpool.New(txpool.Config{
		Name: d.name, ChainID: cluster.DevChainID, Seed: d.cache.Seed, Cache: d.cache, Cores: cores, Waiting: waiting, NeedsChainID: true,
		Admit: g.admit, Extend: g.extend, RefusedElsewhere: g.refusedElsewhere, FindMissing: g.findMissing, Post: func(event func()) { d.n.send(0, g.isBusy, event) },
		MayLead: func(client string, tx *evm.Tx, nonces uint64) bool {
			return g.meter == nil || g.meter.MayLead(client, tx, nonces)
		},
		IsInquiring: g.isInquiring,
		HasSpareGas: func(client string, tx *evm.Tx) bool { return g.meter == nil || g.meter.HasSpareGas(client, tx) },
		Payer:       func(_ string, tx *evm.Tx) string { return fmt.Sprintf("%p", g.sponsorOf(tx)) },
		Charged:     func(string, *evm.Tx) protocol.Payer { return g.payer },
	}, &g.clock, g)
	d.hearers, d.n.gateways = append(d.hearers, func(updates []byte) { g.Hear(txpool.NewsOf(updates)) }), append(d.n.gateways, g)
	g.adoptOrphans()
}

func (g *gateway) isInquiring(_ string, tx *evm.Tx) bool {
	return g.inquiry.tx != nil && g.inquiry.tx.Hash == tx.Hash
}

func (g *gateway) admit(client string, tx *evm.Tx, predicted *evm.Result) (func(*entry.Outcome), *protocol.Refusal) {
	if g.isInquiring(client, tx) && g.n.now >= g.inquiry.endsAt {
		return func(*entry.Outcome) {}, nil
	}
	if g.refuses != nil {
		if refusal := g.refuses(client, predicted); refusal != nil {
			return nil, refusal
		}
	}
	if s := g.sponsorOf(tx); s != nil {
		return s.admit()
	}
	if g.meter != nil && g.quota == nil {
		return g.meter.Admit(client, tx, predicted)
	}
	return func(o *entry.Outcome) { g.charged = append(g.charged, o) }, g.quota
}

func (g *gateway) extend(client string, tx *evm.Tx, more protocol.Addition) (protocol.Addition, func(), *protocol.Refusal) {
	if g.meter != nil {
		return g.meter.Extend(client, tx, more)
	}
	return protocol.Addition{StateBytes: protocol.AnyBytes, Deploys: true}, func() {}, nil
}

func (g *gateway) refusedElsewhere(hashes []common.Hash, done func([]txpool.RefusedCopy)) {
	g.ask(nonces, nil, func() func() {
		told := slices.DeleteFunc(slices.Clone(hashes), func(hash common.Hash) bool { return !slices.Contains(g.n.toldRefused, hash) })
		return func() {
			var refused []txpool.RefusedCopy
			for _, hash := range told { // a refusal comes before its client has it
				refused = append(refused, txpool.RefusedCopy{Hash: hash, Ago: g.n.now - g.n.lastRefusals[hash] + 1})
			}
			done(refused)
		}
	})
}

// findMissing hears nothing of a gateway that is stopped.
func (g *gateway) findMissing(gap protocol.Gap, done func(txpool.Whereabouts)) {
	answer := txpool.Nowhere
	for _, other := range g.n.gateways {
		if other.isStopped() {
			answer = txpool.Unsaid
		}
	}
	for _, other := range g.n.gateways {
		other.Shards().MayFill([]protocol.Gap{gap}, func(mayFill []bool) {
			if mayFill[0] {
				answer = txpool.Somewhere
			}
		})
	}
	g.n.send(4*hop, g.isBusy, func() { done(answer) })
}

// withdraws is what another gateway would be told that is about to refuse the client.
func (g *gateway) withdraws(tx *evm.Tx, client string, isForLoad bool) bool {
	var answer []bool
	g.Shards().MayRun([]common.Hash{tx.Hash}, []protocol.Withdrawal{{IsSet: true, Client: client, Retry: isForLoad}}, func(mayRun []bool) { answer = mayRun })
	g.n.until("the shards have answered", promptly, func() bool { return answer != nil })
	return !answer[0]
}

// mayRun is what another gateway would be told.
func (g *gateway) mayRun(hash common.Hash) bool {
	var answer []bool
	g.Shards().MayRun([]common.Hash{hash}, nil, func(mayRun []bool) { answer = mayRun })
	g.n.until("the shards have answered", promptly, func() bool { return answer != nil })
	return answer[0]
}

func (g *gateway) flush() { g.settle(g.Flush) }

func (g *gateway) adoptOrphans() {
	g.n.send(200*ms, g.isStopped, func() {
		g.AdoptAll(g.n.rules.Orphans(&protocol.OrphansRequest{Gateway: g.name, AgeMs: 600, Known: g.KnownOrphans()}))
		g.adoptOrphans()
	})
}

func (g *gateway) Work(tasks []*draft.Task, done func()) {
	var took time.Duration
	for _, task := range tasks {
		g.worker.Do(task)
		gas, _ := task.Gas()
		task.Took = time.Duration(gas) * g.n.perGas
		took += g.n.timeOf(gas)
		if g.onTask != nil {
			g.onTask(task)
		}
	}
	g.afterWork(took, done)
}

func (g *gateway) Offer(name string, request *protocol.OfferRequest, done func(error)) {
	to := g.n.laneNamed(name)
	g.n.story.offered(g.name, name, request)
	for i := 0; g.onOffer != nil && i < len(request.Offers); i++ {
		g.onOffer(&request.Offers[i])
	}
	g.n.send(hop, func() bool { return to.paused || g.holdQuestions[offers] && to != g.ownLane }, func() {
		if to.killed {
			g.answer(offers, func() { done(errors.New("connection refused")) })
			return
		}
		var decoded []*serial.Offer
		for i := range request.Offers {
			offer, _, err := to.loops.Decode(&request.Offers[i])
			if err != nil {
				g.n.Fatal(err)
			}
			decoded = append(decoded, offer)
		}
		take := func() { to.post(func() { to.Take(g.name, decoded) }) }
		if to.takesOffersAfter > 0 {
			g.n.send(to.takesOffersAfter, nil, take)
		} else {
			take()
		}
		g.answer(offers, func() { done(nil) })
	})
}

func (g *gateway) TellBacklog(name string, news *protocol.BacklogNews) {
	for _, to := range g.n.gateways {
		if g.n.shards == nil && to != g && (name == "" || name == to.name) {
			to.answer(backlogs, func() { to.HearBacklog(news) })
		}
	}
}

func (g *gateway) SendCode(missing []protocol.CodeRef, done func([][]byte)) {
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
	g.FindRecent(hash, seq, func(place *entry.Place, err error) {
		if place == nil && g.n.historyHangs {
			return
		}
		if place == nil && g.n.noHistory {
			err = errors.New("history is unavailable for now")
		}
		if place == nil && g.n.droppedHistory {
			err = protocol.GoneForGood("new blocks")
		}
		done(place, err)
	})
}

func (g *gateway) FindRecent(hash common.Hash, seq uint64, done func(*entry.Place, error)) {
	reach := func() uint64 { return cmp.Or(g.n.relaySeq, g.n.rules.Head().Seq) }
	g.ask(others, func() bool { return reach() < seq }, func() func() {
		var place *entry.Place
		for _, e := range g.n.attempts(hash, reach()) {
			if e.Position > g.n.pruned {
				place = &e.Place
			}
		}
		return func() { done(place, nil) }
	})
}

func (g *gateway) Replicas(entry.Group) int { return 3 }

func (g *gateway) Progress(group entry.Group, replica int, done func(*protocol.ProgressReply, error)) {
	n := g.n
	g.ask(others, nil, func() func() {
		reached := n.watermark()
		if max(replica, 0) < n.slowReplicas {
			reached = n.slowWatermark()
		}
		if int(reached) == len(n.log) || n.keepsUp != nil && n.keepsUp(group) {
			reached = entry.Forever
		} else if n.hostsJump != 0 {
			reached -= reached % n.hostsJump
		}
		if n.down[group] {
			return func() { done(nil, errors.New("no host answers")) }
		}
		reply := &protocol.ProgressReply{Light: reached, Heavy: reached, Taken: entry.Forever}
		if n.logReachesHosts != 0 {
			reply.Taken = reached
		}
		if ran := n.watermark(); ran > 0 {
			ago := max((n.now - n.log[ran-1].doneAt).Milliseconds(), 1)
			reply.LightAgoMs, reply.HeavyAgoMs = ago, ago
		}
		return func() { done(reply, nil) }
	})
}

func (g *gateway) DryRun(_ string, tx *evm.Tx, done func(txpool.DryRun, error)) {
	var run txpool.DryRun
	meetsGroupThatIsDown := func() bool {
		head := g.n.rules.Head()
		env := evm.Env{Block: head.Block, Time: head.Time, Ancestry: head.Ancestry}
		run = txpool.DryRun{Result: predict.OnState(evm.NewMachine(cluster.DevChainID), env, tx, latestState{g}), After: head.Position}
		return run.Aborted
	}
	g.ask(dryRuns, meetsGroupThatIsDown, func() func() { return func() { done(run, nil) } })
}

type latestState struct{ g *gateway }

func (s latestState) Get(k entry.Key) (common.Hash, bool) {
	return s.g.n.valueAt(k, entry.Forever), !s.g.n.down[s.g.GroupOf(k.Address)]
}

func (s latestState) Code(_ common.Address, hash common.Hash) ([]byte, bool) {
	return s.g.n.code[hash], true
}

// A lane is a serial loop, its serial.World, and its finisher. The loop has one core, and is busy for as long as its runs take.
type lane struct {
	*serial.Lane
	loop
	loops     *serial.Node // of only that one
	member    *division.Member
	finisher  *finish.Finisher
	finishing loop
	penalty   int // as in serial.Config
}

func (d *node) startLane(laneOnly bool) *lane {
	l := &lane{loop: loop{node: d}, finishing: loop{node: d}}
	l.restartWith(3)
	config := finish.Config{Name: d.name, LaneOnly: laneOnly, ChainID: cluster.DevChainID, Seed: d.cache.Seed + 1<<39, Codes: d.cache.Codes}
	l.finisher = finish.New(config, &l.finishing.clock, &l.finishing)
	d.hearers = append(d.hearers, func(updates []byte) { l.post(func() { l.Hear(l.Sift(updates)) }) })
	d.n.lanes = append(d.n.lanes, l)
	return l
}

// post has an event happen as soon as the serial loop is free.
func (l *lane) post(event func()) { l.soon = append(l.soon, event) }

func (l *lane) advance() {
	l.loop.advance()
	l.finishing.advance()
}

func (l *lane) flush() {
	l.finishing.settle(l.flushFinisher)
	for l.freeAt = max(l.freeAt, l.n.now); !l.isBusy(); {
		l.clock.Advance(l.freeAt)
		soon := l.soon
		l.soon = nil
		for _, event := range soon {
			event()
		}
		due := l.Flush()
		l.finishing.settle(l.flushFinisher)
		if due > l.clock.Now() && len(l.soon) == 0 {
			return
		}
		l.freeAt += time.Microsecond
	}
}

func (l *lane) flushFinisher() time.Duration {
	if events := l.finisher.Events(); len(events) > 0 {
		l.post(func() { l.Handle(events) })
	}
	log := l.finisher.Log()
	return min(l.member.Flush(log.Lane, log.Division), l.finisher.Flush())
}

func (l *lane) Loops() []protocol.LoopReport { return l.loops.Loops() }

func (l *lane) HasForerunners() bool { return l.finisher.HasForerunners() }

func (l *lane) Lost() detector.Loss { return l.meter.Lost() }

func (l *lane) Propose(d *protocol.Division) { l.finisher.Propose(d) }

func (l *lane) Send(name string, census *protocol.Census) {
	to := l.n.laneNamed(name)
	l.n.send(hop, to.isStopped, func() { to.member.Hear(census) })
}

func (n *network) laneNamed(name string) *lane {
	return n.lanes[slices.IndexFunc(n.lanes, func(l *lane) bool { return l.name == name })]
}

func (l *lane) Submit(attempts []*finish.Attempt) {
	for _, a := range attempts {
		l.finisher.Submit(a)
	}
}

func (l *lane) Reserve(keys []entry.Key) { l.finisher.Reserve(keys) }

func (l *lane) Recall(keys []entry.Key) { l.finisher.Recall(keys) }

func (l *lane) Report(name string, report *protocol.ReportRequest) {
	to := l.n.gateways[slices.IndexFunc(l.n.gateways, func(g *gateway) bool { return g.name == name })]
	if l.losesReports {
		return
	}
	l.n.story.reported(l.name, report)
	to.answer(reports, func() { to.Report(report) })
}

func (l *lane) Lap(gas uint64) time.Duration {
	took := time.Duration(gas) * l.n.perGas
	l.freeAt += took
	return took
}

func (l *lane) Aside(work func() uint64, done func(time.Duration)) {
	took := time.Duration(work()) * l.n.perGas
	l.afterWork(took, func() { done(took) })
}
