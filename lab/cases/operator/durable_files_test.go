//go:build slow

package operator_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
)

// The calls are followed in order. A file is durable once it was synced before it got its name, and its folder afterwards.
func TestAllThatInitWritesOutlastsALossOfPower(t *testing.T) {
	if exec.Command("strace", "-o", os.DevNull, "true").Run() != nil {
		t.Skip("this needs strace")
	}
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}})
	dir, err := filepath.EvalSymlinks(t.TempDir())
	n.Must(err)
	machines, out, trace := filepath.Join(dir, "machines.txt"), filepath.Join(dir, "new", "out"), filepath.Join(dir, "trace")
	n.Must(os.WriteFile(machines, []byte("a\nb\nc\nd\ne\n"), 0o600))
	n.Must(exec.Command("strace", "-fy", "-s", "4096", "-o", trace, "-e", "trace=fsync,/^rename,/^mkdir", n.Binary(), "init", machines, "--out", out, "--chain-id", "777").Run())
	calls, err := os.ReadFile(trace)
	n.Must(err)

	synced, named := map[string]bool{}, map[string]bool{} // a name is true once its folder has been synced
	quoted, descriptor := regexp.MustCompile(`"(.*?)"`), regexp.MustCompile(`fsync\(\d+<(.*?)>`)
	for call := range strings.Lines(string(calls)) {
		if file := descriptor.FindStringSubmatch(call); file != nil {
			synced[file[1]] = true
			for path := range named {
				named[path] = named[path] || filepath.Dir(path) == file[1]
			}
		} else if paths := quoted.FindAllStringSubmatch(call, -1); len(paths) == 1 || len(paths) == 2 && synced[paths[0][1]] {
			named[paths[len(paths)-1][1]] = false
		}
	}
	n.Must(filepath.WalkDir(filepath.Dir(out), func(path string, _ os.DirEntry, err error) error {
		if !named[path] {
			t.Errorf("%s is not durable", path)
		}
		return err
	}))
}
