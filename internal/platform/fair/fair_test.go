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
	if names := pop(&q, q.Len()); names != "acd" {
		t.Errorf("served %s, want acd", names)
	}
	push(&q, "y", 2, 3, 0, 100)
	pop(&q, 2) // which catches up with the first client, and is then in debt itself
	if len(q.branches) != 1 || q.branches[path{client: 3}] == nil {
		t.Errorf("%d clients and flows are left", len(q.branches))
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

// A client that sends one item at a time has an empty queue after each.
func TestADebtOutlastsAnEmptyQueue(t *testing.T) {
	var q Queue[string]
	push(&q, "a", 200, 1, 0, 100)
	push(&q, "b", 1, 2, 0, 1000)
	names := ""
	for range 110 {
		name := q.Pop()
		if name == "b" {
			push(&q, "b", 1, 2, 0, 1000)
		}
		names += name
	}
	expectServed(t, names, map[string]int{"a": 100, "b": 10})
}

func TestAChargeAfterTheLastItemIsRememberedUntilOthersCatchUp(t *testing.T) {
	var q Queue[string]
	push(&q, "a", 100, 1, 0, 100)
	q.Charge(2, 2000)
	q.Charge(3, 2000)
	push(&q, "b", 100, 2, 0, 100)
	expectServed(t, pop(&q, 40), map[string]int{"a": 30, "b": 10})

	push(&q, "c", 100, 3, 0, 100)
	expectServed(t, pop(&q, 30), map[string]int{"a": 10, "b": 10, "c": 10})
}

func TestOnlyTheLargestDebtsAreKept(t *testing.T) {
	var q Queue[string]
	const clients = 2 * keptDebtors
	for client := range uint64(clients) {
		item := &push(&q, "a", 1, client, 0, 100)[0]
		q.Charge(client, int64(1000+client))
		q.Remove(item)
	}
	if len(q.branches) != keptDebtors || q.branches[path{client: clients - keptDebtors}] == nil {
		t.Errorf("%d clients are remembered, want the last %d", len(q.branches), keptDebtors)
	}
}

// The lane charges for a walk or a hold whether or not the client has anything in the queue.
func TestChargesAloneDoNotGrowTheQueue(t *testing.T) {
	var q Queue[string]
	for client := range uint64(2 * keptDebtors) {
		q.Charge(client, 100)
	}
	if len(q.branches) > keptDebtors {
		t.Errorf("%d clients are remembered", len(q.branches))
	}
}

func TestAPauseOutlastsAnEmptyQueueAndKeepsADebt(t *testing.T) {
	var q Queue[string]
	q.Pause(2)
	q.Charge(2, 2000)
	q.Remove(&push(&q, "b", 1, 2, 0, 100)[0])
	push(&q, "b", 100, 2, 0, 100)
	if q.Ready() {
		t.Fatal("a paused client would be served")
	}
	push(&q, "a", 100, 1, 0, 100)
	q.Resume(2)
	q.Resume(2)
	expectServed(t, pop(&q, 40), map[string]int{"a": 30, "b": 10})
}

func TestAClientThatIsResumedWithNothingIsForgotten(t *testing.T) {
	var q Queue[string]
	q.Pause(1)
	q.Resume(1)
	q.Resume(2)
	if len(q.branches) > 0 || q.Ready() {
		t.Errorf("%d clients are remembered", len(q.branches))
	}
}

func TestGreedyClientsLeaveRoomForANewcomer(t *testing.T) {
	const size = 1200
	for greedy := 1; greedy <= 5; greedy++ {
		held, free := make([]int, greedy), size
		for turn := range greedy * size {
			if own := &held[turn%greedy]; HasRoom(*own, free) {
				*own, free = *own+1, free-1
			}
		}
		if share := size / (greedy + 1); held[0] < share || held[0] > share+1 || !HasRoom(0, free) {
			t.Errorf("%d clients hold %v, and %d is free", greedy, held, free)
		}
	}
	if HasRoom(0, 0) {
		t.Error("there is room though nothing is free")
	}
}
