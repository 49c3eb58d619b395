//go:build slow

package operator_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/objects/objectstest"
	"weft.dev/weft/lab/testnet"
)

func TestABackupHasAllThatACutOffHistoryLacks(t *testing.T) {
	for name, mib := range map[string]uint64{"more than a segment": 160, "a bucket": 1} {
		t.Run(name, func(t *testing.T) {
			config := devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}, Retention: 10 * time.Minute}
			if name == "a bucket" {
				config.HistoryStore = objectstest.Bucket(t)
			}
			n := testnet.Start(t, config, testnet.WithLinks)
			backup, c, to := filepath.Join(t.TempDir(), "backup"), n.Client(0), common.Address{0xee}
			n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)
			n.Isolate("history-0")
			var sends sync.WaitGroup
			for range 8 {
				sends.Go(func() {
					key := testnet.NewKey()
					for nonce := range mib {
						if _, err := c.Send(t.Context(), testnet.Sign(key, nonce, &to, make([]byte, 130_000))); err != nil {
							t.Errorf("setting up: %v", err)
							return
						}
					}
				})
			}
			sends.Wait()
			last := c.MustSend(testnet.Call(to, nil))
			// On a slow machine the round rightly fails, as history is too far behind. It still saves all that it can.
			if _, err := n.TryWeft("backup", "--cluster", n.ClusterFile, "--to", backup); err != nil && !strings.Contains(err.Error(), "too far behind") {
				t.Fatal(err)
			}
			n.Do(launch.Kill, launch.All)
			n.Stop()
			n.Must(os.RemoveAll(n.Dir))
			if said := n.Weft("recover", "--from", backup, "--out", t.TempDir(), "--first-recovery"); !strings.Contains(said, fmt.Sprintf("up to position %d,", last.Position)) {
				t.Errorf("the backup lacks position %d, whose receipt was given before it began: %s", last.Position, said)
			}
		})
	}
}

// Every sequencer loses its disk. One folder is left, of a process that was killed soon after it had got a transaction.
func TestARecoveryKeepsWhatAKilledProcessHadGot(t *testing.T) {
	for _, survivor := range []string{"relay", "history", "backup"} {
		t.Run(survivor, func(t *testing.T) {
			n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Relays: 1, Groups: 1, Replicas: 1}, Retention: 10 * time.Minute})
			backup := filepath.Join(t.TempDir(), "backup")
			n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)
			command, stop := []string{"recover", "--from", backup, "--out", t.TempDir(), "--first-recovery"}, func() {}
			files := filepath.Join(n.store(), "unsealed", "*")
			switch survivor {
			case "relay":
				folder := launch.NodeFolder(n.Dir, "relay-0")
				files, command = filepath.Join(folder, "relay", "journal-*"), append(command, "--log", folder)
			case "backup":
				files, stop = filepath.Join(backup, "history", "unsealed", "*"), n.keepBackingUp(backup)
			}
			var last testnet.Receipt
			n.Until("a transaction is in a file before it is flushed or sealed", func() bool {
				raw := testnet.Call(common.Address{0xee}, nil)
				last = n.client.MustSend(raw)
				signature := raw[len(raw)-30:] // the files are compressed, which leaves these random bytes as they are
				return testnet.Within(10*time.Second, func() bool {
					paths, _ := filepath.Glob(files)
					return slices.ContainsFunc(paths, func(path string) bool { data, _ := os.ReadFile(path); return bytes.Contains(data, signature) })
				})
			})
			n.Do(launch.Kill, launch.All)
			stop()
			if n.Stop(); survivor != "history" {
				n.Must(os.RemoveAll(n.store()))
			}
			if said := n.Weft(command...); !strings.Contains(said, fmt.Sprintf("up to position %d,", last.Position)) {
				t.Errorf("position %d is lost: %s", last.Position, said)
			}
		})
	}
}
