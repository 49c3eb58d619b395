package submit

import (
	"fmt"
	"slices"
	"testing"
)

func TestClientsTakeTurnsAtTheIntake(t *testing.T) {
	in, sent := intake{clients: map[string]*arrivals{}}, map[string]int{}
	var served []string
	add := func(client string, n int) {
		for range n {
			name := fmt.Sprint(client, sent[client])
			sent[client]++
			in.add(client, func() { served = append(served, name) })
		}
	}
	serve := func(n int) []string {
		served = nil
		for _, event := range in.take(make([]func(), n)) {
			event()
		}
		return served
	}
	add("a", 60_000)
	serve(2)
	add("b", 2)
	add("c", 1)
	if got, want := serve(7), []string{"a2", "b0", "c0", "a3", "b1", "a4", "a5"}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	for next := 6; next < 300_000; {
		for _, got := range serve(1000) {
			if next++; got != fmt.Sprint("a", next-1) {
				t.Fatalf("got %s in place %d", got, next-1)
			}
		}
		add("a", 900)
	}
	if serve(60_000); in.filled.Load() || len(in.clients) > 0 {
		t.Errorf("%d clients are left", len(in.clients))
	}
}
