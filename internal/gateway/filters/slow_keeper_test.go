package filters

import (
	"context"
	"testing"
	"time"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/lab/known"
)

// The keeper answers every request, but only once the poll has given up on it. A silent one would hold up just the first poll.
func TestASlowKeeperHoldsUpOnlyOnePoll(t *testing.T) {
	known.Bug(t, 212)
	const polls, lateBy = 3, keeperTimeout / 10
	c, a, slow := apart(t)
	c.Start(slow.self, func(ctx context.Context, env *node.Env) error {
		protocol.KeepFilter.Handle(env.Server, func(ctx context.Context, request *protocol.KeepFilterRequest) (*protocol.KeepFilterReply, error) {
			wait.For(ctx, keeperTimeout+lateBy)
			return slow.answer(request), nil
		})
		<-ctx.Done()
		return nil
	})
	heldUp := 0
	for range polls {
		time.Sleep(keeperTimeout / 2) // in which the late answer comes
		start := time.Now()
		if _, err := a.Find(t.Context(), "f"); err != nil {
			t.Fatal(err)
		}
		if time.Since(start) >= keeperTimeout {
			heldUp++
		}
	}
	if heldUp > 1 {
		t.Errorf("%d of %d polls waited for the slow keeper, though their own gateway has the filter", heldUp, polls)
	}
}
