package chaos

import (
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"weft.dev/weft/lab/checker"
	"weft.dev/weft/lab/plant"
)

type edit = plant.Edit

// planted are bugs put in on purpose.
var planted = []struct {
	name   string
	breaks checker.Promise
	fault  string
	edits  []edit
}{
	{"the log is acknowledged before it is synced", checker.P1, "blackout", []edit{
		{"sequencer/raftlog/log.go", "return l.file.SyncData()", "if l.size > 1<<17 { return nil }; return l.file.SyncData()"}}},
	{"nobody adopts a dead gateway's void attempts", checker.P1, "gateway-void", []edit{
		{"gateway/submit/submit.go", "go p.adoptOrphans(ctx)", ""}}},
	{"a witness that is slightly out of date is believed", checker.P2, "pause", []edit{
		{"sequencer/order/order.go", "w.position > c.AsOf {", "w.position > c.AsOf+2 || w.position > c.AsOf && c.Kind != entry.Storage {"}}},
	{"latest is a little old", checker.P3, "pause", []edit{
		{"gateway/ethapi/ref.go", "at = head.Point()", "at = head.Point(); at.Position = min(at.Position, head.Sealed)"}}},
	{"a read at a position sees the next", checker.P3, "pause", []edit{
		{"host/schedule/versions.go", "writers[i].Entry.Position > p })", "writers[i].Entry.Position > p+1 })"}}},
	{"a range of logs lacks its first position", checker.P3, "pause", []edit{
		{"gateway/ethapi/logs.go", "return span.First, span.Last, nil", "return span.First + 1, span.Last, nil"}}},
	{"the last nonce may be used again", checker.P4, "pause", []edit{
		{"sequencer/order/senders.go", "	case a.Nonce < first,", "	case a.Nonce > 0 && a.Nonce+1 == first && len(pending) == 0:\n	case a.Nonce < first,"}}},
	{"a time-out is a refusal", checker.P4, "pause", []edit{
		{"gateway/ethapi/send.go", "Code: codeUnknown,", "Code: codeRefused,"}}},
	{"hosts wait for a silent group", checker.P5, "lone-entry", []edit{
		{"host/inputs.go", "if e.doesWithout(g) {", "if false {"},
		{"host/inputs.go", "overdue := time.AfterFunc(suspectAfter,", "overdue := time.AfterFunc(time.Hour,"}}},
	{"a contract that is entered again misses its own write", checker.P6, "pause", []edit{
		{"evm/world.go", "	sender      common.Address", "	sender, callee common.Address"},
		{"evm/statedb.go", "w.mark(*to, warm)", "w.mark(*to, warm); w.callee = *to"},
		{"evm/statedb.go", "current, _ := w.GetStateAndCommittedState(a, key)",
			"current, before := w.GetStateAndCommittedState(a, key); if a == w.callee && len(w.snapshots) > 2 { return before }"}}},
	{"a sequencer that forgot votes without hearing the others", checker.P7, "forget", []edit{
		{"sequencer/consensus/recovery.go", "	case enough && !voter:", "	case members.Index > 0 && r.ticks > surveyTicks:\n		r.commit = 0\n		n.join(t.term, n.last(), false)\n	case enough && !voter:"},
		// Or else the other nodes' proofs would stop the log.
		{"sequencer/proof.go", "return p.Seq > 0 &&", "return false &&"},
		{"platform/peers/proof.go", "if p.Seq == 0 ||", "if true ||"}}},
	{"a host answers from an old disk", checker.P7, "stale-host", []edit{
		{"host/serve.go", "if request.At > e.graph.Watermark() {", "if request.At > e.graph.Watermark() && e.current() {"},
		{"host/serve.go", "if !e.follower.placed {", "if false {"},
		{"host/schedule/versions.go", "if p > g.watermark {", "if p > g.watermark && newest {"}}},
}

// TestPlantedBugs shows that each promise's check can fail. It builds weft once for each bug.
func TestPlantedBugs(t *testing.T) {
	plant.SkipUnlessAsked(t)
	for _, bug := range planted {
		t.Run(bug.breaks.String()+" "+bug.name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			result, err := Run(t.Context(), Config{
				Load: Load{Seed: 1, Rate: 150}, Rounds: 2, Faults: []string{bug.fault},
				Dir: filepath.Join(dir, "run"), Binary: plant.Build(t, dir, bug.edits), Progress: io.Discard,
			})
			if err != nil {
				t.Fatal(err)
			}
			if !slices.Contains(result.Broken(), bug.breaks) {
				t.Fatalf("%v was not found broken; the run's error: %v", bug.breaks, result.Err())
			}
			t.Logf("broken: %v; %.400v", result.Broken(), result.Verdicts[bug.breaks].Broken.Err())
		})
	}
}

