package sim

import (
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/host/schedule"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
)

const (
	storeEvery  = 50 * ms
	syncEvery   = 2 * time.Second
	forgetEvery = 200 * ms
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
	code         map[common.Hash][]byte
	currentUntil time.Duration
	wantedUntil  time.Duration // somebody has lately waited for it
	rouse        func()        // ends a rest; nil unless it is resting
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
	h.spawn(func() {
		if h.w.chance(0.5) {
			h.copyResults()
		}
		h.graph = schedule.New(h.group, h.stored())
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
	h.sleep(w.between(0, ms)) // so that entries finish out of order
	o := w.execute(t, h.library)
	for _, code := range o.Code {
		h.code[crypto.Keccak256Hash(code)] = code
	}
	if t.Depth > 0 {
		w.mark("host recomputes an entry", h, o.Position, "depth", t.Depth)
		w.report.Depth = max(w.report.Depth, t.Depth)
	}
	if t.Doomed {
		w.mark("host voids an entry because of the sender's previous", h, o.Position)
	}
	w.history.ran(h, o)
	h.graph.Finish(t, o)
	h.work()
}

// execute borrows an executor, because the library may suspend it.
func (w *world) execute(t *schedule.Task, library execute.Library) *entry.Outcome {
	if len(w.executors) == 0 {
		w.executors = append(w.executors, execute.New(chainID))
	}
	x := w.executors[len(w.executors)-1]
	w.executors = w.executors[:len(w.executors)-1]
	var msg *evm.Message
	if !t.Entry.IsStep() {
		tx, err := evm.Decode(t.Entry.Raw, t.Entry.Sender)
		must(err)
		msg = &tx.Message
	}
	o := x.Run(&t.Work, msg, library)
	w.executors = append(w.executors, x)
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
		results[i] = protocol.ResultOf(t.Entry, t.Outcome, h.group)
	}
	must(h.store.Apply(results, through))
	h.graph.Stored(len(tasks))
}

// The rest answers other nodes.

func (h *host) current() bool { return h.w.now < h.currentUntil }

// outcome is whole while it is in memory, and then only the group's part.
func (h *host) outcome(p entry.Position) (*entry.Outcome, status) {
	if !h.current() {
		return nil, silent
	}
	h.called()
	t := h.graph.Task(p)
	if t != nil && t.Depth == 0 && p <= h.stored() && h.w.chance(h.w.amnesia) {
		t = nil
	}
	if t != nil && t.Outcome != nil {
		return t.Outcome, answered
	}
	if t != nil || p > h.stored() {
		h.urge(p)
		return nil, busy
	}
	result, err := h.store.Result(p)
	must(err)
	if result == nil {
		return nil, silent // the group had no part in it
	}
	h.w.mark("host tells an outcome from its disk", h, p)
	return result.Outcome, answered
}

// recompute is outcome for a host that is no participant.
func (h *host) recompute(p entry.Position) (*entry.Outcome, status) {
	if !h.current() {
		return nil, silent
	}
	if h.graph.Task(p) != nil {
		return h.outcome(p)
	}
	h.spawn(func() { h.rerun(h.fetchSettled(p)) })
	return nil, busy
}

func (h *host) witness(wants []protocol.Want) ([]entry.Witness, status) {
	return h.versions(wants, false)
}

// read takes each After as the exact position.
func (h *host) read(wants []protocol.Want) ([]entry.Witness, status) {
	return h.versions(wants, true)
}

func (h *host) versions(wants []protocol.Want, exact bool) (witnesses []entry.Witness, _ status) {
	if !h.current() {
		return nil, silent
	}
	h.called()
	for _, want := range wants {
		v, missing := h.graph.Answer(h.placement, want.Key, want.After, !exact)
		if missing != 0 {
			h.urge(missing)
			return nil, busy
		}
		if g, _ := h.placement.At(want.Key.Address, v.AsOf); g != h.group {
			h.w.mark("host is asked for a key that has moved", h)
			return nil, silent
		}
		if v.Stored {
			var err error
			v.Value, err = h.store.Get(want.Key, v.AsOf)
			must(err)
		}
		witnesses = append(witnesses, entry.Witness{Value: v.Value, AsOf: v.AsOf})
		h.w.history.told = append(h.w.history.told, fact{h.node, want.Key, v.AsOf, v.Value})
	}
	return witnesses, answered
}

func (h *host) ownCode(hash common.Hash) ([]byte, status) {
	if code, ok := h.code[hash]; ok {
		return code, answered
	}
	if code, err := h.store.Code(hash); err == nil {
		return code, answered
	}
	return nil, silent
}
