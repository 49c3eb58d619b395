package history

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
)

func TestAPageOfResultsIsComputedOnAllCoresAndHasNoHole(t *testing.T) {
	const cores = 8
	for _, outputBytes := range []int{0, limits.PageBytes / 20, limits.PageBytes} {
		var running sync.WaitGroup
		running.Add(cores)
		page, err := resultPage(1000, cores, func() func(int) (protocol.Result, error) {
			return func(i int) (protocol.Result, error) {
				if i < cores { // none ends until all have begun
					running.Done()
					running.Wait()
				}
				return protocol.Result{Outcome: &entry.Outcome{Position: entry.Position(i), Output: make([]byte, outputBytes)}}, nil
			}
		})
		if err != nil || len(page) == 0 || (len(page)-1)*outputBytes > limits.PageBytes {
			t.Fatalf("with outputs of %d bytes, a page has %d results: %v", outputBytes, len(page), err)
		}
		for i, result := range page {
			if result.Outcome == nil || result.Outcome.Position != entry.Position(i) {
				t.Fatalf("result %d is %+v", i, result)
			}
		}
	}
	failure := errors.New("no code")
	if page, err := resultPage(100, cores, func() func(int) (protocol.Result, error) {
		return func(int) (protocol.Result, error) { return protocol.Result{}, failure }
	}); page != nil || !errors.Is(err, failure) {
		t.Errorf("after a failure, a page has %d results: %v", len(page), err)
	}
}

// Hosts give a page up after answerTimeout. If those that have waited longest went first, each page would be begun too late.
func TestEachOfManyHostsGetsItsPagesInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answer := inReplayTurn(func(context.Context, *protocol.ReplayRequest) (*protocol.OutcomesReply, error) {
			time.Sleep(time.Second)
			return &protocol.OutcomesReply{}, nil
		})
		var hosts sync.WaitGroup
		var inTime, late atomic.Int64
		began := time.Now()
		for i := range 120 {
			hosts.Go(func() {
				for time.Sleep(time.Duration(i) * 7 * time.Millisecond); time.Since(began) < 5*time.Minute; time.Sleep(time.Second) {
					ctx, cancel := context.WithTimeout(t.Context(), answerTimeout)
					if _, err := answer(ctx, nil); err == nil && ctx.Err() == nil {
						inTime.Add(1)
					} else if err == nil {
						late.Add(1)
					}
					cancel()
				}
			})
		}
		if hosts.Wait(); late.Load() > 0 || inTime.Load() < 500 {
			t.Errorf("%d pages came in time, and %d too late", inTime.Load(), late.Load())
		}
	})
}
