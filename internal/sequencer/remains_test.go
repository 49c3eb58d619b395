package sequencer

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/sequencer/raftstore"
)

// Another leader may have given the same version to another change, which a recovery must not take for older.
func TestTheRemainsTeamsLackAChangeThatWasNeverCommitted(t *testing.T) {
	if clocktest.Run(t, TestTheRemainsTeamsLackAChangeThatWasNeverCommitted) {
		return
	}
	g := newGroup(t, cluster.Shape{Sequencers: 3}, Run)
	if _, _, err := peers.AskLeader(g.patiently(), g.operator, protocol.ChangeTeam, &protocol.TeamChange{Name: "committed", Add: true}); err != nil {
		t.Fatal(err)
	}
	g.submit(3)
	leader, followers := g.roles()
	for _, name := range followers {
		g.Stop(name)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if _, err := protocol.ChangeTeam.Call(ctx, g.operator.Member(leader).Peer, &protocol.TeamChange{Name: "proposed", Add: true}); err == nil {
		t.Fatal("a change was committed without a quorum")
	}
	disk := g.disk(leader)

	remains, err := raftstore.ReadRemains(t.Context(), &node.Env{Cluster: g.File, FS: disk, Dir: nodetest.Dir, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	if !slices.ContainsFunc(remains.Batches, func(b *entry.Batch) bool { return b.Seq > remains.Committed && len(b.Teams) > 0 }) {
		t.Fatal("the leader's disk does not have the change")
	}
	if has := func(name string) bool { return bytes.Contains(remains.Teams.State, []byte(name)) }; !has("committed") || has("proposed") {
		t.Errorf("the teams are %q", remains.Teams.State)
	}
}
