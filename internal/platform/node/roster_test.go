package node_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/roster"
	"weft.dev/weft/internal/platform/rpc"
)

func learn(t *testing.T, env *node.Env, log uint64) {
	t.Helper()
	if err := env.Learn(&protocol.Roster{Log: log}); err != nil {
		t.Fatal(err)
	}
}

func TestNodesOfDifferentLogsExchangeNothing(t *testing.T) {
	if clocktest.Run(t, TestNodesOfDifferentLogsExchangeNothing) {
		return
	}
	c := nodetest.New(t, cluster.Shape{})
	learn(t, c.Start("host-0-0", idle), 1)
	c.Stop("host-0-0")
	host, sequencer := c.Start("host-0-0", idle), c.Start("sequencer-0", idle)
	if err := host.Learn(&protocol.Roster{Log: 2}); !errors.Is(err, roster.ErrOtherLog) {
		t.Errorf("after a restart, got %v", err)
	}
	// The sequencer begins its log while the host's call is open.
	protocol.Follow.Handle(sequencer.Server, func(context.Context, *protocol.FollowRequest) (*protocol.FollowReply, error) {
		return &protocol.FollowReply{}, sequencer.Learn(&protocol.Roster{Log: 2})
	})
	peer := c.Dial("host-0-0")
	peer.SetLog(1)
	for range 2 {
		if _, err := protocol.Follow.Call(t.Context(), peer.Leader().Peer, &protocol.FollowRequest{}); rpc.CodeOf(err) != rpc.OtherLog {
			t.Errorf("got %v", err)
		}
	}
}

func TestAnotherNodesFolderIsRefused(t *testing.T) {
	if clocktest.Run(t, TestAnotherNodesFolderIsRefused) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Groups: 2})
	env := c.Start("host-0-0", idle)
	learn(t, env, 1)
	c.Stop("host-0-0")
	other := *c.File
	other.ChainID++
	for want, config := range map[string]node.Config{
		"not of a sequencer":   {Self: c.File.Nodes[0], Cluster: c.File},
		"holds group 0, not 1": {Self: c.File.Nodes[2], Cluster: c.File},
		"another chain id":     {Self: env.Self, Cluster: &other},
	} {
		config.Certs, config.FS, config.Dir, config.Log = certs.Beside(c.Path), env.FS, env.Dir, env.Log
		if err := node.Serve(t.Context(), config, idle); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAReplicasFolderIsRefusedWhileThatIsOnTheList(t *testing.T) {
	if clocktest.Run(t, TestAReplicasFolderIsRefusedWhileThatIsOnTheList) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Sequencers: 2, Replicas: 2})
	for owner, name := range map[string]string{"sequencer-0": "sequencer-1", "host-0-0": "host-0-1"} {
		env := c.Start(owner, idle)
		learn(t, env, 1)
		c.Stop(owner)
		self, _ := c.File.Node(name)
		config := node.Config{Self: self, Cluster: c.File, FS: env.FS, Dir: env.Dir, Log: env.Log}
		if folder, err := node.OpenFolder(config, 1, nil); err == nil {
			t.Errorf("%s took the folder of %s", name, owner)
			folder.Close()
		} else if !strings.Contains(err.Error(), "the folder of "+owner) {
			t.Error(err)
		}

		// The folder of one that was removed may hold the last copy.
		config.Cluster = new(*c.File)
		config.Cluster.Version, config.Cluster.Nodes = 1, slices.DeleteFunc(slices.Clone(c.File.Nodes), func(n cluster.Node) bool { return n.Name == owner })
		folder, err := node.OpenFolder(config, 1, nil)
		if err != nil {
			t.Fatal(err)
		}
		folder.Close()
	}
}

func TestAnOldFileDoesNotMakeAFoldersOwnerARemovedNode(t *testing.T) {
	if clocktest.Run(t, TestAnOldFileDoesNotMakeAFoldersOwnerARemovedNode) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Replicas: 2})
	first := *c.File
	first.Nodes = slices.DeleteFunc(slices.Clone(first.Nodes), func(n cluster.Node) bool { return n.Name == "host-0-1" })
	c.File.Version = 1
	added := c.Start("host-0-1", idle)
	learn(t, added, 1)
	c.Stop("host-0-1")
	self, _ := first.Node("host-0-0")
	config := node.Config{Self: self, Cluster: &first, Certs: certs.Beside(c.Path), Sockets: clocktest.Sockets(), FS: added.FS, Dir: added.Dir, Log: added.Log}
	err := node.Serve(t.Context(), config, func(context.Context, *node.Env) error { return errors.New("the role ran") })
	if err == nil || !strings.Contains(err.Error(), "the folder of host-0-1") {
		t.Errorf("got %v", err)
	}
}

// A gateway's lane believes what another gateway says of a transaction's sender.
func TestAGatewayThatWasDownLetsNoRemovedNodeIn(t *testing.T) {
	if clocktest.Run(t, TestAGatewayThatWasDownLetsNoRemovedNodeIn) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Gateways: 3})
	gateway := c.Start("gateway-0", idle)
	var served atomic.Bool
	protocol.Offer.Handle(gateway.Server, func(context.Context, *protocol.OfferRequest) (*protocol.None, error) {
		served.Store(true)
		return &protocol.None{}, nil
	})
	kept, removed := c.Dial("gateway-1").Member("gateway-0").Peer, c.Dial("gateway-2").Member("gateway-0").Peer
	offer := func(from *rpc.Peer) error {
		_, err := protocol.Offer.Call(t.Context(), from, &protocol.OfferRequest{})
		return err
	}
	for _, from := range []*rpc.Peer{kept, removed} { // it can't tell them apart yet
		if err := offer(from); rpc.CodeOf(err) != rpc.NotReady || served.Load() {
			t.Fatalf("before the gateway has heard from the log, got %v, and it has served the call: %v", err, served.Load())
		}
	}
	rest := slices.DeleteFunc(slices.Clone(c.File.Nodes), func(n cluster.Node) bool { return n.Name == "gateway-2" })
	if err := c.Start("sequencer-0", idle).Learn(&protocol.Roster{Log: 1, Version: 1, Nodes: rest}); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(time.Minute); offer(kept) != nil; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("a gateway on the list got %v", offer(kept))
		}
	}
	if err := offer(removed); rpc.CodeOf(err) != rpc.NotMember {
		t.Errorf("got %v", err)
	}
}

func TestALogsPastGoesWhereverItsNameDoes(t *testing.T) {
	if clocktest.Run(t, TestALogsPastGoesWhereverItsNameDoes) {
		return
	}
	c, past := nodetest.New(t, cluster.Shape{}), []protocol.PastLog{{Log: 1, LastBlock: 20}}
	if err := c.Start("sequencer-0", idle).Learn(&protocol.Roster{Log: 3, Past: past}); err != nil {
		t.Fatal(err)
	}
	for _, when := range []string{"from a sequencer", "from its label"} {
		host := c.Start("host-0-0", idle)
		if err := host.AwaitLog(t.Context()); err != nil {
			t.Fatal(err)
		}
		if roster, _ := host.Roster(); !slices.Equal(roster.Past, past) {
			t.Errorf("%s, the host has the past %v", when, roster.Past)
		}
		c.Stop("host-0-0")
		c.Stop("sequencer-0")
	}
}
