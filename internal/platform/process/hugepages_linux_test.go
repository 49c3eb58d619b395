package process

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
)

var used []byte

func TestAskingForHugePagesTouchesHardlyAny(t *testing.T) {
	const alone, wantedBytes = "WEFT_TEST_ALONE", 512 << 20
	if os.Getenv(alone) == "" {
		command := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), alone+"=1")
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	used = make([]byte, 16<<20) // so that the heap ends with pages that have been used
	used = nil
	runtime.GC()
	useHugePages(0, wantedBytes)

	self, err := procfs.Self()
	if err != nil {
		t.Fatal(err)
	}
	if status, err := self.NewStatus(); err != nil || status.VmHWM > wantedBytes/4 {
		t.Errorf("the process has taken %d MiB: %v", status.VmHWM>>20, err)
	}
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		return // this kernel takes no such advice
	}
	maps, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	advisedKiB, sizeKiB := 0, 0
	for line := range strings.Lines(string(maps)) {
		if _, err := fmt.Sscanf(line, "Size: %d", &sizeKiB); err != nil && strings.HasPrefix(line, "VmFlags:") && strings.Contains(line, " hg") {
			advisedKiB += sizeKiB
		}
	}
	if advisedKiB<<10 < wantedBytes {
		t.Errorf("only %d MiB may have huge pages", advisedKiB>>10)
	}
}
