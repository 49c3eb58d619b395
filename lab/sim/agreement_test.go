package sim

import (
	"fmt"
	"slices"
	"testing"

	"weft.dev/weft/internal/model/cluster"
)

// Bug 177. Every run checks each receipt, and each settlement in the log, against plain go-ethereum.
func TestAWrongRunInAnyRoleReachesNoClientAndNoSettlement(t *testing.T) {
	t.Parallel()
	for _, role := range []cluster.Role{cluster.Gateway, cluster.Lane, cluster.Forerunner, cluster.Host, cluster.Sequencer} {
		t.Run(string(role), func(t *testing.T) {
			t.Parallel()
			// Any change to a core gives each seed another run, so it goes on until three seeds have found that role out.
			for seed, caught := uint64(1), 0; caught < 3; seed++ {
				if seed == 400 {
					t.Fatalf("only %d seeds have had an objection", caught)
				}
				w := scripted(seed, storm)
				i := slices.IndexFunc(w.nodes, func(n *node) bool { return roleOf(n) == role })
				if i < 0 {
					continue
				}
				w.script = func() {
					w.clients.planTraffic()
					w.plantWrongRuns(w.nodes[i])
				}
				report := w.run()
				if report.Err != nil {
					t.Fatalf("seed %d: %v", seed, report.Err)
				}
				caught += min(report.Marks[fmt.Sprint("finisher objects to a ", role)], 1)
			}
		})
	}
}

// Bug 177. Every run checks each result that a host stores, and each witness that it gives, against plain go-ethereum.
func TestAWrongRunOfAHostIsNeitherStoredNorTold(t *testing.T) {
	t.Parallel()
	for replica, name := range []string{"the runner", "another replica"} {
		for seed, caught := uint64(1), 0; caught < 3; seed++ {
			if seed == 400 {
				t.Fatalf("only %d seeds have had %s outvoted", caught, name)
			}
			w := scripted(seed, storm)
			if len(w.groups[0]) <= replica {
				continue
			}
			w.script = func() {
				w.clients.planTraffic()
				w.miscomputeOn(w.groups[0][replica].node, 3)
				if replica > 0 { // it runs little until it has to take over
					w.schedule(busyTime/2, func() { w.crash("the runner", w.groups[0][0].node) })
				}
			}
			report := w.run()
			if report.Err != nil {
				t.Fatalf("seed %d: %v", seed, report.Err)
			}
			caught += min(report.Marks["host is outvoted, and takes the others' outcome"], 1)
		}
	}
}

func (w *world) plantWrongRuns(n *node) {
	if f, isForerunner := n.role.(*forerunner); isForerunner {
		for at := 200 * ms; at < busyTime; at += 500 * ms {
			w.schedule(at, func() { f.errs = true })
		}
		return
	}
	w.miscomputeOn(n, 3)
	if roleOf(n) == cluster.Sequencer { // it makes second runs only if finishers hear no other node, but for the other sequencers
		for _, p := range w.predictors {
			for _, other := range w.nodes {
				if role := roleOf(other); role != cluster.Sequencer && other != p.node {
					w.schedule(busyTime/2, func() { w.severed[[2]*node{p.node, other}]++ })
				}
			}
		}
	}
}
