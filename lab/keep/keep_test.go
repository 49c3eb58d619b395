package keep

import (
	"os"
	"path/filepath"
	"testing"
)

// ended is a test that seems to have failed, or not.
type ended struct {
	*testing.T
	failed bool
}

func (e ended) Failed() bool { return e.failed }

func TestOnlyAFailedTestsFoldersAreKept(t *testing.T) {
	for _, failed := range []bool{false, true} {
		temp := t.TempDir()
		t.Setenv("GOTMPDIR", temp)
		t.Run("", func(t *testing.T) {
			IfFailed(ended{t, failed})
			IfFailed(ended{t, failed})
			if err := os.WriteFile(filepath.Join(t.TempDir(), "log"), nil, 0o666); err != nil {
				t.Fatal(err)
			}
		})
		if logs, _ := filepath.Glob(filepath.Join(temp, "*", "*", "log")); (len(logs) == 1) != failed {
			t.Errorf("after failed = %v, there are %v", failed, logs)
		}
	}
}
