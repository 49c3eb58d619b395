package rejoin

import (
	"fmt"
	"sync/atomic"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/memo"
	"weft.dev/weft/internal/platform/node"
)

// A ProofMemo keeps, in the machine's memory, the proof of the newest batch that a sequencer has applied there, of those that
// have a transaction or a change of a team, or follow a change of the roster.
// So a log whose disks have all gone back is stopped though no other node can be heard, unless the machines have restarted too.
//
// It is shown only when a leader canvasses, and is judged like any other node's proof. Consensus knows nothing of it.
type ProofMemo struct {
	memo  *memo.Memo
	proof atomic.Pointer[protocol.Proof] // within one log its Seq only grows, whatever disk is replayed
	// sawGrowth says that the log has grown, with this sequencer's help, since its machine started. Before that, the proof is only its disk's.
	sawGrowth atomic.Bool
}

// OpenProofMemo recalls the last life's proof, if there is one.
func OpenProofMemo(env *node.Env) *ProofMemo {
	m := new(ProofMemo)
	var last protocol.Proof
	if m.memo = env.OpenProofMemo(); !m.memo.LoadOwn(&last) { // a copy of the network has the same log's name, and other batches
		last = protocol.Proof{}
	}
	m.keep(last) // a memo that is empty would never be swept
	return m
}

// Close leaves the memo for the next life.
func (m *ProofMemo) Close() { m.memo.Close() }

// Check fails if an earlier life has derived another batch from the same record. No later record may be there to show that.
func (m *ProofMemo) Check(p protocol.Proof) error {
	if last := m.proof.Load(); p.Log == last.Log && fromOneRecord(p, *last) && p.Hash != last.Hash {
		return fmt.Errorf("%w: this sequencer has derived batch %d with the hash %016x, and before its restart with %016x", entry.ErrFork, p.Seq, p.Hash, last.Hash)
	}
	return nil
}

// Note is called before anybody hears of the batch.
func (m *ProofMemo) Note(p protocol.Proof) {
	if last := m.proof.Load(); p.Log != last.Log || p.Seq > last.Seq {
		m.keep(p)
	}
}

func (m *ProofMemo) keep(p protocol.Proof) {
	m.proof.Store(&p)
	_ = m.memo.Save(p) // an earlier proof is still true
}
