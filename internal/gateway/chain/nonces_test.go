package chain

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/share"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/rpc"
)

// The relay here answers at once, but says that each count has taken an hour.
func TestNoncesAndPointsAreChargedToTheirClient(t *testing.T) {
	if clocktest.Run(t, TestNoncesAndPointsAreChargedToTheirClient) {
		return
	}
	nodes := nodetest.New(t, cluster.Shape{Gateways: 1})
	nodes.StartAll(cluster.Sequencer, func(ctx context.Context, env *node.Env) error {
		protocol.Block.Handle(env.Server, func(context.Context, *protocol.BlockRequest) (*protocol.BlockReply, error) {
			return &protocol.BlockReply{}, nil
		})
		protocol.Sender.Handle(env.Server, func(context.Context, *protocol.SenderRequest) (*protocol.SenderReply, error) {
			return &protocol.SenderReply{WorkMicros: time.Hour.Microseconds()}, nil
		})
		<-ctx.Done()
		return nil
	})
	c, head := New(nodes.Dial("gateway-0"), share.NewWork(1)), Head{protocol.Head{Block: 1000, Position: 20, Sealed: 20}}
	nonce := func(ctx context.Context) error {
		_, _, err := c.Sent(ctx, head, common.Address{1}, 5)
		return err
	}
	point := func(ctx context.Context) error {
		_, err := c.PointAt(ctx, head, 5)
		return err
	}
	for _, name := range []string{"one", "another"} { // the second does not wait for the first one's debt
		client := identity.With(t.Context(), name)
		if err := errors.Join(nonce(identity.With(t.Context(), "")), point(client), nonce(client)); err != nil {
			t.Fatal(err)
		}
		for _, read := range []func(context.Context) error{nonce, point} {
			ctx, cancel := context.WithTimeout(client, 200*time.Millisecond)
			if err := read(ctx); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("a client that owes an hour got %v", err)
			}
			cancel()
		}
	}
}

// History here is slow to answer, as after a pause, and says what little work it has done, or how much.
func TestAClientPaysForHistorysWorkAndNotForItsSilence(t *testing.T) {
	if clocktest.Run(t, TestAClientPaysForHistorysWorkAndNotForItsSilence) {
		return
	}
	const silence = 2 * time.Second
	nodes := nodetest.New(t, cluster.Shape{Gateways: 1, History: 1})
	nodes.StartAll(cluster.Sequencer, func(ctx context.Context, env *node.Env) error {
		protocol.Sender.Handle(env.Server, func(context.Context, *protocol.SenderRequest) (*protocol.SenderReply, error) {
			return nil, rpc.Errorf(rpc.Pruned, "ask history")
		})
		<-ctx.Done()
		return nil
	})
	dear := common.Address{2}
	nodes.StartAll(cluster.History, func(ctx context.Context, env *node.Env) error {
		protocol.Sender.Handle(env.Server, func(_ context.Context, request *protocol.SenderRequest) (*protocol.SenderReply, error) {
			if request.Address == dear {
				return &protocol.SenderReply{WorkMicros: time.Hour.Microseconds()}, nil
			}
			time.Sleep(silence)
			return &protocol.SenderReply{WorkMicros: 1}, nil
		})
		<-ctx.Done()
		return nil
	})
	work := share.NewWork(1)
	c := New(nodes.Dial("gateway-0"), work)
	for address, owes := range map[common.Address]bool{{1}: false, dear: true} {
		client := address.Hex()
		if _, err := c.countSent(identity.With(t.Context(), client), &protocol.SenderRequest{Address: address, At: 5}); err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), silence/2)
		if err := work.Pay(ctx, client, 0); (err != nil) != owes {
			t.Errorf("the next read of the client that asked for %v got %v", address, err)
		}
		cancel()
	}
}
