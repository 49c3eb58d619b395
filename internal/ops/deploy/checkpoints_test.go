package deploy

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/certs"
)

func TestOnlyHistorysMachinesGetTheSecretOfCheckpoints(t *testing.T) {
	file, err := place("a\nb\nc", cluster.Shape{Sequencers: 3, Gateways: 1, Groups: 1, Replicas: 3, History: 2})
	dir := t.TempDir()
	if err == nil {
		err = Write(dir, file)
	}
	if err != nil {
		t.Fatal(err)
	}
	secret, err := certs.CheckpointsSecret(filepath.Join(dir, "certs"))
	if err == nil {
		err = Refresh(filepath.Join(dir, cluster.FileName)) // which must not make another
	}
	if err != nil {
		t.Fatal(err)
	}
	for machine, nodes := range ByMachine(file.Nodes) {
		own, err := certs.CheckpointsSecret(filepath.Join(dir, "machines", machine, "certs"))
		if hasHistory := slices.ContainsFunc(nodes, func(n cluster.Node) bool { return n.Role == cluster.History }); bytes.Equal(own, secret) != hasHistory {
			t.Errorf("machine %s has the nodes %v, and reading its secret gives %v", machine, nodes, err)
		}
	}
}

func TestALostSecretOfCheckpointsIsReplacedOnlyOnPurpose(t *testing.T) {
	dir := t.TempDir()
	makeWithout := func(name string) error {
		if err := os.RemoveAll(filepath.Join(dir, name)); err != nil {
			t.Fatal(err)
		}
		return certs.Make(dir, nil)
	}
	if err := certs.Make(dir, nil); err != nil {
		t.Fatal(err)
	}
	if err := makeWithout(certs.CheckpointsFile); err == nil || !strings.Contains(err.Error(), "checkpoints.made") || certs.HasCheckpointsSecret(dir) {
		t.Errorf("a folder that has lost its secret gives %v", err)
	}
	if err := makeWithout("checkpoints.made"); err != nil || !certs.HasCheckpointsSecret(dir) {
		t.Errorf("an operator who wants a new secret gets none: %v", err)
	}
}
