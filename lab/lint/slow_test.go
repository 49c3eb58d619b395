package lint

import (
	"io/fs"
	"regexp"
	"strings"
	"testing"
)

var (
	slowTag = regexp.MustCompile(`(?m)^//go:build (.* )?slow( |$)`)
	// startsNodes matches the calls that build the program of a node, or start it.
	startsNodes = regexp.MustCompile(`\b(devnet\.(Build\w*|Start|Launch)|testnet\.(Start|Init|Launch\w*)|plant\.Build)\(`)
)

// Such tests run on the real clock, so they need the cores of their own that scripts/slow.sh gives them.
// A test that starts nodes through a function of another file cannot compile without that file's tag.
func TestOnlySlowTestsStartNodesAsProcesses(t *testing.T) {
	for name, text := range testFiles(t) {
		if call := startsNodes.Find(text); call != nil && !slowTag.Match(text) {
			t.Errorf("%s calls %s), so it must begin with //go:build slow", name, call)
		}
	}
}

// testFiles returns the text of every test file, by its path.
func testFiles(t *testing.T) map[string][]byte {
	files := map[string][]byte{}
	err := fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case entry.IsDir() && name != "." && (entry.Name() == "node_modules" || strings.HasPrefix(entry.Name(), ".")):
			return fs.SkipDir
		case strings.HasSuffix(name, "_test.go"):
			files[name], err = fs.ReadFile(root, name)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return files
}
