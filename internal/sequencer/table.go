package sequencer

import (
	"context"
	"errors"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/raft/v3/raftpb"

	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/sequencer/consensus"
	"weft.dev/weft/internal/sequencer/order"
	"weft.dev/weft/internal/sequencer/raftlog"
	"weft.dev/weft/internal/sequencer/table"
)

// The folders in a sequencer's own, beside its relay's.
const (
	raftFolder  = "raft"
	tableFolder = "table"
)

// openDisk opens the Raft log, and the files of the table that its snapshot lists.
// Damage to one of those is damage to the snapshot: the other sequencers will supply both.
func openDisk(ctx context.Context, env *node.Env) (*raftlog.Log, *table.Table, consensus.Stored, error) {
	t, err := table.Open(env.FS, env.FS.PathJoin(env.Dir, tableFolder))
	if err != nil {
		return nil, nil, consensus.Stored{}, err
	}
	if env.Cluster.Import != "" {
		t.Base = order.ImportedTable(env.Genesis())
	}
	log, stored, err := raftlog.OpenChecked(env.FS, env.FS.PathJoin(env.Dir, raftFolder), env.Log, func(s *pb.Snapshot) error {
		env.SetNotReady("reading the table of nonces")
		err := fetchTable(ctx, t, s, nil)
		if errors.Is(err, table.ErrDamaged) {
			env.Log.Warn(err.Error())
			return raftlog.ErrDamaged
		}
		return err
	})
	if err != nil {
		t.Close()
	}
	return log, t, stored, err
}

// fetchTable makes the table ready to be restored from a snapshot.
func fetchTable(ctx context.Context, t *table.Table, s *pb.Snapshot, source table.Source) error {
	if len(s.Data) == 0 { // the genesis
		return nil
	}
	parts, err := splitSnapshot(s.Data)
	if err != nil {
		return err
	}
	return t.Fetch(ctx, s.Metadata.GetIndex(), parts.files, source)
}

func (s *sequencer) reportTable() {
	s.env.Metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "weft_sequencer_table_bytes", Help: "The size of the table of nonces and code on disk."},
		func() float64 { _, bytes := s.table.Size(); return float64(bytes) })
	s.env.Metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "weft_sequencer_table_runs", Help: "The files of that table. Merging keeps them to about ten."},
		func() float64 { runs, _ := s.table.Size(); return float64(runs) })
}
