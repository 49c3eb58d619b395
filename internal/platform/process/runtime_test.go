package process

import (
	"os"
	"os/exec"
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
)

var garbage []byte

// A gateway with a small heap makes garbage quickly, and so collects rarely. Then what is live jumps, while the
// goroutine that would adjust the collector gets no turn. The test changes its whole process, so it has one of its own.
func TestAJumpOfTheLiveHeapDoesNotMultiplyTheGarbage(t *testing.T) {
	const alone = "WEFT_TEST_COLLECTOR"
	if os.Getenv(alone) == "" {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), alone+"=1", "GOMAXPROCS=2", "GOGC=", "GOMEMLIMIT=") // one goroutine runs all cleanups
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	read := func(name string) uint64 {
		samples := []metrics.Sample{{Name: name}}
		metrics.Read(samples)
		return samples[0].Value.Uint64()
	}
	PaceCollector(cluster.Gateway)
	for read("/gc/gogc:percent") < 3000 {
		garbage = make([]byte, 1<<20)
	}
	stuck := make(chan struct{})
	runtime.AddCleanup(new([64]byte), func(stuck chan struct{}) { close(stuck); time.Sleep(time.Hour) }, stuck)
	runtime.GC()
	<-stuck

	live := make([]byte, 256<<20)
	runtime.GC()
	if goal := read("/gc/heap/goal:bytes"); goal > 2<<30 {
		t.Errorf("with %d MiB live, the heap may grow to %d MiB", len(live)>>20, goal>>20)
	}
	runtime.KeepAlive(live)
}
