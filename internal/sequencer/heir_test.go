package sequencer

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/wait"
)

// A laggingConn takes a millisecond for each write.
type laggingConn struct{ net.Conn }

func (c laggingConn) Write(b []byte) (int, error) {
	time.Sleep(time.Millisecond)
	return c.Conn.Write(b)
}

// A leader that is asked to remove itself hands over. If it went on making records, the others would soon have more than the heir.
func TestABusyLeaderHandsOverInOneElection(t *testing.T) {
	if clocktest.Run(t, TestABusyLeaderHandsOverInOneElection) {
		return
	}
	c, metrics := nodetest.New(t, cluster.Shape{Sequencers: 5, Gateways: 1}), prometheus.NewRegistry()
	c.WrapConns(func(conn net.Conn, _ string) net.Conn { return laggingConn{conn} })
	g := startGroup(t, c, func(ctx context.Context, env *node.Env) error {
		env.Metrics = promauto.With(prometheus.WrapRegistererWith(prometheus.Labels{"node": env.Self.Name}, metrics))
		return Run(ctx, env)
	})
	term := func() (newest float64) {
		families, err := metrics.Gather()
		if err != nil {
			t.Fatal(err)
		}
		for _, family := range families {
			for _, m := range family.Metric {
				if family.GetName() == "weft_sequencer_term" {
					newest = max(newest, m.Gauge.GetValue())
				}
			}
		}
		return newest
	}
	for name := range g.envs {
		g.ready(name)
	}
	leader, _ := g.roles()
	before := term()
	load, endLoad := context.WithCancel(t.Context())
	defer endLoad()
	for range 8 {
		peer := c.Dial("gateway-0").Member(leader).Peer
		go func() {
			for ; load.Err() == nil; wait.For(load, 100*time.Microsecond) {
				_, _ = protocol.Submit.Call(load, peer, &protocol.SubmitRequest{Gateway: "gateway-0"}) // it fails once another leads
			}
		}()
		time.Sleep(10*time.Millisecond + 700*time.Microsecond) // so that they are not in step
	}
	if _, err := protocol.ChangeNodes.Call(t.Context(), g.operator.Member(leader).Peer, &protocol.ChangeRequest{Remove: leader}); err == nil {
		t.Fatal("the leader has removed itself")
	}
	time.Sleep(2 * time.Second)
	if heir, _ := g.roles(); heir == leader || term() != before+1 {
		t.Errorf("%s resigned in term %v, and %s leads term %v", leader, before, heir, term())
	}
}
