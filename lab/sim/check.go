package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/verify"
)

// heavyRun is how long a core may be kept from others by one run, before that explains a time-out.
const heavyRun = 10 * ms

// The history is all that nodes have computed and told, in all their lives.
type history struct {
	outcomes    map[entry.Position]*entry.Outcome
	submissions []*submission
	told        []fact // every witness and every read
	foreruns    []toldRun
}

// A fact is somebody's word that a key had a value at a position.
type fact struct {
	by    string // and the promise that is at stake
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
	final, positions := w.replayOnOracle(slices.Concat(w.history.told, w.factsInLog()))
	w.checkAnswers(positions)
	w.checkLogIndices()
	w.checkDeployments()
	w.checkDeadlines()
	w.checkForerunners()
	for _, s := range w.log.settled {
		if o := w.history.outcomes[s.Position]; s.GasUsed != o.GasUsed || !o.Checksums().Match(&s) {
			failf("P1: the log notes %+v, but the outcome is %+v", s, o)
		}
		w.checkAgreed(&s)
	}
	for _, p := range w.log.certain {
		if w.mispredictions == 0 && w.history.outcomes[p].Verdict == entry.Void {
			failf("the log took entry %d while it was crowded, and that is void", p)
		}
	}
	for _, h := range slices.Concat(w.groups...) {
		w.checkStore(h, final)
	}
	for _, g := range w.gateways {
		g.checkEmpty()
	}
	for _, p := range w.predictors {
		p.lane.checkEmpty()
	}
	w.checkTimeOuts()
	if !w.moves { // a move's steps make sense only for the placement that they were made for
		for _, groups := range []int{1, 3, 16} {
			w.replayOnGroups(groups)
		}
	}
	if w.report.Depth > max(maxOutageDepth, w.log.longestChain) && w.scenario == outage {
		failf("one group's outage led to recomputation %d deep, but no chain of unsettled entries was longer than %d", w.report.Depth, w.log.longestChain)
	}
}

// checkAgreed demands that a finisher's settlement names two machines.
func (w *world) checkAgreed(s *entry.Settlement) {
	if s.IsBare() || w.prunes && s.Second == 0 && s.Answerer != 0 {
		return
	}
	roster := w.nodes[0].Roster()
	first, second := roster.Find(cmp.Or(s.Answerer, s.Source)), roster.Find(s.Second)
	if second == nil || first.Machine == second.Machine {
		failf("P1: position %d is settled on one machine's run: %+v", s.Position, s)
	}
}

// checkTimeOuts demands that nothing is waited for in vain while all is well. A time-out would hide such a bug.
func (w *world) checkTimeOuts() {
	if w.scenario != healthy || w.longestRun > heavyRun {
		return
	}
	w.mark("run is held to have no time-out")
	for _, p := range w.predictors {
		timeOuts := p.lane.finisher.Counts.TimeOuts
		if p.gateway != nil {
			counts := p.gateway.counts()
			timeOuts += counts.TimeOuts + counts.Reoffered + counts.Finisher.TimeOuts
		}
		if timeOuts > 0 {
			failf("%v has had %d time-outs, without a fault or a heavy run", p, timeOuts)
		}
	}
}

// factsInLog returns what the log's witnesses and settlements say.
func (w *world) factsInLog() (facts []fact) {
	for _, e := range w.log.entries {
		by := fmt.Sprint("P2: a witness of entry ", e.Position)
		for _, c := range e.Claims {
			if c.AsOf != entry.Forever {
				facts = append(facts, fact{by, c.Key, c.AsOf, c.Value})
			}
			if c.Writer == 0 {
				facts = append(facts, fact{by, c.Key, e.Position - 1, c.Value})
			}
		}
	}
	for _, s := range w.log.settled {
		e, by := w.log.entries[s.Position-1], fmt.Sprint("P2: the settlement of entry ", s.Position)
		if _, ok := e.UnpackInputs(s.Inputs); !ok && len(s.Inputs) > 0 {
			failf("%s has inputs that do not fit", by)
		}
		for i, value := range entry.Unpack(s.Inputs, len(e.Claims)) {
			facts = append(facts, fact{by, e.Claims[i].Key, e.Position - 1, value})
		}
		for i, value := range entry.Unpack(s.Outputs, len(e.Claims)) {
			facts = append(facts, fact{by, e.Claims[i].Key, e.Position, value})
		}
	}
	return facts
}

