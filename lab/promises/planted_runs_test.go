//go:build slow

package main

import (
	"io"
	"math"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/lab/keep"
	"weft.dev/weft/lab/plant"
	"weft.dev/weft/lab/workload"
)

// go test ./... shows that the same tests pass without the bugs.
func TestPlantedBugsFailTheirCatchers(t *testing.T) {
	for name, c := range catchers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test := exec.CommandContext(t.Context(), "go", "test", "-overlay", plant.Overlay(t, plantedNamed(t, name).edits), "-vet=off", "-count=1", "-run=^"+c.test+"$")
			test.Dir = filepath.Join("../..", c.folder)
			output, err := test.CombinedOutput()
			if text := string(output); err == nil || !strings.Contains(text, "--- FAIL: "+c.test+" (") || !strings.Contains(text, c.says) {
				t.Errorf("%s did not fail with %q:\n%s", c.test, c.says, text[max(0, len(text)-4000):])
			}
		})
	}
}

// One bug of each kind runs on real processes too, to show that the judge sees it in what clients get.
func TestPlantedWrongAnswer(t *testing.T) { catch(t, "a range of logs lacks its first position") }
func TestPlantedLostSave(t *testing.T)    { catch(t, "the log is acknowledged before it is synced") }
func TestPlantedStaleReturn(t *testing.T) { catch(t, "a host answers from an old disk") }
func TestPlantedLostHistory(t *testing.T) { catch(t, "relays prune while history is dead") }
func TestPlantedWait(t *testing.T)        { catch(t, "hosts wait for a silent group") }
func TestPlantedLooserLimit(t *testing.T) { catch(t, "the EVM allows one more code") }

// mustSay has words of the failure, for the promises that also break if a network is merely slow.
var mustSay = map[string]string{"H3": "pruned", "S7": "with more code"}

// catch runs short rounds on a small network with the bug, until one breaks the bug's promise. Since nodes race, the first may miss it.
func catch(t *testing.T, name string) {
	keep.IfFailed(t)
	usual, bug := patience, plantedNamed(t, name)
	patience = 15 * time.Second // a network with a bug may never end its calls
	t.Cleanup(func() { patience = usual })
	o := options{clients: clients{scale: 0.5, workload: workload.Config{Rate: 50}, abuser: bug.needs == "abuser"}}
	if bug.breaks == "H3" {
		o.retention = 4 * time.Second
	}
	o.binary = plant.Build(t, t.TempDir(), bug.edits)
	for seed := uint64(1); seed <= 6; seed++ {
		sc := drawScenario(scenario{clients: clients{scale: 0.5}}, seed, 1, []string{bug.needs})
		sc.script = func(s *stage) {
			if script := scripts[bug.needs]; script != nil {
				script(s)
			}
		}
		sc.shape = func(*rand.Rand) cluster.Shape {
			return cluster.Shape{Sequencers: 3, Gateways: 2, Groups: groups, Replicas: map[bool]int{false: 1, true: 3}[bug.needs == "stale-host"], History: 1}
		}
		r, err := perform(t.Context(), sc, seed, o, filepath.Join(t.TempDir(), "run"), io.Discard)
		if r == nil { // on a busy machine, the short patience may not be enough to start
			t.Logf("seed %d: %v", seed, err)
			continue
		}
		v := judgeRecord(r, math.MaxInt)
		i := slices.IndexFunc(v.of[bug.breaks].examples, func(example string) bool { return strings.Contains(example, mustSay[bug.breaks]) })
		if t.Logf("seed %d (%v) broke %v", seed, err, v.broken(false)); i >= 0 {
			t.Log(v.of[bug.breaks].examples[i])
			return
		}
	}
	t.Errorf("%s was not found broken", bug.breaks)
}
