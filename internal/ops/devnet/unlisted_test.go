//go:build slow

package devnet

import (
	"slices"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/launch"
)

// A removed node does not exit, and its machine may get the new file first.
func TestANodeThatTheFileNoLongerHasCanBeStopped(t *testing.T) {
	const name = "host-0-0"
	n := start(t, Config{Dir: t.TempDir(), Shape: small})
	n.File.Nodes = slices.DeleteFunc(n.File.Nodes, func(m cluster.Node) bool { return m.Name == name })
	if err := n.File.Save(n.ClusterFile); err != nil {
		t.Fatal(err)
	}
	if all, err := n.Do(t.Context(), launch.Status, launch.All); err != nil || len(all) != len(n.File.Nodes)+1 {
		t.Errorf("it lists %d processes beside the file's %d nodes: %v", len(all), len(n.File.Nodes), err)
	}
	if killed, err := n.Do(t.Context(), launch.Kill, name); err != nil || killed[0].State != launch.Stopped {
		t.Errorf("got %v and %v", killed, err)
	}
	if _, err := n.Do(t.Context(), launch.Start, name); err == nil {
		t.Error("it can be started again")
	}
}
