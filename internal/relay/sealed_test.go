package relay

import (
	"testing"
	"time"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
)

func TestASealRestsOnlyOnPresentClaims(t *testing.T) {
	nodes := []*peers.Member{{}, {}, {}}
	nodes[0].Name, nodes[1].Name, nodes[2].Name = "a", "b", "c"
	type claims = map[string]*protocol.SealedReply
	has := func(block, end uint64) *protocol.SealedReply {
		return &protocol.SealedReply{Confirmed: true, Block: block, EndBlock: end}
	}
	away, later := &protocol.SealedReply{EndBlock: 50}, time.Now().Add(time.Hour)
	for name, c := range map[string]struct {
		shared bool
		claims claims
		want   uint64
	}{
		"two copies":                    {false, claims{"a": has(70, 70), "b": has(10, 70), "c": has(60, 60)}, 60},
		"one copy, the others silent":   {false, claims{"a": has(70, 70)}, 0},
		"one copy, another store lost":  {false, claims{"a": has(70, 70), "b": away}, 0},
		"shared, one node lags":         {true, claims{"a": has(70, 70), "b": has(60, 60)}, 70},
		"shared, one can't reach it":    {true, claims{"a": away, "b": has(60, 60)}, 60},
		"shared, one knows of damage":   {true, claims{"a": has(70, 70), "b": has(30, 60)}, 30},
		"shared, lost, or all are down": {true, claims{"a": away}, 0},
	} {
		before := seal{}.renew(nodes, claims{"a": has(50, 50), "b": has(50, 50), "c": has(50, 50)}, c.shared, later)
		after := before.renew(nodes, c.claims, c.shared, later)
		if got := after.live().block; got != c.want {
			t.Errorf("%s: blocks up to %d may be pruned, not %d", name, got, c.want)
		}
		if c.want == 0 && after.block != 50 {
			t.Errorf("%s: all after block %d counts as waiting for history, so transactions may be refused at once", name, after.block)
		}
	}
	if old := (seal{}).renew(nodes, claims{"a": has(50, 50)}, true, time.Now().Add(-sealLife)); old.live().block != 0 {
		t.Error("an old answer still counts")
	}
}
