// Package keep keeps the record of a test that fails: its nodes' folders and logs.
package keep

import (
	"os"
	"path/filepath"
	"testing"
)

// IfFailed saves all of a test's temporary folders from their removal, if it fails, and logs where they are.
// Call it before any node starts, so that the nodes have stopped by then. It may be called more than once.
func IfFailed(t testing.TB) {
	all := filepath.Dir(t.TempDir())
	t.Cleanup(func() {
		if t.Failed() && os.Rename(all, all+"-failed") == nil { // or else another call has kept them
			t.Logf("its folders and logs are kept in %s-failed", all)
		}
	})
}
