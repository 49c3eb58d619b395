package cluster

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

func savedAt(t *testing.T, version uint64) (path string, data []byte) {
	f, path := example(), filepath.Join(t.TempDir(), FileName)
	f.Version, f.Genesis = version, nil
	if err := f.Save(path); err != nil {
		t.Fatal(err)
	}
	data, _ = os.ReadFile(path)
	return path, data
}

func loadAs(t *testing.T, path string, data []byte) (*File, error) {
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func TestNoFlippedBitChangesTheVersion(t *testing.T) {
	for _, version := range []uint64{1, 2, 3, 8, 10, 124} {
		path, whole := savedAt(t, version)
		for bit := 8 * bytes.Index(whole, []byte(`"version"`)); bit < 8*bytes.Index(whole, []byte(`"nodes"`)); bit++ {
			damaged := bytes.Clone(whole)
			damaged[bit/8] ^= 1 << (bit % 8)
			if f, err := loadAs(t, path, damaged); err == nil && f.Version != version {
				t.Errorf("version %d is read as %d", version, f.Version)
			}
		}
	}
}

func TestTheOperatorMayEditASealedFile(t *testing.T) {
	path, whole := savedAt(t, 2)
	at := func(data []byte, version int) []byte {
		return bytes.Replace(data, []byte(`"version": 2`), fmt.Appendf(nil, `"version": %d`, version), 1)
	}
	moved := bytes.Replace(whole, []byte("m0:1"), []byte("m9:1"), 1)
	for name, data := range map[string][]byte{
		"an address":                 moved,
		"an address and the version": at(moved, 3),
		"without the seal":           at(regexp.MustCompile(`"versionSeal".*`).ReplaceAll(whole, nil), 7),
	} {
		if _, err := loadAs(t, path, data); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	if _, err := loadAs(t, path, at(moved, 7)); err == nil {
		t.Error("a flipped bit in an edited version is taken")
	}
}
