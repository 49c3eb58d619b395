// Package execute turns an entry and its inputs into an outcome. It is the whole
// of what participants must agree on, and depends on nothing else.
package execute

import (
	"bytes"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/compiled"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/stored"
)

// A Library returns the code with a hash that the log holds. It may block; if it
// gives up, the run yields no outcome.
type Library func(common.Hash) ([]byte, bool)

// Lacking yields the address and the hash of each code among a work's inputs that neither the work nor the library has.
func (l Library) Lacking(w *entry.Work) iter.Seq2[common.Address, common.Hash] {
	return func(yield func(common.Address, common.Hash) bool) {
		s := state{brought: w.Code, library: l}
		for i, hash := range w.Inputs {
			if c := &w.Entry.Claims[i]; c.Kind == entry.Code && entry.IsCodeHash(hash) {
				if _, isAtHand := s.Code(c.Address, hash); !isAtHand && !yield(c.Address, hash) {
					return
				}
			}
		}
	}
}

// An Executor runs one entry at a time.
type Executor struct {
	// Crash is the result of the last run if the EVM panicked in it, and otherwise nil.
	Crash *evm.Result
	// Miscompute, which only tests set, may change what the EVM has found for an entry.
	Miscompute func(*entry.Entry, *evm.Result)
	// Summer gives the checksum of a run.
	entry.Summer

	machine *evm.Machine
	state   state
	encoded []byte
}

// New returns an executor.
func New(chainID uint64) *Executor { return &Executor{machine: evm.NewMachine(chainID)} }

// NewIndependent returns an executor for second runs. See evm.NewIndependentMachine.
func NewIndependent(chainID uint64) *Executor {
	return &Executor{machine: evm.NewIndependentMachine(chainID)}
}

// ChainID is evm.Machine.ChainID.
func (x *Executor) ChainID() uint64 { return x.machine.ChainID() }

// UseChecks is evm.Machine.UseChecks.
func (x *Executor) UseChecks(checks *evm.Checks) { x.machine.UseChecks(checks) }

// UseTraces is evm.Machine.UseTraces.
func (x *Executor) UseTraces(traces *compiled.Cache) { x.machine.UseTraces(traces) }

// Run returns the outcome of an entry whose inputs are all known, or nil if the library gave up or the EVM crashed.
// msg is the entry's transaction; an entry that holds none is void.
func (x *Executor) Run(t *entry.Work, msg *evm.Message, library Library) *entry.Outcome {
	o, _ := x.RunWithin(0, t, msg, library)
	return o
}

// RunWithin is Run, but stops without an outcome if that needs more than a budget of gas. 0 is no budget.
func (x *Executor) RunWithin(budget uint64, t *entry.Work, msg *evm.Message, library Library) (_ *entry.Outcome, overBudget bool) {
	o, overBudget := x.Draft(budget, t, msg, library)
	if o != nil {
		x.Complete(t, o)
	}
	return o, overBudget
}

