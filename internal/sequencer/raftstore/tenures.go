package raftstore

import (
	"iter"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/model/version1"
)

// Tenures yields the tenure of each proposal among a Raft log's records, the newest first.
func Tenures(records []*pb.Entry) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for _, e := range slices.Backward(records) {
			if e.GetType() != pb.EntryNormal || len(e.Data) == 0 {
				continue
			}
			if tenure, err := tenureOf(e.Data); err == nil && !yield(tenure) { // the applier reports a record that it can't read
				return
			}
		}
	}
}

func tenureOf(record []byte) (uint64, error) {
	if rules, _ := protocol.RulesOf(record); rules == compat.Version1 {
		var old version1.Proposal
		_, err := old.UnmarshalMsg(record)
		return old.Tenure, err
	}
	var header protocol.Proposal // which begins a packed record, and is all of an older one
	_, err := header.UnmarshalMsg(record)
	return header.Tenure, err
}
