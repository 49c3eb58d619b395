// Package raftstore treats a sequencer's Raft log and table as one store. It opens and checks the store at a start,
// reads what a stopped sequencer has left for a recovery, and seeds a new log. Only one of these may use a folder at a time.
package raftstore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/sector"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/sequencer/consensus"
	"weft.dev/weft/internal/sequencer/derive"
	"weft.dev/weft/internal/sequencer/order"
	"weft.dev/weft/internal/sequencer/raftlog"
	"weft.dev/weft/internal/sequencer/table"
)

// The folders in a sequencer's own, beside its relay's.
const (
	RaftFolder  = "raft"
	tableFolder = "table"
)

const readAgainAfter = 3 * time.Second

// Open opens the Raft log, and the files of the table that its snapshot lists.
// Damage to one of those is damage to the snapshot: the other sequencers will supply both.
func Open(ctx context.Context, env *node.Env) (*raftlog.Log, *table.Table, consensus.Stored, error) {
	if env.Network != nil && len(env.Network.WithRole(cluster.Sequencer)) == 1 {
		return openOnlyDisk(ctx, env)
	}
	return openOn(ctx, env, sector.AsZeros(env.FS))
}

// openOnlyDisk gives up nothing that the log needs for a bad sector. Nobody could supply that, and the disk may yet come back.
func openOnlyDisk(ctx context.Context, env *node.Env) (*raftlog.Log, *table.Table, consensus.Stored, error) {
	for {
		log, t, stored, err := openOn(ctx, env, env.FS)
		if !sector.IsBad(err) {
			return log, t, stored, err
		}
		if disk := sector.AsZeros(env.FS); losesNothing(ctx, env, disk) {
			env.Log.Warn("the disk has a bad sector, which the log does not need", "err", err)
			return openOn(ctx, env, disk)
		}
		why := fmt.Sprintf("the only Raft log can't be read, so it is left as it is, and tried again: %v; see \"When sequencers wait\" in docs/nodes.md", err)
		env.Log.Error(why)
		if env.SetNotReady(why); !wait.For(ctx, readAgainAfter) {
			return nil, nil, stored, ctx.Err()
		}
	}
}

func losesNothing(ctx context.Context, env *node.Env, disk vfs.FS) bool {
	t, err := table.Open(disk, env.FS.PathJoin(env.Dir, tableFolder))
	if err != nil {
		return false
	}
	defer t.Close()
	loses, err := raftlog.WouldLose(disk, env.FS.PathJoin(env.Dir, RaftFolder), checkTable(ctx, env, t))
	return err == nil && !loses
}

func openOn(ctx context.Context, env *node.Env, disk vfs.FS) (*raftlog.Log, *table.Table, consensus.Stored, error) {
	t, err := table.Open(disk, env.FS.PathJoin(env.Dir, tableFolder))
	if err != nil {
		return nil, nil, consensus.Stored{}, err
	}
	if env.Cluster.Import != "" {
		t.Base = order.ImportedTable(env.Genesis())
	}
	log, stored, err := raftlog.OpenChecked(disk, env.FS.PathJoin(env.Dir, RaftFolder), env.Log, checkTable(ctx, env, t))
	if err != nil {
		t.Close()
	}
	return log, t, stored, err
}

func checkTable(ctx context.Context, env *node.Env, t *table.Table) func(*pb.Snapshot) error {
	return func(s *pb.Snapshot) error {
		env.SetNotReady("reading the table of nonces")
		err := FetchTable(ctx, t, s, nil)
		if errors.Is(err, table.ErrDamaged) {
			env.Log.Warn(err.Error())
			return raftlog.ErrDamaged
		}
		return err
	}
}

// FetchTable makes the table ready to be restored from a snapshot.
func FetchTable(ctx context.Context, t *table.Table, s *pb.Snapshot, source table.Source) error {
	if len(s.Data) == 0 { // the genesis
		return nil
	}
	parts, err := derive.SplitSnapshot(s.Data)
	if err != nil {
		return err
	}
	return t.Fetch(ctx, s.Metadata.GetIndex(), parts.Files, source)
}
