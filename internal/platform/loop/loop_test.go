package loop

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"weft.dev/weft/internal/platform/step"
)

func nothingDue() time.Duration { return step.Never }

// start runs a loop, and returns a function that ends it and waits for that.
func start(t *testing.T, l *Loop, flush func() time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { l.Run(ctx, flush) })
	stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(stop)
	return stop
}

func receive[T any](t *testing.T, from <-chan T, what string) (value T) {
	t.Helper()
	select {
	case value = <-from:
	case <-time.After(time.Minute):
		t.Fatalf("%s never came", what)
	}
	return value
}

func TestEachEventRunsOnceAndInOrderEvenIfTheLoopStops(t *testing.T) {
	const posters, events = 8, 2000
	l := New()
	stop := start(t, l, nothingDue)
	var ran [posters][]int
	total := 0 // shared, for the race detector
	var posting sync.WaitGroup
	for poster := range posters {
		posting.Go(func() {
			for event := range events {
				if poster == 0 && event == events/2 {
					stop()
				}
				l.Post(func() { ran[poster], total = append(ran[poster], event), total+1 })
			}
			l.Await(func() {})
		})
	}
	posting.Wait()
	for poster := range posters {
		if len(ran[poster]) != events || !slices.IsSorted(ran[poster]) || total != posters*events {
			t.Fatalf("%d events of poster %d ran, and %d in all", len(ran[poster]), poster, total)
		}
	}
}

func TestALaterCallFollowsTheFlushAndLeavesTheLoopFree(t *testing.T) {
	l := New()
	flushes := 0
	stop := start(t, l, func() time.Duration {
		flushes++
		return step.Never
	})
	flushed := make(chan bool)
	l.Post(func() {
		before := flushes
		l.Later(func() {
			var after int
			l.Await(func() { after = flushes })
			flushed <- after > before
		})
	})
	if !receive(t, flushed, "the call") {
		t.Error("the call came before the flush")
	}

	stop()
	l.Post(func() { l.Later(func() { close(flushed) }) })
	receive(t, flushed, "the call after the loop's end")
}

func TestAnIdleLoopWakesForTimers(t *testing.T) {
	l := New()
	start(t, l, nothingDue)
	l.Await(func() { l.Clock.After(time.Hour, func() { t.Error("an hour has not passed") }) })
	for range 3 {
		waited := make(chan time.Duration, 1)
		l.Post(func() {
			since := l.Clock.Now()
			l.Clock.After(5*time.Millisecond, func() { waited <- Now() - since })
		})
		if d := receive(t, waited, "the timer"); d < 5*time.Millisecond {
			t.Errorf("it fired after %v", d)
		}
	}
}

func TestAnIdleLoopFlushesWhenThatIsDue(t *testing.T) {
	l := New()
	done := make(chan struct{})
	due, rounds := Now(), 0
	start(t, l, func() time.Duration {
		if l.Clock.Now() < due {
			return due
		}
		rounds++
		due = l.Clock.Now() + time.Duration(rounds%2)*time.Millisecond
		if rounds == 10 {
			due = step.Never
			close(done)
		}
		return due
	})
	receive(t, done, "the tenth flush")
}

func TestTimeInEventsCountsAsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New()
		stop := start(t, l, nothingDue)
		l.Await(func() { time.Sleep(5 * time.Millisecond) })
		stop()
		if l.Busy() < 5*time.Millisecond {
			t.Errorf("it was busy for %v", l.Busy())
		}
	})
}
