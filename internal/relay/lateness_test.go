package relay_test

import (
	"context"
	"testing"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/relay"
)

// Such a relay answers at once, so only its own word can send its followers elsewhere.
func TestARelayThatIsBehindTheLeaderSaysHowFar(t *testing.T) {
	if clocktest.Run(t, TestARelayThatIsBehindTheLeaderSaysHowFar) {
		return
	}
	const blocksBehind = 30
	r := newRig(t, 600)
	r.grow(3, 1)
	head, caughtUpAt := r.log.Head(), time.Now().Add(10*time.Second)
	leader := r.sequencers[0]
	r.Stop(leader)
	r.Start(leader, func(ctx context.Context, env *node.Env) error {
		protocol.Latest.Handle(env.Server, func(context.Context, *protocol.None) (*protocol.Head, error) {
			if time.Now().Before(caughtUpAt) {
				return &protocol.Head{Seq: head.Seq + blocksBehind, Block: head.Block + blocksBehind}, nil
			}
			return &protocol.Head{Seq: head.Seq, Block: head.Block}, nil
		})
		<-ctx.Done()
		return nil
	})
	r.Start(r.standalone, relay.Run)
	latenessAfter := func(pause time.Duration) time.Duration {
		time.Sleep(pause)
		reply, err := ask(r, r.standalone, protocol.Lateness, new(protocol.None))
		if err != nil {
			t.Fatal(err)
		}
		return time.Duration(reply.Micros) * time.Microsecond
	}
	if late := latenessAfter(5 * time.Second); late < blocksBehind*entry.BlockInterval {
		t.Errorf("%d blocks behind, it says that it is %v late", blocksBehind, late)
	}
	if late := latenessAfter(10 * time.Second); late > time.Millisecond {
		t.Errorf("5 s after it has caught up, it says that it is %v late", late)
	}
}
