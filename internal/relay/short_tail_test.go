package relay

import (
	"context"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
)

func TestASequencerKeepsLessThanTheRetentionOnlyIfOthersKeepTheRest(t *testing.T) {
	for _, shape := range []cluster.Shape{{Relays: 2, History: 1}, {Relays: 1, History: 1}, {Relays: 2}} {
		c := nodetest.New(t, shape)
		env := c.Start("sequencer-0", func(ctx context.Context, _ *node.Env) error { <-ctx.Done(); return nil })
		embedded, standalone := (&Relay{env: env}).retention(), (&Relay{env: env, standalone: true}).retention()
		if othersKeep := shape.Relays == 2 && shape.History == 1; standalone != c.File.Retention() || embedded < standalone != othersKeep {
			t.Errorf("with %+v a sequencer keeps %v, and a relay %v", shape, embedded, standalone)
		}
	}
}
