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
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
)

// The relay here answers at once, but says that each count has taken an hour.
func TestNoncesAndPointsAreChargedToTheirClient(t *testing.T) {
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
