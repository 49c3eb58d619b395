package submit

import (
	"context"
	"sync/atomic"
	"time"

	"weft.dev/weft/internal/entry"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/protocol"
)

// A job is one transaction at its sender's home.
//
// It belongs to its sender's goroutine, except while it is placed: then it belongs
// to the goroutine that waits for the outcome. The sender's lock guards placed.
type job struct {
	tx      *evm.Tx
	placed  bool
	adopted bool // it is an orphan

	doubt    bool           // a submission of it may be applied without our hearing
	funded   bool           // the sender was seen to have the value
	replaces entry.Position // its last void attempt
	voids    int            // mispredictions
	also     entry.Claims   // what earlier attempts needed
	steering []entry.Key    // keys to lease before the next attempt
	leased   []entry.Key    // keys that its attempts depend on, and that someone may have leased
	cost     time.Duration  // of one run
	timeline Timeline

	saved  atomic.Bool
	done   chan struct{}
	result Result
	err    error
}

func newJob(tx *evm.Tx, doubt bool) *job {
	return &job{tx: tx, doubt: doubt, done: make(chan struct{}), timeline: Timeline{Arrived: time.Now()}}
}

func (j *job) wait(ctx context.Context) (Result, error) {
	select {
	case <-j.done:
		return j.result, j.err
	case <-ctx.Done():
		return Result{Saved: j.saved.Load()}, ctx.Err()
	}
}

func (j *job) transaction() protocol.Transaction {
	return protocol.Transaction{Hash: j.tx.Hash, Sender: j.tx.From, Raw: j.tx.Raw}
}

func submission(tx *evm.Tx, claims entry.Claims, replaces entry.Position) protocol.Submission {
	return protocol.Submission{
		Attempt:  entry.Attempt{Hash: tx.Hash, Sender: tx.From, Nonce: tx.Nonce, Raw: tx.Raw, Claims: claims},
		Replaces: replaces,
	}
}
