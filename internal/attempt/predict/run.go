// Package predict has what a gateway and a lane both need to make an attempt: a run that never waits, and a view of the log's end.
package predict

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/fair"
)

const (
	// A run is cut short after this many guesses, four times as many each round, so
	// that a wrong guess at the length of an array does not fetch thousands of keys.
	firstGuesses = 128

	// An attempt claims a quarter more gas than its prediction used, and spareGas, which pays for five slots that turn out
	// to be empty. So a call that is cheap as predicted can't be dear for its hosts.
	spareGas = 100_000
)

// A Source gives a run its values. It is asked once for each of the run's accesses, in their order.
type Source interface {
	// Read may call the guesser for a key that it has no witness of.
	Read(k *entry.Key, guesser *Runner) common.Hash
}

// A Run is one execution of a transaction, on values that may be wrong.
type Run struct {
	Env evm.Env
	// Result has neither output nor logs, which can be megabytes. Its accesses are the keys that need a witness.
	Result   *evm.Result
	Extra    entry.Claims     // the claims that need none
	Lacks    protocol.CodeRef // the code for want of which it was aborted, if any
	Verified []byte           // see evm.Machine.Verified
	Gas      uint64           // as much as it used, even if it did not end
	// NotBefore is Env's block if the run has read it, but may stand for any later block. See protocol.Submission.
	NotBefore uint64
	// LogClaim is that of entry.Attempt.
	LogClaim uint32

	firstSend *evm.Access // see isFirstSend
}

// FullResult returns Result with all its accesses, including the one that needs no witness. Only that shows all the state that the run adds.
func (r *Run) FullResult() *evm.Result {
	if r.firstSend == nil {
		return r.Result
	}
	full := new(*r.Result)
	full.Accesses = append(full.Accesses, *r.firstSend)
	return full
}

// IsWhole reports whether the run came to its end.
func (r *Run) IsWhole() bool { return !r.Result.Aborted && !r.Result.OverBudget }

// A Runner makes one run at a time.
type Runner struct {
	// Interprets keeps it from using compiled traces. What a run that is cut short has read and spent
	// depends a little on which traces the process has, so a simulation needs this to replay.
	Interprets bool
	// InChain gives a lane's runner sites of its own. Its runs are ahead of the log, and find the next token's slot
	// empty. Those of a gateway, which may share its cache, are behind, and find it taken.
	InChain bool

	cache      *cache.Cache
	machine    *evm.Machine
	recentCode [128]recentCode // spares the shared cache's lock for the code that runs most

	// Of the run at hand:
	tx      *evm.Tx
	source  Source
	run     *Run
	guesses int // that it may still make
	reads   []read
	key     entry.Key // being read. A pointer to a local one would put that on the heap
}

type recentCode struct {
	hash common.Hash
	code []byte
}

// A read is as much of an access as it takes to tell sites apart.
type read struct {
	address uint64
	code    uint64 // the start of its hash, if the key was the address's code
}

// NewRunner returns a runner that takes its code and its guesses from a cache.
func NewRunner(chainID uint64, c *cache.Cache) *Runner {
	return &Runner{cache: c, machine: evm.NewMachine(chainID)}
}

// Budget returns that of a run.
func Budget(heavy bool) uint64 {
	if heavy {
		return evm.NoLimit
	}
	return fair.GasBudget
}

// Run runs a transaction. rounds is how many of its runs have had to guess before. Only a heavy one may pass fair.GasBudget.
func (r *Runner) Run(tx *evm.Tx, env evm.Env, source Source, rounds int, heavy bool) *Run {
	run := r.begin(tx, env, source, rounds, heavy)
	defer r.end()
	r.machine.Interprets = r.Interprets
	run.Result = r.machine.Predict(run.Env, &tx.Message, (*state)(r))
	return r.complete(run)
}

func (r *Runner) begin(tx *evm.Tx, env evm.Env, source Source, rounds int, heavy bool) *Run {
	env.Budget = Budget(heavy)
	r.tx, r.source, r.run, r.guesses, r.reads = tx, source, &Run{Env: env}, firstGuesses<<min(2*rounds, 10), r.reads[:0]
	return r.run
}

