//go:build slow

package operator_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
)

// withFlippedVersion returns a cluster file of version 1 with one bit flipped, so that it says 5.
func (n *network) withFlippedVersion() []byte {
	whole, err := os.ReadFile(n.ClusterFile)
	n.Must(err)
	damaged := bytes.Replace(whole, []byte(`"version": 1,`), []byte(`"version": 5,`), 1)
	if bytes.Equal(damaged, whole) {
		n.T.Fatal("the file is not at version 1")
	}
	return damaged
}

// The machine's file is two changes behind, which docs/nodes.md allows.
func TestAFlippedVersionGivesNoNodeAWrongList(t *testing.T) {
	for _, name := range []string{"sequencer-2", "relay-0", "gateway-0"} {
		t.Run(name, func(t *testing.T) {
			n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 3, Relays: 1, Gateways: 3, Groups: 1, Replicas: 1}})
			etc := t.TempDir()
			n.Weft("node", "remove", "gateway-2", "--dir", n.Dir)
			n.Must(os.WriteFile(devnet.ClusterFile(etc), n.withFlippedVersion(), 0o600))
			n.Must(os.Symlink(filepath.Join(n.Dir, "certs"), filepath.Join(etc, "certs")))
			n.Weft("node", "replace", "gateway-1", "gateway-new", "--dir", n.Dir)

			n.Do(launch.Kill, name)
			var said bytes.Buffer
			node := exec.Command(n.Binary(), "run", "--cluster", devnet.ClusterFile(etc), "--name", name, "--dir", launch.NodeFolder(n.Dir, name))
			node.Stderr = &said
			n.Must(node.Start())
			timer := time.AfterFunc(10*time.Second, func() { _ = node.Process.Kill() })
			if _ = node.Wait(); !timer.Stop() || !strings.Contains(said.String(), "damaged") {
				t.Errorf("%s ran with the damaged file", name)
			}

			n.Do(launch.Start, name) // with a whole file
			n.MustBeReady(name, 20*time.Second)
			for _, m := range n.Dial().Members() {
				if r, err := protocol.WatchRoster.Call(t.Context(), m.Peer, &protocol.Roster{}); err != nil {
					t.Errorf("%s: %v", m.Name, err)
				} else if r.Version != 3 {
					t.Errorf("%s goes by version %d of the list, and the log's is 3", m.Name, r.Version)
				}
			}
		})
	}
}

func TestACommandRefusesAFlippedVersion(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Gateways: 3, Groups: 1, Replicas: 1}})
	n.Weft("node", "remove", "gateway-2", "--dir", n.Dir)
	n.Must(os.WriteFile(n.ClusterFile, n.withFlippedVersion(), 0o600))
	if said, err := n.TryWeft("node", "remove", "gateway-1", "--dir", n.Dir); err == nil || !strings.Contains(said, "damaged") {
		file, _ := os.ReadFile(n.ClusterFile)
		t.Errorf("the command went ahead. Its file still has the node: %v", bytes.Contains(file, []byte("gateway-1")))
	}
}
