package dryrun

import (
	"context"
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// A run is cut short after this many guesses, twice as many each round, so that
	// a wrong guess at the length of an array does not fetch thousands of keys. After a round
	// without a wrong guess it is four times as many, which soon covers all that gas can buy.
	firstGuesses = 64
	// From this round on, a call that still meets new keys is taken to be chasing pointers.
	steeredRounds = 3
	// After a call has run again for singleCodes codes, each of its runs may ask for codesAtOnce.
	singleCodes, codesAtOnce = 8, 64
	// keyBytes is about what a view keeps of a key, and guessBytes what more that takes until it has been confirmed.
	keyBytes, guessBytes = 128, 512
)

// A View is a state that fills in as it is read. It is not safe for concurrent use.
type View struct {
	runner *Runner
	at     entry.Position
	known  map[entry.Key]common.Hash
	bolder int  // rounds that were cut short though every guess was right
	slow   bool // its runs are in the slow class
	lacked int  // rounds that fetched code

	patience time.Duration // see SetPatience

	// Of the round in progress:
	guesses  []guess // in the order of their first use
	guessed  map[entry.Key]int
	wantCode []codeRef // only the first is sure to be needed
	allowed  int       // how many more guesses the current run may make
	steered  bool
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

// Get returns a key's value.
func (v *View) Get(ctx context.Context, k entry.Key) (common.Hash, error) {
	for {
		v.startRound(0)
		value, _ := v.value(k)
		if right, err := v.confirm(ctx); right || err != nil {
			return value, err
		}
	}
}

// GetAll returns the values of some keys, which it fetches together. The context's client pays for them, as for a call's.
func (v *View) GetAll(ctx context.Context, keys []entry.Key) ([]common.Hash, error) {
	cores := v.runner.cores
	client := cores.join(identity.Of(ctx))
	defer cores.leave(client)
	values := make([]common.Hash, len(keys))
	for right, err := false, cores.payForKeys(ctx, client, len(keys)); !right; right, err = v.confirm(ctx) {
		if err != nil {
			return nil, err
		}
		v.startRound(0)
		v.allowed = len(keys)
		for i, k := range keys {
			values[i], _ = v.value(k)
		}
	}
	return values, nil
}

// Code returns an account's code.
func (v *View) Code(ctx context.Context, address common.Address) ([]byte, error) {
	hash, err := v.Get(ctx, entry.Key{Address: address, Kind: entry.Code})
	if err != nil || hash == (common.Hash{}) {
		return nil, err
	}
	if entry.IsPointer(hash) {
		return entry.PointerCode(hash), nil
	}
	return v.awaitCode(ctx, address, hash)
}

// awaitCode waits for code as a read waits for a key. A group that is suspected may only be slow, and one that is down may return.
func (v *View) awaitCode(ctx context.Context, address common.Address, hash common.Hash) ([]byte, error) {
	fetch := func(ctx context.Context) ([]byte, error) {
		for {
			code, err := v.runner.Code(ctx, address, hash)
			if _, blocked := errors.AsType[Blocked](err); !blocked || !wait.For(ctx, stragglers) {
				return code, err
			}
		}
	}
	return inTime(ctx, v, fetch, func(ctx context.Context) error {
		_, err := fetch(ctx)
		return err
	})
}

func (v *View) startRound(round int) {
	v.guesses, v.wantCode, v.unseen = v.guesses[:0], nil, v.unseen[:0]
	v.allowed, v.steered = firstGuesses<<min(round+v.bolder, 10), round >= steeredRounds
	clear(v.guessed)
}

// dropGuesses follows confirm. Only the memory of a few is kept for the next round, which may have to wait for a core.
func (v *View) dropGuesses() {
	if cap(v.guesses) > firstGuesses {
		v.guesses, v.guessed = nil, nil
	}
}

// certain returns a key's value if that takes no fetch.
func (v *View) certain(k entry.Key) (common.Hash, bool) {
	value, ok := v.known[k]
	if ok || k.Kind != entry.Code {
		return value, ok
	}
	// A contract's code never changes, so calling a contract needs no word from its group.
	r, _ := v.runner.memory.get(k)
	if ok = entry.IsCodeHash(r.likely) && v.at >= r.asOf; ok {
		v.known[k] = r.likely
	}
	return r.likely, ok
}

// value returns what is known of a key, or a guess, unless the run has guessed too much.
func (v *View) value(k entry.Key) (common.Hash, bool) {
	if value, ok := v.certain(k); ok {
		return value, true
	}
	if i, ok := v.guessed[k]; ok {
		return v.guesses[i].value, true
	}
	if len(v.wantCode) > 0 { // the run has gone on without that code, so it may not need this key
		return common.Hash{}, false
	}
	if v.allowed--; v.allowed < 0 {
		return common.Hash{}, false
	}
	r, seen := v.runner.memory.get(k)
	g := guess{key: k, value: r.likely}
	if !seen {
		g.value, seen = v.runner.guide.Guess(k)
	}
	// Far into a chain of pointers, a similar key's value would lead in a circle until the gas is gone.
	if !seen && k.Kind == entry.Storage && !v.steered {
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

// likeness names "the nth slot of this contract that a call has not seen
// before": one stranger's balance is a good guess at another's.
func (v *View) likeness(address common.Address) entry.Key {
	k := entry.Key{Address: address, Kind: entry.Logs}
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

// confirm fetches what the round guessed or lacked. It reports whether every guess was right.
func (v *View) confirm(ctx context.Context) (guessedWell bool, err error) {
	if guessedWell = true; len(v.guesses) > 0 {
		answers, err := v.fetch(ctx)
		if err != nil {
			return false, err
		}
		for i, g := range v.guesses {
			if answers[i].Found {
				v.learn(g, answers[i].Value)
			}
			guessedWell = guessedWell && answers[i].Found && answers[i].Value == g.value
		}
	}
	if !guessedWell { // it may have led to code that the truth does not
		return false, nil
	}
	if len(v.wantCode) > 0 {
		err = v.fetchCode(ctx)
	}
	return err == nil, err
}

// fetchCode waits for the first code that the run lacked, and only briefly for the others.
func (v *View) fetchCode(ctx context.Context) error {
	v.lacked++
	needed, others := v.wantCode[0], v.wantCode[1:]
	ended := make(chan struct{}, len(others))
	for _, ref := range others {
		go func() {
			_, _ = v.runner.Code(ctx, ref.address, ref.hash) // a later run asks again, if it needs it
			ended <- struct{}{}
		}()
	}
	v.runner.guide.Load(identity.Of(ctx), needed.address)
	if _, err := v.awaitCode(ctx, needed.address, needed.hash); err != nil {
		return err
	}
	late := time.After(stragglers)
	for range others {
		select {
		case <-ended:
		case <-late:
			return nil
		}
	}
	return nil
}

func (v *View) fetch(ctx context.Context) ([]Answer, error) {
	if err := share.Reserve(ctx, keyBytes*len(v.guesses)); err != nil {
		return nil, err
	}
	keys := make([]entry.Key, len(v.guesses))
	for i, g := range v.guesses {
		keys[i] = g.key
	}
	needed := keys[0]
	read := func(ctx context.Context) ([]Answer, error) { return v.runner.source.Read(ctx, v.at, keys) }
	return inTime(ctx, v, read, func(ctx context.Context) error {
		_, err := v.Get(ctx, needed)
		return err
	})
}

func (v *View) learn(g guess, value common.Hash) {
	v.runner.memory.witnessed(g.key, entry.Witness{Value: value, AsOf: v.at})
	if g.like != (entry.Key{}) && value != g.value {
		v.runner.memory.expect(g.like, value)
	}
	v.known[g.key] = value
}

// codeAtHand cuts a run short at code that the gateway lacks. If that has happened often, the run goes on
// as if the code were empty, only to find more code that it lacks. Its result does not count.
func (v *View) codeAtHand(address common.Address, hash common.Hash) ([]byte, bool) {
	if code, ok := v.runner.code.Get(hash); ok {
		return code, true
	}
	v.wantCode = append(v.wantCode, codeRef{address, hash})
	return nil, v.lacked >= singleCodes && len(v.wantCode) < codesAtOnce
}

// chasesCode reports whether the last run found few codes by going on without one, as when it needs each contract's answer.
func (v *View) chasesCode() bool {
	return v.lacked > singleCodes && len(v.wantCode) > 0 && len(v.wantCode) < codesAtOnce
}
