package submit

import (
	"testing"
	"time"
)

// hold asks for turns that last as long as the test, and tells when each has begun.
func hold(t *testing.T, ts *turns, late bool, n int) <-chan struct{} {
	begun := make(chan struct{}, n)
	for range n {
		work := func(*turn) {
			begun <- struct{}{}
			<-t.Context().Done()
		}
		if late {
			ts.takeLate(time.Now(), work)
		} else {
			ts.take(work)
		}
	}
	return begun
}

func smallTurns(limit int) *turns {
	return &turns{longest: time.Hour, prompt: turnQueue{limit: limit}, late: turnQueue{limit: limit}}
}

func TestTurnsAreTakenInOrder(t *testing.T) {
	ts, taken := smallTurns(1), make(chan int)
	for i := range 100 {
		ts.take(func(*turn) { taken <- i })
	}
	for want := range 100 {
		if got := <-taken; got != want {
			t.Fatalf("turn %d came at place %d", got, want)
		}
	}
}

func TestTheBacklogIsServedInTheOrderInWhichItWasDue(t *testing.T) {
	ts, taken, now := smallTurns(1), make(chan int), time.Now()
	ts.resizedAt = now.Add(time.Hour)
	for _, i := range []int{0, 3, 1, 2} { // the first holds the turn while the rest come
		ts.takeLate(now.Add(time.Duration(i)), func(*turn) { taken <- i })
	}
	for want := range 4 {
		if got := <-taken; got != want {
			t.Fatalf("turn %d came at place %d", got, want)
		}
	}
}

func TestATurnThatEndsEarlyMakesRoomOnce(t *testing.T) {
	ts, proceed, ended := smallTurns(1), make(chan struct{}), make(chan struct{})
	ts.take(func(turn *turn) {
		<-proceed
		turn.end()
		turn.end()
		close(ended)
		<-t.Context().Done()
	})
	others := hold(t, ts, false, 3)
	if n := ts.backlog(); n != 3 {
		t.Fatalf("%d wait, want 3", n)
	}
	close(proceed)
	<-ended
	if <-others; ts.backlog() != 2 {
		t.Errorf("%d wait, want 2", ts.backlog())
	}
}

func TestABacklogTakesNoPromptTurn(t *testing.T) {
	ts := smallTurns(2)
	hold(t, ts, true, 10)
	if <-hold(t, ts, false, 1); ts.backlog() != 8 {
		t.Errorf("%d wait, want 8", ts.backlog())
	}
}

func TestTheBacklogGivesWayToSlowTurnsButNeverStops(t *testing.T) {
	ts := newTurns()
	ts.late.waiting = make(turnHeap, 1)
	promptTurnsEnd := func(asked time.Time) int {
		for range 50 {
			ts.resizedAt = time.Time{}
			ts.prompt.taken++
			(&turn{turns: ts, queue: &ts.prompt, due: asked, work: nil}).end()
		}
		return ts.late.limit
	}
	if got := promptTurnsEnd(time.Now().Add(-2 * slowTurn)); got != leastLateTurns {
		t.Errorf("after slow turns the backlog has %d, want %d", got, leastLateTurns)
	}
	if got := promptTurnsEnd(time.Now().Add(time.Hour)); got != mostLateTurns {
		t.Errorf("after quick turns the backlog has %d, want %d", got, mostLateTurns)
	}
}
