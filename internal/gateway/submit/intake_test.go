package submit

import (
	"slices"
	"sync"
	"testing"
	"time"

	"weft.dev/weft/internal/platform/loop"
	"weft.dev/weft/internal/platform/step"
)

func TestClientsTakeTurnsAtTheIntake(t *testing.T) {
	const burst = 60_000
	in := intake{loop: loop.New()}
	var served []int // the burst's in order, and -1 for any other event
	var open sync.WaitGroup
	event := func(n int) func() {
		open.Add(1)
		return func() {
			served = append(served, n)
			open.Done()
		}
	}
	for n := range burst {
		in.add("a", event(n))
	}
	in.add("b", event(-1))
	in.loop.Post(event(-1)) // as another node's reply is
	go in.loop.Run(t.Context(), func() time.Duration { return step.Never })
	open.Wait()

	if at := slices.Index(served, -1); at > 1 {
		t.Errorf("another client's request came after %d of the burst", at)
	}
	if slices.Contains(served[shortestTurn/eachArrival+1:], -1) {
		t.Error("a reply waited for more than one step")
	}
	if served = slices.DeleteFunc(served, func(n int) bool { return n < 0 }); len(served) != burst || !slices.IsSorted(served) {
		t.Errorf("%d of the burst were served, or not in their order", len(served))
	}
}
