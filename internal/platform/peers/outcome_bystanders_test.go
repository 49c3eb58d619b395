package peers_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
)

func TestAnOutcomeComesFromTheOnlyGroupThatIsUp(t *testing.T) {
	if clocktest.Run(t, TestAnOutcomeComesFromTheOnlyGroupThatIsUp) {
		return
	}
	const groups = 11
	for name, participants := range map[string][]entry.Group{"a distant bystander": {0}, "the last participant": {0, 1, 2, 3, 4, 5, groups - 1}} {
		t.Run(name, func(t *testing.T) {
			c := nodetest.New(t, cluster.Shape{Groups: groups, Replicas: 1, Gateways: 1})
			startRecomputing(c, groups-1)
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			if _, err := c.Dial("gateway-0").Outcome(ctx, &entry.Place{Position: 1, Groups: participants}); err != nil {
				t.Error(err)
			}
		})
	}
}

// Ten groups refuse connections. An outcome that waited 50 ms for each four of the bystanders could never come within 100 ms.
func TestNotEveryOutcomeWaitsForBystandersThatAreKnownToBeDown(t *testing.T) {
	if clocktest.Run(t, TestNotEveryOutcomeWaitsForBystandersThatAreKnownToBeDown) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Groups: 11, Replicas: 1, Gateways: 1})
	startRecomputing(c, 10)
	network := c.Dial("gateway-0")
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for {
		began := time.Now()
		if _, err := network.Outcome(ctx, &entry.Place{Position: 1, Groups: []entry.Group{0}}); err != nil {
			t.Fatalf("none came in time: %v", err)
		}
		if time.Since(began) < 100*time.Millisecond {
			return
		}
	}
}

func startRecomputing(c *nodetest.Cluster, g int) {
	c.Start(fmt.Sprintf("host-%d-0", g), func(ctx context.Context, env *node.Env) error {
		protocol.Await.Handle(env.Server, func(_ context.Context, request *protocol.AwaitRequest) (*entry.Outcome, error) {
			return &entry.Outcome{Position: request.Position, Verdict: entry.Committed}, nil
		})
		<-ctx.Done()
		return nil
	})
}
