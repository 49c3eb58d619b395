// Package hosttest runs real hosts under a steady load whose right answers are
// easy to know: each group has one counter, and a transaction adds one to two of them.
package hosttest

import (
	"cmp"
	"context"
	"io"
	"maps"
	"math/big"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/attempt/remote"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/dryrun"
	"weft.dev/weft/internal/gateway/submit"
	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/relay"
	"weft.dev/weft/internal/sequencer"
	"weft.dev/weft/internal/sequencer/mover"
)

const sendersPerGroup = 2

// counter adds one to slot 0, and then calls the address in its input, if any.
var counter = common.FromHex("5f546001015f5536600c57005b5f5f5f5f5f5f355af100")

// A Rig is a running network. Its methods belong to the test's goroutine.
type Rig struct {
	*nodetest.Cluster
	Operator *peers.Network
	Counters []entry.Key // by the group that has it at first

	t     *testing.T
	envs  map[string]*node.Env
	rest  func()
	apart map[entry.Group]bool // see KeepApart

	unquestioned sync.Map // of hosts' names
	miscomputing sync.Map // of hosts' names
	runTimes     sync.Map // of durations, by hosts' names
	isEased      atomic.Bool

	mu      sync.Mutex
	last    entry.Position
	counted [][]entry.Position // by counter: the receipts that it counts
	answers []answer
	senders []common.Address
}

// An answer is what a host said of a counter.
type answer struct {
	host    *peers.Member
	counter int
	entry.Witness
}

// New starts a network with three hosts in each group, and its load.
func New(t *testing.T, groups, retentionSeconds int) *Rig {
	return NewWithEmpty(t, groups, 0, retentionSeconds)
}

// NewKeepingForAbsent is New with relays that keep as much for absent hosts as they do by default. In other rigs they keep nothing.
func NewKeepingForAbsent(t *testing.T, groups, retentionSeconds int) *Rig {
	return start(t, sequencer.Run, groups, 0, 0, retentionSeconds, "", func(f *cluster.File) { f.AbsentHostMiB = nil })
}

// NewWithEmpty is New with some more groups, which host nothing until it is moved there.
func NewWithEmpty(t *testing.T, groups, empty, retentionSeconds int) *Rig {
	return start(t, sequencer.Run, groups, empty, 0, retentionSeconds, "")
}

// NewWithHistory is NewWithEmpty with a history node, whose store is its own unless one is given.
func NewWithHistory(t *testing.T, groups, empty, retentionSeconds int, store ...string) *Rig {
	return start(t, sequencer.Run, groups, empty, 1, retentionSeconds, cmp.Or(store...))
}

// NewBeforeHistory is New, and also returns a history node that has its certificate but is not listed.
func NewBeforeHistory(t *testing.T, groups, retentionSeconds int) (_ *Rig, unlisted cluster.Node) {
	r := start(t, sequencer.Run, groups, 0, 1, retentionSeconds, "", func(f *cluster.File) {
		unlisted = f.WithRole(cluster.History)[0]
		f.Nodes = slices.DeleteFunc(f.Nodes, func(n cluster.Node) bool { return n.Role == cluster.History })
	})
	return r, unlisted
}

// NewWithWholeRaftLog is New with a history node, and a sequencer that never replaces the start of its Raft log by a snapshot.
func NewWithWholeRaftLog(t *testing.T, groups, retentionSeconds int) *Rig {
	return start(t, sequencer.RunUncompacted, groups, 0, 1, retentionSeconds, "")
}

// NewWithHistories is New with several history nodes, each with a store of its own.
func NewWithHistories(t *testing.T, groups, historyNodes, retentionSeconds int) *Rig {
	return start(t, sequencer.Run, groups, 0, historyNodes, retentionSeconds, "")
}

func start(t *testing.T, runSequencer node.Role, groups, empty, historyNodes, retentionSeconds int, store string, edits ...func(*cluster.File)) *Rig {
	return startShape(t, runSequencer, cluster.Shape{Groups: groups + empty, History: historyNodes}, groups, retentionSeconds, store, edits...)
}

// NewWithRelay is New with a relay besides the sequencer's.
func NewWithRelay(t *testing.T, groups, retentionSeconds int) *Rig {
	return startShape(t, sequencer.Run, cluster.Shape{Groups: groups, Relays: 1}, groups, retentionSeconds, "")
}

