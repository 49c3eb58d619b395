package dryrun

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/entry"
)

const (
	// A run is cut short after this many guesses, twice as many each round, so that
	// a wrong guess at the length of an array does not fetch thousands of keys. After a round
	// without a wrong guess it is four times as many, which soon covers all that gas can buy.
	firstGuesses = 64
	// A call that chases pointers gains one key a round. After this many rounds it
	// fetches as it goes instead of starting again each time.
	guessingRounds = 8
	// Such a run keeps its memory while it waits, and gas can buy tens of megabytes.
	// So only this many wait at once, and the others go on starting again.
	waitingRuns = 32
	// keyBytes is about what a view keeps of a key.
	keyBytes = 128
)

// A View is a state that fills in as it is read. It is not safe for concurrent use.
type View struct {
	runner *Runner
	at     entry.Position
	known  map[entry.Key]common.Hash
	bolder int // rounds that were cut short though every guess was right

	// Of the round in progress:
	guesses  []guess // in the order of their first use
	guessed  map[entry.Key]int
	wantCode []codeRef
	allowed  int     // how many more guesses the current run may make
	call     [4]byte // the current run's selector
	unseen   []common.Address
}

type guess struct {
	key   entry.Key
	value common.Hash
	like  entry.Key // where to remember the real value for similar keys; zero if it is not needed
}

type codeRef struct {
	address common.Address
	hash    common.Hash
}

// Assume fixes a key's value.
func (v *View) Assume(k entry.Key, value common.Hash) { v.known[k] = value }

// Do calls run, again and again, until everything that it read was confirmed.
// Only the last call counts.
func (v *View) Do(ctx context.Context, run func(*evm.Machine, evm.State)) error {
	for round := 0; ; round++ {
		v.startRound()
		v.startRun(round, nil)
		if client := identity.Of(ctx); round >= guessingRounds && v.runner.waiting.Take(client, 1) {
			defer v.runner.waiting.Return(client, 1)
			state := &patient{ctx: ctx, view: v}
			v.withMachine(func(m *evm.Machine) { run(m, state) })
			return state.err
		}
		if err := v.runOnGuesses(ctx, run); err != nil {
			return err
		}
		if right, err := v.confirm(ctx); right || err != nil {
			return err
		}
	}
}

func (v *View) runOnGuesses(ctx context.Context, run func(*evm.Machine, evm.State)) error {
	if err := v.runner.readCores.Acquire(ctx, 1); err != nil {
		return err
	}
	defer v.runner.readCores.Release(1)
	v.withMachine(func(m *evm.Machine) { run(m, guessing{v}) })
	return nil
}

// Get returns a key's value.
func (v *View) Get(ctx context.Context, k entry.Key) (common.Hash, error) {
	for {
		v.startRound()
		v.startRun(0, nil)
		value, _ := v.value(k)
		if right, err := v.confirm(ctx); right || err != nil {
			return value, err
		}
	}
}

// Code returns an account's code.
func (v *View) Code(ctx context.Context, address common.Address) ([]byte, error) {
	hash, err := v.Get(ctx, entry.Key{Address: address, Kind: entry.Code})
	if err != nil || hash == (common.Hash{}) {
		return nil, err
	}
	return v.runner.Code(ctx, address, hash)
}

func (v *View) withMachine(run func(*evm.Machine)) {
	m := v.runner.machines.Get().(*evm.Machine)
	run(m)
	v.runner.machines.Put(m)
}

func (v *View) startRound() {
	v.guesses, v.wantCode, v.allowed = v.guesses[:0], nil, 0
	clear(v.guessed)
}

func (v *View) startRun(round int, data []byte) {
	v.allowed, v.unseen, v.call = firstGuesses<<min(round+v.bolder, 10), v.unseen[:0], [4]byte{}
	copy(v.call[:], data)
}

