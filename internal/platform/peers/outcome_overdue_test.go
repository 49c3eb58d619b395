package peers

import (
	"context"
	"crypto/tls"
	"fmt"
	"slices"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/detector"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/rpc/rpctest"
	"weft.dev/weft/lab/known"
)

func TestAGroupThatWorksThroughABacklogIsNotOverdue(t *testing.T) {
	at := func(ms int) time.Time { return time.UnixMilli(int64(ms)) }
	var b backlogs
	began, served := at(1000), at(1000)
	for _, step := range []struct {
		what                  string
		asked, answered, want int
	}{
		{"an earlier request, answered before this one began", 100, 900, 1000},
		{"an earlier request", 500, 1800, 1800},
		{"another", 600, 2500, 2500},
		{"a quick one that passed", 2600, 2610, 2500},
		{"a later one, while the group is stuck on this", 1100, 3000, 2500},
	} {
		b.note(1, at(step.asked), at(step.answered))
		if served = b.served(1, began, served); !served.Equal(at(step.want)) {
			t.Fatalf("after %s the wait counts from %d ms, want %d", step.what, served.UnixMilli(), step.want)
		}
	}
	if served := b.served(2, began, began); !served.Equal(began) {
		t.Error("another group's answers count")
	}
}

func TestWhatTheLeadHasPrunedDoesNotWaitForAHungParticipant(t *testing.T) {
	if clocktest.Run(t, TestWhatTheLeadHasPrunedDoesNotWaitForAHungParticipant) {
		return
	}
	authority, file := rpctest.NewAuthority(t), &cluster.File{Groups: 2}
	add := func(node cluster.Node, behave behaviour) {
		server := new(rpc.Server)
		protocol.Await.Handle(server, func(ctx context.Context, request *protocol.AwaitRequest) (*entry.Outcome, error) {
			return &entry.Outcome{Position: request.Position}, behave(ctx)
		})
		node.Addr, _ = authority.Serve(server, node.Name, node.Role)
		file.Nodes = append(file.Nodes, node)
	}
	add(cluster.Node{Name: "lead", Role: cluster.Host}, fails(rpc.Pruned))
	add(cluster.Node{Name: "hung", Role: cluster.Host, Group: 1}, func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() })
	add(cluster.Node{Name: "history", Role: cluster.History}, answers)
	n := New(file, "gateway", authority.Config("gateway", cluster.Gateway)).Over(clocktest.Sockets())
	defer n.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if _, err := n.Outcome(ctx, &entry.Place{Position: 1, Groups: []entry.Group{0, 1}}); err != nil {
		t.Fatal(err)
	}
}

// hungLead returns the arguments of New for two groups, of which the first gives no outcome.
func hungLead(t *testing.T) (*cluster.File, string, *tls.Config) { return hungGroups(t, 1) }

// hungGroups is hungLead with so many groups that give no outcome, before the one that does.
func hungGroups(t *testing.T, hung int) (*cluster.File, string, *tls.Config) {
	authority, file := rpctest.NewAuthority(t), &cluster.File{Groups: hung + 1}
	hangs := []behaviour{func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }}
	for g, behave := range append(slices.Repeat(hangs, hung), answers) {
		server, node := new(rpc.Server), cluster.Node{Name: fmt.Sprint("host-", g), Role: cluster.Host, Group: entry.Group(g)}
		protocol.Await.Handle(server, func(ctx context.Context, request *protocol.AwaitRequest) (*entry.Outcome, error) {
			return &entry.Outcome{Position: request.Position}, behave(ctx)
		})
		node.Addr, _ = authority.Serve(server, node.Name, node.Role)
		file.Nodes = append(file.Nodes, node)
	}
	return file, "gateway", authority.Config("gateway", cluster.Gateway)
}

func TestAnOutcomeComesFromBeyondBystandersThatOnlyAnswerPings(t *testing.T) {
	if clocktest.Run(t, TestAnOutcomeComesFromBeyondBystandersThatOnlyAnswerPings) {
		return
	}
	n := New(hungGroups(t, 1+maxGroupsAsked)).Over(clocktest.Sockets())
	defer n.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := n.Outcome(ctx, &entry.Place{Position: 1, Groups: []entry.Group{0}}); err != nil {
		t.Fatal(err)
	}
}

// A chain's outcomes are asked for one after another, so any wait for the lead is paid at each link.
func TestNoOutcomeWaitsForALeadThatIsSuspected(t *testing.T) {
	if clocktest.Run(t, TestNoOutcomeWaitsForALeadThatIsSuspected) {
		return
	}
	for name, groups := range map[string][]entry.Group{"another participant": {0, 1}, "a bystander": {0}} {
		t.Run(name, func(t *testing.T) {
			n := New(hungLead(t)).Over(clocktest.Sockets())
			defer n.Close()
			for range 200 { // one is enough, and a busy machine may delay many
				n.Suspect(0)
				began := time.Now()
				if _, err := n.Outcome(t.Context(), &entry.Place{Position: 1, Groups: groups}); err != nil {
					t.Fatal(err)
				} else if time.Since(began) < detector.Timeout/2 {
					return
				}
			}
			t.Error("each outcome waited for the lead")
		})
	}
}

// The lead answers pings, and does not know that it has stopped, as when outcomes that its disk does not take have filled its memory.
func TestNoOutcomeWaitsForALeadThatHasJustHung(t *testing.T) {
	known.Bug(t, 149).FailsWith("another participant has the outcome")
	if clocktest.Run(t, TestNoOutcomeWaitsForALeadThatHasJustHung) {
		return
	}
	n := New(hungLead(t)).Over(clocktest.Sockets())
	defer n.Close()
	ctx, cancel := context.WithTimeout(t.Context(), OutcomeOverdue/2)
	defer cancel()
	if _, err := n.Outcome(ctx, &entry.Place{Position: 1, Groups: []entry.Group{0, 1}}); err != nil {
		t.Error("another participant has the outcome, but:", err)
	}
}
