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
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/rpc/rpctest"
)

const (
	stalledMs = 60_000
	atWork    = 0
	oldHost   = -1 // it lacks the method
)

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
		if node.Group == 0 && waitedMs[i] != oldHost {
			protocol.Stall.Handle(server, func(context.Context, *protocol.None) (*protocol.StallReply, error) {
				return &protocol.StallReply{WaitedMs: waitedMs[i]}, nil
			})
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
				} else if time.Since(began) < OutcomeOverdue && !n.KnownSuspected(0) {
					return
				}
			}
			t.Error("each outcome waited until the lead was overdue")
		})
	}
}

// A host that is slow to answer counts as out, so each case has many tries.
func TestAGroupIsStalledOnlyIfNoHostSaysThatItWorks(t *testing.T) {
	if clocktest.Run(t, TestAGroupIsStalledOnlyIfNoHostSaysThatItWorks) {
		return
	}
	for name, c := range map[string]struct {
		waitedMs []int64
		want     bool
	}{
		"all work":              {[]int64{atWork, atWork}, false},
		"one works":             {[]int64{stalledMs, atWork, stalledMs}, false},
		"a short wait":          {[]int64{stalledAfter.Milliseconds() - 1}, false},
		"an older release":      {[]int64{oldHost, oldHost}, false},
		"all that can tell are": {[]int64{stalledMs, oldHost, stalledMs}, true},
	} {
		t.Run(name, func(t *testing.T) {
			n := slowLead(t, c.waitedMs...)
			for try, inARow := 0, 0; inARow < 5; try++ {
				if inARow++; stalled(n.Hosts(0)) != c.want {
					inARow = 0
				}
				if try == 500 {
					t.Fatalf("stalled is not %v", c.want)
				}
			}
		})
	}
}