func (r *Runner) end() { r.tx, r.source, r.run = nil, nil, nil }

// complete derives the rest of a run from its Result.
func (r *Runner) complete(run *Run) *Run {
	result := run.Result
	switch {
	case result.OverBudget:
		run.Gas = fair.GasBudget
	case result.Aborted:
		run.Gas = r.machine.Spent()
	default:
		run.Gas = result.PeakGas
	}
	run.Verified = r.machine.Verified()
	run.claimFirstSend(r.tx)
	run.claimLogs()
	run.LogClaim = entry.ClaimLogs(result.Logs)
	result.Output, result.Logs = nil, nil
	for _, code := range result.Code {
		r.cache.Codes.Add(crypto.Keccak256Hash(code), code)
	}
	return run
}

// Reuse gives the runner the accesses of a run that is of no more use, as memory for its next.
func (r *Runner) Reuse(accesses []evm.Access) { r.machine.Recycle(&evm.Result{Accesses: accesses}) }

// Abort is for a Source, and ends the run at its next access.
func (r *Runner) Abort() { r.guesses = 0 }

// Guess returns a value for the key that is being read, and the site to train with its real value.
func (r *Runner) Guess(k *entry.Key, known *cache.Known) (common.Hash, cache.Site) {
	r.guesses--
	var selector [8]byte
	copy(selector[:4], r.tx.Data)
	address := tail(&k.Address)
	contract, nth := address, uint64(0)
	for _, earlier := range r.reads[max(len(r.reads)-firstGuesses, 0):] {
		if earlier.address == address {
			contract, nth = cmp.Or(earlier.code, contract), nth+1
		}
	}
	if r.InChain {
		nth = ^nth
	}
	site := cache.Site(entry.Mix(entry.Mix(binary.LittleEndian.Uint64(selector[:])|uint64(k.Kind)<<32, contract), nth))
	return r.cache.Guess(k, known, site), site
}

func tail(address *common.Address) uint64 { return binary.LittleEndian.Uint64(address[12:]) }

// state is a runner's evm.State.
type state Runner

// isFirstSend reports whether the key is the "has sent" of a sender's first transaction. That is 0, so it needs no word from the sender's group.
func isFirstSend(tx *evm.Tx, k *entry.Key) bool {
	return k.Kind == entry.Nonce && tx.Nonce == 0 && k.Address == tx.From
}

// OnState runs a transaction on a state that it need not guess at. Like a prediction, it does not ask whether the sender of a nonce 0 has sent.
func OnState(machine *evm.Machine, env evm.Env, tx *evm.Tx, state evm.State) *evm.Result {
	return machine.Predict(env, &tx.Message, withoutFirstSend{state, tx})
}

type withoutFirstSend struct {
	evm.State
	tx *evm.Tx
}

func (s withoutFirstSend) Get(k entry.Key) (common.Hash, bool) {
	if isFirstSend(s.tx, &k) {
		return common.Hash{}, true
	}
	return s.State.Get(k)
}

func (s *state) Get(k entry.Key) (common.Hash, bool) {
	if isFirstSend(s.tx, &k) {
		return common.Hash{}, true
	}
	if s.guesses <= 0 {
		return common.Hash{}, false
	}
	s.key = k
	value, seen := s.source.Read(&s.key, (*Runner)(s)), read{address: tail(&k.Address)}
	if k.Kind == entry.Code {
		seen.code = binary.LittleEndian.Uint64(value[:])
	}
	s.reads = append(s.reads, seen)
	return value, true
}

func (s *state) Code(address common.Address, hash common.Hash) ([]byte, bool) {
	kept := &s.recentCode[int(hash[0])%len(s.recentCode)]
	if kept.hash != hash {
		code, ok := s.cache.Codes.Get(hash)
		if !ok {
			s.run.Lacks = protocol.CodeRef{Address: address, Hash: hash}
			return nil, false
		}
		*kept = recentCode{hash, code}
	}
	return kept.code, true
}