// value returns what is known of a key, or a guess, unless the run has guessed too much.
func (v *View) value(k entry.Key) (common.Hash, bool) {
	if value, ok := v.known[k]; ok {
		return value, true
	}
	if i, ok := v.guessed[k]; ok {
		return v.guesses[i].value, true
	}
	r, seen := v.runner.memory.get(k)
	// Code never changes, so calling a contract needs no word from its group.
	if k.Kind == entry.Code && r.likely != (common.Hash{}) && v.at >= r.asOf {
		v.known[k] = r.likely
		return r.likely, true
	}
	if v.allowed--; v.allowed < 0 {
		return common.Hash{}, false
	}
	g := guess{key: k, value: r.likely}
	if !seen && k.Kind == entry.Storage {
		g.like = v.likeness(k.Address)
		r, _ = v.runner.memory.get(g.like)
		g.value = r.likely
	}
	if v.guessed == nil {
		v.guessed = map[entry.Key]int{}
	}
	v.guessed[k] = len(v.guesses)
	v.guesses = append(v.guesses, g)
	return g.value, true
}

// likeness names "the nth slot of this contract that such a call has not seen
// before": one stranger's balance is a good guess at another's.
func (v *View) likeness(address common.Address) entry.Key {
	k := entry.Key{Address: address, Kind: entry.Logs}
	copy(k.Slot[:], v.call[:])
	for _, earlier := range v.unseen {
		if earlier == address {
			k.Slot[31]++
		}
	}
	if len(v.unseen) < firstGuesses {
		v.unseen = append(v.unseen, address)
	}
	return k
}

// confirm fetches what the round guessed or lacked, and reports whether its runs stand.
func (v *View) confirm(ctx context.Context) (right bool, err error) {
	right = v.allowed >= 0 && len(v.wantCode) == 0
	if len(v.guesses) > 0 {
		answers, err := v.fetch(ctx)
		if err != nil {
			return false, err
		}
		guessedWell := true
		for i, g := range v.guesses {
			if answers[i].Found {
				v.learn(g, answers[i].Value)
			}
			guessedWell = guessedWell && answers[i].Found && answers[i].Value == g.value
		}
		if right = right && guessedWell; guessedWell && v.allowed < 0 {
			v.bolder++
		}
		if len(v.wantCode) > 0 {
			return false, nil // a guess may have led there: see where the truth leads
		}
	}
	for _, ref := range v.wantCode {
		if _, err := v.runner.Code(ctx, ref.address, ref.hash); err != nil {
			return false, err
		}
	}
	return right, nil
}

func (v *View) fetch(ctx context.Context) ([]Answer, error) {
	if err := share.Reserve(ctx, keyBytes*len(v.guesses)); err != nil {
		return nil, err
	}
	keys := make([]entry.Key, len(v.guesses))
	for i, g := range v.guesses {
		keys[i] = g.key
	}
	return v.runner.source.Read(ctx, v.at, keys)
}

func (v *View) learn(g guess, value common.Hash) {
	v.runner.memory.witnessed(g.key, entry.Witness{Value: value, AsOf: v.at})
	if g.like != (entry.Key{}) && value != g.value {
		v.runner.memory.expect(g.like, value)
	}
	v.known[g.key] = value
}

func (v *View) codeAtHand(address common.Address, hash common.Hash) ([]byte, bool) {
	code, ok := v.runner.code.Get(hash)
	if !ok {
		v.wantCode = append(v.wantCode, codeRef{address, hash})
	}
	return code, ok
}

// guessing is the state of a run that never waits.
type guessing struct{ view *View }

func (s guessing) Get(k entry.Key) (common.Hash, bool) { return s.view.value(k) }

func (s guessing) Code(address common.Address, hash common.Hash) ([]byte, bool) {
	return s.view.codeAtHand(address, hash)
}

// patient is the state of a run that never guesses.
type patient struct {
	ctx  context.Context
	view *View
	err  error
}

func (s *patient) Get(k entry.Key) (value common.Hash, ok bool) {
	if s.err == nil {
		value, s.err = s.view.Get(s.ctx, k)
	}
	return value, s.err == nil
}

func (s *patient) Code(address common.Address, hash common.Hash) (code []byte, ok bool) {
	if s.err == nil {
		code, s.err = s.view.runner.Code(s.ctx, address, hash)
	}
	return code, s.err == nil
}
