package schedule

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

// reading returns an entry of group 0 that takes an input from an entry of group 1.
func reading(p, writer entry.Position) *entry.Entry {
	claims := entry.Claims{{Writer: writer, Group: 1, Lead: 1}}
	return &entry.Entry{Place: entry.Place{Position: p, Groups: []entry.Group{0}}, Attempt: entry.Attempt{Claims: claims}}
}

func TestWithoutSettlementsAHostWorksOnlyOnItsOldestEntries(t *testing.T) {
	g := New(0, 0)
	for i := range entry.Position(100) {
		g.Hold(reading(1000+i, 1+i), nil)
	}
	for range 3 * heldGenerations {
		g.Forget()
	}
	next := entry.Position(1)
	for _, want := range []int{4, 16, 64, 16} {
		needs := g.Needs()
		if len(needs) != want {
			t.Fatalf("it looks for %d inputs, want %d", len(needs), want)
		}
		for _, need := range needs {
			if need.Position != next {
				t.Fatalf("it looks for position %d, want %d", need.Position, next)
			}
			g.Learn(&entry.Outcome{Position: next, Changes: []entry.Change{{}}})
			next++
		}
		g.Forget()
	}
}

func TestALateSettlementEndsTheRecomputationsThatNoCallerHasAskedFor(t *testing.T) {
	for _, isAskedFor := range []bool{false, true} {
		g, watchers, own := New(0, 0), Watchers{}, reading(4, 3)
		g.Add(own, nil)
		g.Recompute(reading(3, 2), nil, nil)
		g.Recompute(reading(2, 1), nil, nil)
		if isAskedFor {
			watchers[3] = []Watcher{{}}
		}
		oldest := Need{Position: 1, Group: 1}
		if watchers.DropUnwanted(g); !g.Lacks(oldest) {
			t.Fatal("a chain was dropped that the group's entry waits for")
		}
		clear(watchers) // the caller has turned to another host for now
		g.Settle(&entry.Settlement{Position: 4, Inputs: own.PackInputs([]common.Hash{{1}})})
		if watchers.DropUnwanted(g); g.Lacks(oldest) != isAskedFor {
			t.Errorf("a caller has asked: %v; the chain goes on: %v", isAskedFor, g.Lacks(oldest))
		}
	}
}
