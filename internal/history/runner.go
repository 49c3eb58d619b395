package history

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/codecache"
	"weft.dev/weft/internal/platform/peers"
)

const (
	cachedCodeBytes = 256 << 20
	codeTimeout     = 15 * time.Second
)

// A Library finds code in history, which has what contracts have created, and else
// at the relays, which have all that has been witnessed, or at the hosts. It is safe for concurrent use.
type Library struct {
	// Known is more code by its hash, such as what came in blocks that history has dropped. Set it before the first use.
	Known map[common.Hash][]byte

	sealed  *catalog.Catalog
	network *peers.Network
	cached  *codecache.Cache
}

// NewLibrary returns a library. The network may be nil.
func NewLibrary(sealed *catalog.Catalog, network *peers.Network) *Library {
	return &Library{sealed: sealed, network: network, cached: codecache.New(cachedCodeBytes)}
}

// add saves looking for code that is about to be needed.
func (l *Library) add(code [][]byte) {
	for _, c := range code {
		l.cached.Add(crypto.Keccak256Hash(c), c)
	}
}

func (l *Library) code(ctx context.Context, w *entry.Work, hash common.Hash) ([]byte, error) {
	if code, ok := l.Known[hash]; ok {
		return code, nil
	}
	if code, ok := l.cached.Get(hash); ok {
		return code, nil
	}
	code, err := l.sealed.Code(ctx, hash)
	if err != nil && l.network != nil {
		ctx, cancel := context.WithTimeout(ctx, codeTimeout)
		defer cancel()
		if found, failure := l.network.OldCode(ctx, w, hash); failure == nil {
			code, err = found, nil
		} else {
			err = fmt.Errorf("%w, and no relay or host gives it: %v", err, failure)
		}
	}
	if err == nil {
		l.cached.Add(hash, code)
	}
	return code, err
}

// A Runner runs entries again from their inputs, one at a time.
type Runner struct {
	executor *execute.Executor
	library  *Library
	// lost, unless nil, has the code that the library has failed to give, so that each is waited for only once.
	lost map[common.Hash]error
}

// NewRunner returns a runner.
func NewRunner(chainID uint64, library *Library) *Runner {
	return &Runner{executor: execute.New(chainID), library: library}
}

// Run returns the whole outcome, as the entry's participants computed it.
func (r *Runner) Run(ctx context.Context, w *entry.Work) (*entry.Outcome, error) {
	if err := compat.PastRules().Check(w.Entry.Rules); err != nil {
		return nil, err
	}
	var message *evm.Message
	if tx, err := evm.Decode(w.Entry.Raw, w.Entry.Sender); err == nil {
		message = &tx.Message
	}
	var failure error
	outcome := r.executor.Run(w, message, func(hash common.Hash) ([]byte, bool) {
		code, err := r.code(ctx, w, hash)
		failure = errors.Join(failure, err)
		return code, err == nil
	})
	if crash := r.executor.Crash; crash != nil {
		failure = crash.Err
	}
	if outcome == nil {
		return nil, fmt.Errorf("running position %d: %w", w.Entry.Position, failure)
	}
	return outcome, nil
}

func (r *Runner) code(ctx context.Context, w *entry.Work, hash common.Hash) ([]byte, error) {
	if err := r.lost[hash]; err != nil {
		return nil, err
	}
	code, err := r.library.code(ctx, w, hash)
	if err != nil && r.lost != nil {
		r.lost[hash] = err
	}
	return code, err
}