// TestPlantedPruning shows that the faults of history last long enough to lose whatever does not wait for it.
func TestPlantedPruning(t *testing.T) {
	plant.SkipUnlessAsked(t)
	binary := plant.Build(t, t.TempDir(), []edit{hastyPruning})
	for _, config := range historyRuns {
		t.Run(config.Faults[0], func(t *testing.T) {
			t.Parallel()
			config.Binary, config.Dir, config.Progress = binary, filepath.Join(t.TempDir(), "run"), io.Discard
			result, err := Run(t.Context(), config)
			must(t, err)
			if result.Err() == nil {
				t.Fatal("nothing was missed")
			}
			t.Logf("broken: %v; %.400v", result.Broken(), result.Err())
		})
	}
}

var hastyPruning = edit{"relay/sealed.go", "if len(nodes) == 0 {", "if true {"}

// wrongPredictions changes what one of a lane's attempts in eight is predicted to write. Those after it are predicted on that, and first run on it.
var wrongPredictions = edit{"lane/serial/chain.go", "		c.users++",
	"if u := &a.uses[len(a.uses)-1]; u.write && c.key.Kind == entry.Storage && l.Counts.Runs%8 == 0 { u.out[31] ^= 1 }; c.users++"}

// unconfirmed takes an ordered entry's first run as final, whatever its inputs turn out to be.
var unconfirmed = edit{"attempt/finish/resolve.go", "|| !slices.Equal(r.work.Inputs, a.work.Inputs) {", "{"}

// TestPlantedPredictions shows that nothing rests on a prediction, and that package finish is what sees to that.
func TestPlantedPredictions(t *testing.T) {
	plant.SkipUnlessAsked(t)
	run := func(t *testing.T, edits ...edit) *Result {
		t.Parallel()
		dir := t.TempDir()
		result, err := Run(t.Context(), Config{
			Load: Load{Seed: 1, Workload: "hot-pool", Rate: 500}, Rounds: 2, Faults: []string{"pause"}, RTT: 2 * time.Millisecond,
			Dir: filepath.Join(dir, "run"), Binary: plant.Build(t, dir, edits), Progress: io.Discard,
		})
		must(t, err)
		return result
	}
	t.Run("wrong ones are harmless", func(t *testing.T) { must(t, run(t, wrongPredictions).Err()) })
	t.Run("unless they go unconfirmed", func(t *testing.T) {
		if result := run(t, wrongPredictions, unconfirmed); !slices.Contains(result.Broken(), checker.P2) {
			t.Fatalf("P2 was not found broken; the run's error: %v", result.Err())
		}
	})
}

// plantedLimits are bugs for the hostile client to find, with words of the failure that it must report.
var plantedLimits = []struct {
	name, failure string
	edit          edit
}{
	{"a client may take all", "kept a bystander from being served", edit{"gateway/share/share.go", "!fair.HasRoom(p.held[client], p.free)", "!fair.HasRoom(0, p.free)"}},
	{"the EVM allows one more code", "with more code", edit{"evm/codelimit.go", "len(c.different) > limits.Codes", "len(c.different) > limits.Codes+1"}},
}

func TestPlantedLimits(t *testing.T) {
	plant.SkipUnlessAsked(t)
	for _, bug := range plantedLimits {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			result, err := Run(t.Context(), Config{
				Load: Load{Seed: 1, Rate: 50, Hostile: true}, Dir: filepath.Join(dir, "run"), Binary: plant.Build(t, dir, []edit{bug.edit}), Progress: io.Discard,
			})
			must(t, err)
			if result.Failure == nil || !strings.Contains(result.Failure.Error(), bug.failure) {
				t.Fatalf("the run's error: %v", result.Err())
			}
		})
	}
}

func TestEveryPlantedBugStillApplies(t *testing.T) {
	plant.Apply(t, t.TempDir(), []edit{wrongPredictions, unconfirmed, hastyPruning})
	for _, bug := range plantedLimits {
		plant.Apply(t, t.TempDir(), []edit{bug.edit})
	}
	for _, bug := range planted {
		plant.Apply(t, t.TempDir(), bug.edits)
	}
}
