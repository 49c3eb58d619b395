package process

import (
	"os"
	"regexp"
	"strconv"
	"testing"
)

func TestTheDescriptorTableIsGrownAhead(t *testing.T) {
	growDescriptorTable()
	status, err := os.ReadFile("/proc/self/status")
	found := regexp.MustCompile(`FDSize:\s*(\d+)`).FindSubmatch(status)
	if found == nil {
		t.Skipf("the kernel does not tell its size: %v", err)
	}
	if size, _ := strconv.Atoi(string(found[1])); size < 1024 {
		t.Errorf("it has room for %d", size)
	}
}
