package bench

import (
	"math"
	"strings"
	"testing"
	"time"

	"weft.dev/weft/lab/workload"
)

// servedInOrder returns what an evenly spaced load sees of a server that takes 1,000 a second in order of arrival, except in a pause.
func servedInOrder(load workload.Config, pause Event) (records []record) {
	var free time.Duration
	for at := time.Duration(0); at < load.Length(); at += time.Duration(float64(time.Second) / load.RateAt(at)) {
		free = max(free, at) + time.Millisecond
		if free > pause.At && free < pause.At+pause.For {
			free = pause.At + pause.For
		}
		records = append(records, record{at: at, waitMicros: uint32((free - at).Microseconds()), previous: -1, confirmed: true, touching: true})
	}
	return records
}

func wantAbout[N ~float64](t *testing.T, what string, got N, want float64) {
	t.Helper()
	if math.Abs(float64(got)-want) > 0.01*want {
		t.Errorf("%s is %v, want about %v", what, got, want)
	}
}

func TestAnOverloadIsFollowedUntilItsQueueIsGone(t *testing.T) {
	// The first phase leaves 10,000. They are served in 10 s, but the queue behind them takes until 20 s.
	r := &Report{Load: workload.Config{Rate: 2000, Duration: 10 * time.Second, ThenRate: 500, ThenFor: 30 * time.Second}}
	r.measure(servedInOrder(r.Load, Event{}), nil)
	wantAbout(t, "the first phase's rate", r.Phases[0].Carried, 1000)
	wantAbout(t, "the second phase's rate", r.Phases[1].Carried, 25_000/30.0)
	wantAbout(t, "the backlog's time", r.Recovery.Backlog, 19_900)
	wantAbout(t, "the rate while it drains", r.Recovery.DrainRate, 1000)
	wantAbout(t, "the time until it holds", r.Recovery.HoldsAgain, 20_000)
	if r.Recovery.OutlastedLoad {
		t.Error(r.Recovery)
	}
}

func TestABacklogThatOnlyTheEndOfTheLoadClearsIsNoRecovery(t *testing.T) {
	r := &Report{Load: workload.Config{Rate: 2000, Duration: 2 * time.Second, ThenRate: 1000, ThenFor: 10 * time.Second}}
	r.measure(servedInOrder(r.Load, Event{}), nil)
	if text := r.Recovery.String(); !strings.Contains(text, "only after the load had stopped") || !strings.Contains(text, "never holds again") {
		t.Error(text)
	}
}

func TestOneGoodSecondIsNoRecovery(t *testing.T) {
	r := &Report{Load: workload.Config{Rate: 500, Duration: time.Second, ThenRate: 500, ThenFor: 9 * time.Second}}
	r.measure(servedInOrder(r.Load, Event{At: 3 * time.Second, For: time.Second}), nil)
	wantAbout(t, "the time until it holds", r.Recovery.HoldsAgain, 4000)
}

func TestAFaultFromOutsideIsTimedByWhatClientsSaw(t *testing.T) {
	r := &Report{Load: workload.Config{Rate: 500, Duration: 30 * time.Second}, Split: new(Split)}
	expected := Event{Name: "from outside", At: 5 * time.Second, For: 10 * time.Second, Outside: true}
	r.measure(servedInOrder(r.Load, Event{At: 7 * time.Second, For: 6 * time.Second}), []Event{expected})
	if got, want := r.Events[0].Name, "from outside, seen from 7.0 s to 13.0 s"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	wantAbout(t, "the backlog's time", r.Events[0].Backlog, 5900)

	rare := servedInOrder(workload.Config{Rate: 0.2, Duration: 30 * time.Second}, Event{})
	if got := asSeen(expected, rare); got.Name != expected.Name || got.At != expected.At {
		t.Errorf("a time in which nobody waited was taken for a fault: %+v", got)
	}
}
