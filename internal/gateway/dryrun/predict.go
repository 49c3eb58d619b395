package dryrun

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
)

// A Prediction is a question about one transaction, and its answer.
type Prediction struct {
	Message *evm.Message
	// Envs are the blocks that it may land in, the likeliest first. It claims what any would need.
	Envs []evm.Env
	// Also are further claims to make, without witnesses.
	// Only the likeliest block is worth waiting for a group: the others, and Also, are dropped if they need a silent one.
	Also entry.Claims

	// Claims is nil if the transaction has to wait: for the group in Blocked, for
	// an earlier one of its sender, or because the work before it filled the budget.
	Claims  entry.Claims
	Result  *evm.Result
	Cost    time.Duration // of one run
	Blocked *Blocked
	Lacks   common.Address // the first that it needs of that group

	results []*evm.Result // one for each env
	guesses int           // how many the round had made by the end of its runs
	needs   int           // and by the end of its first run
	skipped bool
}

// Predict finds the claims that the transactions need if they run in this order
// with nothing in between, until their costs add up to the budget or their rounds are too many.
func (v *View) Predict(ctx context.Context, batch []*Prediction, budget time.Duration) error {
	if len(batch) > 0 {
		v.sender = binary.BigEndian.Uint32(batch[0].Message.From[:])
	}
	for round := 0; ; round++ {
		v.startRound()
		state := &inOrder{base: guessing{v}}
		var slow *patient
		if round >= guessingRounds && len(batch) == 1 {
			slow = &patient{ctx: ctx, view: v}
			state.base = slow
		}
		whole := v.runBatch(batch, state, round, budget)
		right, err := false, error(nil)
		if slow != nil && slow.err != nil {
			err = slow.err
		} else {
			right, err = v.confirm(ctx)
		}
		if blocked, ok := errors.AsType[Blocked](err); ok {
			v.blame(batch, blocked, slow != nil)
		} else if err != nil {
			return err
		} else if right && whole {
			break
		} else if round >= guessingRounds {
			// Each round costs the whole batch, and may gain only one key of one transaction.
			batch = batch[:max(v.confirmed(batch), 1)]
		}
	}
	for _, p := range batch {
		if !p.skipped {
			p.Result, p.Claims = p.results[0], v.claims(p)
		}
	}
	return nil
}

// confirmed counts the batch's first transactions whose runs in the last round stand.
func (v *View) confirmed(batch []*Prediction) int {
	right := 0
	for ; right < len(v.guesses); right++ {
		if w, ok := v.known[v.guesses[right].key]; !ok || w.Value != v.guesses[right].value {
			break
		}
	}
	for i, p := range batch {
		if !p.skipped && (p.guesses > right || slices.ContainsFunc(p.results, func(r *evm.Result) bool { return r.Aborted })) {
			return i
		}
	}
	return len(batch)
}

// runBatch is one round. It reports whether every run went to its end.
func (v *View) runBatch(batch []*Prediction, state *inOrder, round int, budget time.Duration) bool {
	var waiting []common.Address
	whole := true
	for i, p := range batch {
		p.skipped = p.Blocked != nil || budget <= 0 || slices.Contains(waiting, p.Message.From)
		if p.skipped {
			if budget > 0 {
				waiting = append(waiting, p.Message.From)
			}
			continue
		}
		v.startRun(round, p.Message.Data)
		state.message = p.Message
		v.run(p, state)
		p.guesses, budget = len(v.guesses), budget-p.Cost
		for _, r := range p.results {
			whole = whole && !r.Aborted
		}
		whole = whole && v.allowed >= 0
		if i < len(batch)-1 && !p.results[0].Aborted {
			state.apply(p.results[0])
		}
	}
	return whole
}

// run repeats only the runs whose inputs have changed since the last round.
func (v *View) run(p *Prediction, state *inOrder) {
	if p.results == nil {
		p.results = make([]*evm.Result, len(p.Envs))
	}
	for i, env := range p.Envs {
		if !state.agrees(p.results[i]) {
			v.withMachine(func(m *evm.Machine) {
				start := v.runner.Clock()
				p.results[i] = m.Run(env, p.Message, state)
				if i == 0 {
					p.Cost = cost(v.runner.Clock()-start, p.results[0].PeakGas)
				}
			})
		}
		if i == 0 {
			p.needs = len(v.guesses)
		}
	}
	for i := range p.Also {
		if k := p.Also[i].Key; k.Kind != entry.Logs {
			state.Get(k)
		}
	}
}

// cost keeps a run that lost its core from looking heavy. Ordinary code takes half
// a nanosecond a gas, and little gas cannot take long whatever the code.
func cost(took time.Duration, gas uint64) time.Duration {
	if gas < 400_000 {
		return min(took, time.Duration(gas/2))
	}
	return min(took, time.Duration(gas*20))
}

