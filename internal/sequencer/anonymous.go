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
func fileAsBegun(file *cluster.File, nonces *table.Table, stored consensus.Stored, gave ...protocol.Proof) *cluster.File {
	if len(stored.Snapshot.GetData()) > 0 || len(stored.Entries) == 0 {
		return file
	}
	quota, other := file.AnonymousQuota(), *file
	quota.Deploy, other.Anonymous = !quota.Deploy, &quota
	if errors.Is(rehearse(file, nonces, stored.Entries, gave), entry.ErrFork) && rehearse(&other, nonces, stored.Entries, gave) == nil {
		return &other
	}
	return file
}

// rehearse derives the batches of earlier releases' records, from the genesis on. Each record has the hash of some batch before it.
func rehearse(file *cluster.File, nonces *table.Table, records []*pb.Entry, gave []protocol.Proof) (err error) {
	defer table.Recover(&err)
	d := &deriver{file: file, table: nonces}
	if _, err := d.load(nil); err != nil {
		return err
	}
	for _, e := range records {
		if e.GetType() != pb.EntryNormal || len(e.Data) == 0 {
			continue
		}
		_, batch, _, err := d.derive(consensus.Record{Data: e.Data}, nil)
		if err != nil || batch.Rules >= compat.Version3 {
			return err
		}
		own := protocol.ProofOf(batch)
		if slices.ContainsFunc(gave, func(p protocol.Proof) bool { return fromOneRecord(own, p) && own.Hash != p.Hash }) {
			return entry.ErrFork
		}
	}
	return nil
}