func startShape(t *testing.T, runSequencer node.Role, shape cluster.Shape, groups, retentionSeconds int, store string, edits ...func(*cluster.File)) *Rig {
	t.Parallel()
	shape.Gateways, shape.Replicas = 1, 3
	c := nodetest.New(t, shape)
	c.File.Groups, c.File.RetentionSeconds, c.File.History.Store = groups, retentionSeconds, store
	c.File.AbsentHostMiB = new(uint32) // so that a test can leave a host behind the log in seconds
	for _, edit := range edits {
		edit(c.File)
	}
	r := &Rig{Cluster: c, Operator: c.Dial(certs.Operator), t: t, envs: map[string]*node.Env{}, apart: map[entry.Group]bool{}, counted: make([][]entry.Position, groups)}
	for n := byte(0); len(r.Counters) < groups; n++ {
		if address := (common.Address{0xc0, n}); int(placement.ByHash(address, groups)) == len(r.Counters) {
			r.Counters = append(r.Counters, entry.Key{Address: address})
			c.File.Genesis[address] = cluster.Account{Code: counter, Nonce: 1}
		}
	}
	for _, env := range c.StartAll(cluster.Sequencer, remote.WithReruns(runSequencer)) {
		r.envs[env.Self.Name] = env
	}
	c.StartAll(cluster.Relay, relay.Run)
	for _, env := range c.StartAll(cluster.History, history.Run) {
		r.envs[env.Self.Name] = env
	}
	pipelines := make(chan *submit.Pipeline)
	c.StartAll(cluster.Gateway, func(ctx context.Context, env *node.Env) error {
		pipelines <- submit.New(ctx, env, dryrun.New(env.Network, env.Cluster.ChainID), nil)
		<-ctx.Done()
		return nil
	})
	for _, n := range c.File.WithRole(cluster.Host) {
		r.StartHost(n.Name)
	}
	r.load(<-pipelines)
	for _, n := range c.File.WithRole(cluster.Host) { // or a test that stops it early would find its disk empty
		r.Until(n.Name+" has stored a result", func() bool { return r.Metric(n.Name, "weft_host_stored") > 0 })
	}
	return r
}

// load keeps sending transactions, and keeps questioning every host directly.
func (r *Rig) load(pipeline *submit.Pipeline) {
	sending, stop := context.WithCancel(context.Background())
	receiving, giveUp := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	r.rest = func() {
		stop()
		defer time.AfterFunc(time.Minute, giveUp).Stop()
		workers.Wait()
	}
	r.t.Cleanup(func() {
		giveUp()
		r.rest()
	})
	for i := range sendersPerGroup * len(r.Counters) {
		workers.Go(func() { r.send(sending, receiving, pipeline, i%len(r.Counters)) })
	}
	for _, m := range r.Operator.WithRole(cluster.Host) {
		workers.Go(func() { r.question(sending, m) })
	}
}

func (r *Rig) send(sending, receiving context.Context, pipeline *submit.Pipeline, g int) {
	key, _ := crypto.GenerateKey()
	r.mu.Lock()
	r.senders = append(r.senders, crypto.PubkeyToAddress(key.PublicKey))
	r.mu.Unlock()
	signer := types.LatestSignerForChainID(new(big.Int).SetUint64(r.File.ChainID))
	for nonce := uint64(0); sending.Err() == nil; r.pause(10 * time.Millisecond) {
		callee := rand.IntN(len(r.Counters))
		data := common.LeftPadBytes(r.Counters[callee].Address[:], 32)
		raw, _ := types.MustSignNewTx(key, signer, &types.LegacyTx{Nonce: nonce, To: &r.Counters[g].Address, Gas: 200_000, Data: data}).MarshalBinary()
		result, err := pipeline.Send(receiving, raw)
		if err != nil || result.Outcome.Verdict != entry.Committed {
			if receiving.Err() == nil {
				r.t.Errorf("a transaction failed: %v, %+v", err, result.Outcome)
			}
			return
		}
		nonce++
		r.mu.Lock()
		r.last = max(r.last, result.Place.Position)
		for _, counted := range []int{g, callee} {
			r.counted[counted] = append(r.counted[counted], result.Place.Position)
		}
		r.mu.Unlock()
	}
}

