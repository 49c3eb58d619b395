package step

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestTimersFireOnceInOrderAndNeverEarly(t *testing.T) {
	var clock Clock
	var fired []time.Duration
	for _, n := range rand.New(rand.NewPCG(1, 1)).Perm(100) {
		due := time.Duration(n+1) * time.Millisecond
		clock.After(due, func() { fired = append(fired, due) })
	}
	for _, ms := range []int{0, 1, 1, 40, 99} {
		clock.Advance(time.Duration(ms) * time.Millisecond)
		if len(fired) != ms || !slices.IsSorted(fired) || clock.Next() != clock.Now()+time.Millisecond {
			t.Fatalf("at %v these have fired: %v, and the next is due at %v", clock.Now(), fired, clock.Next())
		}
	}
	clock.Advance(time.Hour)
	if len(fired) != 100 || clock.Next() != Never {
		t.Errorf("%d have fired, and the next is due at %v", len(fired), clock.Next())
	}
}

func TestATimerThatSetsItselfAgainWaitsForALaterStep(t *testing.T) {
	var clock Clock
	fired := 0
	var fire func()
	fire = func() {
		fired++
		clock.After(0, fire)
	}
	clock.After(-time.Second, fire)
	for step := range 3 {
		clock.Advance(time.Duration(step) * time.Second)
		if fired != step {
			t.Fatalf("it has fired %d times in step %d", fired, step)
		}
	}
}

func TestTheClockNeverGoesBack(t *testing.T) {
	var clock Clock
	clock.Advance(time.Second)
	clock.Advance(time.Millisecond)
	if clock.Now() != time.Second {
		t.Errorf("the time is %v", clock.Now())
	}
}

func TestAFIFOIsLikeASliceAndHoldsOnToNothing(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	var q FIFO[int]
	var want []int
	const longest = 50
	for item := 1; item < 20_000; item++ {
		if len(want) == 0 || len(want) < longest && r.IntN(100) < 55 {
			q.Push(item)
			want = append(want, item)
		} else if peeked, popped := q.Peek(), q.Pop(); peeked != want[0] || popped != want[0] {
			t.Fatalf("peeked %d and popped %d, want %d", peeked, popped, want[0])
		} else {
			want = want[1:]
		}
		if q.Len() != len(want) || !slices.Equal(q.All(), want) {
			t.Fatalf("it holds %v, want %v", q.All(), want)
		}
		kept := slices.DeleteFunc(slices.Clone(q.items[:cap(q.items)]), func(n int) bool { return n == 0 })
		if len(kept) != len(want) || cap(q.items) > 8*longest {
			t.Fatalf("for %d items it keeps %d, with room for %d", len(want), len(kept), cap(q.items))
		}
	}
}
