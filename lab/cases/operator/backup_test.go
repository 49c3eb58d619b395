//go:build slow

package operator_test

import (
	"bytes"
	"encoding/pem"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"weft.dev/weft/internal/history/segment"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/objects"
	"weft.dev/weft/internal/platform/objects/objectstest"
	"weft.dev/weft/lab/testnet"
)

// docs/recovery.md: "Without --every it makes one round and exits, with status 1 if anything was missed."
func TestABackupThatGotNoHistoryFails(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}, Retention: 3 * time.Second})
	receipt := n.count(n.deployCounter())
	n.awaitPruned(receipt)
	store := n.store()
	n.Do(launch.Kill, "history-0") // its machine restarts, and the store is not mounted
	n.Must(os.Rename(store, store+".away"))
	n.Do(launch.Start, "history-0")
	n.Until("history says that its store is away", func() bool { return strings.Contains(n.NotReady("history-0"), "is away") })

	backup := filepath.Join(t.TempDir(), "backup")
	if _, err := n.TryWeft("backup", "--cluster", n.ClusterFile, "--to", backup); err != nil {
		return
	}
	n.Stop()
	said, _ := n.TryWeft("recover", "--from", backup, "--out", t.TempDir())
	t.Errorf("weft backup ended with status 0, with %d of history's %d segments. weft recover then says: %s",
		len(refsIn(filepath.Join(backup, "history"), segment.Segments)), len(refsIn(store+".away", segment.Segments)), said)
}

// A documented limit. Once history lacks one position that no ledger has read, no backup, however new, ever brings back
// the whole network again, although the live network has all that is needed: the sequencers know every nonce and placement, and the relays all code.
func TestANewBackupRecoversANetworkThatHasDroppedHistory(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}, Retention: 3 * time.Second})
	counter, sender := n.deployCounter(), testnet.NewAccount()
	old := n.send(sender.Sign(counter, nil))
	n.Until("an index covers it", func() bool {
		indexes := refsIn(n.store(), segment.Indexes)
		return len(indexes) > 0 && indexes[len(indexes)-1].LastBlock >= blockOf(old) && n.pruned(old)
	})

	// "Dropping history", the first way.
	n.Do(launch.Kill, "history-0")
	n.dropThrough(blockOf(old), true)
	n.Do(launch.Start, "history-0")
	n.AwaitReady("history-0")

	backup := filepath.Join(t.TempDir(), "backup")
	for range 2 {
		n.awaitSealed(n.count(counter))
		_, _ = n.TryWeft("backup", "--cluster", n.ClusterFile, "--to", backup) // recover will tell
	}
	n.Do(launch.Wipe, launch.All)
	n.recoverFrom(backup)
	n.send(sender.Sign(counter, nil))
	n.expectCount(counter, 4)
}

// History is in a bucket, a backup runs, and old segments have been dropped just as docs/history.md allows.
// Then a group is added. All its entries are in segments that are kept, but until its first snapshot nothing can be recovered.
func TestANewGroupDoesNotKeepTheNetworkFromBeingRecovered(t *testing.T) {
	for name, addGroup := range map[string]bool{"control, no new group": false, "a new group": true} {
		t.Run(name, func(t *testing.T) {
			address := objectstest.Bucket(t)
			bucket, err := objects.Open(address)
			if err != nil {
				t.Fatal(err)
			}
			n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}, Retention: 3 * time.Second, HistoryStore: address})
			backup, counter := filepath.Join(t.TempDir(), "backup"), n.deployCounter()
			old := n.count(counter)
			n.awaitPruned(old)
			stopKeeper := n.keepBackingUp(backup)
			n.Until("the backup has a snapshot and a ledger, and an index covers the old blocks", func() bool {
				snapshots, _ := filepath.Glob(filepath.Join(backup, "group-0-*"))
				_, noLedger := os.Stat(filepath.Join(backup, "ledger"))
				indexes, _ := bucket.List(t.Context(), segment.Indexes, "")
				return len(snapshots) > 0 && noLedger == nil && len(indexes) > 0
			})

			n.Do(launch.Kill, "history-0")
			segments, err := bucket.List(t.Context(), segment.Segments, "")
			n.Must(err)
			for _, object := range segments {
				if ref, _ := segment.ParseRef(object.Name, 0); ref.FirstBlock <= blockOf(old) {
					n.Must(bucket.Delete(t.Context(), object.Name))
					n.File.History.DroppedBeforeBlock = ref.LastBlock + 1
				}
			}
			n.Must(n.File.Save(n.ClusterFile))
			n.Do(launch.Start, "history-0")
			n.AwaitReady("history-0")

			if addGroup {
				n.Weft("node", "add", "host-1-0", "--role", "host", "--group", "1", "--dir", n.Dir)
				n.Weft("move", counter.Hex(), "--to", "1", "--dir", n.Dir)
			}
			n.awaitSealed(n.count(counter))
			time.Sleep(2 * time.Second) // the backup saves the list of nodes
			stopKeeper()
			n.Do(launch.Wipe, launch.All)

			n.recoverFrom(backup)
			n.expectCount(counter, 2)
		})
	}
}

// docs/recovery.md: "It holds no private key."
func TestABackupHoldsNoPrivateKey(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}, Retention: 3 * time.Second})
	n.awaitSealed(n.count(n.deployCounter()))
	backup := filepath.Join(t.TempDir(), "backup")
	n.Until("there is a whole backup", func() bool {
		_, err := n.TryWeft("backup", "--cluster", n.ClusterFile, "--to", backup)
		return err == nil
	})

	secrets := map[string][]byte{"a key in PEM": []byte("PRIVATE KEY")}
	keys, err := filepath.Glob(filepath.Join(filepath.Dir(n.ClusterFile), "certs", "*.key"))
	n.Must(err)
	for _, path := range keys {
		text, err := os.ReadFile(path)
		n.Must(err)
		block, _ := pem.Decode(text)
		secrets[filepath.Base(path)] = block.Bytes
	}
	files := 0
	n.Must(filepath.WalkDir(backup, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		files++
		data, err := os.ReadFile(path)
		for name, secret := range secrets {
			if bytes.Contains(data, secret) {
				t.Errorf("%s holds %s", path, name)
			}
		}
		return err
	}))
	if len(keys) == 0 || files == 0 {
		t.Errorf("%d files were searched for %d keys", files, len(keys))
	}
}
