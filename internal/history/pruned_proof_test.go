package history_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/ownership"
	"weft.dev/weft/internal/platform/peers"
)

// The sides of a release's fork have the same tenures, and differ only in their batches' hashes.
func TestHistoryTellsAHostWithAPrunedProofThatItIsOfAForksOtherSide(t *testing.T) {
	if clocktest.Run(t, TestHistoryTellsAHostWithAPrunedProofThatItIsOfAForksOtherSide) {
		return
	}
	n := start(t, 1, cluster.HistorySettings{})
	n.trade()
	head, err := n.operator.Latest(t.Context())
	n.must(err)
	n.awaitPruning(n.trade())
	own := head.Proof()
	own.Log = n.envs["history-0"].Server.Log.Load()
	forked := own
	forked.Hash ^= 1 << 40
	sequencer := n.File.WithRole(cluster.Sequencer)[0].Name
	n.Stop(sequencer) // or its memory would still have the batch
	forgetHash(n, sequencer, own.Seq)
	n.run(sequencer)
	n.awaitState(sequencer, "")
	head, err = n.operator.Latest(t.Context())
	n.must(err)

	ctx, hosts := t.Context(), map[protocol.Proof]*peers.Network{}
	for _, p := range []protocol.Proof{own, forked} {
		hosts[p] = n.Dial("host-0-0")
		hosts[p].SetLog(p.Log)
		hosts[p].Reach(p)
	}
	follow := func(p protocol.Proof) error {
		_, err := protocol.Follow.Call(ctx, hosts[p].Relays()[0].Peer, &protocol.FollowRequest{After: head.Position, Need: head.Position})
		return err
	}
	replay := func(p protocol.Proof) error {
		_, err := protocol.Replay.Call(ctx, hosts[p].History()[0].Peer, &protocol.ReplayRequest{After: p.Position})
		return err
	}
	n.until("history's side is served", func() bool { return follow(own) == nil && replay(own) == nil })
	n.until("the relay refuses the other side", func() bool { // a busy history node may miss the relay's deadline
		err := follow(forked)
		return err != nil && strings.Contains(err.Error(), "has seen another batch")
	})
	n.until("the leader says that the host is astray", func() bool {
		ruling, err := protocol.ShowProof.Call(ctx, hosts[forked].Member(sequencer).Peer, &protocol.Testimony{Proof: forked})
		return err == nil && ruling.Astray != ""
	})
	n.until("history replays nothing onto the other side", func() bool {
		err := replay(forked)
		return err != nil && strings.Contains(err.Error(), entry.ErrFork.Error())
	})

	n.Stop("history-0")
	n.send(newSender()(&common.Address{1}, nil)) // the log has not stopped
	n.until("a host that does not need history is served without it", func() bool { return follow(own) == nil })
}

// forgetHash makes a stopped relay's archive like an earlier release's, which has no hash of a pruned batch.
func forgetHash(n *network, relay string, seq uint64) {
	db, err := database.Open(nodetest.Dir+"/"+ownership.RelayStore, compat.Archive, database.Options(n.FS(relay), slog.New(slog.DiscardHandler), func(error) {}))
	n.must(err)
	keys, err := db.NewIter(nil)
	n.must(err)
	found := errors.New("the archive has no such hash")
	for keys.First(); keys.Valid(); keys.Next() {
		if bytes.HasSuffix(keys.Key(), binary.BigEndian.AppendUint64(nil, ^seq)) {
			found = db.Delete(keys.Key(), pebble.NoSync)
		}
	}
	n.must(errors.Join(found, keys.Close(), db.Flush(), db.Close()))
}
