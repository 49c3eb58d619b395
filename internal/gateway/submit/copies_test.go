package submit_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/attempt/remote"
	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/gateway/submit"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/sequencer"
)

// startUnanswered runs a gateway whose questions the other leaves open. ask returns what it tells that one. No host runs, so no transaction ends.
func startUnanswered(t *testing.T) (p *submit.Pipeline, ask func(common.Hash) *protocol.CopiesReply) {
	c := nodetest.New(t, cluster.Shape{Groups: 2, Gateways: 2})
	c.StartAll(cluster.Sequencer, remote.WithReruns(sequencer.Run))
	other := c.Start("gateway-1", func(ctx context.Context, env *node.Env) error {
		protocol.Copies.HandleInline(env.Server, func(context.Context, *protocol.CopiesRequest, func(*protocol.CopiesReply, error)) {})
		<-ctx.Done()
		return nil
	})
	p, first := startGateway(c), other.Network.Others(other.Network.WithRole(cluster.Gateway))[0]
	ask = func(hash common.Hash) *protocol.CopiesReply {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for ; ; time.Sleep(10 * time.Millisecond) {
			if reply, err := protocol.Copies.Call(ctx, first.Peer, &protocol.CopiesRequest{Hashes: []common.Hash{hash}}); err == nil {
				return reply
			} else if ctx.Err() != nil {
				t.Fatal(err)
			}
		}
	}
	ask(common.Hash{})
	return p, ask
}

func TestAGatewayOwnsUpToARefusalThatItIsStillAskingAbout(t *testing.T) {
	if clocktest.Run(t, TestAGatewayOwnsUpToARefusalThatItIsStillAskingAbout) {
		return
	}
	p, ask := startUnanswered(t)
	hash := common.Hash{1}
	p.Refuse(hash)
	if reply := ask(hash); !slices.Contains(reply.Refused, hash) {
		t.Errorf("it says %+v", reply)
	}
}

func TestAGatewayOwnsUpToACopyThatItIsStillAskingAbout(t *testing.T) {
	if clocktest.Run(t, TestAGatewayOwnsUpToACopyThatItIsStillAskingAbout) {
		return
	}
	p, ask := startUnanswered(t)
	raw := call(addressIn(0), nil)
	p.Receive(share.WithUnread(t.Context(), time.Second), raw, 0, entry.Deadline{}, func(txpool.Result, error) {})
	if hash := crypto.Keccak256Hash(raw); !slices.Contains(ask(hash).Held, hash) {
		t.Error("it says that it has no copy")
	}
}

func TestAGatewayOwnsUpToACopyInItsIntake(t *testing.T) {
	if clocktest.Run(t, TestAGatewayOwnsUpToACopyInItsIntake) {
		return
	}
	p, ask := startUnanswered(t)
	raw, resume := call(addressIn(0), nil), make(chan struct{})
	p.Stall(resume)
	p.Crowd(identity.Of(t.Context()))
	p.Receive(t.Context(), raw, 0, entry.Deadline{}, func(txpool.Result, error) {})
	time.AfterFunc(100*time.Millisecond, func() { close(resume) })
	if hash := crypto.Keccak256Hash(raw); !slices.Contains(ask(hash).Held, hash) {
		t.Error("it says that it has no copy")
	}
}

func TestASendThatLayInTheIntakeThroughAPauseDoesNotRunAfterItsCopyWasRefused(t *testing.T) {
	if clocktest.Run(t, TestASendThatLayInTheIntakeThroughAPauseDoesNotRunAfterItsCopyWasRefused) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Groups: 2, Gateways: 2})
	c.StartAll(cluster.Sequencer, remote.WithReruns(sequencer.Run))
	c.StartAll(cluster.Host, host.Run)
	c.Start("gateway-1", func(ctx context.Context, env *node.Env) error {
		protocol.Copies.Handle(env.Server, func(_ context.Context, request *protocol.CopiesRequest) (*protocol.CopiesReply, error) {
			return &protocol.CopiesReply{Refused: request.Hashes, Ages: []time.Duration{time.Second}}, nil
		})
		<-ctx.Done()
		return nil
	})
	p, resume := startGateway(c), make(chan struct{})
	time.Sleep(5 * time.Second)
	p.Stall(resume)
	time.AfterFunc(2*time.Second, func() { close(resume) })
	if _, err := p.Send(t.Context(), call(addressIn(0), nil)); !errors.Is(err, txpool.ErrRefusedElsewhere) {
		t.Errorf("the answer is %v", err)
	}
}
