package node

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestFoldersOnOneDiskGiveItOneName(t *testing.T) {
	dir, err := filepath.EvalSymlinks(t.TempDir())
	one, other := filepath.Join(dir, "a"), filepath.Join(dir, "b", "c")
	if err != nil || os.MkdirAll(one, 0o755) != nil || os.MkdirAll(other, 0o755) != nil {
		t.Fatal("setting up", err)
	}
	if mount := mountOf(one); mount == "" || mount != mountOf(other) || !strings.HasPrefix(dir, mount) {
		t.Errorf("the disk is called %q and %q", mount, mountOf(other))
	}
}
