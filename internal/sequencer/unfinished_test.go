package sequencer

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
)

func TestTheLogHoldsOnlySoManyUnfinishedTransactions(t *testing.T) {
	if clocktest.Run(t, TestTheLogHoldsOnlySoManyUnfinishedTransactions) {
		return
	}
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
	if clocktest.Run(t, TestVoidsThatWaitKeepOutNobodyElse) {
		return
	}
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
	for ctx, said := g.patiently(), ""; !strings.Contains(said, "The log is crowded"); {
		if said = fmt.Sprint(health.NewMonitor(g.operator).Look().Problems); ctx.Err() != nil {
			t.Fatalf("the status says only %s", said)
		}
	}
}

func TestBeyondItsBoundTheLogTakesOnlyWhatCannotBeVoid(t *testing.T) {
	if clocktest.Run(t, TestBeyondItsBoundTheLogTakesOnlyWhatCannotBeVoid) {
		return
	}
	g := newGroup(t, cluster.Shape{Sequencers: 1}, func(ctx context.Context, env *node.Env) error {
		return run(ctx, env, compaction{unfinishedBytes: 35_000})
	})
	ask := func(request *protocol.SubmitRequest) *protocol.SubmitReply {
		t.Helper()
		request.Gateway = "gateway-0"
		reply, _, err := peers.AskLeader(g.patiently(), g.gateway, protocol.Submit, request)
		if err != nil {
			t.Fatal(err)
		}
		return reply
	}
	expect := func(what string, s protocol.Submission, want protocol.Status) entry.Position {
		t.Helper()
		got := ask(&protocol.SubmitRequest{Submissions: []protocol.Submission{s}}).Admissions[0]
		if got.Status != want {
			t.Fatalf("%s: %+v, want status %d", what, got, want)
		}
		return got.Place.Position
	}
	settle := func(n int, at entry.Position, verdict entry.Verdict) {
		ask(&protocol.SubmitRequest{Settled: []entry.Settlement{{Position: at, Sender: attempt(n).Sender, Verdict: verdict}}})
	}
	// Each of these writes its keys, of which the first is everybody's.
	writer := func(n, bytes, keys int, asOf entry.Position) protocol.Submission {
		a := attempt(n)
		a.Raw = make([]byte, bytes)
		for i := range keys {
			a.Claims = append(a.Claims, entry.Claim{Key: entry.Key{Slot: [32]byte{byte(i), byte(i >> 8)}}, Write: true, Witness: entry.Witness{AsOf: asOf}})
		}
		return protocol.Submission{Attempt: *a}
	}
	for n := range 4 {
		settle(n, expect("a large one", writer(n, 10_000, 1, entry.Forever), protocol.Placed), entry.Void)
	}

	first := expect("an exact one", writer(4, 10, 1, 4), protocol.Placed)
	expect("one behind a writer", writer(5, 10, 1, 4), protocol.Inexact)
	s := writer(5, 10, 1, first)
	s.Speculative = true
	expect("one that ran on other values", s, protocol.Inexact)
	s = writer(4, 10, 0, 0)
	s.Attempt.Nonce, s.Attempt.Hash[31] = 1, 1
	expect("one behind its sender's last", s, protocol.Inexact)

	// Exact ones have a bound too, which lasts only until they have ended.
	large := expect("a large exact one", writer(6, 10_000, 0, 0), protocol.Placed)
	expect("the next", writer(7, 10, 0, 0), protocol.Full)
	settle(6, large, entry.Committed)
	expect("the next, again", writer(7, 10, 0, 0), protocol.Placed)

	// A saved one need not be exact, and its keys take no room once it is void again.
	s = writer(0, 10_000, 500, entry.Forever)
	s.Speculative = true
	settle(0, expect("a retry", s, protocol.Placed), entry.Void)
	expect("one after that", writer(8, 10, 0, 0), protocol.Placed)

	settle(0, expect("the last retry", s, protocol.Placed), entry.Committed)
	expect("one behind a writer, once there is room", writer(5, 10, 1, first), protocol.Placed)
}
