package sequencer

import (
	"context"
	"fmt"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/sequencer/table"
)

// RaftFolders are those in a sequencer's own that ReadRemains reads.
var RaftFolders = []string{raftFolder, tableFolder}

// Remains are what a stopped sequencer's Raft log yields. After a crash that is more than its relay's archive has.
type Remains struct {
	// Batches are those since its snapshot.
	Batches []*entry.Batch
	// Committed is the last batch that it knew to be committed. A later one may have been too, or may have been replaced.
	Committed uint64
	End       protocol.LogEnd
	Head      protocol.Head // as of the last batch
	// Teams is as of Committed, at TeamsTime, or nil if the log is empty. A later change may have been replaced, so it counts only
	// if a recovery keeps its batch. But batches of rules 1 have no settings, so Teams has the changes of all of those.
	Teams     *protocol.TeamsExport
	TeamsTime time.Time
}

// ReadRemains derives the batches from a copy of a sequencer's RaftFolders, which it may change.
func ReadRemains(ctx context.Context, env *node.Env) (r *Remains, err error) {
	log, nonces, stored, err := openDisk(ctx, env)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	defer nonces.Close()
	defer table.Recover(&err)
	if stored.Snapshot == nil {
		return &Remains{}, nil
	}
	d, meta := &deriver{file: env.Cluster, table: nonces}, stored.Snapshot.Metadata
	if _, err := d.load(stored.Snapshot.Data); err != nil {
		return nil, err
	}
	r = &Remains{Committed: d.head().Seq, End: protocol.LogEnd{Term: meta.GetTerm(), Index: meta.GetIndex()}}
	exportTeams := func() {
		if r.Teams == nil {
			r.Teams, r.TeamsTime = d.live().ExportTeams()(), time.Unix(int64(d.head().Time), 0)
		}
	}
	for _, e := range stored.Entries {
		r.End = protocol.LogEnd{Term: e.GetTerm(), Index: e.GetIndex()}
		if e.GetType() != pb.EntryNormal || len(e.Data) == 0 {
			continue
		}
		isCommitted := e.GetIndex() <= stored.State.GetCommit()
		if !isCommitted && d.head().Rules > compat.Version1 {
			exportTeams()
		}
		batch, err := d.batchOf(e.Data)
		if err != nil {
			return nil, fmt.Errorf("record %d of the Raft log: %w", e.GetIndex(), err)
		}
		if r.Batches = append(r.Batches, batch); isCommitted {
			r.Committed = batch.Seq
		}
	}
	exportTeams()
	r.Head = d.head()
	return r, nil
}
