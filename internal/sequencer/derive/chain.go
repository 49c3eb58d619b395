package derive

import (
	"fmt"
	"sync"
	"sync/atomic"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// remembered is twice as many batches as may wait for the applier.
const remembered = 16384

// A Chain is the hashes of the batches that this sequencer has derived lately.
//
// Raft replicates records, and each sequencer derives the batches for itself. So every record says what the
// leader had derived when it proposed it, and whoever applies the record compares. That catches a fork within
// a round trip, and also a binary that replays its own records with another result than its predecessor.
type Chain struct {
	last atomic.Pointer[protocol.Checkpoint]

	mu     sync.Mutex
	recent [remembered]protocol.Proof // by Seq
}

func (c *Chain) add(head protocol.Head) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.recent[head.Seq%uint64(len(c.recent))] = head.Proof()
	c.last.Store(&protocol.Checkpoint{Seq: head.Seq, Hash: head.Hash})
}

// Last is nil until the Deriver has loaded.
func (c *Chain) Last() *protocol.Checkpoint { return c.last.Load() }

// At returns the proof of a batch, if that is remembered.
func (c *Chain) At(seq uint64) (_ protocol.Proof, found bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	own := c.recent[seq%uint64(len(c.recent))]
	return own, own.Seq == seq
}

// check passes a checkpoint that is too old to remember: the next one covers it too.
func (c *Chain) check(leaders protocol.Checkpoint) error {
	if own, ok := c.At(leaders.Seq); ok && own.Hash != leaders.Hash {
		return fmt.Errorf("%w: up to batch %d this sequencer derived the hash %016x, and the leader %016x", entry.ErrFork, own.Seq, own.Hash, leaders.Hash)
	}
	return nil
}
