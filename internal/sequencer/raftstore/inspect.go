package raftstore

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	pb "go.etcd.io/raft/v3/raftpb"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/model/stored"
	"weft.dev/weft/internal/model/version1"
	order1 "weft.dev/weft/internal/model/version1/order"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/relay"
	"weft.dev/weft/internal/sequencer/derive"
	"weft.dev/weft/internal/sequencer/raftlog"
)

// Inspect is a node.Config's. It decodes what the Raft log has of version 1, and looks at the relay's archive.
func Inspect(env *node.Env) error {
	saved, err := raftlog.Peek(env.FS, env.FS.PathJoin(env.Dir, RaftFolder))
	if err == nil && len(saved.Snapshot.GetData()) > 0 {
		err = inspectSnapshot(env, saved.Snapshot.Data)
	}
	for i := 0; i < len(saved.Entries) && err == nil; i++ {
		e := saved.Entries[i]
		if rules, _ := protocol.RulesOf(e.Data); e.GetType() == pb.EntryNormal && rules == compat.Version1 {
			err = stored.Whole(new(version1.Proposal).UnmarshalMsg(e.Data))
		}
	}
	if err := compat.OnlyUnknown(err); err != nil {
		return fmt.Errorf("the Raft log: %w", err)
	}
	return relay.Inspect(env)
}

func inspectSnapshot(env *node.Env, data []byte) error {
	parts, err := derive.SplitSnapshot(data)
	if err == nil && parts.Version == compat.Version1 {
		_, err = order1.Restore(env.Cluster.Groups, noTable{}, parts.Machine)
	}
	return compat.UnknownShape(err)
}

// noTable is for a machine that applies nothing.
type noTable struct{}

func (noTable) Get(common.Hash) uint64  { return 0 }
func (noTable) Set(common.Hash, uint64) {}
