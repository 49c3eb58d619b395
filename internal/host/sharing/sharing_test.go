package sharing

import (
	"maps"
	"testing"
	"time"

	"weft.dev/weft/internal/model/entry"
)

type group map[string]*Rota

func newGroup(ordinary []string, spares ...string) group {
	g := group{}
	for _, name := range append(ordinary[:len(ordinary):len(ordinary)], spares...) {
		g[name] = NewRota(name, 0, SliceGas)
		g[name].SetReplicas(ordinary, spares)
		for _, other := range g[name].replicas {
			g[name].Heard(other, 0)
		}
	}
	return g
}

// expectRuns deals so many entries in each of some blocks, with ten to a slice.
func (g group) expectRuns(t *testing.T, first, blocks uint64, entries int, want map[string]int) {
	t.Helper()
	runs := map[string]int{}
	for name, r := range g {
		for block := first; block < first+blocks; block++ {
			for range entries {
				if r.Deal(&entry.Place{Block: block, Position: entry.Position(block)}, SliceGas/10) == 0 {
					runs[name]++
				}
			}
		}
	}
	if !maps.Equal(runs, want) {
		t.Errorf("the replicas run %v, want %v", runs, want)
	}
}

var three = []string{"a", "b", "c"}

func TestABusyGroupSharesItsRunsAndAQuietOneHasARunner(t *testing.T) {
	newGroup(three, "archive").expectRuns(t, 1, 2, 600, map[string]int{"a": 400, "b": 400, "c": 400})
	newGroup(three).expectRuns(t, 1, 20, 10, map[string]int{"a": 200})
	newGroup(three).expectRuns(t, 1, cycleBlocks, 1, map[string]int{"a": int(cycleBlocks - 2*turnBlocks), "b": int(turnBlocks), "c": int(turnBlocks)})
	newGroup(nil, "archive", "another").expectRuns(t, 1, 1, 600, map[string]int{"archive": 600})
}

func TestTheOthersSplitTheShareOfALateReplicaUntilItTellsAgain(t *testing.T) {
	g := newGroup(three)
	g["b"].Missed(1)
	g["c"].Missed(1)
	g.expectRuns(t, 1, 1, 600, map[string]int{"a": 200, "b": 300, "c": 300})
	g["b"].Heard("a", 3)
	g["c"].Heard("a", 3)
	g.expectRuns(t, 2, 1, 600, map[string]int{"a": 200, "b": 300, "c": 300})
	g.expectRuns(t, 3, 1, 600, map[string]int{"a": 200, "b": 200, "c": 200})
}

func TestNoRoundEndsWhileTheReplicaLagsItself(t *testing.T) {
	var r Rounds
	if !r.Next(time.Second, 0, 100) {
		t.Fatal("the first round does not end")
	}
	if r.Next(time.Second+shortestRound, 100, 200) {
		t.Error("a quiet group's round ends before its runner has fetched the entries")
	}
	if r.Count(roundEntries); r.Next(time.Minute, 99, 200) {
		t.Error("a round ends although the replica has not made its own runs")
	}
	if !r.Next(time.Second+shortestRound, 100, 200) {
		t.Error("a busy group's round does not end")
	}
	if r.IsRecent(100) || !r.IsRecent(101) {
		t.Error("a replica is recent unless it is more than a whole round behind")
	}
}
