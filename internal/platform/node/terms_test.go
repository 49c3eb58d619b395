package node_test

import (
	"cmp"
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/rpc"
)

func TestNoCallRunsBetweenNodesWhoseClusterFilesDiffer(t *testing.T) {
	if clocktest.Run(t, TestNoCallRunsBetweenNodesWhoseClusterFilesDiffer) {
		return
	}
	for name, test := range map[string]struct {
		change func(*cluster.File)
		want   rpc.Code
	}{
		"in the chain id":         {func(f *cluster.File) { f.ChainID ^= 1 }, rpc.OtherTerms},
		"in the number of groups": {func(f *cluster.File) { f.Groups-- }, rpc.OtherTerms},
		"in the genesis":          {func(f *cluster.File) { f.Genesis[common.Address{1}] = cluster.Account{Nonce: 1} }, rpc.OtherTerms},
		"in the host's group": {func(f *cluster.File) {
			f.Nodes[slices.IndexFunc(f.Nodes, func(n cluster.Node) bool { return n.Name == "host-0-0" })].Group = 1
		}, rpc.OtherTerms},
		"only in what may differ": {func(f *cluster.File) { f.RetentionSeconds++ }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c := nodetest.New(t, cluster.Shape{Gateways: 1, Groups: 2})
			caller := c.Dial("gateway-0")
			changed := *c.File
			changed.Nodes, changed.Genesis = slices.Clone(changed.Nodes), maps.Clone(changed.Genesis)
			test.change(&changed)
			c.File = &changed
			var ran atomic.Bool
			protocol.Logs.Handle(c.Start("host-0-0", idle).Server, func(context.Context, *protocol.LogsRequest) (*protocol.LogsReply, error) {
				ran.Store(true)
				return new(protocol.LogsReply), nil
			})
			apart := caller.Member("host-0-0").Peer.Apart()
			defer apart.Close()
			for _, peer := range []*rpc.Peer{caller.Member("host-0-0").Peer, apart} {
				if _, err := protocol.Logs.Call(t.Context(), peer, new(protocol.LogsRequest)); rpc.CodeOf(err) != test.want || ran.Load() != (err == nil) {
					t.Errorf("got %v, and the call ran: %v", err, ran.Load())
				}
			}
		})
	}
}

// It would fill its empty disk with the other group's state, and be ready, though nobody can call it.
func TestAHostThatMistakesItsOwnGroupSaysSo(t *testing.T) {
	if clocktest.Run(t, TestAHostThatMistakesItsOwnGroupSaysSo) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Groups: 2})
	learn(t, c.Start("sequencer-0", idle), 1)
	changed := *c.File
	changed.Nodes = slices.Clone(changed.Nodes)
	changed.Nodes[slices.IndexFunc(changed.Nodes, func(n cluster.Node) bool { return n.Name == "host-0-0" })].Group = 1
	c.File = &changed
	// Its certificate is made from the damaged file too, so that only the sequencer knows better.
	if err := cmp.Or(os.Remove(filepath.Join(certs.Beside(c.Path), "host-0-0.crt")), certs.Make(certs.Beside(c.Path), changed.Nodes)); err != nil {
		t.Fatal(err)
	}
	awaitRefusal(t, c.Start("host-0-0", idle))
}

func TestAHostInTheWrongGroupSaysSoThoughEveryNodeAgrees(t *testing.T) {
	if clocktest.Run(t, TestAHostInTheWrongGroupSaysSoThoughEveryNodeAgrees) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Groups: 2, Replicas: 2})
	whole, changed := c.File, *c.File
	changed.Nodes = slices.Clone(changed.Nodes)
	host := &changed.Nodes[slices.IndexFunc(changed.Nodes, func(n cluster.Node) bool { return n.Name == "host-0-0" })]
	host.Group, c.File = 1, &changed
	learn(t, c.Start("sequencer-0", idle), 1)
	wrong := c.Start(host.Name, idle)
	if err := c.Start("host-0-1", idle).AwaitLog(t.Context()); err != nil {
		t.Fatal(err)
	}
	awaitRefusal(t, wrong)

	c.Stop(host.Name)
	c.Stop("host-0-1")
	c.Stop("sequencer-0")
	c.File = whole
	c.Start("sequencer-0", idle)
	if err := c.Start(host.Name, idle).AwaitLog(t.Context()); err != nil { // on the same folder
		t.Fatal(err)
	}
}

func TestANodeWithAnotherChainIDSaysSo(t *testing.T) {
	if clocktest.Run(t, TestANodeWithAnotherChainIDSaysSo) {
		return
	}
	c := nodetest.New(t, cluster.Shape{})
	learn(t, c.Start("sequencer-0", idle), 1)
	changed := *c.File
	changed.ChainID ^= 1
	c.File = &changed
	awaitRefusal(t, c.Start("host-0-0", idle))
}

// awaitRefusal demands that a host blames its cluster file, and never learns the log's name.
func awaitRefusal(t *testing.T, host *node.Env) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !strings.Contains(host.NotReady(), "cluster file may be damaged"); time.Sleep(5 * time.Millisecond) {
		if roster, _ := host.Roster(); roster.Log != 0 || time.Now().After(deadline) {
			t.Fatalf("it follows log %d, and says %q", roster.Log, host.NotReady())
		}
	}
}
