package fair

import (
	"strings"
	"testing"
	"time"
)

// push adds n items that are all named alike, and returns them.
func push(q *Queue[string], name string, n int, client, flow uint64, cost int64) []Item[string] {
	items := make([]Item[string], n)
	for i := range items {
		items[i].Value = name
		q.Push(&items[i], client, flow, int64(i), cost)
	}
	return items
}

func pop(q *Queue[string], n int) (names string) {
	for range n {
		names += q.Pop()
	}
	return names
}

// expectServed allows each count to be off by one, since ties may fall either way.
func expectServed(t *testing.T, names string, want map[string]int) {
	t.Helper()
	for name, n := range want {
		if got := strings.Count(names, name); got < n-1 || got > n+1 {
			t.Errorf("%s was served %d times, want %d: %s", name, got, n, names)
		}
	}
}

func TestClientsShareByCost(t *testing.T) {
	var q Queue[string]
	push(&q, "a", 100, 1, 0, 100)
	push(&q, "b", 100, 2, 0, 400)
	expectServed(t, pop(&q, 50), map[string]int{"a": 40, "b": 10})
}

func TestFlowsDivideTheirClientsShare(t *testing.T) {
	var q Queue[string]
	push(&q, "a", 100, 1, 0, 100)
	push(&q, "x", 100, 2, 0, 100)
	push(&q, "y", 100, 2, 1, 100)
	expectServed(t, pop(&q, 40), map[string]int{"a": 20, "x": 10, "y": 10})
}

func TestANewcomerGoesNextButHasNoCredit(t *testing.T) {
	var q Queue[string]
	push(&q, "a", 100, 1, 0, 100)
	pop(&q, 50)
	push(&q, "b", 100, 2, 0, 100)
	names := pop(&q, 20)
	if expectServed(t, names, map[string]int{"a": 10, "b": 10}); names[0] != 'b' {
		t.Errorf("the newcomer had to wait: %s", names)
	}
}

func TestAChargeIsWaitedOff(t *testing.T) {
	var q Queue[string]
	push(&q, "a", 100, 1, 0, 100)
	push(&q, "b", 100, 2, 0, 100)
	q.Charge(2, 2000)
	expectServed(t, pop(&q, 40), map[string]int{"a": 30, "b": 10})
}

func TestAFlowGoesByRankAndLeavesNothingBehind(t *testing.T) {
	var q Queue[string]
	items := []Item[string]{{Value: "c"}, {Value: "a"}, {Value: "d"}, {Value: "b"}}
	for i := range items {
		q.Push(&items[i], 1, 0, int64(items[i].Value[0]), 100)
	}
	q.Remove(&items[3])
	q.Remove(&push(&q, "x", 1, 2, 0, 100)[0])
	if names := pop(&q, q.Len()); names != "acd" || len(q.branches) > 0 {
		t.Errorf("served %s, want acd; %d clients and flows are left", names, len(q.branches))
	}
}

func TestARunThatLostItsCoreIsChargedForItsGas(t *testing.T) {
	if cost := Cost(time.Second, 21_000); cost >= SlowRun {
		t.Errorf("a transfer costs %v", cost)
	}
	if cost := Cost(SlowRun, GasBudget); cost != SlowRun {
		t.Errorf("a heavy run of %v costs %v", SlowRun, cost)
	}
}

func TestAPausedClientIsPassedOverAndEarnsNoCredit(t *testing.T) {
	var q Queue[string]
	push(&q, "a", 100, 1, 0, 100)
	push(&q, "b", 100, 2, 0, 100)
	gone := push(&q, "c", 1, 3, 0, 100)
	q.Pause(1)
	q.Pause(3)
	q.Charge(1, 1000)
	push(&q, "a", 10, 1, 1, 100)
	if names := pop(&q, 30); names != strings.Repeat("b", 30) {
		t.Errorf("%s were served", names)
	}
	q.Remove(&gone[0])
	q.Resume(3)
	q.Resume(1)
	expectServed(t, pop(&q, 40), map[string]int{"a": 20, "b": 20})
	q.Pause(1)
	if q.Pause(2); q.Ready() || q.Len() != 140 {
		t.Errorf("%d wait, and the queue is ready: %v", q.Len(), q.Ready())
	}
}
