package devnet

import (
	"os"
	"path/filepath"
	"testing"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/ports"
)

func TestAResumedNetworkKeepsItsHistorysStores(t *testing.T) {
	dir := t.TempDir()
	resume := func(shape cluster.Shape) *cluster.File {
		t.Helper()
		var reserved ports.Reservation
		defer reserved.Release()
		file, err := prepare(ClusterFile(dir), Config{Dir: dir, Shape: shape}, &reserved)
		if err != nil {
			t.Fatal(err)
		}
		return file
	}
	segmentOf := func(name string) string {
		return filepath.Join(launch.NodeFolder(dir, name), history.OwnStore, "segments", "one")
	}

	file := resume(cluster.Shape{History: 2})
	for i, n := range file.Nodes {
		if n.Name == "history-0" { // as "weft node replace" leaves it
			file.Nodes[i].Name = "history-7"
		}
	}
	if err := file.Save(ClusterFile(dir)); err != nil {
		t.Fatal(err)
	}
	if nodes := resume(cluster.Shape{Gateways: 2}).WithRole(cluster.History); len(nodes) != 2 || nodes[0].Name != "history-7" {
		t.Fatalf("with another gateway, the history nodes are %v", nodes)
	}

	_ = os.MkdirAll(filepath.Dir(segmentOf("history-1")), 0o755) // the write notices
	if err := os.WriteFile(segmentOf("history-1"), []byte("old blocks"), 0o644); err != nil {
		t.Fatal(err)
	}
	if store := resume(cluster.Shape{History: 1}).History.Store; store != "" {
		t.Errorf("the node that stays is given the empty store %q", store)
	}
	if data, err := os.ReadFile(segmentOf("history-7")); string(data) != "old blocks" {
		t.Errorf("the node that stays lacks what only the other had: %v", err)
	}
}
