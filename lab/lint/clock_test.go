package lint

import (
	"io/fs"
	"regexp"
	"strings"
	"testing"
)

var ownListener = regexp.MustCompile(`\b(net\.Listen|httptest\.NewServer|httptest\.NewUnstartedServer)\(`)

// Package clocktest refuses a listener to a test that is on the real clock without a reason.
func TestQuickTestsListenThroughClocktest(t *testing.T) {
	err := fs.WalkDir(root, "internal", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, "_test.go") {
			return err
		}
		text, err := fs.ReadFile(root, name)
		if call := ownListener.Find(text); call != nil && !strings.HasPrefix(string(text), "//go:build slow") {
			t.Errorf("%s calls %s): use clocktest.Listen or clocktest.NewServer", name, call)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
