package lint

import (
	"io/fs"
	"maps"
	"regexp"
	"slices"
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
	for name, text := range testFiles(t) {
		addNumbers(marked, knownMark, string(text))
		if idleMark.Match(text) {
			t.Errorf("a mark in %s does not say how its test fails: add FailsWith or MayFailWith", name)
		}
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
