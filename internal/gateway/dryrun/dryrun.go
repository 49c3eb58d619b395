// Package dryrun runs clients' calls at a gateway, on the state of a saved position, which lives elsewhere.
//
// Fetching each key when the EVM asks for it would cost a round trip per key.
// So a run goes ahead on guesses, all its keys are fetched at once, and it is
// repeated until every guess that it used has been confirmed. Guesses come from
// earlier runs and decide only how many rounds that takes: usually one or two.
package dryrun

import (
	"context"
	"fmt"
	"runtime"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/sync/semaphore"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/entry"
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

// Blocked says that a call needs a group that does not answer.
type Blocked struct{ Group entry.Group }

func (b Blocked) Error() string { return fmt.Sprintf("group %d does not answer", b.Group) }

// A Runner is safe for concurrent use.
type Runner struct {
	source   Source
	machines sync.Pool
	memory   memory
	code     *lru.SizeConstrainedCache[common.Hash, []byte]
	// readCores keeps clients' calls, whose gas is free, to half the cores. The rest predict.
	readCores *semaphore.Weighted
	waiting   *share.Pool // of waitingRuns
}

// On returns a runner that reads from the source.
func On(source Source, chainID uint64) *Runner {
	r := &Runner{source: source, code: lru.NewSizeConstrainedCache[common.Hash, []byte](codeCacheBytes)}
	r.readCores = semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/2)))
	r.waiting = share.NewPool(waitingRuns)
	r.machines.New = func() any { return evm.NewMachine(chainID) }
	return r
}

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
func (r *Runner) Codes() *lru.SizeConstrainedCache[common.Hash, []byte] { return r.code }

// At returns the state as of a saved position.
func (r *Runner) At(p entry.Position) *View {
	return &View{runner: r, at: p, known: map[entry.Key]common.Hash{}}
}
