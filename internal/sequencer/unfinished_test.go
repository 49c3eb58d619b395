package sequencer

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/lab/known"
)

func TestTheLogHoldsOnlySoManyUnfinishedTransactions(t *testing.T) {
	g := newGroup(t, cluster.Shape{Sequencers: 3}, func(ctx context.Context, env *node.Env) error {
		return run(ctx, env, compaction{unfinishedBytes: 35_000})
	})
	ask := func(request *protocol.SubmitRequest) *protocol.SubmitReply {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		request.Gateway = "gateway-0"
		reply, _, err := peers.AskLeader(ctx, g.gateway, protocol.Submit, request)
		if err != nil {
			t.Fatal(err)
		}
		return reply
	}
	positions, tag := map[int]entry.Position{}, uint64(0)
	expect := func(n int, want protocol.Status) {
		t.Helper()
		a := attempt(n)
		a.Raw, tag = make([]byte, 10_000), tag+1
		got := ask(&protocol.SubmitRequest{Submissions: []protocol.Submission{{Attempt: *a, Replaces: positions[n], Tag: tag}}}).Admissions[0]
		if positions[n] = got.Place.Position; got.Status != want {
			t.Fatalf("transaction %d: %+v, want status %d", n, got, want)
		}
	}
	for n := range 4 {
		expect(n, protocol.Placed)
	}
	expect(4, protocol.Full)
	for range 3 { // a saved one may be tried again, and takes no more room for that
		expect(0, protocol.Placed)
	}

	// The count comes back from a snapshot.
	g.awaitSnapshots("sequencer-0", "sequencer-1", "sequencer-2")
	for name := range g.envs {
		g.restart(name, vfs.NewCrashableMem())
		g.ready(name)
	}
	expect(4, protocol.Full)

	ask(&protocol.SubmitRequest{Settled: []entry.Settlement{{Position: positions[1], Sender: attempt(1).Sender, Verdict: entry.Committed}}})
	expect(4, protocol.Placed)
	expect(5, protocol.Full)
}

// One gateway's large transactions are void, and are not tried again, as when they need a group that is down.
func TestVoidsThatWaitKeepOutNobodyElse(t *testing.T) {
	known.Bug(t, 196)
	g := newGroup(t, cluster.Shape{Sequencers: 1}, func(ctx context.Context, env *node.Env) error {
		return run(ctx, env, compaction{unfinishedBytes: 35_000})
	})
	ask := func(request *protocol.SubmitRequest) *protocol.SubmitReply {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		request.Gateway = "gateway-0"
		reply, _, err := peers.AskLeader(ctx, g.gateway, protocol.Submit, request)
		if err != nil {
			t.Fatal(err)
		}
		return reply
	}
	submit := func(a *entry.Attempt) protocol.Admission {
		return ask(&protocol.SubmitRequest{Submissions: []protocol.Submission{{Attempt: *a}}}).Admissions[0]
	}
	for n := range 4 {
		a := attempt(n)
		a.Raw = make([]byte, 10_000)
		ask(&protocol.SubmitRequest{Settled: []entry.Settlement{{Position: submit(a).Place.Position, Sender: a.Sender, Verdict: entry.Void}}})
	}
	if got := submit(attempt(4)); got.Status != protocol.Placed {
		t.Errorf("a small transaction of another sender has status %d", got.Status)
	}
}