// replayOnOracle runs the entries that were not void on plain go-ethereum (P2, P6), and checks each fact at its position.
// It returns the state at the end, and the position of each transaction.
func (w *world) replayOnOracle(facts []fact) (final state, positions map[common.Hash]entry.Position) {
	oracle, accounts := verify.New(chainID), types.GenesisAlloc{}
	for address, a := range w.file.Genesis {
		accounts[address] = types.Account{Balance: a.Balance.ToInt(), Nonce: a.Nonce, Code: a.Code}
	}
	oracle.Load(accounts)
	senders := map[common.Address]struct{}{}
	for _, sender := range theCast().senders {
		senders[sender] = struct{}{}
	}
	slices.SortStableFunc(facts, func(a, b fact) int { return cmp.Compare(a.at, b.at) })
	checkFacts := func(through entry.Position) {
		for ; len(facts) > 0 && facts[0].at <= through; facts = facts[1:] {
			if f, want := facts[0], valueOn(oracle, senders, facts[0].key); f.value != want {
				failf("%s says that %v was %v at %d, but it was %v", f.by, f.key, f.value, f.at, want)
			}
		}
	}

	final, positions = state{}, map[common.Hash]entry.Position{}
	for _, e := range w.log.entries {
		checkFacts(e.Position - 1)
		o := w.history.outcomes[e.Position]
		if w.markDelegations(e, o.Verdict); o.Verdict == entry.Void {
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
		msg.SetCodeAuthorizations = tx.SetCodeAuthorizations()
		want, err := oracle.Apply(msg, verify.Block{Number: e.Block, Time: e.Time, Mix: e.Ancestry.Mix(), NoDeploy: e.NoDeploy, Expired: e.Deadline.HasPassed(e.Block, e.Time)})
		if got := verify.ReceiptOf(&msg, o); err != nil || got != want {
			failf("P2: position %d is %v; the oracle says %v, %v", e.Position, got, want, err)
		}
		if !want.OK {
			w.mark("entry reverts", e.Position)
		}
	}
	if checkFacts(w.log.last()); len(facts) > 0 {
		failf("%s names position %d, which is not in the log", facts[0].by, facts[0].at)
	}
	oracle.State(senders, func(k entry.Key, value common.Hash) { final[k] = value })
	return final, positions
}

func valueOn(oracle *verify.Oracle, senders map[common.Address]struct{}, k entry.Key) common.Hash {
	switch db := oracle.StateDB(); k.Kind {
	case entry.Storage:
		return oracle.Slot(k.Address, k.Slot)
	case entry.Balance:
		return db.GetBalance(k.Address).Bytes32()
	case entry.Nonce:
		nonce := db.GetNonce(k.Address)
		if _, sends := senders[k.Address]; sends {
			nonce = min(nonce, 1)
		}
		return uint256.NewInt(nonce).Bytes32()
	case entry.Code:
		return oracle.CodeValue(k.Address)
	}
	return common.Hash{}
}

func messageOf(m *evm.Message) core.Message {
	return core.Message{From: m.From, To: m.To, Nonce: m.Nonce, Value: &m.Value, GasLimit: m.Gas, Data: m.Data}
}

// checkAnswers holds each receipt to its outcome, and each refusal to P4.
func (w *world) checkAnswers(positions map[common.Hash]entry.Position) {
	owed := map[common.Hash]bool{} // to a submission that came before the transaction was saved, and was not refused
	for _, s := range w.history.submissions {
		switch hash, at := s.tx.Hash, positions[s.tx.Hash]; {
		case s.refusal != nil && s.saved:
			failf("P4: a duplicate of %v, which ran at %d, was refused: %v", hash, at, s.refusal)
		case s.refusal != nil && s.refusal.Used && at != 0:
			failf("P4: %v ran at %d, but was refused: %v", hash, at, s.refusal)
		case s.refusal != nil:
			continue
		case s.outcome == nil:
		case s.outcome.Position != at:
			failf("P1: a receipt names position %d, but its transaction ran at %d", s.outcome.Position, at)
		case !sameReceipt(s.outcome, w.history.outcomes[at]):
			failf("P1: the receipt of %d is not its outcome", at)
		}
		owed[s.tx.Hash] = owed[s.tx.Hash] || !s.saved
	}
	for _, s := range w.history.submissions {
		if hash := s.tx.Hash; positions[hash] != 0 && !owed[hash] {
			failf("P4: a refused transaction, %v, ran at %d", hash, positions[hash])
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
			if got[k] = page.Values[i]; k.Kind == entry.Code && entry.IsCodeHash(got[k]) {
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
