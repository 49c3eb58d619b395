package peers_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/lab/known"
)

func TestCodeThatComesLateIsTakenAndNotAskedForAgain(t *testing.T) {
	if clocktest.Run(t, TestCodeThatComesLateIsTakenAndNotAskedForAgain) {
		return
	}
	for name, source := range map[string]string{"from its host": "host-0-0", "from a relay, while its group is down": "sequencer-0"} {
		t.Run(name, func(t *testing.T) {
			c := nodetest.New(t, cluster.Shape{Gateways: 1})
			var open, repeated atomic.Int32
			far := c.Start(source, func(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil })
			protocol.Code.Handle(far.Server, func(context.Context, *protocol.CodeRequest) (*protocol.CodeReply, error) {
				repeated.Add(open.Add(1) - 1)
				defer open.Add(-1)
				time.Sleep(300 * time.Millisecond) // its distance
				return &protocol.CodeReply{Code: []byte{1}}, nil
			})
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			network, err := c.Dial("gateway-0"), peers.ErrNoCode
			for errors.Is(err, peers.ErrNoCode) {
				_, err = network.Code(ctx, common.Address{}, common.Hash{1})
			}
			if err != nil || repeated.Load() > 0 {
				t.Errorf("it ended with %v, after %d questions that overlapped", err, repeated.Load())
			}
		})
	}
}

func TestCodeComesFromAnotherRelayWhileItsGroupAndTheFirstAreDown(t *testing.T) {
	if clocktest.Run(t, TestCodeComesFromAnotherRelayWhileItsGroupAndTheFirstAreDown) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Gateways: 1, Sequencers: 3})
	network := c.Dial("gateway-0")
	last := c.Start(network.Relays()[2].Name, func(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil })
	protocol.Code.Handle(last.Server, func(context.Context, *protocol.CodeRequest) (*protocol.CodeReply, error) {
		return &protocol.CodeReply{Code: []byte{1}}, nil
	})
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	err := peers.ErrNoCode
	for errors.Is(err, peers.ErrNoCode) {
		_, err = network.Code(ctx, common.Address{}, common.Hash{1})
	}
	if err != nil {
		t.Error(err)
	}
}

// Its caller waits for the group to return, as a gateway's transaction does, and so asks again only later.
func TestCodeOnItsWayIsNotAskedForAgainAfterABreak(t *testing.T) {
	known.Bug(t, 516).FailsWith("it was asked for again")
	if clocktest.Run(t, TestCodeOnItsWayIsNotAskedForAgainAfterABreak) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Gateways: 1})
	asked, arrives := make(chan struct{}, 100), make(chan struct{})
	far := c.Start("sequencer-0", func(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil })
	protocol.Code.Handle(far.Server, func(context.Context, *protocol.CodeRequest) (*protocol.CodeReply, error) {
		asked <- struct{}{}
		<-arrives
		return &protocol.CodeReply{Code: []byte{1}}, nil
	})
	network, err := c.Dial("gateway-0"), peers.ErrNoCode
	for len(asked) == 0 && errors.Is(err, peers.ErrNoCode) {
		_, err = network.Code(t.Context(), common.Address{}, common.Hash{1})
	}
	time.Sleep(2 * time.Second) // the break
	for close(arrives); errors.Is(err, peers.ErrNoCode); {
		_, err = network.Code(t.Context(), common.Address{}, common.Hash{1})
	}
	if err != nil {
		t.Fatal(err)
	}
	if len(asked) > 1 {
		t.Error("it was asked for again")
	}
}
