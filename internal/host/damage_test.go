package host_test

import (
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/database"
	"weft.dev/weft/internal/platform/peers"
)

// plantColdDamage gives a stopped host a blob file with code that nothing will read, and damages that.
func plantColdDamage(t *testing.T, r *hosttest.Rig, name string) {
	plantDamageAt(t, r, name, []byte("cold code"))
}

func plantDamageAt(t *testing.T, r *hosttest.Rig, name string, key []byte) {
	disk := r.FS(name)
	options := database.Options(disk, slog.New(slog.DiscardHandler), func(error) {})
	options.DisableAutomaticCompactions = true
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: true, MinimumSize: 100, MaxBlobReferenceDepth: 1 << 20, TargetGarbageRatio: 1}
	}
	before, err := disk.List(stateDir)
	noError(t, err)
	db, err := database.Open(stateDir, compat.Store, options)
	noError(t, err)
	noError(t, db.Set(key, make([]byte, 4<<10), pebble.NoSync))
	noError(t, db.Flush())
	noError(t, db.Close())
	after, err := disk.List(stateDir)
	noError(t, err)
	fresh := after[slices.IndexFunc(after, func(file string) bool { return strings.HasSuffix(file, ".blob") && !slices.Contains(before, file) })]
	file, err := disk.OpenReadWrite(stateDir+"/"+fresh, vfs.WriteCategoryUnspecified)
	noError(t, err)
	_, err = file.WriteAt([]byte("rot"), 5)
	noError(t, err)
	noError(t, file.Close())
}

func expectUndamaged(t *testing.T, r *hosttest.Rig, names ...string) {
	for _, name := range names {
		r.Stop(name)
		if err := database.Verify(t.Context(), r.FS(name), stateDir); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestADamagedStoreServesUntilAWholeOneArrives(t *testing.T) {
	if clocktest.Run(t, TestADamagedStoreServesUntilAWholeOneArrives) {
		return
	}
	r := hosttest.New(t, 2, shortRetention)
	r.Run(100)
	r.Pruned(0, 0)
	for _, name := range replicas {
		r.Stop(name)
	}
	plantColdDamage(t, r, first)
	r.SetFS(third, vfs.NewMem())
	r.StartHost(first)
	r.StartHost(third)
	r.Until("it finds the damage", func() bool { return strings.Contains(r.Env(first).NotReady(), "damaged") })
	r.Run(100) // which only it can serve
	if r.Env(first).NotReady() == "" || r.Env(third).NotReady() == "" {
		t.Fatalf("the damaged host says %q, and the empty one %q", r.Env(first).NotReady(), r.Env(third).NotReady())
	}

	r.StartHost(second)
	expectCounted(r, first, "corrupt")
	for _, name := range replicas {
		r.Ready(name)
	}
	r.Check()
	expectUndamaged(t, r, replicas...)
}

func TestADamagedStoreIsBuiltAgainIfNoReplicaGivesOne(t *testing.T) {
	if clocktest.Run(t, TestADamagedStoreIsBuiltAgainIfNoReplicaGivesOne) {
		return
	}
	t.Run("from the log", func(t *testing.T) {
		r := hosttest.New(t, 2, longRetention)
		r.Run(100)
		damageEveryReplica(t, r)
	})
	t.Run("from history", func(t *testing.T) {
		r := hosttest.NewWithHistory(t, 2, 0, shortRetention)
		r.Run(100)
		r.Pruned(0, 0)
		damageEveryReplica(t, r)
	})
}

func damageEveryReplica(t *testing.T, r *hosttest.Rig) {
	for _, name := range replicas {
		r.Stop(name)
		plantColdDamage(t, r, name)
	}
	for _, name := range replicas {
		r.StartHost(name)
	}
	for _, name := range replicas {
		expectCounted(r, name, "corrupt")
		r.Ready(name)
	}
	r.Check()
	expectUndamaged(t, r, replicas...)
}

func TestAHostIsReadyOnlyOnceItsPeersResultsAreDurable(t *testing.T) {
	if clocktest.Run(t, TestAHostIsReadyOnlyOnceItsPeersResultsAreDurable) {
		return
	}
	r := hosttest.New(t, 2, longRetention)
	r.Run(100)
	r.Stop(first)
	r.Run(300)
	var reached entry.Position
	r.Until("the others have those", func() bool {
		reached = entry.Forever
		for _, name := range replicas[1:] {
			stock, err := protocol.Stock.Call(t.Context(), r.Operator.Member(name).Peer, &protocol.StockRequest{})
			if err != nil {
				return false
			}
			reached = min(reached, stock.Stored)
		}
		return reached > 300
	})
	r.StartHost(first)
	r.Ready(first)
	if r.Metric(first, "weft_host_adopted_total") == 0 {
		return // its peers were too slow to answer, so it has run the entries, which the log keeps for it
	}
	s, err := store.Open(r.CopyDisk(first), stateDir, store.Options{})
	noError(t, err)
	defer s.Close()
	if p, _ := s.Position(); p < reached {
		t.Errorf("after a loss of power it would be at position %d, and it was ready beyond %d", p, reached)
	}
}

func TestAHostReadsItsStoreThroughWhenItIsAsked(t *testing.T) {
	if clocktest.Run(t, TestAHostReadsItsStoreThroughWhenItIsAsked) {
		return
	}
	r := hosttest.New(t, 2, shortRetention)
	r.Run(100)
	r.Pruned(0, 0) // so that it can't start over
	r.Until("it finds its store whole", func() bool { return peers.ScrubHost(t.Context(), r.Operator.Member(first)) == nil })
	for _, name := range replicas {
		r.Stop(name)
	}
	plantColdDamage(t, r, first)
	r.StartHost(first)
	r.Until("it names the damage", func() bool {
		err := peers.ScrubHost(t.Context(), r.Operator.Member(first))
		if err == nil {
			t.Fatal("it says that its store is whole")
		}
		return strings.Contains(err.Error(), "has a damaged store")
	})
}
