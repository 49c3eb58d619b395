package lint

import (
	"io/fs"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	knownRow  = regexp.MustCompile(`(?m)^\| \[?(\d+)`)
	knownMark = regexp.MustCompile(`(?m)^\s*known\.Bug\(t, (\d+)\)`)
)

func TestEachKnownIssueHasARowAndATest(t *testing.T) {
	page, err := fs.ReadFile(root, "docs/known-issues.md")
	if err != nil {
		t.Fatal(err)
	}
	listed, marked := map[string]bool{}, map[string]bool{}
	addNumbers(listed, knownRow, string(page))

	err = fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && name != "." && (entry.Name() == "node_modules" || strings.HasPrefix(entry.Name(), ".")):
			return fs.SkipDir
		case !strings.HasSuffix(name, "_test.go"):
			return nil
		}
		text, err := fs.ReadFile(root, name)
		addNumbers(marked, knownMark, string(text))
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	if !maps.Equal(listed, marked) {
		t.Errorf("the known issues are %v, but tests are marked for %v", slices.Sorted(maps.Keys(listed)), slices.Sorted(maps.Keys(marked)))
	}
}

func addNumbers(set map[string]bool, pattern *regexp.Regexp, text string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		set[match[1]] = true
	}
}
