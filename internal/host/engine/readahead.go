package engine

import (
	"context"
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/platform/wait"
)

const (
	// A run reads ahead once it has missed the cache so often. Few runs ever do, and one that only looks at hashes needs no code.
	readAheadAfter = 8
	// readAheadAtOnce bounds the pieces of code that an engine loads ahead, for all its runs together.
	readAheadAtOnce = 32
)

// A codeReader is the library of one run at a time.
//
// A run may look at thousands of contracts, and the code of other groups' comes from a relay. Reads of the
// group's events wait for every earlier entry, so a round trip for each in turn would hold them up for seconds.
//
// What is loaded for a run stays with it until it ends, since other runs' code may push it out of the cache. That
// can be 48 MiB, so only a few read ahead at a time: the long runs, one more heavy one and a light one. The others do not wait for that.
type codeReader struct {
	engine *Engine
	claims entry.Claims
	misses int
	kept   *sync.Map          // code by its hash; nil until it has missed often
	turns  chan struct{}      // where it needs a place to read ahead; nil for a long run, whose own place is enough
	stop   context.CancelFunc // nil unless it reads ahead
}

// begin is called before each run, and end after it.
func (r *codeReader) begin(en *entry.Entry, heavy bool) {
	*r = codeReader{engine: r.engine, claims: en.Claims, turns: r.engine.lightAhead}
	if heavy {
		r.turns = r.engine.heavyAhead
	}
}

func (r *codeReader) end() {
	if r.stop != nil {
		r.stop()
	}
	r.leaveTurns()
	r.kept = nil
}

// leaveTurns is also called when the run gets its place among the long ones.
func (r *codeReader) leaveTurns() {
	if r.stop != nil && r.turns != nil {
		<-r.turns
	}
	r.turns = nil
}

func (r *codeReader) takeTurn() bool {
	select {
	case r.turns <- struct{}{}:
		return true
	default:
		return r.turns == nil
	}
}

// code waits only for the code that is asked for.
func (r *codeReader) code(hash common.Hash) ([]byte, bool) {
	e := r.engine
	if r.kept != nil {
		if code, ok := r.kept.Load(hash); ok {
			return code.([]byte), true
		}
	}
	if code, ok := e.code.Get(hash); ok {
		return code, true
	}
	if r.misses++; r.misses == readAheadAfter {
		r.kept = new(sync.Map)
	}
	if r.kept != nil && r.stop == nil && r.takeTurn() {
		var ctx context.Context
		ctx, r.stop = context.WithCancel(e.ctx)
		go e.readAhead(ctx, r.claims, r.kept)
	}
	e.stalls.running.Add(-1)
	defer e.stalls.running.Add(1)
	defer e.stalls.begin()()
	code, ok := e.library(hash)
	if ok && r.kept != nil { // the EVM holds it anyway, and a long run starts twice
		r.kept.Store(hash, code)
	}
	return code, ok
}

// readAhead gets the code that the witnesses name, but no more than a run may look at. The sequencer admits no entry unless the log has all of that.
func (e *Engine) readAhead(ctx context.Context, claims entry.Claims, kept *sync.Map) {
	seen := map[common.Hash]bool{}
	for i := 0; i < len(claims) && len(seen) < limits.Codes; i++ {
		hash := claims[i].Value
		if claims[i].Kind != entry.Code || !entry.IsCodeHash(hash) || seen[hash] {
			continue
		}
		seen[hash] = true
		if _, has := kept.Load(hash); has {
			continue
		}
		if code, cached := e.code.Get(hash); cached {
			kept.Store(hash, code)
			continue
		}
		if ctx.Err() != nil || !wait.Send(ctx, e.readingAhead, struct{}{}) {
			return
		}
		go func() {
			defer func() { <-e.readingAhead }()
			if code, ok := e.library(hash); ok {
				kept.Store(hash, code)
			}
		}()
	}
}
