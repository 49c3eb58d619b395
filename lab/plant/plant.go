// Package plant builds weft-lab with bugs put in on purpose, for the tests of a package directly under lab.
// They reach the compiler as an overlay, and never the tree. Such tests show that a check can fail: see journal/chaos.md.
package plant

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"weft.dev/weft/internal/ops/devnet"
)

// An Edit replaces some text in a file under internal.
type Edit = struct{ File, Old, New string }

// Apply writes edited copies of files into dir, and returns their paths by those of the originals.
func Apply(t *testing.T, dir string, edits []Edit) (replaced map[string]string) {
	replaced = map[string]string{}
	for _, e := range edits {
		source, _ := filepath.Abs(filepath.Join("../../internal", e.File))
		from, to := source, filepath.Join(dir, strings.ReplaceAll(e.File, "/", "-"))
		if replaced[source] != "" {
			from = to
		}
		text, err := os.ReadFile(from)
		if err != nil || !strings.Contains(string(text), e.Old) {
			t.Fatalf("%s no longer has %q: %v", e.File, e.Old, err)
		}
		replaced[source] = to
		write(t, to, []byte(strings.Replace(string(text), e.Old, e.New, 1)))
	}
	return replaced
}

// Overlay returns a file for go build's -overlay, with the edits.
func Overlay(t *testing.T, edits []Edit) (path string) {
	dir := t.TempDir()
	overlay, _ := json.Marshal(map[string]any{"Replace": Apply(t, dir, edits)})
	path = filepath.Join(dir, "overlay.json")
	write(t, path, overlay)
	return path
}

// Build builds weft-lab in dir, with the edits.
func Build(t *testing.T, dir string, edits []Edit) (binary string) {
	binary, err := devnet.BuildPackage(t.Context(), dir, "weft.dev/weft/cmd/weft-lab", "-overlay", Overlay(t, edits), "-ldflags=-s -w") // linking needs no debug data
	if err != nil {
		t.Fatal(err)
	}
	return binary
}

func write(t *testing.T, path string, data []byte) {
	if err := os.WriteFile(path, data, 0o644); err != nil {
		t.Fatal(err)
	}
}
