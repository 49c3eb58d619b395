package sim

import (
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/verify"
)

// The history is all that nodes have computed and told, in all their lives.
type history struct {
	outcomes map[entry.Position]*entry.Outcome
	receipts []*receipt
	told     []fact // every witness and every read
}

// A fact is a node's word that a key had a value at a position.
type fact struct {
	by    *node
	key   entry.Key
	at    entry.Position
	value common.Hash
}

type state map[entry.Key]common.Hash

func (h *history) ran(by *host, o *entry.Outcome) {
	if h.outcomes == nil {
		h.outcomes = map[entry.Position]*entry.Outcome{}
	}
	if first := h.outcomes[o.Position]; first == nil {
		h.outcomes[o.Position] = o
	} else if first.Digest != o.Digest {
		failf("P1: %v has another outcome of %d than the first:\n%+v\n%+v", by, o.Position, o, first)
	}
}

// check holds a finished run to the promises.
func (w *world) check() {
	states, positions := w.replayOnOracle()
	w.checkReceipts(positions)
	w.checkInputs(states)
	for _, f := range w.history.told {
		if want := states[f.at][f.key]; f.value != want {
			failf("P3, P7: %v said that %v was %v at %d, but it was %v", f.by, f.key, f.value, f.at, want)
		}
	}
	for _, h := range slices.Concat(w.groups...) {
		w.checkStore(h, states[w.log.last()])
	}
	if !hasMoves(w.report.Seed) { // a move's steps make sense only for the placement that they were made for
		for _, groups := range []int{1, 3, 16} {
			w.replayOnGroups(groups)
		}
	}
	if n := w.report.Marks["host recomputes an entry"]; n > 0 && scenarioOf(w.report.Seed) == healthy {
		failf("a healthy network recomputed %d entries", n)
	}
	if w.report.Depth > maxOutageDepth && scenarioOf(w.report.Seed) == outage {
		failf("one group's outage led to recomputation %d deep", w.report.Depth)
	}
}

// replayOnOracle runs the entries that were not void on plain go-ethereum (P2, P6).
// It returns the state at each position, and the position of each transaction.
func (w *world) replayOnOracle() (states []state, positions map[common.Hash]entry.Position) {
	oracle, accounts := verify.New(chainID), types.GenesisAlloc{}
	for address, a := range w.file.Genesis {
		accounts[address] = types.Account{Balance: a.Balance.ToInt(), Nonce: a.Nonce, Code: a.Code}
	}
	oracle.Load(accounts)
	senders := map[common.Address]struct{}{}
	for _, sender := range theCast().senders {
		senders[sender] = struct{}{}
	}
	current := func() state {
		s := state{}
		oracle.State(senders, func(k entry.Key, value common.Hash) { s[k] = value })
		return s
	}

	states, positions = []state{current()}, map[common.Hash]entry.Position{}
	for _, e := range w.log.entries {
		o := w.history.outcomes[e.Position]
		if o.Verdict == entry.Void {
			states = append(states, states[len(states)-1])
			continue
		}
		if earlier, ran := positions[e.Hash]; ran {
			failf("P4: one transaction ran at %d and at %d", earlier, e.Position)
		}
		positions[e.Hash] = e.Position
		var tx types.Transaction
		must(tx.UnmarshalBinary(e.Raw))
		msg := messageOf(&evm.Message{From: e.Sender, To: tx.To(), Nonce: tx.Nonce(), Gas: tx.Gas(), Data: tx.Data()})
		msg.Value.SetFromBig(tx.Value())
		want, err := oracle.Apply(msg, verify.Block{Number: e.Block, Time: e.Time})
		if got := verify.ReceiptOf(&msg, o); err != nil || got != want {
			failf("P2: position %d is %v; the oracle says %v, %v", e.Position, got, want, err)
		}
		if !want.OK {
			w.mark("entry reverts", e.Position)
		}
		states = append(states, current())
	}
	return states, positions
}

func messageOf(m *evm.Message) core.Message {
	return core.Message{From: m.From, To: m.To, Nonce: m.Nonce, Value: &m.Value, GasLimit: m.Gas, Data: m.Data}
}

func (w *world) checkReceipts(positions map[common.Hash]entry.Position) {
	for _, r := range w.history.receipts {
		at := positions[r.tx.Hash]
		switch {
		case r.outcome == nil && at != 0:
			failf("P4: a refused transaction ran at %d", at)
		case r.outcome == nil:
		case r.outcome.Position != at:
			failf("P1: a receipt names position %d, but its transaction ran at %d", r.outcome.Position, at)
		case !sameReceipt(r.outcome, w.history.outcomes[at]):
			failf("P1: the receipt of %d is not its outcome", at)
		}
	}
	for _, s := range w.log.settled {
		if o := w.history.outcomes[s.Position]; s.Verdict != o.Verdict || s.GasUsed != o.GasUsed {
			failf("P1: the log notes %+v, but the outcome is %+v", s, o)
		}
	}
}

// checkInputs demands that the inputs which the log notes were the state just before their entry.
func (w *world) checkInputs(states []state) {
	for _, s := range w.log.settled {
		if len(s.Inputs) == 0 {
			continue
		}
		e := w.log.entries[s.Position-1]
		inputs, ok := e.UnpackInputs(s.Inputs)
		if !ok {
			failf("P2: the inputs that the log notes do not fit position %d", s.Position)
		}
		for i, c := range e.Claims {
			if want := states[s.Position-1][c.Key]; inputs[i] != want {
				failf("P2: the inputs that the log notes for %d have %v at %v, but it was %v", s.Position, inputs[i], c.Key, want)
			}
		}
	}
}

func sameReceipt(a, b *entry.Outcome) bool {
	call := &core.Message{To: new(common.Address)}
	return a.Verdict == b.Verdict && verify.ReceiptOf(call, a) == verify.ReceiptOf(call, b)
}

// checkStore demands exactly the group's part of the state, and nothing foreign.
func (w *world) checkStore(h *host, all state) {
	want, got := maps.Clone(all), state{}
	maps.DeleteFunc(want, func(k entry.Key, _ common.Hash) bool { return w.log.placement().GroupOf(k.Address) != h.group })
	for next := new(entry.Key); next != nil; {
		page, err := h.store.Scan(&protocol.ScanRequest{At: w.log.last(), Start: *next})
		must(err)
		for i, k := range page.Keys {
			if got[k] = page.Values[i]; k.Kind == entry.Code {
				_, err = h.store.Code(got[k])
				must(err)
			}
		}
		next = page.Next
	}
	if !maps.Equal(got, want) {
		failf("P2: the state of %v is not the oracle's", h)
	}
}
