// Package dryrun runs calls at a gateway, on state that lives elsewhere.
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
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/sync/semaphore"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const codeCacheBytes = 256 << 20

// A Source is where state comes from.
type Source interface {
	// Witness returns recent versions of keys, and Read exact ones. Both may give
	// up on keys after the first, which they mark as not found. If the first key's
	// group is silent, Witness fails with Blocked, while Read waits.
	Witness(ctx context.Context, wants []protocol.Want) ([]Answer, error)
	Read(ctx context.Context, at entry.Position, keys []entry.Key) ([]Answer, error)
	Code(ctx context.Context, address common.Address, hash common.Hash) ([]byte, error)
}

// An Answer is a Source's reply about one key.
type Answer struct {
	entry.Witness
	Found bool
}

// Blocked says that a call needs a group that does not answer.
type Blocked struct{ Group entry.Group }

func (b Blocked) Error() string { return fmt.Sprintf("group %d does not answer", b.Group) }

// A Runner is safe for concurrent use.
type Runner struct {
	// Clock is monotonic. A simulation replaces it before the first run.
	Clock func() time.Duration

	source   Source
	machines sync.Pool
	memory   memory
	tracker  tracker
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
	r.tracker.progress = make(chan struct{}, 1)
	started := time.Now()
	r.Clock = func() time.Duration { return time.Since(started) }
	r.machines.New = func() any { return evm.NewMachine(chainID) }
	return r
}

// Source returns where the runner reads.
func (r *Runner) Source() Source { return r.source }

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
	return &View{runner: r, exact: true, at: p, known: map[entry.Key]entry.Witness{}}
}

// Recent returns a state made of recent witnesses, each no older than after says.
// They are nearly always of one position, but it serves only to predict.
func (r *Runner) Recent(after map[entry.Key]entry.Position) *View {
	v := &View{runner: r, after: after, known: make(map[entry.Key]entry.Witness, 16)}
	if s := r.tracker.current.Load(); s != nil && r.Clock()-s.taken < snapshotLife {
		v.at, v.hot = s.at, s.hot
	}
	for _, p := range after {
		v.Since(p)
	}
	return v
}

// Since makes a Recent view that has not been used yet no older than p. That
// leaves out the hot keys: others will have changed them again in any case.
func (v *View) Since(p entry.Position) *View {
	if v.at != 0 && p > v.at {
		v.at = p
	}
	return v
}

// Torn reports whether a run read different contracts as of different positions.
func (v *View) Torn(r *evm.Result) bool {
	var first *evm.Access
	for i := range r.Accesses {
		switch a := &r.Accesses[i]; {
		case v.known[a.Key].AsOf == entry.Forever || v.known[a.Key].AsOf == 0:
		case first == nil:
			first = a
		case a.Key.Address != first.Key.Address && v.known[a.Key].AsOf != v.known[first.Key].AsOf:
			return true
		}
	}
	return false
}

// Strict makes a view that has not been used yet read everything at its own position, even if groups must catch up for that.
func (v *View) Strict() *View {
	v.strict = true
	return v.Whole()
}

// Whole makes a view that has not been used yet read its hot keys at its own position too.
func (v *View) Whole() *View {
	v.hot = nil
	return v
}
