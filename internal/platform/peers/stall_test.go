package peers

import (
	"context"
	"fmt"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/detector"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/rpc/rpctest"
)

const stalledMs = 60_000

// slowLead returns a network of two groups. The hosts of the first give no outcome, and say that they have waited for so long.
func slowLead(t *testing.T, waitedMs ...int64) *Network {
	authority, file := rpctest.NewAuthority(t), &cluster.File{Groups: 2}
	for i := range len(waitedMs) + 1 {
		server, node := new(rpc.Server), cluster.Node{Name: fmt.Sprint("host-", i), Role: cluster.Host, Group: entry.Group(i / len(waitedMs))}
		protocol.Await.Handle(server, func(ctx context.Context, request *protocol.AwaitRequest) (*entry.Outcome, error) {
			if node.Group == 0 {
				<-ctx.Done()
			}
			return &entry.Outcome{Position: request.Position}, ctx.Err()
		})
		if node.Group == 0 {
			server.SetReporter(func() detector.Report { return detector.Report{Waited: time.Duration(waitedMs[i]) * time.Millisecond} })
		}
		listed := node
		listed.Addr, _ = authority.Serve(server, node.Name, node.Role)
		file.Nodes = append(file.Nodes, listed)
	}
	n := New(file, "gateway", authority.Config("gateway", cluster.Gateway)).Over(clocktest.Sockets())
	t.Cleanup(n.Close)
	return n
}

func TestNoOutcomeWaitsUntilAStalledLeadIsOverdue(t *testing.T) {
	if clocktest.Run(t, TestNoOutcomeWaitsUntilAStalledLeadIsOverdue) {
		return
	}
	for name, groups := range map[string][]entry.Group{"another participant": {0, 1}, "a bystander": {0}} {
		t.Run(name, func(t *testing.T) {
			n := slowLead(t, stalledMs, stalledMs, stalledMs)
			for range 20 { // one is enough, and a busy machine may delay many
				began := time.Now()
				if _, err := n.Outcome(t.Context(), &entry.Place{Position: 1, Groups: groups}); err != nil {
					t.Fatal(err)
				} else if time.Since(began) < OutcomeOverdue && saysThatItIsStalled(n.Hosts(0)[0]) {
					return
				}
			}
			t.Error("each outcome waited until the lead was overdue")
		})
	}
}

// saysThatItIsStalled tells a host that was passed over for its report from one whose ping came late.
func saysThatItIsStalled(m *Member) bool {
	report, recent := m.Report()
	return recent && report.Waited == stalledMs*time.Millisecond
}
