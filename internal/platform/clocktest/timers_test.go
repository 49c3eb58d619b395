package clocktest_test

import (
	"sync"
	"testing"
	"time"

	"weft.dev/weft/internal/platform/clocktest"
)

// A timer that is due when its channel is read runs on the reader's thread. Under the race detector, two such at once crash the process.
func TestTimersThatAreDueAtOnceDoNotCrashTheRaceDetector(t *testing.T) {
	if clocktest.Run(t, TestTimersThatAreDueAtOnceDoNotCrashTheRaceDetector) {
		return
	}
	began := time.Now()
	var readers sync.WaitGroup
	for range 8 {
		readers.Go(func() {
			for range 20_000 {
				<-time.After(0)
			}
		})
	}
	if readers.Wait(); !time.Now().Equal(began) {
		t.Errorf("timers that were due took %v", time.Since(began))
	}
}
