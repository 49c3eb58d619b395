package host_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node/nodetest"
)

func TestRelaysKeepTheLogForAHostThatHasNothingDurable(t *testing.T) {
	r := hosttest.New(t, 2, longRetention)
	awaitRestart := func(fromGenesis bool) {
		r.Until("the relay knows where the group would restart", func() bool {
			reply, err := protocol.Restarts.Call(t.Context(), r.Operator.Relays()[0].Peer, &protocol.None{})
			return err == nil && slices.ContainsFunc(reply.Restarts, func(at protocol.Restart) bool { return at.Group == 0 && (at.Durable == 0) == fromGenesis })
		})
	}
	r.Run(100)
	for _, name := range replicas { // which makes them sync
		r.Stop(name)
		r.StartHost(name)
	}
	awaitRestart(false)
	for _, name := range replicas {
		r.Stop(name)
		r.SetFS(name, vfs.NewMem())
	}
	r.StartHost(first)
	awaitRestart(true)
}

// One client's question for a damaged block must not take the rest of its group's last store away.
func TestTheLastStoreOfAGroupOutlivesAReadOfItsDamage(t *testing.T) {
	r := hosttest.New(t, 2, shortRetention)
	r.Run(100)
	r.Pruned(0, 0)
	readDamageOfTheLastStore(t, r)
	r.Outlast() // so that the others can catch up only by its results
	for _, name := range replicas[1:] {
		r.StartHost(name)
	}
	for _, name := range replicas {
		r.Ready(name)
	}
	r.Check()
	expectUndamaged(t, r, replicas...)
}

func readDamageOfTheLastStore(t *testing.T, r *hosttest.Rig) {
	for _, name := range replicas {
		r.Stop(name)
	}
	hash := common.Hash{0xc0, 0x1d}
	plantDamageAt(t, r, first, append([]byte("c"), hash[:]...))
	r.StartHost(first)
	r.Run(100)
	r.Until("a read meets the damage", func() bool {
		_, err := protocol.Code.Call(t.Context(), r.Operator.Member(first).Peer, &protocol.CodeRequest{Hash: hash})
		return err != nil && strings.Contains(err.Error(), store.ErrCorrupt.Error())
	})
	goal := r.Last() + 100
	r.Until("it serves on", func() bool {
		if _, err := r.FS(first).Stat(nodetest.Dir + "/" + host.AsideFolder); err == nil {
			t.Fatal("it has set its group's last store aside")
		}
		return r.Last() >= goal
	})
	if why := r.Env(first).NotReady(); why == "" {
		t.Error("it is ready")
	}
}

// History's first segments are there, but it could not take a new store past a later one.
func TestTheLastStoreIsNotGivenUpForAHistoryWithAGap(t *testing.T) {
	folder := t.TempDir()
	r := hosttest.NewWithHistory(t, 2, 0, shortRetention, folder)
	var segments []string
	r.Run(100)
	for _, later := range []int{1, 3} {
		goal := len(segments) + later
		r.Until("history has sealed more", func() bool {
			segments, _ = filepath.Glob(filepath.Join(folder, segment.Segments, "*"))
			segments = slices.DeleteFunc(segments, func(path string) bool {
				ref, ok := segment.ParseRef(segment.Segments+"/"+filepath.Base(path), 0)
				return !ok || ref.Last < 100
			})
			return len(segments) >= goal
		})
	}
	r.Pruned(0, r.Last())
	r.Stop("history-0")
	noError(t, os.Remove(segments[1]))
	r.Start("history-0", history.Run)
	r.Until("history gives the first results", func() bool {
		page, err := protocol.Replay.Call(t.Context(), r.Env(first).Network.History()[0].Peer, new(protocol.ReplayRequest))
		return err == nil && len(page.Results) > 0
	})
	readDamageOfTheLastStore(t, r)
}
