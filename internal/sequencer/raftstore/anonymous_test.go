package raftstore

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/sequencer/consensus"
	"weft.dev/weft/internal/sequencer/order"
)

func TestOnlyALogThatHasNoRecordOfTheQuotaGoesByTheFile(t *testing.T) {
	record := func(requests ...*protocol.SubmitRequest) []byte {
		data, _ := (&protocol.Proposal{Rules: compat.Version2, Requests: requests}).MarshalMsg(nil)
		return data
	}
	opening := order.New(new(cluster.File)).Opening()
	oneLimit := &protocol.SubmitRequest{Team: &protocol.TeamChange{Name: cluster.Anonymous, Deploy: new(true)}}
	bare := []*pb.Entry{{}, {Data: record()}, {Data: record(opening)}}
	for what, c := range map[string]struct {
		stored consensus.Stored
		goes   bool
	}{
		"an empty one":                   {consensus.Stored{}, false},
		"one that a later release began": {consensus.Stored{Entries: bare[2:]}, false},
		"one that it went on with":       {consensus.Stored{Entries: bare}, true},
		"one that first changes a limit": {consensus.Stored{Entries: []*pb.Entry{{Data: record(oneLimit)}}}, true},
		"one with a snapshot":            {consensus.Stored{Entries: bare, Snapshot: &pb.Snapshot{Data: []byte{1}}}, false},
	} {
		if GoesByFile(c.stored) != c.goes {
			t.Errorf("%s goes by the file: %t", what, !c.goes)
		}
	}
}
