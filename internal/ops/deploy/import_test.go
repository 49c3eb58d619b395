package deploy_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/genesis"
	"weft.dev/weft/internal/model/layout"
	"weft.dev/weft/internal/ops/deploy"
	"weft.dev/weft/internal/ops/importer"
)

func TestAnImportLeavesNothingOrGivesEachMachineOnlyItsParts(t *testing.T) {
	machines, _ := deploy.ParseMachines("10.0.0.1 sequencer\n10.0.0.2 gateway\n10.0.0.3 host\n10.0.0.4 host\n")
	nodes, err := deploy.Place(machines, cluster.Shape{Sequencers: 1, Gateways: 1, Groups: 2, Replicas: 1}, layout.Ports{Base: 7100, RPC: 8545})
	if err != nil {
		t.Fatal(err)
	}
	parent := t.TempDir()
	write := func(dump string) error {
		file := &cluster.File{ChainID: 7, Groups: 2, RetentionSeconds: 60, Nodes: nodes}
		return deploy.WriteWithImport(filepath.Join(parent, "out"), file, func(to genesis.Folder) (string, error) {
			summary, err := importer.Import(t.Context(), strings.NewReader(dump), to, importer.Options{RunBytes: 64})
			if err != nil {
				return "", err
			}
			return summary.Hash, nil
		})
	}
	const good = `{"address":"0x00000000000000000000000000000000000000a1","balance":"1"}`
	err = write(good + "\n{")
	if left, _ := os.ReadDir(parent); err == nil || len(left) > 0 {
		t.Fatalf("a bad dump got %v, and left %v", err, left)
	}
	if first, second := write(good), write(good); first != nil || second == nil {
		t.Fatalf("a new folder got %v, and a used one %v", first, second)
	}
	for _, n := range nodes {
		file, err := cluster.Load(filepath.Join(parent, "out", "machines", n.Machine(), cluster.FileName))
		if err != nil {
			t.Fatal(err)
		}
		has := slices.DeleteFunc(genesis.Parts(2), func(name string) bool { return genesis.Beside(file).Check(t.Context(), name) != nil })
		want := map[cluster.Role][]string{cluster.Sequencer: {genesis.SharedPart}, cluster.Host: {genesis.GroupPart(n.Group)}}[n.Role]
		if !slices.Equal(has, want) {
			t.Errorf("the machine of %s has %v, not %v", n.Name, has, want)
		}
	}
}
