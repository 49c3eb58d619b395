package logstore

import (
	"slices"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
)

// keptHashes is how many batches' hashes outlive pruning. Only those tell a host that comes back from one of a fork's
// other side. They cover 19 days of an idle log, or four hours of 1,000 batches a second.
const keptHashes = 1 << 24

func hashKey(seq uint64) key { return lasting.table(links).number(^seq) }

// keepHash adds a batch's hash, and now and then drops the oldest.
func (w *writer) keepHash(b *entry.Batch) {
	w.set(hashKey(b.Seq), pack(nil, b.Hash))
	if b.Seq > keptHashes && b.Seq%(keptHashes/64) == 0 {
		_ = w.batch.DeleteRange(hashKey(b.Seq-keptHashes), hashKey(0), nil) // only an indexed batch can fail
	}
}

// Hash returns that of a batch, pruned or not, if it is among those kept. Releases before the third kept none.
func (v *View) Hash(seq uint64) (hash uint64, ok bool) {
	value, ok := v.get(hashKey(seq))
	if ok {
		unpack(value, &hash)
	}
	return hash, ok
}

// Proof names the batch with a Seq.
func (v *View) Proof(seq uint64) (protocol.Proof, error) {
	if oldest := v.Eras[0].Seq; seq < oldest {
		return protocol.Proof{}, pruned("batch", seq, oldest)
	}
	if seq > v.Head.Seq {
		return protocol.Proof{}, rpc.Errorf(rpc.NotReady, "the archive ends at batch %d", v.Head.Seq)
	}
	if b := v.batch(seq); b != nil {
		return protocol.ProofOf(&b.Header), nil
	}
	return protocol.Proof{}, v.failure
}

// Tenure returns that of a batch which the archive has, or has pruned; or 0 if it is not known.
func (v *View) Tenure(seq uint64) (tenure uint64) {
	for _, value := range v.descend(lasting.table(tenures), lasting.table(tenures).number(seq+1)) {
		unpack(value, &tenure)
		break
	}
	return tenure
}

// Tenures returns the log's up to a batch which the archive has, or has pruned.
func (v *View) Tenures(seq uint64) (all entry.Tenures) {
	for k, value := range v.descend(lasting.table(tenures), lasting.table(tenures).number(seq+1)) {
		t := entry.Tenure{Seq: k.lastNumber()}
		unpack(value, &t.ID)
		all = append(all, t)
	}
	slices.Reverse(all)
	return all
}
