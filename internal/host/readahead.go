package host

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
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
type codeReader struct {
	engine *engine
	claims entry.Claims
	misses int
	stop   context.CancelFunc // nil unless it reads ahead
}

// begin is called before each run, and end after it.
func (r *codeReader) begin(en *entry.Entry) { *r = codeReader{engine: r.engine, claims: en.Claims} }

func (r *codeReader) end() {
	if r.stop != nil {
		r.stop()
	}
}

// code waits only for the code that is asked for.
func (r *codeReader) code(hash common.Hash) ([]byte, bool) {
	e := r.engine
	if code, ok := e.code.Get(hash); ok {
		return code, true
	}
	if r.misses++; r.misses == readAheadAfter {
		var ctx context.Context
		ctx, r.stop = context.WithCancel(e.ctx)
		go e.readAhead(ctx, r.claims)
	}
	e.stalls.running.Add(-1)
	defer e.stalls.running.Add(1)
	defer e.stalls.begin()()
	return e.library(hash)
}

// readAhead brings the code that the witnesses name into the cache. The sequencer admits no entry unless the log has all of that.
func (e *engine) readAhead(ctx context.Context, claims entry.Claims) {
	for i := range claims {
		hash := claims[i].Value
		if claims[i].Kind != entry.Code || hash == (common.Hash{}) {
			continue
		}
		if _, cached := e.code.Get(hash); cached {
			continue
		}
		if ctx.Err() != nil || !send(ctx, e.readingAhead, struct{}{}) {
			return
		}
		go func() {
			defer func() { <-e.readingAhead }()
			e.library(hash)
		}()
	}
}
