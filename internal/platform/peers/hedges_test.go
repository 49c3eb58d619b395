package peers

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOneLateAnswerIsNotTakenForOverload(t *testing.T) {
	const late = 16 * pingTimeout
	for second, want := range map[time.Duration]time.Duration{0: pingTimeout, late: late} {
		synctest.Test(t, func(t *testing.T) {
			var s slowness
			s.until.Store(now())
			delays := []time.Duration{late, second}
			s.time(func(done func(error)) {
				time.Sleep(delays[0])
				delays = delays[1:]
				done(nil)
			}, func(error) {})
			if got := s.stretch(pingTimeout); got != 3*want {
				t.Errorf("after answers in %v and %v the time-out is %v, want %v", late, second, got, 3*want)
			}
		})
	}
}
