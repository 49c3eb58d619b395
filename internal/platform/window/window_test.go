package window_test

import (
	"testing"
	"time"

	"weft.dev/weft/internal/platform/window"
)

// The resource serves one unit in each millisecond, and is a trip of 20 ms away.
func TestAWindowComesToATripAndTheTargetFromEitherSide(t *testing.T) {
	const each, trip, target = time.Millisecond, 20 * time.Millisecond, 10 * time.Millisecond
	for _, first := range []float64{1, 1000} {
		w := window.New(&window.Resource{Target: target, First: first, Least: 1})
		for range 10_000 {
			for w.HasRoom() {
				w.Take(1)
			}
			waited := max(time.Duration(w.Used())*each-trip, 0)
			w.Adjust(1, waited, trip+waited)
			w.Release(1)
		}
		if want := int((trip + target) / each); w.Size() < want-2 || w.Size() > want+2 {
			t.Errorf("from %v it came to %d, and not %d", first, w.Size(), want)
		}
	}
}
