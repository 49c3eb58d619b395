package devnet

import (
	"slices"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/ports"
)

// Nodes refuse a file that has the log's version with another list.
func TestAResumeKeepsTheNodesOnceTheLogHasChangedThem(t *testing.T) {
	dir, shape := t.TempDir(), cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, Gateways: 2, History: 1}
	resume := func(shape cluster.Shape) (names []string, file *cluster.File) {
		t.Helper()
		var reserved ports.Reservation
		defer reserved.Release()
		file, err := prepare(ClusterFile(dir), Config{Dir: dir, Shape: shape}, &reserved)
		if err != nil {
			t.Fatal(err)
		}
		for _, n := range file.Nodes {
			names = append(names, n.Name)
		}
		return names, file
	}
	names, file := resume(shape)
	for _, role := range []cluster.Role{cluster.Gateway, cluster.Host, cluster.Sequencer} { // as "weft node add" does
		added := cluster.Node{Name: "extra-" + string(role), Role: role}
		file.Nodes, file.Version, names = append(file.Nodes, added), file.Version+1, append(names, added.Name)
		var reserved ports.Reservation
		if err := assignPorts(file.Nodes, 0, &reserved); err != nil {
			t.Fatal(err)
		}
		reserved.Release()
		if err := file.Save(ClusterFile(dir)); err != nil {
			t.Fatal(err)
		}
		for _, flags := range []cluster.Shape{shape, {}, {Relays: 1, History: 2}} {
			if now, _ := resume(flags); !slices.Equal(now, names) {
				t.Fatalf("after a %s was added, a resume with %v has the nodes %v", role, flags, now)
			}
		}
	}
}