// Draft is RunWithin, but leaves out the outcome's Digest, Inputs and Outputs. So the next entry of a chain need not wait for those.
func (x *Executor) Draft(budget uint64, t *entry.Work, msg *evm.Message, library Library) (_ *entry.Outcome, overBudget bool) {
	e := t.Entry
	s := &x.state
	s.reset(t, library)
	o := &entry.Outcome{Position: e.Position, Verdict: entry.Void}
	after := t.Inputs
	x.Crash = nil
	if !t.Doomed && msg != nil {
		env := evm.EnvOf(&e.Place)
		env.Budget = budget
		claimBinds := e.GasClaim != 0 && (budget == 0 || e.GasClaim <= budget)
		if claimBinds {
			env.Budget = e.GasClaim
		}
		if msg.Delegations != e.Delegations { // the signed bytes lack them
			msg = new(*msg)
			msg.Delegations = e.Delegations
		}
		r := x.machine.Predict(env, msg, s)
		if r.Crashed() {
			x.Crash = r
			return nil, false
		}
		if r.OverBudget && !claimBinds {
			return nil, true
		}
		if x.Miscompute != nil && !r.Aborted && !r.OverBudget {
			x.Miscompute(e, r)
		}
		if values, ok := s.withinClaims(r); ok {
			after, s.brought = values, slices.Concat(s.brought, r.Code)
			o.Verdict, o.GasUsed, o.Logs, o.Growth = entry.Committed, r.GasUsed, r.Logs, r.Growth()
			if e.Rules == compat.Version1 { // the digest covers the growth
				o.Growth = o.Growth.Netted()
			}
			if r.Err != nil {
				o.Verdict, o.Output = entry.Reverted, reasonOf(r, e.Rules)
			}
		}
		x.machine.Recycle(r)
	}

	o.Changes = t.Changes(after, o.Verdict == entry.Void)
	for i := range e.Claims {
		c := &e.Claims[i]
		if (c.Write || e.IsStep()) && c.Kind == entry.Code && entry.IsCodeHash(after[i]) {
			code, _ := s.Code(c.Address, after[i])
			o.Code = append(o.Code, code)
		}
	}
	if s.gaveUp {
		return nil, false
	}
	return o, false
}

// Complete adds the rest to an outcome that any executor has drafted.
func (x *Executor) Complete(t *entry.Work, o *entry.Outcome) {
	e, after, changes := t.Entry, append(x.state.after[:0], t.Inputs...), o.Changes
	for i := 0; i < len(e.Claims) && o.Verdict != entry.Void; i++ {
		if e.Claims[i].Write {
			after[i], changes = changes[0].After, changes[1:]
		}
	}
	x.state.after = after
	o.Digest = x.digest(*o, e.Rules)
	o.Inputs, o.Outputs = e.PackInputs(t.Inputs), e.PackOutputs(after)
}

// Adopt returns the outcome that another node has told, or nil unless that has the digest. It takes nothing on that node's word.
func (x *Executor) Adopt(t *entry.Work, told entry.RunOutcome, digest uint64) *entry.Outcome {
	if x.Crash = nil; told == nil {
		return nil
	}
	o, err := told.Unpack(t)
	if err != nil {
		return nil
	}
	x.state.entry = t.Entry
	for i := range o.Logs {
		if !x.state.mayLog(&o.Logs[i]) { // which also sets the group
			return nil
		}
	}
	for i := range o.Code { // caches keep it
		o.Code[i] = slices.Clone(o.Code[i])
	}
	if o.Digest = x.digest(*o, t.Entry.Rules); o.Digest != digest {
		return nil
	}
	return o
}

// SumOfOwn is Sum for a whole outcome that this process has just computed. It saves digesting that a second time.
func (x *Executor) SumOfOwn(t *entry.Work, o *entry.Outcome) (sum uint64, covered entry.Checksums) {
	if t.Entry.Rules.Has(compat.DigestWithoutGroups) {
		sum = x.SumByDigest(t, o)
	} else {
		sum = x.Sum(t, o)
	}
	return sum, x.Last
}

// reasonOf returns the output of a run that failed. go-ethereum also returns a creation's code if that can't be stored, and only rules 1 keep that.
func reasonOf(r *evm.Result, rules compat.Version) []byte {
	if r.Err == evm.ErrExecutionReverted || !rules.Has(compat.OnlyRevertOutput) {
		return r.Output
	}
	return nil
}

func (x *Executor) digest(o entry.Outcome, rules compat.Version) uint64 {
	o.Digest = 0
	switch {
	case rules.Has(compat.DigestWithoutGroups):
		x.encoded = o.AppendDigested(x.encoded[:0])
	case rules == compat.Version1:
		x.encoded, _ = stored.OutcomeTo1(&o).MarshalMsg(x.encoded[:0])
	default:
		x.encoded, _ = o.MarshalMsg(x.encoded[:0]) // an outcome always encodes
	}
	return xxhash.Sum64(x.encoded)
}

