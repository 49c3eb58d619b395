//go:build slow

package mover_test

import (
	"context"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/roles"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/internal/sequencer/mover"
)

// The new group's hosts keep up with the log, but each of their answers takes 3 s.
func TestAMoveEndsHoweverFarItsHostsAre(t *testing.T) {
	if clocktest.Run(t, TestAMoveEndsHoweverFarItsHostsAre) {
		return
	}
	if testing.Short() {
		t.Skip("it waits for seconds")
	}
	c := nodetest.New(t, cluster.Shape{Groups: 2})
	c.StartAll(cluster.Sequencer, roles.Run)
	ctx, n := t.Context(), c.Dial(certs.Operator)
	for _, env := range c.StartAll(cluster.Host, roles.Run) {
		for env.NotReady() != "" && wait.For(ctx, 10*time.Millisecond) {
		}
		protocol.Digest.Handle(env.Server, func(ctx context.Context, _ *protocol.DigestRequest) (*protocol.DigestReply, error) {
			wait.For(ctx, 3*time.Second)
			return new(protocol.DigestReply), nil
		})
	}
	var r entry.Range
	must(t, mover.Request(ctx, n, &protocol.MoveRequest{Range: r, To: 1 - n.Placement().GroupOf(r.First)}))
	for began := time.Now(); wait.For(ctx, 100*time.Millisecond); {
		if move, err := mover.Find(ctx, n, r); err == nil && move == nil {
			return
		} else if time.Since(began) > 2*time.Minute {
			t.Fatal("the move has not ended")
		}
	}
}
