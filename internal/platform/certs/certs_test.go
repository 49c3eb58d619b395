package certs

import (
	"cmp"
	"os"
	"path/filepath"
	"testing"

	"weft.dev/weft/internal/model/cluster"
)

func TestAnEmptyCertificateIsMadeAgainButNeverTheAuthoritys(t *testing.T) {
	dir, nodes := t.TempDir(), cluster.Shape{Gateways: 1}.Nodes()
	empty := func(name string) {
		t.Helper()
		if err := os.Truncate(filepath.Join(dir, name+".crt"), 0); err != nil {
			t.Fatal(err)
		}
	}
	if err := Make(dir, nodes); err != nil {
		t.Fatal(err)
	}
	for name, role := range map[string]cluster.Role{"gateway-0": cluster.Gateway, Operator: cluster.Operator} {
		empty(name)
		if err := Make(dir, nodes); err != nil {
			t.Fatal(err)
		}
		if _, err := Load(dir, name, role); err != nil {
			t.Error(err)
		}
	}
	empty(authority)
	empty("gateway-0")
	if Make(dir, nodes) == nil {
		t.Error("it made another authority, which no running node would know")
	}
}

func TestAMissingAuthorityIsNotMadeAnew(t *testing.T) {
	for _, kept := range [][]string{{"ca.key", "gateway-0.crt", "gateway-0.key"}, {"ca.key"}, {"gateway-0.crt", "gateway-0.key"}} {
		whole, dir, nodes := t.TempDir(), t.TempDir(), cluster.Shape{Gateways: 1}.Nodes()
		if err := Make(whole, nodes); err != nil || isThere(filepath.Join(whole, unfinishedFile)) {
			t.Fatal("a new folder is not finished:", err)
		}
		for _, name := range kept {
			if err := os.Rename(filepath.Join(whole, name), filepath.Join(dir, name)); err != nil {
				t.Fatal(err)
			}
		}
		key, _ := os.ReadFile(filepath.Join(dir, "ca.key"))
		err := Make(dir, nodes)
		now, _ := os.ReadFile(filepath.Join(dir, "ca.key"))
		if files, _ := os.ReadDir(dir); err == nil || string(now) != string(key) || len(files) != len(kept) {
			t.Errorf("with only %v it gave %v, and left %v", kept, err, files)
		}
	}
}

func TestAnAuthorityThatWasInterruptedIsMadeAgain(t *testing.T) {
	dir := t.TempDir()
	if err := cmp.Or(beginAuthority(dir), os.WriteFile(filepath.Join(dir, "ca.key"), []byte("unused"), 0o600), Make(dir, nil)); err != nil {
		t.Error(err)
	}
}
