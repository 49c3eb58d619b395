//go:build slow

package hosts_test

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
)

func (n *network) expectBlame(args ...string) {
	n.T.Helper()
	if output, err := n.TryWeft(args...); err == nil || !strings.Contains(output, "cluster file") || strings.Contains(output, "Added") {
		n.T.Fatalf("the command should have blamed a cluster file, and got %v", err)
	}
}

// The command writes its file's settings out for every machine, and makes a host's heir in the group that its file names.
func TestNoNodeIsChangedByADamagedClusterFile(t *testing.T) {
	for name, marks := range map[string][]string{"chain id": {`"chainId"`}, "group": {`"host-0-0"`, `"group"`}} {
		t.Run(name, func(t *testing.T) {
			n := start(t, devnet.Config{Shape: cluster.Shape{Groups: 2, Replicas: 2, Sequencers: 1}})
			whole, err := os.ReadFile(n.ClusterFile)
			n.Must(err)
			n.Must(os.WriteFile(n.ClusterFile, flipBit(whole, marks...), 0o644))
			replace := []string{"node", "replace", "host-0-0", "host-0-2", "--dir", n.Dir}
			n.expectBlame(replace...)
			n.Must(os.WriteFile(n.ClusterFile, whole, 0o644))
			n.Weft(replace...)
		})
	}
}

// The leader builds each change on its own list, which is its file's until the log has a newer. Every node would take that, for good.
func TestNoChangeSpreadsTheLeadersDamagedList(t *testing.T) {
	for name, damage := range map[string]func(*network, []byte) []byte{
		"group": func(_ *network, whole []byte) []byte { return flipBit(whole, `"host-0-0"`, `"group"`) },
		"name": func(_ *network, whole []byte) []byte {
			return bytes.Replace(whole, []byte("host-0-0"), []byte("host-0-2"), 1)
		},
		"address": func(n *network, whole []byte) []byte {
			addr := n.Node("host-0-0").Addr
			return bytes.Replace(whole, []byte(addr), []byte(strings.Replace(addr, ".1:", ".3:", 1)), 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			const leader = "sequencer-0"
			n := start(t, devnet.Config{Shape: cluster.Shape{Groups: 2, Replicas: 2, Sequencers: 1, Gateways: 2}})
			n.Do(launch.Kill, leader)
			n.startOnDamagedFile(leader, func(whole []byte) []byte { return damage(n, whole) })
			remove := []string{"node", "remove", "gateway-1", "--dir", n.Dir}
			n.expectBlame(remove...)
			n.StartAfter(launch.Kill, leader)
			n.Weft(remove...)
			file := n.LoadFile()
			if host, _ := file.Node("host-0-0"); host != n.Node("host-0-0") {
				t.Errorf("the list has %+v", host)
			}
		})
	}
}
