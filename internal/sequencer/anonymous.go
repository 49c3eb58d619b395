package sequencer

import (
	"errors"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/consensus"
	"weft.dev/weft/internal/sequencer/table"
)

// fileAsBegun returns the cluster file to derive a stored log's batches with.
//
// Earlier releases put the anonymous quota in no record, so until its first snapshot such a log goes by the file. Whether that quota
// allows deployments is stamped on entries. If the hashes that the log once gave fit only the other answer, the file has been edited since.
// If those fit both, askOthers is called for more, unless it is nil.
func fileAsBegun(file *cluster.File, nonces *table.Table, stored consensus.Stored, askOthers func() []protocol.Proof, gave ...protocol.Proof) *cluster.File {
	if len(stored.Snapshot.GetData()) > 0 || len(stored.Entries) == 0 {
		return file
	}
	quota, other := file.AnonymousQuota(), *file
	quota.Deploy, other.Anonymous = !quota.Deploy, &quota
	otherHash, err := rehearse(&other, nonces, stored.Entries, gave)
	if err != nil {
		return file
	}
	hash, err := rehearse(file, nonces, stored.Entries, gave)
	if err == nil && hash != otherHash && askOthers != nil {
		return fileAsBegun(file, nonces, stored, nil, askOthers()...)
	}
	if errors.Is(err, entry.ErrFork) {
		return &other
	}
	return file
}

// keepersProofs returns what the hosts, relays and history nodes that answer have seen.
func (s *sequencer) keepersProofs() (proofs []protocol.Proof) {
	for _, a := range s.canvass(slices.Concat(s.keepers())) {
		proofs = append(proofs, a.Proof, a.Recalled)
	}
	return slices.DeleteFunc(proofs, func(p protocol.Proof) bool { return !s.concerns(&p) })
}

// rehearse derives the batches of earlier releases' records, from the genesis on, and returns the last one's hash.
// Each record has the hash of some batch before it.
func rehearse(file *cluster.File, nonces *table.Table, records []*pb.Entry, gave []protocol.Proof) (hash uint64, err error) {
	defer table.Recover(&err)
	d := &deriver{file: file, table: nonces}
	if _, err := d.load(nil); err != nil {
		return 0, err
	}
	for _, e := range records {
		if e.GetType() != pb.EntryNormal || len(e.Data) == 0 {
			continue
		}
		batch, err := d.batchOf(e.Data)
		if err != nil || batch.Rules.Has(compat.LoggedAnonymousQuota) {
			return hash, err
		}
		own := protocol.ProofOf(batch)
		if slices.ContainsFunc(gave, func(p protocol.Proof) bool { return fromOneRecord(own, p) && own.Hash != p.Hash }) {
			return 0, entry.ErrFork
		}
		hash = batch.Hash
	}
	return hash, nil
}