// blame sets aside the transaction that made the round's first guess: all before
// that guess was confirmed, so it really does need the silent group, unless only its precautions do.
func (v *View) blame(batch []*Prediction, blocked Blocked, patient bool) {
	for _, p := range batch {
		ranOutOfCode := len(v.guesses) == 0 && !p.skipped && slices.ContainsFunc(p.results, func(r *evm.Result) bool { return r.Aborted })
		if p.skipped || p.guesses == 0 && !ranOutOfCode && len(batch) > 1 {
			continue
		}
		needed := p.results[0].Aborted // for want of code, or of a key if it was patient
		if !patient && len(v.guesses) > 0 {
			needed = p.needs > 0
		}
		if !needed && (len(p.Envs) > 1 || len(p.Also) > 0) {
			p.Envs, p.results, p.Also = p.Envs[:1], p.results[:1], nil
		} else if p.Blocked = &blocked; len(v.guesses) > 0 {
			p.Lacks = v.guesses[0].key.Address
		}
		return
	}
}

func (v *View) claims(p *Prediction) entry.Claims {
	claims := ClaimsOf(p.results[0])
	for _, r := range p.results[1:] {
		claims = Union(claims, ClaimsOf(r))
	}
	claims = Union(claims, p.Also)
	for i := range claims {
		if c := &claims[i]; c.Kind == entry.Logs || isFirstSend(p.Message, &c.Key) {
			c.Witness = entry.Witness{AsOf: entry.Forever}
		} else {
			c.Witness = v.known[c.Key]
		}
	}
	for _, a := range p.results[0].Accesses {
		if _, hot := v.hot[a.Key]; a.After != a.Before && a.Key.Kind != entry.Code && !hot {
			v.runner.memory.expect(a.Key, a.After)
		}
	}
	// Claims on one address encode smaller side by side.
	slices.SortStableFunc(claims, func(a, b entry.Claim) int { return a.Address.Cmp(b.Address) })
	return claims
}

// ClaimsOf returns the claims, without witnesses, that a run needed. A key that
// was set back, as a reentrancy guard is, counts as only read: claiming to write
// it would put all a router's users in one line.
func ClaimsOf(r *evm.Result) entry.Claims {
	claims := make(entry.Claims, len(r.Accesses))
	for i, a := range r.Accesses {
		claims[i].Key, claims[i].Write = a.Key, a.After != a.Before
	}
	for i, log := range r.Logs {
		if i > 0 && log.Address == r.Logs[i-1].Address {
			continue
		}
		if !slices.ContainsFunc(claims, func(c entry.Claim) bool { return c.Address == log.Address && (c.Write || c.Kind == entry.Logs) }) {
			claims = append(claims, entry.Claim{Key: entry.Key{Address: log.Address, Kind: entry.Logs}})
		}
	}
	return claims
}

// Union widens claims, in place, to allow all that more does.
func Union(claims, more entry.Claims) entry.Claims {
	if len(more) == 0 {
		return claims
	}
	index := make(map[entry.Key]int, len(claims))
	for i := range claims {
		index[claims[i].Key] = i
	}
	for _, c := range more {
		if i, ok := index[c.Key]; ok {
			claims[i].Write = claims[i].Write || c.Write
		} else if len(claims) < entry.MaxClaims {
			claims = append(claims, entry.Claim{Key: c.Key, Write: c.Write})
		}
	}
	return claims
}

// inOrder lays the writes of a batch's earlier transactions over a state.
type inOrder struct {
	base    evm.State
	message *evm.Message // the one that is running
	written map[entry.Key]common.Hash
	code    map[common.Hash][]byte
}

func (s *inOrder) Get(k entry.Key) (common.Hash, bool) {
	if isFirstSend(s.message, &k) {
		return common.Hash{}, true
	}
	value, ok := s.base.Get(k) // even if it was written, the claim will need a witness
	if written, found := s.written[k]; found {
		value = written
	}
	return value, ok
}

// isFirstSend reports whether k is the "has sent" of a sender's first transaction.
// That needs no witness, and so no home group: it is 0 until this very transaction.
func isFirstSend(m *evm.Message, k *entry.Key) bool {
	return m.Nonce == 0 && k.Kind == entry.Nonce && k.Address == m.From
}

func (s *inOrder) Code(address common.Address, hash common.Hash) ([]byte, bool) {
	if code, ok := s.code[hash]; ok {
		return code, true
	}
	return s.base.Code(address, hash)
}

// agrees reports whether an earlier run would read the same again.
func (s *inOrder) agrees(r *evm.Result) bool {
	if r == nil || r.Aborted {
		return false
	}
	for i := range r.Accesses {
		if value, ok := s.Get(r.Accesses[i].Key); !ok || value != r.Accesses[i].Before {
			return false
		}
	}
	return true
}

func (s *inOrder) apply(r *evm.Result) {
	if s.written == nil {
		s.written, s.code = map[entry.Key]common.Hash{}, map[common.Hash][]byte{}
	}
	for _, a := range r.Accesses {
		if a.After != a.Before {
			s.written[a.Key] = a.After
		}
	}
	for _, code := range r.Code {
		s.code[crypto.Keccak256Hash(code)] = code
	}
}
