package relay

import (
	"context"
	"time"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/relay/logstore"
)

// proofPatience bounds the wait for history, when a proof is older than the archive.
const proofPatience = time.Second

// Reached names the relay's newest batch.
func (r *Relay) Reached() protocol.Proof {
	head := r.recent.end()
	return head.Proof()
}

// lookUp returns what this relay has in the place of a proof. It fails with rpc.Pruned if it lacks that batch's hash, and then gives its tenure, if known.
func (r *Relay) lookUp(p protocol.Proof) (own protocol.Proof, _ error) {
	r.recent.mu.Lock()
	own, ok := r.recent.proofAt(p.Seq)
	r.recent.mu.Unlock()
	if ok {
		return own, nil
	}
	_, err := read(r, func(v *logstore.View) (_ *protocol.None, err error) {
		if own, err = v.Proof(p.Seq); rpc.CodeOf(err) != rpc.Pruned {
			return nil, err
		}
		tenure := v.Tenure(p.Seq)
		if hash, ok := v.Hash(p.Seq); ok && (hash == p.Hash || tenure != 0 && tenure == p.Tenure) { // the sides of a release's fork differ only in their hashes
			own = p
			own.Hash = hash
			return nil, nil
		}
		own.Tenure = tenure
		return nil, err
	})
	return own, err
}

// compareBatch answers protocol.CompareBatch.
func (r *Relay) compareBatch(ctx context.Context, p *protocol.Proof) (*protocol.CompareBatchReply, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupWait)
	defer cancel()
	if err := r.recent.reach(ctx, func(h *protocol.Head) bool { return h.Seq >= p.Seq }, false); err != nil {
		return nil, err
	}
	own, err := r.lookUp(*p)
	if rpc.CodeOf(err) == rpc.Pruned && own.Tenure != 0 && p.Tenure != 0 && own.Tenure != p.Tenure {
		return &protocol.CompareBatchReply{OtherSide: true}, nil
	}
	return &protocol.CompareBatchReply{OtherSide: own.Hash != p.Hash}, err
}

// Counterpart returns what this relay's log has in the place of a proof: the same Hash, unless the two logs are seen to differ.
// It fails if the relay has not got so far. Only for a proof without a Tenure can it also fail with rpc.Pruned.
func (r *Relay) Counterpart(ctx context.Context, p protocol.Proof) (protocol.Proof, error) {
	own, err := r.lookUp(p)
	if rpc.CodeOf(err) != rpc.Pruned {
		return own, err
	}
	ctx, cancel := context.WithTimeout(ctx, proofPatience)
	defer cancel()
	tenure := own.Tenure
	known := tenure != 0 && p.Tenure != 0
	if known && tenure == p.Tenure {
		if r.historyContradicts(ctx, p) {
			p.Hash = ^p.Hash
		}
		return p, nil
	}
	// A log that went back has made each lost block again at a later time.
	block, failure := peers.AskHistory(ctx, r.env.Network, protocol.Block, &protocol.BlockRequest{Number: p.Block})
	own = p
	switch {
	case failure == nil && (block.Time != p.Time || p.Position+1 < block.First || p.Position > block.Last):
		own.Hash, own.Tenure, own.Time, own.Position = ^p.Hash, tenure, block.Time, block.Last
	case known:
		own.Hash, own.Tenure = ^p.Hash, tenure
	case failure != nil:
		return protocol.Proof{}, err
	}
	return own, nil
}

// historyContradicts takes silence for no. A host does not: it demands a hash for its store, or the operator's word.
func (r *Relay) historyContradicts(ctx context.Context, p protocol.Proof) bool {
	reply, err := peers.AskHistory(ctx, r.env.Network, protocol.CompareBatch, &p)
	return err == nil && reply.OtherSide
}

// proofAt names a batch that is in memory. The lock is held.
func (m *recent) proofAt(seq uint64) (_ protocol.Proof, ok bool) {
	switch list := m.batches.list; {
	case seq == m.head.Seq:
		return m.head.Proof(), true
	case seq < m.head.Seq && m.head.Seq-seq < uint64(len(list)):
		return protocol.ProofOf(&list[len(list)-1-int(m.head.Seq-seq)].Header), true
	}
	return protocol.Proof{}, false
}

// checkShown clears the poll's proof, or fails the poll, if the batch that it names is in memory. The lock is held.
func (m *recent) checkShown(p *poll) {
	if own, ok := m.proofAt(p.shown.Seq); ok && p.shown.Seq != 0 && p.failure == nil {
		p.failure, p.shown = mismatch(own, p.shown), protocol.Proof{}
	}
}

// followChecked looks for a poll's proof on the disk, and then takes the poll again.
// One that can't be compared is from before the log's first leader, so there is no branch that it could be of.
func (r *Relay) followChecked(p *poll) {
	own, err := r.Counterpart(context.Background(), p.shown)
	if err == nil {
		err = mismatch(own, p.shown)
	}
	if err != nil && rpc.CodeOf(err) != rpc.Pruned {
		p.reply(nil, err)
		return
	}
	p.shown = protocol.Proof{}
	r.recent.follow(p)
}

func mismatch(own, shown protocol.Proof) error {
	if own.Hash == shown.Hash {
		return nil
	}
	return rpc.Errorf(rpc.NotReady, "the caller has seen another batch %d than this relay has", shown.Seq)
}
