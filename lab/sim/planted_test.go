package sim

import (
	"bufio"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"weft.dev/weft/lab/plant"
)

type edits = []plant.Edit

const pool = "gateway/txpool/"

var (
	unnamedBlock = edits{
		{pool + "log.go", "if a.run.result.ReadTime {", "if false {"},
		{pool + "log.go", "if a.run.result.ReadNumber {", "if false {"},
		{pool + "log.go", "p.holdForBlock(a)", "false"},
	}
	endlessVoids = edits{{"sequencer/order/order.go", "voids >= maxVoids", "false"}}
)

// planted has bugs, with words of the failure that some seed must report.
var planted = []struct {
	name, failure string
	edits         edits
}{
	{"attempts do not name their block, and voids have no bound", "a livelock", slices.Concat(unnamedBlock, endlessVoids)},
	{"attempts do not name their block", "a livelock", unnamedBlock},
	{"an answer outlives a change of its carried value", ": P", edits{{pool + "overlay.go", "u.in = value\n\t\ta.retract()", "u.in = value"}}},
	{"an answer is final whatever was assumed", ": P", edits{{pool + "confirm.go", "waiting, holds := a.check();", "waiting, holds := false, true;"}}},
	{"the sender's previous verdict is not compared", ": P", edits{{pool + "confirm.go", "case a.assumed.Previous == 0:", "case true:"}}},
	{"a prediction passes for a witness", "P2: a witness", edits{{pool + "confirm.go", "case u.write && u.outKnown:", "case u.write:"}}},
	{"a host keeps a speculation on other inputs", ": P", edits{{"host/schedule/speculate.go", "slices.Equal(s.inputs, t.Inputs)", "slices.Equal(s.inputs, s.inputs)"}}},
	{"a refusal does not look at the nonce", "P4: a duplicate", edits{{pool + "admission.go", " || j.sender.free > j.tx.Nonce)", ")"}}},
	{"an unanswered submission is forgotten", "P4: a refused", edits{{pool + "admission.go", "err == nil && j.exposure == unsent:", "err == nil:"}}},
	{"nothing is shed", "there is room for only", edits{{pool + "admission.go", "case fits(a.stayingBytes", "case true || fits(a.stayingBytes"}}},
	{"a repair wakes nobody", "could have its locks", edits{{pool + "overlay.go", "u.cell.repairs == 0 {", "false {"}}},
	{"a contract's cell is never evicted", "is idle, but still holds", edits{{pool + "cache.go", "c.contract.members--", ""}}},
	{"the leader keeps counting what a restarted follower once acknowledged", "which it knows only", edits{
		{"sequencer/consensus/recovery.go", "if f, ok := n.follower(peer); ok {", "if f, ok := n.follower(peer); ok && false {"}}},
}

func TestPlantedBugs(t *testing.T) {
	plant.SkipUnlessAsked(t)
	for _, bug := range planted {
		t.Run(bug.name, func(t *testing.T) {
			sweep := exec.CommandContext(t.Context(), plant.Build(t, t.TempDir(), bug.edits), "sim", "--seeds", "500")
			output, _ := sweep.StdoutPipe()
			if err := sweep.Start(); err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = sweep.Wait() }) // the context has ended it by then
			for lines := bufio.NewScanner(output); lines.Scan(); {
				if line := lines.Text(); strings.HasPrefix(line, "FAILED") && strings.Contains(line, bug.failure) {
					t.Logf("%.150s", line)
					return
				}
			}
			t.Errorf("no seed reported %q", bug.failure)
		})
	}
}

func TestEveryPlantedBugStillApplies(t *testing.T) {
	for _, bug := range planted {
		plant.Apply(t, t.TempDir(), bug.edits)
	}
}
