package host_test

import (
	"context"
	"testing"
	"time"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
)

const ran = `weft_host_executed_total{verdict="committed"}`

func expectRuns(r *hosttest.Rig, name string, n float64) {
	goal := r.Metric(name, ran) + n
	r.Until(name+" runs entries", func() bool { return r.Metric(name, ran) >= goal })
}

func TestReplicasStoreTheRunnersResultsAndTakeItsPlace(t *testing.T) {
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
