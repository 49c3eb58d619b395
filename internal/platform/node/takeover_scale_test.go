package node_test

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/sockets"
)

// An upgrade starts nodes on the last release's folders.
type upgrade struct {
	*nodetest.Cluster
	t              *testing.T
	hosts          []cluster.Node
	dials, started atomic.Int64
	cutOff         string // a node that reaches no host
}

func newUpgrade(t *testing.T, groups int) *upgrade {
	u := &upgrade{Cluster: nodetest.New(t, cluster.Shape{Sequencers: 3, Groups: groups, Replicas: 3}), t: t}
	u.hosts = u.File.WithRole(cluster.Host)
	for _, n := range u.File.Nodes {
		if err := u.Start(n.Name, idle).Learn(&protocol.Roster{Log: 1, Nodes: u.File.Nodes}); err != nil {
			t.Fatal(err)
		}
		u.Stop(n.Name)
		u.LabelAsRelease3(n.Name)
	}
	return u
}

// start counts the nodes whose role begins, and their dials to hosts. Only searches make those.
func (u *upgrade) start(nodes ...cluster.Node) {
	isHost := map[string]bool{}
	for _, n := range u.hosts {
		isHost[n.Addr] = true
	}
	counted := sockets.WithDial(u.Sockets, func(ctx context.Context, addr string) (net.Conn, error) {
		if isHost[addr] {
			u.dials.Add(1)
		}
		return u.Sockets.Dial(ctx, addr)
	})
	for _, self := range nodes {
		network := counted
		if self.Name == u.cutOff {
			network = sockets.WithDial(u.Sockets, func(ctx context.Context, addr string) (net.Conn, error) {
				if isHost[addr] {
					return nil, syscall.EHOSTUNREACH
				}
				return u.Sockets.Dial(ctx, addr)
			})
		}
		config := node.Config{
			Self: self, Cluster: u.File, Certs: certs.Beside(u.Path), FS: u.FS(self.Name), Dir: nodetest.Dir, Sockets: network,
			Log: slog.New(slog.DiscardHandler), Inspect: func(*node.Env) error { return nil },
		}
		ended := make(chan error, 1)
		go func() {
			ended <- node.Serve(u.t.Context(), config, func(ctx context.Context, env *node.Env) error {
				env.SetReady()
				u.started.Add(1)
				<-ctx.Done()
				return nil
			})
		}()
		u.t.Cleanup(func() { <-ended })
	}
}

func (u *upgrade) expectStarted(want int, after time.Duration) {
	u.t.Helper()
	if time.Sleep(after); int(u.started.Load()) != want {
		u.t.Fatalf("%d nodes have taken their folders over, and not %d", u.started.Load(), want)
	}
}

func TestTheNodesOfAnUpgradeShareTheirSearches(t *testing.T) {
	if clocktest.Run(t, TestTheNodesOfAnUpgradeShareTheirSearches) {
		return
	}
	u := newUpgrade(t, 50)
	u.start(u.File.WithRole(cluster.Sequencer)...)
	u.expectStarted(3, 2*time.Second)
	u.start(u.hosts...)
	u.expectStarted(3+len(u.hosts), 10*time.Second)
	if t.Logf("%d hosts were dialled %d times", len(u.hosts), u.dials.Load()); int(u.dials.Load()) > 20*len(u.hosts) {
		t.Error("that is too often")
	}
}

// The sequencers have found no older node, and gone on. Then one comes back.
func TestAnEarlierSearchCountsForNoNodeThatStartsLater(t *testing.T) {
	if clocktest.Run(t, TestAnEarlierSearchCountsForNoNodeThatStartsLater) {
		return
	}
	u := newUpgrade(t, 2)
	u.start(u.File.WithRole(cluster.Sequencer)...)
	u.expectStarted(3, 10*time.Second)
	u.start(u.hosts[0])
	u.expectStarted(4, 10*time.Second)
	stop := u.AnswerAsRelease3(u.hosts[1].Name)
	u.start(u.hosts[2:]...)
	u.expectStarted(4, time.Minute)
	stop()
	u.expectStarted(2+len(u.hosts), 10*time.Second)
}

func TestOneSequencerThatMissesAnOlderNodeSpeaksForNobody(t *testing.T) {
	if clocktest.Run(t, TestOneSequencerThatMissesAnOlderNodeSpeaksForNobody) {
		return
	}
	u := newUpgrade(t, 2)
	sequencers := u.File.WithRole(cluster.Sequencer)
	u.cutOff = sequencers[0].Name
	stop := u.AnswerAsRelease3(u.hosts[0].Name)
	u.start(sequencers...)
	u.expectStarted(1, 10*time.Second)
	u.start(u.hosts[1:]...)
	u.expectStarted(1, time.Minute)
	stop()
	u.expectStarted(2+len(u.hosts), 10*time.Second)
}

func TestWithoutSequencersANodeSearchesForItself(t *testing.T) {
	if clocktest.Run(t, TestWithoutSequencersANodeSearchesForItself) {
		return
	}
	u := newUpgrade(t, 2)
	stop := u.AnswerAsRelease3(u.hosts[0].Name)
	u.start(u.hosts[1:]...)
	u.expectStarted(0, time.Minute)
	stop()
	u.expectStarted(len(u.hosts)-1, 10*time.Second)
}
