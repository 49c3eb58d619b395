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
	knownLine = regexp.MustCompile(`(?m)^- \*\*(\d+)\*\*`)
	idleMark  = regexp.MustCompile(`(?m)^\s*known\.Bug\(t, \d+\)[^.]`)
	knownMark = regexp.MustCompile(`(?m)^\s*known\.Bug\(t, (\d+)\)`)
)

func TestEachKnownIssueHasALineARowAndATest(t *testing.T) {
	marked := map[string]bool{}
	err := fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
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
		if idleMark.Match(text) {
			t.Errorf("a mark in %s does not say how its test fails: add FailsWith or MayFailWith", name)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	for name, pattern := range map[string]*regexp.Regexp{"README.md": knownLine, "docs/known-issues.md": knownRow} {
		page, err := fs.ReadFile(root, name)
		if err != nil {
			t.Fatal(err)
		}
		listed := map[string]bool{}
		if addNumbers(listed, pattern, string(page)); !maps.Equal(listed, marked) {
			t.Errorf("%s lists the bugs %v, but tests are marked for %v", name, slices.Sorted(maps.Keys(listed)), slices.Sorted(maps.Keys(marked)))
		}
	}
}

func addNumbers(set map[string]bool, pattern *regexp.Regexp, text string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		set[match[1]] = true
	}
}
