package certs

import (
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
