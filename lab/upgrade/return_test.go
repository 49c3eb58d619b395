//go:build slow

package upgrade

import (
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"weft.dev/weft/lab/known"
	"weft.dev/weft/lab/upgrade/release1"
)

func TestTheFirstReleaseRecoversFromAStoreThatALaterOneHasUsed(t *testing.T) {
	known.Bug(t, 453).FailsWith(`the first release can't recover: (?s:.*)unknown version`)
	first, stored := buildRelease(t, "470fde3b"), release1.Unpack(t)
	unsealed := filepath.Join(stored.Dir, "history", "unsealed", "*")
	old, err := filepath.Glob(unsealed)
	must(t, err)
	n := resume(t, stored, stored.Dir)
	n.probe(stored.LastBlock)
	n.Until("this release has written to the store", func() bool {
		now, err := filepath.Glob(unsealed)
		return err == nil && slices.ContainsFunc(now, func(name string) bool { return !slices.Contains(old, name) })
	})
	n.Stop()
	args := []string{"recover", "--from", stored.Backup, "--history", filepath.Join(stored.Dir, "history"), "--out", t.TempDir()}
	if output, err := exec.CommandContext(t.Context(), first, args...).CombinedOutput(); err != nil {
		t.Fatalf("the first release can't recover: %s", output)
	}
}
