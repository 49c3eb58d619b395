package host_test

import (
	"context"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/rpc"
)

const ran = `weft_host_executed_total{verdict="committed"}`

func expectRuns(r *hosttest.Rig, name string, n float64) {
	goal := r.Metric(name, ran) + n
	r.Until(name+" runs entries", func() bool { return r.Metric(name, ran) >= goal })
}

func TestReplicasStoreTheRunnersResultsAndTakeItsPlace(t *testing.T) {
	if clocktest.Run(t, TestReplicasStoreTheRunnersResultsAndTakeItsPlace) {
		return
	}
	r := hosttest.New(t, 2, longRetention)
	expectMore(r, second, "accepted", 100)
	expectMore(r, third, "accepted", 100)
	r.Stop(first)
	expectRuns(r, second, 100)
	expectMore(r, third, "accepted", 100)
	r.StartHost(first)
	expectMore(r, second, "accepted", 100)
	r.Check()
}

func TestReplicasDoWithoutARunnerThatHangsOrFollowsAnotherLog(t *testing.T) {
	if clocktest.Run(t, TestReplicasDoWithoutARunnerThatHangsOrFollowsAnotherLog) {
		return
	}
	r := hosttest.New(t, 2, longRetention)
	expectMore(r, second, "accepted", 10)
	protocol.Confirmed.HandleInline(r.Env(first).Server, func(context.Context, *protocol.ConfirmedRequest, func(*protocol.ConfirmedReply, error)) {})
	protocol.Confirmed.Handle(r.Env("host-1-0").Server, func(context.Context, *protocol.ConfirmedRequest) (*protocol.ConfirmedReply, error) {
		return &protocol.ConfirmedReply{Through: r.Last(), Reached: protocol.Proof{Seq: 1, Hash: 0xbad}}, nil
	})
	r.Run(100)
	expectMore(r, third, "accepted", 200)
	expectMore(r, "host-1-2", "accepted", 200)
	r.Check()
}

func TestAllReplicasOfAnIdleLogGoOnGivingWitnesses(t *testing.T) {
	if clocktest.Run(t, TestAllReplicasOfAnIdleLogGoOnGivingWitnesses) {
		return
	}
	r := hosttest.New(t, 1, longRetention)
	expectMore(r, second, "accepted", 10)
	r.Rest()
	time.Sleep(4 * time.Second) // longer than one look at the log's end counts
	for _, name := range replicas {
		r.Until(name+" gives a witness", func() bool {
			_, err := protocol.Witness.Call(t.Context(), r.Operator.Member(name).Peer, &protocol.WitnessRequest{Wants: []protocol.Want{{Key: r.Counters[0]}}})
			return err == nil && r.Env(name).NotReady() == ""
		})
	}
}

// Such a replica may get no entry from which to learn the rules.
func TestAReplicaRefusesCallersThatDoNotKnowTheRulesOfItsRunnersResults(t *testing.T) {
	if clocktest.Run(t, TestAReplicaRefusesCallersThatDoNotKnowTheRulesOfItsRunnersResults) {
		return
	}
	r := hosttest.New(t, 1, longRetention)
	expectMore(r, second, "accepted", 10)
	var page *protocol.ConfirmedReply
	r.Until("the runner names its rules", func() bool {
		page, _ = protocol.Confirmed.Call(t.Context(), r.Operator.Member(first).Peer, new(protocol.ConfirmedRequest))
		return page != nil && page.Rules == compat.Written
	})
	r.Rest()
	page.Rules = compat.Rules.Newest + 1
	protocol.Confirmed.Handle(r.Env(first).Server, func(context.Context, *protocol.ConfirmedRequest) (*protocol.ConfirmedReply, error) {
		time.Sleep(10 * time.Millisecond)
		return page, nil
	})
	r.Until("the replica refuses the caller", func() bool {
		_, err := protocol.Read.Call(t.Context(), r.Operator.Member(second).Peer, new(protocol.ReadRequest))
		return rpc.CodeOf(err) == rpc.Incompatible
	})
}

// No outcome depends on these fields, so the runner's settlements confirm all its results.
func TestReplicasStoreNothingThatOnlyTheRunnersCopyOfAnEntrySays(t *testing.T) {
	if clocktest.Run(t, TestReplicasStoreNothingThatOnlyTheRunnersCopyOfAnEntrySays) {
		return
	}
	for name, alter := range map[string]func(*entry.Entry){
		"payer":     func(e *entry.Entry) { e.Payer = 77 },
		"hash":      func(e *entry.Entry) { e.Hash = common.Hash{77} },
		"index":     func(e *entry.Entry) { e.Index = 77_777 },
		"first log": func(e *entry.Entry) { e.FirstLog = 77_777 },
	} {
		t.Run(name, func(t *testing.T) {
			r := hosttest.New(t, 2, longRetention)
			r.StartBehind(first, &hosttest.Censor{Alter: func(e *entry.Entry) {
				if e.Position%3 == 0 {
					alter(e)
				}
			}})
			after := r.Last()
			expectRuns(r, first, 200)
			expectMore(r, second, "accepted", 100)
			last := r.Last()
			altered := func(host string) (n int) {
				page, err := protocol.Outcomes.Call(t.Context(), r.Operator.Member(host).Peer, &protocol.OutcomesRequest{After: after, Last: last})
				noError(t, err)
				for _, result := range page.Results {
					if at := result.Record; result.Payer == 77 || at.Hash == (common.Hash{77}) || at.Index == 77_777 || at.FirstLog == 77_777 {
						n++
					}
				}
				return n
			}
			if altered(first) == 0 {
				t.Fatal("the runner has stored nothing wrong")
			}
			if n := altered(second) + altered(third); n > 0 {
				t.Errorf("its replicas have stored %d wrong results", n)
			}
		})
	}
}