// A state lets the EVM see the claimed keys and nothing else.
type state struct {
	entry   *entry.Entry
	inputs  []common.Hash
	tags    []byte            // one for each claim, unless there is an index
	index   map[entry.Key]int // only if there are too many claims to search
	brought [][]byte
	hashes  []common.Hash // of the first so many of those
	library Library
	gaveUp  bool
	after   []common.Hash
}

// StateOf returns the state that an entry runs on, for a caller that traces it.
func StateOf(t *entry.Work, library Library) evm.State {
	s := new(state)
	s.reset(t, library)
	return s
}

func (s *state) reset(t *entry.Work, library Library) {
	*s = state{entry: t.Entry, inputs: t.Inputs, brought: t.Code, library: library, after: s.after[:0], tags: s.tags[:0]}
	if claims := t.Entry.Claims; len(claims) > maxSearchedClaims {
		s.index = make(map[entry.Key]int, len(claims))
		for i := range claims {
			s.index[claims[i].Key] = i
		}
		return
	}
	for i := range t.Entry.Claims {
		s.tags = append(s.tags, tagOf(&t.Entry.Claims[i].Key))
	}
}

// A search is several times quicker than a map. But a contract can give all its keys one tag, so beyond maxSearchedClaims there is a map.
const maxSearchedClaims = 256

func tagOf(k *entry.Key) byte { return k.Slot[31] + k.Address[19] + byte(k.Kind)<<5 }

func (s *state) find(k *entry.Key) (int, bool) {
	if s.index != nil {
		i, ok := s.index[*k]
		return i, ok
	}
	for i, tag := 0, tagOf(k); ; i++ {
		skipped := bytes.IndexByte(s.tags[i:], tag)
		if skipped < 0 {
			return 0, false
		}
		if i += skipped; s.entry.Claims[i].Key.Is(k) {
			return i, true
		}
	}
}

func (s *state) Get(k entry.Key) (common.Hash, bool) {
	i, ok := s.find(&k)
	if !ok {
		return common.Hash{}, false
	}
	return s.inputs[i], true
}

func (s *state) Code(_ common.Address, hash common.Hash) ([]byte, bool) {
	for i, code := range s.brought {
		if i == len(s.hashes) {
			s.hashes = append(s.hashes, crypto.Keccak256Hash(code))
		}
		if s.hashes[i] == hash {
			return code, true
		}
	}
	code, ok := s.library(hash)
	s.gaveUp = s.gaveUp || !ok
	return code, ok
}

// withinClaims returns each claim's value after the run, unless the run read,
// wrote or logged where it had no claim to, or passed its claim of gas or of logs.
func (s *state) withinClaims(r *evm.Result) ([]common.Hash, bool) {
	if r.Aborted || r.OverBudget {
		return nil, false
	}
	if s.entry.Rules.Has(compat.CountedLogs) && len(r.Logs) > int(s.entry.LogRoom()) {
		return nil, false
	}
	if s.entry.Rules.Has(compat.SizedLogClaims) && entry.SizeOfLogs(r.Logs) > entry.ClaimedSize(s.entry.LogClaim) {
		return nil, false
	}
	s.after = append(s.after, s.inputs...)
	for i := range r.Accesses {
		if a := &r.Accesses[i]; !entry.SameHash(&a.After, &a.Before) {
			j, _ := s.find(&a.Key)
			if !s.entry.Claims[j].Write {
				return nil, false
			}
			s.after[j] = a.After
		}
	}
	for i := range r.Logs {
		if log := &r.Logs[i]; i > 0 && entry.SameAddress(&log.Address, &r.Logs[i-1].Address) {
			log.Group = r.Logs[i-1].Group
		} else if !s.mayLog(log) {
			return nil, false
		}
	}
	return s.after, true
}

// mayLog reports whether a claim makes the log's group a participant, and names the
// group in the log. That it happens to be one is not enough: placement must decide no verdict.
func (s *state) mayLog(log *entry.Log) bool {
	for i := range s.entry.Claims {
		if c := &s.entry.Claims[i]; c.AllowsLogs() && entry.SameAddress(&c.Address, &log.Address) {
			log.Group = c.Group
			return true
		}
	}
	return false
}
