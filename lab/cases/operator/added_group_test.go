//go:build slow

package operator_test

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/node"
)

// The backup's list of nodes is from before the group, and history has all its entries.
func TestAGroupThatIsNewerThanTheBackupIsRecovered(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}, Retention: 4 * time.Second})
	backup, counter := filepath.Join(t.TempDir(), "backup"), n.deployCounter()
	n.count(counter)
	n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)
	n.Weft("node", "add", "host-1-0", "--role", "host", "--group", "1", "--dir", n.Dir)
	n.Weft("move", counter.Hex(), "--to", "1", "--dir", n.Dir)
	n.awaitSealed(n.count(counter))
	n.Do(launch.Wipe, launch.All)

	var elsewhere node.Ports
	address, err := elsewhere.Next()
	n.Must(err)
	base := int(netip.MustParseAddrPort(address).Port())
	machines, out := filepath.Join(t.TempDir(), "machines.txt"), t.TempDir()
	n.Must(os.WriteFile(machines, []byte("127.0.0.1\n"), 0o644))
	if said, err := n.TryWeft("recover", "--from", backup, "--out", out, "--machines", machines, "--base-port", fmt.Sprint(base), "--port", fmt.Sprint(base+20)); err != nil {
		t.Fatalf("the network can't be recovered: %s", said)
	}
	elsewhere.Release()
	n.restoreAndStart(backup, out)
	n.count(counter)
	if count, err := n.countOf(counter); count != 3 {
		t.Errorf("the counter is at %d, not 3: %v", count, err)
	}
	n.Weft("verify", "--cluster", n.ClusterFile)
}