func (r *Rig) question(ctx context.Context, m *peers.Member) {
	for ; ctx.Err() == nil; r.pause(20 * time.Millisecond) {
		hosted := r.countersOf(m.Group)
		if _, isSpared := r.unquestioned.Load(m.Name); isSpared || len(hosted) == 0 {
			continue
		}
		i := hosted[rand.IntN(len(hosted))]
		k := r.Counters[i]
		var heard []answer
		if reply, err := protocol.Witness.Call(ctx, m.Peer, &protocol.WitnessRequest{Wants: []protocol.Want{{Key: k}}}); err == nil {
			heard = append(heard, answer{m, i, reply.Witnesses[0]})
		}
		at := r.Last()
		at -= min(at, rand.N[entry.Position](50))
		if reply, err := protocol.Read.Call(ctx, m.Peer, &protocol.ReadRequest{At: at, Keys: []entry.Key{k}}); err == nil {
			heard = append(heard, answer{m, i, entry.Witness{Value: reply.Values[0], AsOf: at}})
		}
		reads := []protocol.ReadRequest{{At: r.Last(), Keys: []entry.Key{k}}, {At: at, Keys: []entry.Key{k}}}
		if reply, err := protocol.Reads.Call(ctx, m.Peer, &protocol.ReadsRequest{Reads: reads, Urge: at%2 == 0}); err == nil {
			for j, its := range reply.Replies {
				for _, value := range its.Values {
					heard = append(heard, answer{m, i, entry.Witness{Value: value, AsOf: reads[j].At}})
				}
			}
		}
		r.mu.Lock()
		r.answers = append(r.answers, heard...)
		r.mu.Unlock()
	}
}

func (r *Rig) countersOf(g entry.Group) (hosted []int) {
	for i, k := range r.Counters {
		if r.Operator.Placement().GroupOf(k.Address) == g {
			hosted = append(hosted, i)
		}
	}
	return hosted
}

// Move gives a counter to a group, and waits until the move has ended.
func (r *Rig) Move(counter int, to entry.Group) {
	r.t.Helper()
	one := entry.Range{First: r.Counters[counter].Address, Last: r.Counters[counter].Address}
	if err := mover.Request(r.t.Context(), r.Operator, &protocol.MoveRequest{Range: one, To: to}); err != nil {
		r.t.Fatal(err)
	}
	r.Until("the move has ended", func() bool {
		move, err := mover.Find(r.t.Context(), r.Operator, one)
		return move == nil && err == nil && r.Operator.Placement().GroupOf(one.First) == to
	})
}

// Last returns the highest position of any receipt.
func (r *Rig) Last() entry.Position {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.last
}

// Senders returns the accounts that send the load.
func (r *Rig) Senders() []common.Address {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.senders)
}

// StartHost starts a host on the disk that it has.
func (r *Rig) StartHost(name string) { r.startAs(name, r.hostRole(name)) }

// Miscompute has a host's runs leave too much in a counter, from now until mend is called, and through restarts.
func (r *Rig) Miscompute(name string) (mend func()) {
	r.miscomputing.Store(name, true)
	return func() { r.miscomputing.Delete(name) }
}

// SlowDown has a host make one run at a time from now on, each of which takes so long.
func (r *Rig) SlowDown(name string, runTime time.Duration) { r.runTimes.Store(name, runTime) }

func (r *Rig) hostRole(name string) node.Role {
	var core wait.Mutex
	spoil := func(_ *entry.Entry, result *evm.Result) {
		if runTime, isSlow := r.runTimes.Load(name); isSlow {
			core.Lock()
			time.Sleep(runTime.(time.Duration))
			core.Unlock()
		}
		_, isWrong := r.miscomputing.Load(name)
		if i := slices.IndexFunc(result.Accesses, func(a evm.Access) bool { return a.After != a.Before && a.Key.Kind == entry.Storage }); isWrong && i >= 0 {
			result.Accesses[i].After[0] = 0xba
		}
	}
	return remote.WithReruns(func(ctx context.Context, env *node.Env) error { return host.RunMiscomputing(ctx, env, spoil) })
}

// startAs runs a role once its node knows the log's name, as the program does.
func (r *Rig) startAs(name string, role func(context.Context, *node.Env) error) {
	apart := maps.Clone(r.apart)
	r.envs[name] = r.Start(name, func(ctx context.Context, env *node.Env) error {
		if err := env.AwaitLog(ctx); err != nil {
			return err
		}
		if apart[env.Self.Group] {
			cutOff(env, env.Self.Group)
		}
		return role(ctx, env)
	})
}

// Env returns the surroundings of a host's or the sequencer's latest start.
func (r *Rig) Env(name string) *node.Env { return r.envs[name] }

// CopyDisk returns what a power loss would leave of a node's disk now.
func (r *Rig) CopyDisk(name string) *vfs.MemFS {
	return r.FS(name).(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
}

// Until waits for something to be so.
func (r *Rig) Until(what string, so func() bool) {
	r.t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !so(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) || r.t.Failed() {
			for name, env := range r.envs {
				r.t.Logf("%s: %q", name, env.NotReady())
			}
			r.t.Fatalf("waited in vain until %s", what)
		}
	}
}

