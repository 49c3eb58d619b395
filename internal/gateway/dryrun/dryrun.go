// Package dryrun runs clients' calls at a gateway, on the state of a saved position, which lives elsewhere.
//
// Fetching each key when the EVM asks for it would cost a round trip per key.
// So a run goes ahead on guesses, all its keys are fetched at once, and it is
// repeated until every guess that it used has been confirmed. Guesses come from
// earlier runs and from a Guide, and decide only how many rounds that takes: usually one or two.
//
// Gas is free here, so each run waits for its client's share of the cores: see package fair.
package dryrun

import (
	"context"
	"fmt"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/codecache"
	"weft.dev/weft/internal/platform/workers"
)

const codeCacheBytes = 256 << 20

// A Source is where state comes from.
type Source interface {
	// Read waits for the first key. It may give up on the others, which it marks as not found.
	Read(ctx context.Context, at entry.Position, keys []entry.Key) ([]Answer, error)
	Code(ctx context.Context, address common.Address, hash common.Hash) ([]byte, error)
}

// An Answer is a Source's reply about one key.
type Answer struct {
	Value common.Hash
	Found bool
}

// A Guide has guesses at keys that no call has read yet. Neither method blocks.
type Guide interface {
	Guess(entry.Key) (common.Hash, bool)
	// Load has it learn more of a contract, at a client's expense.
	Load(client string, address common.Address)
}

type noGuide struct{}

func (noGuide) Guess(entry.Key) (common.Hash, bool) { return common.Hash{}, false }
func (noGuide) Load(string, common.Address)         {}

// Blocked says that a call needs a group that does not answer.
type Blocked struct{ Group entry.Group }

func (b Blocked) Error() string { return fmt.Sprintf("group %d does not answer", b.Group) }

// A Runner is safe for concurrent use.
type Runner struct {
	source   Source
	machines sync.Pool
	memory   memory
	code     *codecache.Cache
	guide    Guide
	cores    *cores
	waiting  *share.Pool // of waitingRuns
}

// On returns a runner that reads from the source.
func On(source Source, chainID uint64) *Runner {
	r := &Runner{source: source, code: codecache.New(codeCacheBytes)}
	r.guide, r.cores = noGuide{}, newCores(workers.Cores())
	r.waiting = share.NewPool(waitingRuns)
	r.machines.New = func() any { return evm.NewMachine(chainID) }
	return r
}

// Follow gives the runner a guide. It must come before the first run.
func (r *Runner) Follow(guide Guide) { r.guide = guide }

// Code returns the code with a hash, which the address has.
func (r *Runner) Code(ctx context.Context, address common.Address, hash common.Hash) ([]byte, error) {
	if code, ok := r.code.Get(hash); ok {
		return code, nil
	}
	code, err := r.source.Code(ctx, address, hash)
	if err == nil {
		r.code.Add(hash, code)
	}
	return code, err
}

// Codes returns the code that has been fetched, by its hash.
func (r *Runner) Codes() *codecache.Cache { return r.code }

// At returns the state as of a saved position.
func (r *Runner) At(p entry.Position) *View {
	return &View{runner: r, at: p, known: map[entry.Key]common.Hash{}}
}
