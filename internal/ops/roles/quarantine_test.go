package roles_test

import (
	"context"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/membership"
	"weft.dev/weft/internal/ops/roles"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

// The test plays a gateway that calls a void attempt committed. lab/promises plants a wrong run in a real one.
func TestAWrongSettlementStopsItsSourceUntilItIsCleared(t *testing.T) {
	if clocktest.Run(t, TestAWrongSettlementStopsItsSourceUntilItIsCleared) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Sequencers: 3, Gateways: 1, Replicas: 3})
	c.StartAll(cluster.Sequencer, roles.Run)
	c.StartAll(cluster.Host, roles.Run)
	var working atomic.Bool
	gateway := func(ctx context.Context, env *node.Env) error {
		if err := env.AwaitLog(ctx); err != nil {
			return err
		}
		working.Store(true)
		defer working.Store(false)
		env.SetReady()
		<-ctx.Done()
		return nil
	}
	c.Start("gateway-0", gateway)
	w := &watched{c, t, health.NewMonitor(c.Dial(certs.Operator)), c.Dial("gateway-0")}
	healthy := func(r *health.Report) bool {
		w.submit(&protocol.SubmitRequest{}) // a silent gateway is a problem too
		return len(r.Problems) == 0 && working.Load()
	}
	w.until("a healthy network", healthy)

	position := w.attempt(0)
	wrong := entry.Outcome{Position: position, Verdict: entry.Committed, GasUsed: 21_000}
	w.submit(&protocol.SubmitRequest{Settled: []entry.Settlement{wrong.Settlement(common.Address{1}, 0)}})

	expectQuarantine := func() {
		t.Helper()
		w.says(true, "gateway-0 is in quarantine", "position 1", "host-0-")
		w.until("a gateway that says why it does not work", func(r *health.Report) bool {
			return slices.ContainsFunc(r.Nodes, func(n health.Node) bool { return strings.Contains(n.Why, "weft node clear gateway-0") })
		})
		if working.Load() {
			t.Fatal("the gateway's role still runs")
		}
		w.until("sequencers that all refuse the gateway", func(*health.Report) bool {
			return !slices.ContainsFunc(w.gateway.WithRole(cluster.Sequencer), func(m *peers.Member) bool {
				_, err := protocol.Submit.Call(t.Context(), m.Peer, &protocol.SubmitRequest{Gateway: "gateway-0"})
				return rpc.CodeOf(err) != rpc.NotMember
			})
		})
	}
	expectQuarantine()

	// It outlasts a restart of the sequencers, and of the gateway with an empty disk.
	for _, n := range c.File.WithRole(cluster.Sequencer) {
		c.Stop(n.Name)
	}
	c.Stop("gateway-0")
	c.SetFS("gateway-0", vfs.NewMem())
	c.Start("gateway-0", gateway)
	c.StartAll(cluster.Sequencer, roles.Run)
	expectQuarantine()

	editor, err := membership.OpenOver(t.Context(), clocktest.Sockets(), c.Path, io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	defer editor.Close()
	if err := editor.Clear(t.Context(), "host-0-0"); err == nil {
		t.Error("a node was cleared that was never in quarantine")
	}
	if err := editor.Clear(t.Context(), "gateway-0"); err != nil {
		t.Fatal(err)
	}
	w.until("a healthy network", healthy)

	// Hosts that come to the old settlement only now do not stop the gateway again.
	for _, host := range []string{"host-0-0", "host-0-1"} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		late := &protocol.Objection{Host: host, Suspect: "gateway-0", Position: position, WrongRun: true}
		if _, _, err := peers.AskLeader(ctx, c.Dial(host), protocol.Object, late); err != nil {
			t.Fatal(err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, _, err := w.gateway.Submit(ctx, &protocol.SubmitRequest{Gateway: "gateway-0"}); err != nil {
		t.Errorf("the cleared gateway is refused: %v", err)
	}
}

func TestAWrongSettlementOfTwoRunsStopsBothNodes(t *testing.T) {
	if clocktest.Run(t, TestAWrongSettlementOfTwoRunsStopsBothNodes) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Sequencers: 3, Gateways: 2, Replicas: 3})
	c.StartAll(cluster.Sequencer, roles.Run)
	c.StartAll(cluster.Host, roles.Run)
	w := &watched{c, t, health.NewMonitor(c.Dial(certs.Operator)), c.Dial("gateway-0")}
	w.until("a leader", func(r *health.Report) bool { return r.Leader != "" })
	wrong := entry.Outcome{Position: w.attempt(0), Verdict: entry.Committed, GasUsed: 21_000, Digest: 1}
	settlement := wrong.Settlement(common.Address{1}, 0)
	settlement.Second = entry.NodeIDOf("gateway-1")
	w.submit(&protocol.SubmitRequest{Settled: []entry.Settlement{settlement}})
	w.says(true, "gateway-0 is in quarantine", "position 1")
	w.says(true, "gateway-1 is in quarantine", "position 1")
}
