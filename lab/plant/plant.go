// Package plant builds weft-lab with bugs put in on purpose, for the tests of a package directly under lab.
// They reach the compiler as an overlay, and never the tree.
package plant

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"weft.dev/weft/internal/ops/devnet"
)

// An Edit replaces some text in a file under internal.
type Edit = struct{ File, Old, New string }

// SkipUnlessAsked skips a test that builds and runs such binaries, unless WEFT_PLANTED is set. Such tests show that a check can fail:
// four of twelve planted bugs were at some time not caught. They are off because they take minutes. Run them after a change
// to a checker or to its load. See journal/chaos.md.
func SkipUnlessAsked(t *testing.T) {
	if os.Getenv("WEFT_PLANTED") == "" {
		t.Skip("it takes minutes: set WEFT_PLANTED=1")
	}
	if _, err := devnet.BuildLab(t.Context(), t.TempDir()); err != nil { // so that the result depends on all of weft's sources
		t.Fatal(err)
	}
}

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

// Build builds weft-lab in dir, with the edits.
func Build(t *testing.T, dir string, edits []Edit) (binary string) {
	overlay, _ := json.Marshal(map[string]any{"Replace": Apply(t, dir, edits)})
	binary, overlayFile := filepath.Join(dir, "weft"), filepath.Join(dir, "overlay.json")
	write(t, overlayFile, overlay)
	if output, err := exec.Command("go", "build", "-overlay", overlayFile, "-o", binary, "weft.dev/weft/cmd/weft-lab").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return binary
}

func write(t *testing.T, path string, data []byte) {
	if err := os.WriteFile(path, data, 0o644); err != nil {
		t.Fatal(err)
	}
}