// Writes reports whether an access counts as a write. A key that was set back,
// as a reentrancy guard is, was only read: otherwise all of a router's users would depend on each other.
func Writes(a *evm.Access) bool { return a.After != a.Before }

// FirstSendClaim returns the claim that every attempt at a nonce 0 needs. See isFirstSend.
func FirstSendClaim(tx *evm.Tx) entry.Claim {
	return entry.Claim{Key: entry.Key{Address: tx.From, Kind: entry.Nonce}, Write: true, Witness: entry.Witness{AsOf: entry.Forever}}
}

func (r *Run) claimFirstSend(tx *evm.Tx) {
	accesses := r.Result.Accesses
	for i := 0; tx.Nonce == 0 && i < len(accesses); i++ {
		if k := accesses[i].Key; isFirstSend(tx, &k) {
			r.Extra = append(r.Extra, FirstSendClaim(tx))
			r.firstSend = new(accesses[i])
			r.Result.Accesses = slices.Delete(accesses, i, i+1)
			return
		}
	}
}

// claimLogs makes each contract that logs take part, so that its group has all its events.
func (r *Run) claimLogs() {
	accesses, logs := r.Result.Accesses, r.Result.Logs
	checked := make([]common.Address, 0, 8)
	for i := range logs {
		address := logs[i].Address
		if slices.Contains(checked, address) {
			continue
		}
		checked = append(checked, address)
		written := false
		for j := 0; j < len(accesses) && !written; j++ {
			written = accesses[j].Key.Address == address && Writes(&accesses[j])
		}
		if !written {
			r.Extra = append(r.Extra, entry.Claim{Key: entry.Key{Address: address, Kind: entry.Logs}, Witness: entry.Witness{AsOf: entry.Forever}})
		}
	}
}

// Order appends the indices of the accesses, with each contract's side by side. Claims encode smaller in that order.
func (r *Run) Order(order []int32) []int32 {
	accesses := r.Result.Accesses
	return byContract(order, len(accesses), func(i int32) *common.Address { return &accesses[i].Key.Address })
}

func byContract(order []int32, n int, address func(int32) *common.Address) []int32 {
	for i := range int32(n) {
		order = append(order, i)
	}
	slices.SortStableFunc(order, func(a, b int32) int { return cmp.Compare(tail(address(a)), tail(address(b))) })
	return order
}

// Summary describes a whole run, for an offer.
func (r *Run) Summary() protocol.RunSummary {
	result := r.Result
	s := protocol.RunSummary{Succeeded: result.Err == nil, Gas: r.Gas, Logs: r.LogClaim, Inputs: make([]byte, len(result.Accesses))}
	for i := range result.Accesses {
		s.Inputs[i] = protocol.Fingerprint(&result.Accesses[i].Before)
	}
	if s.Time, _ = r.Block(); result.ReadNumber {
		s.Block = r.Env.Block
	}
	return s
}

// GasClaim returns the claim of the attempt that a whole run makes. An exact attempt repeats that run, and so stays within it.
func (r *Run) GasClaim(tx *evm.Tx) uint64 { return GasClaim(r.Gas, tx) }

// GasClaim is Run.GasClaim for a run that used so much gas.
func GasClaim(used uint64, tx *evm.Tx) uint64 {
	if claim := used + used/4 + spareGas; claim < tx.Gas {
		return claim
	}
	return 0
}

// Block returns as much of its block as the run has read, and zero for the rest.
func (r *Run) Block() (time uint64, ancestry entry.Ancestry) {
	if r.Result.ReadTime {
		time = r.Env.Time
	}
	if r.Result.ReadNumber {
		ancestry = r.Env.Ancestry
	}
	return time, ancestry
}

// Cost returns what to charge for a run that took so long.
func (r *Run) Cost(took time.Duration) time.Duration { return fair.Cost(took, r.Gas) }
