package raftstore

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/sequencer/derive"
	"weft.dev/weft/internal/sequencer/raftlog"
	"weft.dev/weft/internal/sequencer/table"
)

// RaftFolders are those in a sequencer's own that ReadRemains reads.
var RaftFolders = []string{RaftFolder, tableFolder}

// Remains are what a stopped sequencer's Raft log yields. After a crash that is more than its relay's archive has.
type Remains struct {
	// Batches are those since its snapshot.
	Batches []*entry.Batch
	// Committed is the last batch that it knew to be committed. A later one may have been too, or may have been replaced.
	Committed uint64
	End       protocol.LogEnd
	Head      protocol.Head // as of the last batch
	// Lost is the last record that damage has taken, if any. The batches up to LostSeq may have had requests.
	Lost    protocol.LogEnd
	LostSeq uint64
	// EndInDoubt says that damage may have taken records after End without a trace: see raftlog.Log.EndIsInDoubt.
	EndInDoubt bool
	// Teams is as of Committed, at TeamsTime, or nil if the log is empty. A later change may have been replaced, so it counts only
	// if a recovery keeps its batch. But batches of rules 1 have no settings, so Teams has the changes of all of those.
	Teams     *protocol.TeamsExport
	TeamsTime time.Time
}

// ReadRemains derives the batches from a copy of a sequencer's RaftFolders, which it may change.
func ReadRemains(ctx context.Context, env *node.Env) (*Remains, error) {
	return readRemains(ctx, env, func(*derive.Deriver, *table.Table) {})
}

// LedgerRemains are what a stopped sequencer would have exported for a ledger, after the last batch that it knew to be committed.
type LedgerRemains struct {
	*protocol.LedgerExport
	Table protocol.TablePage // all of it
}

// ReadLedger is ReadRemains for those. It needs memory for the whole table.
func ReadLedger(ctx context.Context, env *node.Env) (*LedgerRemains, error) {
	left := new(LedgerRemains)
	var unread error
	_, err := readRemains(ctx, env, func(d *derive.Deriver, t *table.Table) {
		left.LedgerExport = d.Live().ExportLedger(nil)
		for more := true; more && unread == nil; more = left.Table.More {
			unread = ExtendPage(ctx, t, &left.Table)
		}
	})
	return left, cmp.Or(err, unread)
}

// readRemains calls atCommit once, when it has derived the last batch that is known to be committed.
func readRemains(ctx context.Context, env *node.Env, atCommit func(*derive.Deriver, *table.Table)) (r *Remains, err error) {
	log, nonces, stored, err := Open(ctx, env)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	defer nonces.Close()
	defer table.Recover(&err)
	if stored.Snapshot == nil {
		return new(Remains).withLoss(log), nil
	}
	d, meta := derive.New(env.Cluster, nonces), stored.Snapshot.Metadata
	if _, err := d.Load(stored.Snapshot.Data); err != nil {
		return nil, err
	}
	r = &Remains{Committed: d.Head().Seq, End: protocol.LogEnd{Term: meta.GetTerm(), Index: meta.GetIndex()}}
	exportTeams := func() {
		if r.Teams == nil {
			r.Teams, r.TeamsTime = d.Live().ExportTeams()(), time.Unix(int64(d.Head().Time), 0)
		}
	}
	passCommit := sync.OnceFunc(func() { atCommit(d, nonces) })
	for _, e := range stored.Entries {
		r.End = protocol.LogEnd{Term: e.GetTerm(), Index: e.GetIndex()}
		if e.GetType() != pb.EntryNormal || len(e.Data) == 0 {
			continue
		}
		isCommitted := e.GetIndex() <= stored.State.GetCommit()
		if !isCommitted {
			passCommit()
		}
		if !isCommitted && d.Head().Rules > compat.Version1 {
			exportTeams()
		}
		batch, err := d.BatchOf(e.Data)
		if err != nil {
			return nil, fmt.Errorf("record %d of the Raft log: %w", e.GetIndex(), err)
		}
		if r.Batches = append(r.Batches, batch); isCommitted {
			r.Committed = batch.Seq
		}
	}
	passCommit()
	exportTeams()
	r.Head = d.Head()
	return r.withLoss(log), nil
}

func (r *Remains) withLoss(log *raftlog.Log) *Remains {
	r.EndInDoubt = log.EndIsInDoubt()
	if lost, _ := log.Lost(); r.End.Behind(lost) {
		// If the log does not say, any lost record may have had a batch with requests.
		r.Lost, r.LostSeq = lost, cmp.Or(log.Needed(), r.Head.Seq+max(lost.Index, r.End.Index)-r.End.Index)
	}
	return r
}
