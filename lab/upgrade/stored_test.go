package upgrade

import (
	"bytes"
	"errors"
	"log/slog"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/ownership"
	"weft.dev/weft/internal/relay/logstore"
	"weft.dev/weft/internal/sequencer/raftstore"
	"weft.dev/weft/lab/upgrade/sample"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Hosts compare digests, so a host that runs an old entry again must get the digest that the release stored.
func TestTheReleasesEntriesRunWithTheirOldDigests(t *testing.T) {
	forEachRelease(t, func(t *testing.T, n *sample.Network) {
		file, err := cluster.Load(filepath.Join(n.Dir, cluster.FileName))
		must(t, err)
		sealed := catalog.New(objects.Folder(vfs.Default, file.HistoryStore()), file)
		must(t, sealed.Refresh(t.Context(), true))
		runner := history.NewRunner(file.ChainID, history.NewLibrary(sealed, nil))
		for _, name := range []string{"host-0-0", "host-1-0"} {
			s, err := store.Open(vfs.Default, filepath.Join(launch.NodeFolder(n.Dir, name), host.StateFolder), store.Options{})
			must(t, err)
			defer s.Close()
			results, _, err := s.Results(0, sealed.End().Last, 1<<30)
			if must(t, err); len(results) < 100 {
				t.Fatalf("%s has only %d results", name, len(results))
			}
			for _, old := range results {
				record, err := sealed.Record(t.Context(), old.Record.Position)
				must(t, err)
				outcome, err := runner.Run(t.Context(), record.Work())
				if must(t, err); outcome.Digest != old.Outcome.Digest {
					t.Fatalf("position %d gives %+v, and %s has %+v", old.Record.Position, outcome, name, old.Outcome)
				}
			}
		}
	})
}

func TestHistorysUnsealedBatchesAreThoseOfTheRaftLog(t *testing.T) {
	forEachRelease(t, func(t *testing.T, n *sample.Network) {
		file, err := cluster.Load(filepath.Join(n.Dir, cluster.FileName))
		must(t, err)
		folder := node.Config{Cluster: file, FS: vfs.Default, Dir: launch.NodeFolder(n.Dir, "sequencer-0"), Log: slog.New(slog.DiscardHandler)}
		log, err := folder.Folder().LogName()
		must(t, err)
		remains, err := raftstore.ReadRemains(t.Context(), &node.Env{Cluster: file, FS: folder.FS, Dir: folder.Dir, Log: folder.Log})
		must(t, err)
		unsealed, err := history.ReadUnsealed(t.Context(), objects.Folder(vfs.Default, file.HistoryStore()), log)
		must(t, err)
		entries := 0
		for _, b := range unsealed {
			if derived := remains.Batches[b.Seq-remains.Batches[0].Seq]; !reflect.DeepEqual(b, derived) {
				t.Fatalf("history has %+v, and the Raft log yields %+v", b, derived)
			}
			entries += len(b.Entries)
		}
		if entries == 0 {
			t.Error("no entry is unsealed")
		}
	})
}

// The archive is converted as it is opened. Only the third release's relay has a journal.
func TestARelaysBatchesAreThoseOfTheRaftLog(t *testing.T) {
	journalled := 0
	forEachRelease(t, func(t *testing.T, n *sample.Network) {
		file, err := cluster.Load(filepath.Join(n.Dir, cluster.FileName))
		must(t, err)
		silent := slog.New(slog.DiscardHandler)
		remains, err := raftstore.ReadRemains(t.Context(), &node.Env{Cluster: file, FS: vfs.Default, Dir: launch.NodeFolder(n.Dir, "sequencer-0"), Log: silent})
		must(t, err)
		dir := filepath.Join(launch.NodeFolder(n.Dir, "relay-0"), ownership.RelayStore)
		archive, err := logstore.Open(logstore.Options{FS: vfs.Default, Dir: dir, Log: silent, Damaged: func(err error) { t.Error(err) }})
		must(t, err)
		defer archive.Close()
		for batches, err := range (&logstore.Journal{FS: vfs.Default, Dir: dir}).After(archive.Head()) {
			must(t, errors.Join(err, archive.Append(batches)))
			journalled += len(batches)
		}
		compared := 0
		for _, derived := range remains.Batches {
			if derived.Seq > archive.Head().Seq {
				break
			}
			must(t, archive.Read(func(v *logstore.View) error {
				page, err := v.Tail(derived.Seq - 1)
				if err == nil && !bytes.Equal(page[0], derived.Pack().Compress()) {
					t.Fatalf("the relay has another batch %d than the Raft log yields", derived.Seq)
				}
				return err
			}))
			compared += len(derived.Entries)
		}
		if compared == 0 {
			t.Error("the two have no entry in common")
		}
	})
	if journalled == 0 {
		t.Error("no batch came from a journal")
	}
}
