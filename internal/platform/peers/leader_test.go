package peers_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

func TestSilentLeaderIsAskedOnceAndLeftForTheNext(t *testing.T) {
	if clocktest.Run(t, TestSilentLeaderIsAskedOnceAndLeftForTheNext) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Sequencers: 3, Gateways: 1})
	envs := c.StartAll(cluster.Sequencer, func(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil })
	var silentCalls, refusals atomic.Int32
	for i, env := range envs {
		protocol.Latest.HandleInline(env.Server, func(_ context.Context, _ *protocol.None, reply func(*protocol.Head, error)) {
			switch {
			case i == 0:
				silentCalls.Add(1)
			case i == 2 && refusals.Add(1) > 30: // an election takes a while
				reply(&protocol.Head{Seq: 7}, nil)
			default:
				reply(nil, rpc.Errorf(rpc.NotLeader, "not me"))
			}
		})
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	head, ambiguous, err := peers.AskLeader(ctx, c.Dial("gateway-0"), protocol.Latest, &protocol.None{})
	if err != nil || head.Seq != 7 || !ambiguous || silentCalls.Load() != 1 {
		t.Errorf("got %v, %v, ambiguous %v, after %d calls to the silent one", head, err, ambiguous, silentCalls.Load())
	}
}

func TestLatestNeitherWaitsForAnEarlierCallNorSharesItsAnswer(t *testing.T) {
	if clocktest.Run(t, TestLatestNeitherWaitsForAnEarlierCallNorSharesItsAnswer) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Sequencers: 1, Gateways: 1})
	leader := c.StartAll(cluster.Sequencer, func(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil })[0]
	calls := make(chan func(*protocol.Head, error), 1000)
	protocol.Latest.HandleInline(leader.Server, func(_ context.Context, _ *protocol.None, reply func(*protocol.Head, error)) { calls <- reply })
	network := c.Dial("gateway-0")
	ask := func() (<-chan *protocol.Head, func(*protocol.Head, error)) {
		answer := make(chan *protocol.Head, 1)
		go func() {
			head, _ := network.Latest(t.Context())
			answer <- head
		}()
		return answer, <-calls
	}
	first, answerFirst := ask()
	second, answerSecond := ask()
	answerFirst(&protocol.Head{Seq: 1}, nil)
	early := <-first
	answerSecond(&protocol.Head{Seq: 2}, nil)
	if late := <-second; early == nil || late == nil || early.Seq != 1 || late.Seq != 2 {
		t.Errorf("got %v and %v", early, late)
	}
}

func TestALargeRequestIsNotSentRoundDuringAnElection(t *testing.T) {
	if clocktest.Run(t, TestALargeRequestIsNotSentRoundDuringAnElection) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Sequencers: 3, Gateways: 1})
	var calls, copies atomic.Int32
	for i, env := range c.StartAll(cluster.Sequencer, func(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil }) {
		refusal := func() error {
			if calls.Add(1) > 60 && i == 2 {
				return nil
			}
			return rpc.Errorf(rpc.NotLeader, "not me")
		}
		protocol.Latest.Handle(env.Server, func(context.Context, *protocol.None) (*protocol.Head, error) { return new(protocol.Head), refusal() })
		protocol.Submit.Handle(env.Server, func(context.Context, *protocol.SubmitRequest) (*protocol.SubmitReply, error) {
			copies.Add(1)
			return new(protocol.SubmitReply), refusal()
		})
	}
	large := &protocol.SubmitRequest{Code: [][]byte{make([]byte, 120_000)}}
	if _, _, err := peers.AskLeader(t.Context(), c.Dial("gateway-0"), protocol.Submit, large); err != nil || copies.Load() > 2 {
		t.Errorf("%d copies were sent: %v", copies.Load(), err)
	}
}
