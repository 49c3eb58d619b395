package testnet

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
)

// A Watch repeats something at a steady rate, however long it takes, and times it.
type Watch struct {
	Stop context.CancelFunc

	mu           sync.Mutex
	open         map[int]time.Time
	longest      time.Duration // of those that have ended since the last call of Worst
	begun, fails int
	failure      error
}

// Repeat starts a Watch, which the end of the test stops.
func Repeat(t *testing.T, every time.Duration, try func() error) *Watch {
	ctx, stop := context.WithCancel(t.Context())
	w := &Watch{Stop: stop, open: map[int]time.Time{}}
	go func() {
		for ticks := time.Tick(every); ctx.Err() == nil; <-ticks {
			go w.time(try)
		}
	}()
	return w
}

// Stream sends transactions at a steady rate.
func (c *Client) Stream(every time.Duration, next func() hexutil.Bytes) *Watch {
	return Repeat(c.T, every, func() error {
		_, err := c.Send(c.T.Context(), next())
		return err
	})
}

func (w *Watch) time(try func() error) {
	w.mu.Lock()
	w.begun++
	id := w.begun
	w.open[id] = time.Now()
	w.mu.Unlock()
	err := try()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.longest = max(w.longest, time.Since(w.open[id]))
	if delete(w.open, id); err != nil {
		w.fails, w.failure = w.fails+1, err
	}
}

// Worst returns the longest wait since it was last called, counting those that go on.
func (w *Watch) Worst() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	longest := w.longest
	for _, began := range w.open {
		longest = max(longest, time.Since(began))
	}
	w.longest = 0
	return longest.Round(time.Millisecond)
}

// Take is Worst, with words for a test's log.
func (w *Watch) Take() (longest time.Duration, words string) {
	longest = w.Worst()
	return longest, fmt.Sprintf("the longest wait was %v; in all, %v", longest, w)
}

func (w *Watch) String() string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return fmt.Sprintf("%d begun, %d unanswered, %d failed (%v)", w.begun, len(w.open), w.fails, w.failure)
}
