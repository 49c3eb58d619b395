package deploy

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"weft.dev/weft/internal/model/cluster"
)

func TestRefreshFollowsAnEdit(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, cluster.FileName)
	file, err := place("a sequencer gateway host\nb relay", cluster.Shape{Sequencers: 1, Relays: 1, Gateways: 1, Groups: 1, Replicas: 1})
	if err := errors.Join(err, Write(dir, file)); err != nil || AnonymousEdit(path) != nil {
		t.Fatalf("a new network counts as edited, or: %v", err)
	}
	file.Nodes = slices.DeleteFunc(file.Nodes, func(n cluster.Node) bool { return n.Machine() == "b" })
	file.Anonymous = new(cluster.Quota)
	if err := file.Save(path); err != nil || AnonymousEdit(path) == nil {
		t.Errorf("the edit of the anonymous quota is not noticed (%v)", err)
	}
	if err := Refresh(path); err != nil {
		t.Fatal(err)
	}
	if target, err := os.ReadFile(filepath.Join(dir, "machines/b/systemd/weft.target")); err != nil || strings.Contains(string(target), "relay-0") {
		t.Errorf("a machine without nodes has this target (%v):\n%s", err, target)
	}
}

func TestANewNetworkTakesNoOtherNetworksCertificates(t *testing.T) {
	dir := t.TempDir()
	file, err := place("a", cluster.Shape{Sequencers: 1, Gateways: 1, Groups: 1, Replicas: 1})
	if err := errors.Join(err, Write(dir, file), os.Remove(filepath.Join(dir, cluster.FileName))); err != nil {
		t.Fatal(err)
	}
	if err := Write(dir, file); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("a second network in the folder: %v", err)
	}
}
