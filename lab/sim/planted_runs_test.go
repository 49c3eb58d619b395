//go:build slow

package sim

import (
	"bufio"
	"os/exec"
	"strings"
	"testing"

	"weft.dev/weft/lab/plant"
)

func TestPlantedBugs(t *testing.T) {
	for _, bug := range planted {
		t.Run(bug.name, func(t *testing.T) {
			sweep := exec.CommandContext(t.Context(), plant.Build(t, t.TempDir(), bug.edits), "sim", "--seed", "1", "--seeds", "500")
			output, _ := sweep.StdoutPipe()
			if err := sweep.Start(); err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = sweep.Wait() }) // the context has ended it by then
			for lines := bufio.NewScanner(output); lines.Scan(); {
				if line := lines.Text(); strings.HasPrefix(line, "FAILED") && strings.Contains(line, bug.failure) {
					t.Logf("%.150s", line)
					return
				}
			}
			t.Errorf("no seed reported %q", bug.failure)
		})
	}
}
