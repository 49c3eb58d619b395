package upgrade

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/sequencer/raftstore"
	"weft.dev/weft/lab/upgrade/release1"
	"weft.dev/weft/lab/upgrade/release2"
	"weft.dev/weft/lab/upgrade/release3"
	"weft.dev/weft/lab/upgrade/release4"
	"weft.dev/weft/lab/upgrade/sample"
)

// Each record has the hash that the release derived up to an earlier record, and ReadRemains fails at the first that differs.
// So this test also shows that the release's records still yield its batches.
func TestTheStoredNetworkHasWhatItIsFor(t *testing.T) {
	forEachRelease(t, func(t *testing.T, n *sample.Network) {
		file, err := cluster.Load(filepath.Join(n.Dir, cluster.FileName))
		if err != nil {
			t.Fatal(err)
		}
		for _, s := range file.WithRole(cluster.Sequencer) {
			env := &node.Env{Cluster: file, FS: vfs.Default, Dir: launch.NodeFolder(n.Dir, s.Name), Log: slog.New(slog.DiscardHandler)}
			remains, err := raftstore.ReadRemains(t.Context(), env)
			if err != nil {
				t.Fatalf("%s: %v", s.Name, err)
			}
			if len(remains.Batches) == 0 || remains.Batches[0].Seq == 1 || remains.Head.Block < entry.AncestryDepth {
				t.Fatalf("%s needs a snapshot with records after it, and more blocks than BLOCKHASH reaches", s.Name)
			}
			voids := map[entry.Position]bool{}
			latest := map[common.Hash]entry.Position{}
			for _, b := range remains.Batches {
				for _, settled := range b.Settled {
					if settled.Verdict == entry.Void {
						voids[settled.Position] = true
					}
				}
				for _, e := range b.Entries {
					latest[e.Hash] = e.Position
				}
			}
			waiting := 0
			for _, p := range latest {
				if voids[p] {
					waiting++
				}
			}
			unsettled := len(remains.Teams.Unsettled)
			t.Logf("%s: %d batches after its snapshot, with %d voids, %d of them not retried, and %d unsettled attempts", s.Name, len(remains.Batches), len(voids), waiting, unsettled)
			if waiting == 0 || unsettled == 0 {
				t.Errorf("%s needs voids that wait for their retries, and unsettled attempts", s.Name)
			}
		}
		for _, kind := range []string{"segments", "indexes", "unsealed"} {
			if objects, err := os.ReadDir(filepath.Join(n.Dir, "history", kind)); len(objects) == 0 {
				t.Errorf("history has nothing in %s: %v", kind, err)
			}
		}
	})
}

func forEachRelease(t *testing.T, test func(*testing.T, *sample.Network)) {
	t.Run("1", func(t *testing.T) { test(t, release1.Unpack(t)) })
	t.Run("2", func(t *testing.T) { test(t, release2.Unpack(t)) })
	t.Run("3", func(t *testing.T) { test(t, release3.Unpack(t)) })
	t.Run("4", func(t *testing.T) { test(t, release4.Unpack(t)) })
}
