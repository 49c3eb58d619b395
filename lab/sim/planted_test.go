package sim

import (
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
	// A wrong carried value is stopped twice: when its writer's output changes, and before its reader is final.
	unretracted = edits{{pool + "overlay.go", "u.in = value\n\t\ta.retract()", "u.in = value"}}
	uncompared  = edits{{pool + "confirm.go", "case from.out != value ||", "case value != value ||"}}
)

// planted has bugs, with words of the failure that some seed must report. Those with none must be harmless.
var planted = []struct {
	name, failure string
	edits         edits
}{
	{"attempts do not name their block, and voids have no bound", "a livelock", slices.Concat(unnamedBlock, endlessVoids)},
	{"attempts do not name their block", "a livelock", unnamedBlock},
	{"voids have no bound", "a livelock", endlessVoids},
	{"a question outlives a change of its carried value", "", unretracted},
	{"and that value is not compared either", ": P", slices.Concat(unretracted, uncompared)},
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
			output, err := exec.Command(plant.Build(t, t.TempDir(), bug.edits), "sim", "--seeds", "192").CombinedOutput()
			failures := slices.DeleteFunc(strings.Split(string(output), "\n"), func(line string) bool { return !strings.HasPrefix(line, "FAILED") })
			found := slices.ContainsFunc(failures, func(line string) bool { return strings.Contains(line, bug.failure) })
			if bug.failure == "" && err != nil || bug.failure != "" && !found {
				t.Fatalf("want %q, but got %v: %.2000q", bug.failure, err, failures)
			}
			t.Logf("%d seeds failed", len(failures))
		})
	}
}

func TestEveryPlantedBugStillApplies(t *testing.T) {
	for _, bug := range planted {
		plant.Apply(t, t.TempDir(), bug.edits)
	}
}
