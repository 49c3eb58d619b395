package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/host/sharing"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
)

const (
	storeEvery  = 50 * ms
	syncEvery   = 2 * time.Second
	forgetEvery = 200 * ms
	hostCores   = 4
	// A host's cores are never slower than this for each unit of gas, so that it is the gateways that are overloaded.
	slowestHostGas = 10 * time.Nanosecond
	// currentFor is how long after it last saw the log's end a host is of use to others.
	currentFor = time.Second
)

// A host drives a schedule.Graph, executors and a store.
type host struct {
	*node
	group entry.Group
	first bool // of its group, which everyone asks first
	disk  disk

	store        *store.Store
	graph        *schedule.Graph // nil until the host follows the log
	placement    *placement.Map  // right up to the watermark
	watchers     schedule.Watchers
	advancing    []func()                 // requests that wait for the watermark or the store
	cores        [hostCores]time.Duration // when each is free
	code         map[common.Hash][]byte
	currentUntil time.Duration
	wantedUntil  time.Duration  // somebody has lately waited for it
	paging       bool           // through the settlements that it lacks
	expected     entry.Position // the highest that somebody has waited for
	rouse        func()         // ends a rest; nil unless it is resting

	rota    *sharing.Rota
	rounds  sharing.Rounds
	running []entry.Position
	referee *referee
}

func newHost(w *world, g entry.Group, replica int) *host {
	h := &host{group: g, first: replica == 0, disk: newDisk()}
	h.node = w.newNode(fmt.Sprintf("host-%d-%d", g, replica), h)
	return h
}

func (h *host) boot() {
	var err error
	h.store, err = store.Open(h.disk.fs, "state", store.Options{CacheBytes: 8 << 20})
	must(err)
	if _, started := h.store.Position(); !started {
		must(h.store.Apply([]protocol.Result{{Outcome: h.w.file.GenesisOutcome(h.group)}}, 0))
	}
	h.graph, h.code, h.currentUntil, h.rouse = nil, map[common.Hash][]byte{}, 0, nil
	h.rota, h.rounds, h.running = sharing.NewRota(h.name, h.group, sliceGas), sharing.Rounds{}, nil
	h.watchers, h.advancing = schedule.Watchers{}, nil
	h.spawn(func() {
		if h.w.chance(0.5) {
			h.copyResults()
		}
		h.graph, h.referee = schedule.New(h.group, h.stored()), newReferee(h)
		h.graph.IsApart = h.referee.isApart
		h.every(storeEvery, h.storeResults)
		h.every(syncEvery, func() { must(h.store.Sync()) })
		h.every(forgetEvery, h.forget)
		h.follow()
	})
}

func (h *host) halt() {
	h.disk.losePower()
	h.store.Condemn(fmt.Errorf("%v has crashed", h)) // so that closing does not sync
	_ = h.store.Close()                              // its files are no longer the disk's
}

func (h *host) stored() entry.Position {
	p, _ := h.store.Position()
	return p
}

// copyResults catches up from a replica's store, without running anything.
func (h *host) copyResults() {
	after := h.stored()
	reply, s := ask(h.node, h.w.groups[h.group], func(peer *host) (*protocol.OutcomesReply, status) {
		if peer.stored() <= after {
			return nil, silent
		}
		results, through, err := peer.store.Results(after, 0, 1<<20)
		must(err)
		return &protocol.OutcomesReply{Results: results, Through: through}, answered
	})
	if s == answered {
		must(h.store.Apply(reply.Results, reply.Through))
		h.w.mark("host catches up by results", h, "through", reply.Through)
	}
}

func (h *host) execute(t *schedule.Task) {
	w := h.w
	if h.adopt(t) {
		return
	}
	h.running = append(h.running, t.Position)
	isWrong := false
	o := runTask(func(use func(*execute.Executor)) {
		w.withExecutor(func(x *execute.Executor) {
			x.Miscompute = func(e *entry.Entry, r *evm.Result) {
				isWrong = h.getsWrong(e.Position)
				h.spoilRun(e, r)
			}
			use(x)
			x.Miscompute = nil
		})
	}, t, h.library)
	core := &h.cores[slices.Index(h.cores[:], slices.Min(h.cores[:]))]
	*core = max(*core, w.now) + time.Duration(o.GasUsed)*cmp.Or(w.hostGasTime, min(w.gasTime, slowestHostGas))
	h.spend(*core - w.now + w.between(0, ms/2)) // so that entries finish out of order
	for _, code := range o.Code {
		h.code[crypto.Keccak256Hash(code)] = code
	}
	if t.Depth > 0 {
		w.mark("host recomputes an entry", h, o.Position, "depth", t.Depth)
		if w.scenario == healthy && !w.log.movedSince(t.Entry) {
			failf("a healthy network recomputed entry %d", o.Position)
		}
		w.report.Depth = max(w.report.Depth, t.Depth)
	}
	if t.Doomed {
		w.mark("host voids an entry because of the sender's previous", h, o.Position)
	}
	if !isWrong {
		w.history.ran(h, o)
	}
	h.running = slices.DeleteFunc(h.running, func(p entry.Position) bool { return p == t.Position })
	if t.Depth == 0 {
		h.tell(o)
	}
	h.graph.Finish(t, o)
	h.work()
}

// withExecutor lends one that nobody else is using, because a library may suspend a run.
func (w *world) withExecutor(use func(*execute.Executor)) {
	if len(w.executors) == 0 {
		w.executors = append(w.executors, execute.New(chainID))
		w.executors[0].UseTraces(w.traces)
	}
	x := w.executors[len(w.executors)-1]
	w.executors = w.executors[:len(w.executors)-1]
	use(x)
	w.executors = append(w.executors, x)
}

func runTask(with func(func(*execute.Executor)), t *schedule.Task, library execute.Library) (o *entry.Outcome) {
	var msg *evm.Message
	if !t.Entry.IsStep() {
		tx, err := evm.Decode(t.Entry.Raw, t.Entry.Sender)
		must(err)
		msg = &tx.Message
	}
	with(func(x *execute.Executor) { o = x.Run(&t.Work, msg, library) })
	return o
}

func (h *host) library(hash common.Hash) ([]byte, bool) {
	code, s := h.ownCode(hash)
	if s != answered {
		if code = insist(h.node, h.w.sequencers, relay(0, func(protocol.Head) []byte { return h.w.log.code[hash] })); code == nil {
			failf("%v needs code %v, which is not in the log", h, hash)
		}
		h.code[hash] = code
	}
	return code, true
}

func (h *host) storeResults() {
	tasks, through := h.graph.Prefix()
	results := make([]protocol.Result, len(tasks))
	for i, t := range tasks {
		h.w.history.ran(h, t.Outcome)
		results[i] = protocol.ResultOf(t.Entry, t.Outcome, h.group)
	}
	must(h.store.Apply(results, through))
	h.graph.Stored(len(tasks))
	h.announce()
}
