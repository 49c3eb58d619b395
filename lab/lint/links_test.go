package lint

import (
	"io/fs"
	"path"
	"regexp"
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
