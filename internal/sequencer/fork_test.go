package sequencer

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/sequencer/derive"
)

func TestASequencerThatDerivesAnotherLogStops(t *testing.T) {
	if clocktest.Run(t, TestASequencerThatDerivesAnotherLogStops) {
		return
	}
	g := newGroup(t, cluster.Shape{Sequencers: 3, Groups: 7}, Run)
	_, followers := g.roles()
	odd := followers[0]
	// With another number of groups it gives entries other participants, as a changed rule would.
	// Its connections have their terms by then, or the others would not talk to it.
	file, other := g.File, *g.File
	g.File, g.role = &other, func(ctx context.Context, env *node.Env) error {
		other.Groups--
		return Run(ctx, env)
	}
	g.restart(odd, vfs.NewMem())
	g.File, g.role = file, Run
	g.submit(20)
	g.eventually("it tells the operator", func() bool {
		health, err := protocol.Health.Call(t.Context(), g.operator.Member(odd).Peer, &protocol.None{})
		return err == nil && health.Forked && strings.Contains(health.NotReady, "the log has forked")
	})
	if _, err := protocol.Tail.Call(t.Context(), g.operator.Member(odd).Peer, &protocol.TailRequest{}); err == nil {
		t.Error("it still hands out its batches")
	}
	g.submit(5)
	g.restart(odd, vfs.NewMem())
	g.ready(odd)
	g.checkAll()
}

func TestWhatANewerReleaseWroteIsNotDecoded(t *testing.T) {
	next := byte(compat.Rules.Newest + 1)
	const arrayOfNine = 0x99
	if err := new(derive.Deriver).Decode(new(derive.Record), []byte{arrayOfNine, next, 0xff}); !errors.Is(err, compat.ErrUnknown) {
		t.Errorf("a record: got %v", err)
	}
	if err := (&applier{Deriver: new(derive.Deriver)}).restore([]byte{0xff, byte(compat.SequencerSnapshot.Newest + 1)}); !errors.Is(err, compat.ErrUnknown) {
		t.Errorf("a snapshot: got %v", err)
	}
}

func TestNoUpgradeToRulesThatANodeLacks(t *testing.T) {
	if clocktest.Run(t, TestNoUpgradeToRulesThatANodeLacks) {
		return
	}
	g := newGroup(t, cluster.Shape{Sequencers: 1}, Run)
	upgrade := func(rules compat.Version) (*protocol.Head, error) {
		head, _, err := peers.AskLeader(t.Context(), g.operator, protocol.Upgrade, &protocol.UpgradeRequest{Rules: rules})
		return head, err
	}
	g.submit(1)
	if head, err := upgrade(compat.Rules.Newest); err != nil || head.RulesFrom != 1 {
		t.Errorf("a new log should begin with the newest rules: got %+v, %v", head, err)
	}
	for rules, why := range map[compat.Version]string{compat.Rules.Newest - 1: "can't go back", compat.Rules.Newest + 1: "gateway-0 does not answer"} {
		if _, err := upgrade(rules); rpc.CodeOf(err) != rpc.Invalid || !strings.Contains(err.Error(), why) {
			t.Errorf("rules %d: got %v, want %q", rules, err, why)
		}
	}
}
