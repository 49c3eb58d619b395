package deploy

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"weft.dev/weft/internal/model/cluster"
)

func TestAnAddedSequencerGetsTheFolderThatItsUnitLetsItWrite(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, cluster.FileName)
	file, err := place("a", cluster.Shape{Sequencers: 1, Gateways: 1, Groups: 1, Replicas: 1, History: 1})
	if err := errors.Join(err, Write(dir, file)); err != nil {
		t.Fatal(err)
	}
	file.Version, file.Nodes = 1, append(file.Nodes, cluster.Node{Name: "sequencer-1", Role: cluster.Sequencer, Addr: "b:1", Ops: "b:2"})
	if err := errors.Join(file.Save(path), Refresh(path)); err != nil {
		t.Fatal(err)
	}
	for machine, sequencer := range map[string]string{"a": "sequencer-0", "b": "sequencer-1"} {
		home := filepath.Join(dir, "machines", machine)
		unit, _ := os.ReadFile(filepath.Join(home, "systemd/weft@.service"))
		if folder := filepath.Dir(cluster.HomeNote("/etc/weft", sequencer)); !strings.Contains(string(unit), "\nReadWritePaths=-"+folder+"\n") {
			t.Errorf("the unit of %s may not write %s", machine, folder)
		}
		if files, err := os.ReadDir(filepath.Dir(cluster.HomeNote(home, sequencer))); len(files) == 0 {
			t.Errorf("%s has no folder for its note, or an empty one (%v)", machine, err)
		}
		if _, err := os.Stat(cluster.FoundingToken(home, sequencer)); err == nil {
			t.Errorf("%s may found a log", sequencer)
		}
	}
}

func TestOnlyHistorysUnitMayWriteItsStore(t *testing.T) {
	for store, want := range map[string]string{
		"": "", "s3://bucket": "", "/mnt/100% weft/": `"/mnt/100%% weft"`, "past": `"/etc/weft/past"`,
	} {
		dir := t.TempDir()
		file, err := place("a", cluster.Shape{Sequencers: 1, Gateways: 1, Groups: 1, Replicas: 1, History: 1})
		file.History.Store = store
		if err := errors.Join(err, Write(dir, file)); err != nil {
			t.Fatal(err)
		}
		others, _ := os.ReadFile(filepath.Join(dir, "machines/a/systemd/weft@.service"))
		own, _ := os.ReadFile(filepath.Join(dir, "machines/a/systemd/weft@history-0.service"))
		added, hasAll := strings.CutPrefix(string(own), string(others))
		isBound := strings.Contains(added, "\nBindPaths="+want+"\n") && strings.Contains(added, "\nRequiresMountsFor="+want+"\n")
		if !hasAll || isBound != (want != "") || strings.Contains(string(others), "BindPaths") {
			t.Errorf("with the store %q, history's unit is:\n%s", store, own)
		}
	}
}