// Run waits until the log has grown by some positions.
func (r *Rig) Run(positions entry.Position) {
	r.t.Helper()
	goal := r.Last() + positions
	r.Until("the log has grown", func() bool { return r.Last() >= goal })
}

// Ready waits until a host follows the log.
func (r *Rig) Ready(name string) {
	r.t.Helper()
	r.Until(name+" is ready", func() bool { return r.envs[name].NotReady() == "" })
}

// Pruned waits until the log no longer reaches back to a position for a group.
func (r *Rig) Pruned(g entry.Group, p entry.Position) {
	r.t.Helper()
	r.Until("the log is pruned", func() bool {
		_, err := protocol.Follow.Call(r.t.Context(), r.Operator.Relays()[0].Peer, &protocol.FollowRequest{Group: g, After: p})
		if err == nil {
			time.Sleep(100 * time.Millisecond) // each look has the relay read all the log from there on
		}
		return rpc.CodeOf(err) == rpc.Pruned
	})
}

// Outlast waits until the present block has left the log's retention. Then it
// restarts the sequencer, whose relay would still have a small log in memory.
func (r *Rig) Outlast() {
	r.t.Helper()
	head, err := r.Operator.Latest(r.t.Context())
	if err != nil {
		r.t.Fatal(err)
	}
	relay := r.Operator.Relays()[0]
	r.Until("the retention has passed", func() bool {
		_, err := protocol.Block.Call(r.t.Context(), relay.Peer, &protocol.BlockRequest{Number: head.Block + 1})
		return rpc.CodeOf(err) == rpc.Pruned
	})
	r.Stop(relay.Name)
	r.envs[relay.Name] = r.Start(relay.Name, remote.WithReruns(sequencer.Run))
}

// StopQuestioning leaves a host without readers, like most.
func (r *Rig) StopQuestioning(name string) { r.unquestioned.Store(name, true) }

// Ease leaves a tenth of the load and of the questions, for a test that lets much time pass.
func (r *Rig) Ease() { r.isEased.Store(true) }

func (r *Rig) pause(d time.Duration) {
	if r.isEased.Load() {
		d *= 10
	}
	time.Sleep(d)
}

// Rest ends the load, and the questions to the hosts.
func (r *Rig) Rest() { r.rest() }

// Check ends the load. Every host must then count every receipt and have its
// replicas' digest, and every answer that any host gave must have been right.
func (r *Rig) Check() {
	r.t.Helper()
	r.rest()
	head, err := r.Operator.Latest(r.t.Context())
	if err != nil {
		r.t.Fatal(err)
	}
	digests := map[entry.Group]uint64{}
	for _, m := range r.Operator.WithRole(cluster.Host) {
		var read *protocol.ReadReply
		var digest *protocol.DigestReply
		hosted, request := r.countersOf(m.Group), &protocol.ReadRequest{At: head.Position}
		for _, i := range hosted {
			request.Keys = append(request.Keys, r.Counters[i])
		}
		r.Until(m.Name+" has the whole log", func() bool {
			read, _ = protocol.Read.Call(r.t.Context(), m.Peer, request)
			digest, _ = protocol.Digest.Call(r.t.Context(), m.Peer, &protocol.DigestRequest{At: head.Position})
			return read != nil && digest != nil
		})
		for j, i := range hosted {
			r.answers = append(r.answers, answer{m, i, entry.Witness{Value: read.Values[j], AsOf: head.Position}})
		}
		if other, ok := digests[m.Group]; ok && other != digest.Digest {
			r.t.Errorf("%s has another digest than its replicas", m.Name)
		}
		digests[m.Group] = digest.Digest
	}
	for _, a := range r.answers {
		var want int64
		for _, p := range r.counted[a.counter] {
			if p <= a.AsOf {
				want++
			}
		}
		if a.Value != common.BigToHash(big.NewInt(want)) {
			r.t.Fatalf("%s said %v as of %d, want %d", a.host.Name, a.Value.Big(), a.AsOf, want)
		}
	}
}

// Metric returns one of a node's numbers, or 0 if it does not answer.
func (r *Rig) Metric(name, metric string) float64 {
	response, err := http.Get("http://" + r.Operator.Member(name).Ops + "/metrics")
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	page, _ := io.ReadAll(response.Body)
	_, line, _ := strings.Cut(string(page), "\n"+metric+" ")
	line, _, _ = strings.Cut(line, "\n")
	value, _ := strconv.ParseFloat(line, 64)
	return value
}
