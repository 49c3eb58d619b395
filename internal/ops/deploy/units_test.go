package deploy

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/certs"
)

func TestAnAddedSequencerGetsTheFolderThatItsUnitLetsItWrite(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, cluster.FileName)
	file, err := place("a", cluster.Shape{Sequencers: 1, Gateways: 1, Groups: 1, Replicas: 1, History: 1})
	file.Machines = nil // as in a network from before they were listed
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
		file.History.Store, file.Machines = store, nil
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

// Healing may give a machine a history node, and must not have to change its unit for that.
func TestEachMachineThatMayRunHistoryMayWriteItsStore(t *testing.T) {
	dir := t.TempDir()
	file, err := place("a\nb history\nc host", cluster.Shape{Sequencers: 1, Gateways: 1, Groups: 1, Replicas: 1, History: 1})
	file.History.Store = "/home/past"
	if err := errors.Join(err, Write(dir, file)); err != nil {
		t.Fatal(err)
	}
	for machine, mayWrite := range map[string]bool{"a": true, "b": true, "c": false} {
		unit, _ := os.ReadFile(filepath.Join(dir, "machines", machine, "systemd/weft.service"))
		has := func(line string) bool { return strings.Contains(string(unit), line+"\n") }
		if has(`BindPaths="-/home/past"`) != mayWrite || !has("ProtectHome=tmpfs") || !has("ReadWritePaths="+unitHome) || !has(" time-sync.target") {
			t.Errorf("the unit of %s is:\n%s", machine, unit)
		}
	}
}

func TestPrometheusGetsTheTokenOfANodeThatItsMachineHasCertified(t *testing.T) {
	dir := t.TempDir()
	path, home := filepath.Join(dir, cluster.FileName), filepath.Join(dir, "machines/a/certs")
	file, err := place("a", cluster.Shape{Sequencers: 1, Gateways: 1, Groups: 1, Replicas: 1, History: 1})
	healed := cluster.Node{Name: "gateway-1.m1", Role: cluster.Gateway, Addr: "a:1", Ops: "a:2", RPC: "a:3"}
	if err := errors.Join(err, Write(dir, file), certs.Provide(home, file.Machines[0], healed, nil)); err != nil {
		t.Fatal(err)
	}
	file.Version, file.Nodes = 1, append(file.Nodes, healed)
	if err := errors.Join(file.Save(path), Refresh(path)); err != nil {
		t.Fatal(err)
	}
	targets, _ := os.ReadFile(filepath.Join(dir, "prometheus.json"))
	for _, n := range file.Nodes {
		if token, err := certs.MetricsToken(home, file, n); err != nil || strings.Count(string(targets), token) != 1 {
			t.Errorf("%s wants a token of its own, %q (%v), and Prometheus has:\n%s", n.Name, token, err, targets)
		}
	}
}
