package peers

import (
	"context"
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/rpc/rpctest"
)

// afterPruning returns a network whose relay has pruned ten blocks, and in which no node finds any hash.
func afterPruning(t *testing.T, historyNodes ...behaviour) *Network {
	authority, file := rpctest.NewAuthority(t), &cluster.File{Groups: 1}
	add := func(role cluster.Role, prunedThrough uint64, behave behaviour) {
		server, name := new(rpc.Server), fmt.Sprint("node", len(file.Nodes))
		protocol.Find.Handle(server, func(ctx context.Context, _ *protocol.FindRequest) (*protocol.EntriesReply, error) {
			return &protocol.EntriesReply{PrunedThrough: prunedThrough}, behave(ctx)
		})
		protocol.Locate.Handle(server, func(ctx context.Context, _ *protocol.FindRequest) (*protocol.LocateReply, error) {
			return &protocol.LocateReply{PrunedThrough: prunedThrough}, behave(ctx)
		})
		addr, _ := authority.Serve(server, name, role)
		file.Nodes = append(file.Nodes, cluster.Node{Name: name, Role: role, Addr: addr})
	}
	add(cluster.Sequencer, 10, answers)
	for _, behave := range historyNodes {
		add(cluster.History, 0, behave)
	}
	n := New(file, "gateway", authority.Config("gateway", cluster.Gateway)).Over(clocktest.Sockets())
	t.Cleanup(n.Close)
	return n
}

func TestAHashIsUnknownOnlyIfHistorySaysSo(t *testing.T) {
	if clocktest.Run(t, TestAHashIsUnknownOnlyIfHistorySaysSo) {
		return
	}
	for name, c := range map[string]struct {
		historyNodes []behaviour
		code         rpc.Code
	}{
		"history has searched everything": {[]behaviour{answers}, 0},
		"every node lacks an index":       {[]behaviour{fails(rpc.Pruned), fails(rpc.Pruned)}, rpc.Pruned},
		"there is no history":             {nil, rpc.Pruned},
	} {
		n := afterPruning(t, c.historyNodes...)
		if _, err := n.Find(t.Context(), 0, common.Hash{1}); rpc.CodeOf(err) != c.code {
			t.Errorf("%s: Find gives %v", name, err)
		}
		if _, err := n.Locate(t.Context(), 0, common.Hash{1}); rpc.CodeOf(err) != c.code {
			t.Errorf("%s: Locate gives %v", name, err)
		}
	}
}
