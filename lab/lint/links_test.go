package lint

import (
	"cmp"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var link = regexp.MustCompile(`\]\(([^)#\s]+)`)

func TestLinksInDocumentsLeadToFiles(t *testing.T) {
	for _, pattern := range []string{"*.md", "docs/*.md", "journal/*.md"} {
		pages, _ := fs.Glob(root, pattern)
		if len(pages) == 0 {
			t.Errorf("no page matches %s", pattern)
		}
		for _, page := range pages {
			text, err := fs.ReadFile(root, page)
			if err != nil {
				t.Fatal(err)
			}
			for _, match := range link.FindAllStringSubmatch(string(text), -1) {
				if _, err := fs.Stat(root, path.Join(path.Dir(page), match[1])); err != nil && !strings.Contains(match[1], "://") {
					t.Errorf("%s links to %s, which does not exist", page, match[1])
				}
			}
		}
	}
}

var (
	anchorLink = regexp.MustCompile(`\]\(([^)#:\s]*\.md|)#([^)\s]+)\)`)
	heading    = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInSlug  = regexp.MustCompile(`[^\pL\pN _-]`)
)

// The journal is left out: its pages speak of the manual of their time.
func TestLinksInTheManualLeadToHeadings(t *testing.T) {
	front, _ := fs.Glob(root, "*.md")
	manual, _ := fs.Glob(root, "docs/*.md")
	for _, page := range append(front, manual...) {
		text, _ := fs.ReadFile(root, page) // the test above reports a failure
		for _, match := range anchorLink.FindAllStringSubmatch(string(text), -1) {
			target, _ := fs.ReadFile(root, path.Join(path.Dir(page), cmp.Or(match[1], path.Base(page))))
			if !slices.ContainsFunc(heading.FindAllStringSubmatch(string(target), -1), func(h []string) bool {
				return strings.ReplaceAll(notInSlug.ReplaceAllString(strings.ToLower(h[1]), ""), " ", "-") == match[2]
			}) {
				t.Errorf("%s links to %s#%s, which is no heading", page, match[1], match[2])
			}
		}
	}
}
