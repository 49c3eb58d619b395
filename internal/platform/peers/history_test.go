package peers

import (
	"context"
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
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

// Bug 375. A sequencer's relay may keep far less than the retention.
func TestHostsGiveWhatTheyRetainAlthoughARelayHasPrunedIt(t *testing.T) {
	if clocktest.Run(t, TestHostsGiveWhatTheyRetainAlthoughARelayHasPrunedIt) {
		return
	}
	const head = 100_000
	for block, isRetained := range map[uint64]bool{head - 3000: true, 10: false} {
		authority, file := rpctest.NewAuthority(t), &cluster.File{Groups: 1, RetentionSeconds: 600}
		place := entry.Place{Position: 7, Block: block, Groups: []entry.Group{0}}
		for _, role := range []cluster.Role{cluster.Sequencer, cluster.History, cluster.Host} {
			server := new(rpc.Server)
			protocol.Find.Handle(server, func(context.Context, *protocol.FindRequest) (*protocol.EntriesReply, error) {
				if role == cluster.History {
					return &protocol.EntriesReply{Entries: []*entry.Entry{{Place: place}}}, nil
				}
				return &protocol.EntriesReply{PrunedThrough: block}, nil
			})
			protocol.Await.Handle(server, func(context.Context, *protocol.AwaitRequest) (*entry.Outcome, error) {
				if role != cluster.Host {
					return nil, rpc.Errorf(rpc.Pruned, "history has a gap")
				}
				return &entry.Outcome{Position: place.Position}, nil
			})
			addr, _ := authority.Serve(server, string(role), role)
			file.Nodes = append(file.Nodes, cluster.Node{Name: string(role), Role: role, Addr: addr})
		}
		n := New(file, "gateway", authority.Config("gateway", cluster.Gateway)).Over(clocktest.Sockets())
		t.Cleanup(n.Close)
		n.heads.remember(protocol.Head{Seq: 1, Block: head})
		if found, err := n.Find(t.Context(), 0, common.Hash{1}); len(found) != 1 {
			t.Fatal(found, err)
		}
		if _, err := n.Outcome(t.Context(), &place); (err == nil) != isRetained {
			t.Errorf("the outcome of block %d: %v", block, err)
		}
	}
}
