package chaos

import (
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/checker"
)

// An edit replaces some text in a file under internal.
type edit struct{ file, old, new string }

// planted are bugs put in on purpose. They reach the compiler as an overlay, and never the tree.
var planted = []struct {
	name   string
	breaks checker.Promise
	fault  string
	edits  []edit
}{
	{"the log is acknowledged before it is synced", checker.P1, "blackout", []edit{
		{"sequencer/raftlog/log.go", "return l.file.SyncData()", "if l.size > 1<<17 { return nil }; return l.file.SyncData()"}}},
	{"nobody adopts a dead gateway's void attempts", checker.P1, "gateway-void", []edit{
		{"gateway/submit/submit.go", "go p.adoptOrphans()", ""}}},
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
		{"host/inputs.go", "if e.env.Network.KnownSuspected(g) {", "if false {"},
		{"host/inputs.go", "for !e.env.Network.GroupSuspected(g) {", "for true {"}}},
	{"a contract that is entered again misses its own write", checker.P6, "pause", []edit{
		{"evm/world.go", "	sender      common.Address", "	sender, callee common.Address"},
		{"evm/statedb.go", "w.mark(*to, warm)", "w.mark(*to, warm); w.callee = *to"},
		{"evm/statedb.go", "current, _ := w.GetStateAndCommittedState(a, key)",
			"current, before := w.GetStateAndCommittedState(a, key); if a == w.callee && len(w.snapshots) > 2 { return before }"}}},
	{"a sequencer that forgot votes without hearing the others", checker.P7, "forget", []edit{
		{"sequencer/consensus/recovery.go", "	case enough && !voter:", "	case members.Index > 0 && r.ticks > surveyTicks:\n		n.join(t.term, n.last(), 0, false)\n	case enough && !voter:"}}},
	{"a host answers from an old disk", checker.P7, "stale-host", []edit{
		{"host/serve.go", "if request.At > e.graph.Watermark() {", "if request.At > e.graph.Watermark() && e.current() {"},
		{"host/serve.go", "if !e.follower.placed {", "if false {"},
		{"host/schedule/versions.go", "if p > g.watermark {", "if p > g.watermark && newest {"}}},
}

// TestPlantedBugs shows that each promise's check can fail. It builds weft once for each bug.
func TestPlantedBugs(t *testing.T) {
	needsPlanted(t)
	for _, bug := range planted {
		t.Run(bug.breaks.String()+" "+bug.name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			result, err := Run(t.Context(), Config{
				Load: Load{Seed: 1, Rate: 150}, Rounds: 2, Faults: []string{bug.fault},
				Dir: filepath.Join(dir, "run"), Binary: buildWith(t, dir, bug.edits), Progress: io.Discard,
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

// wrongPredictions changes what one attempt in eight is predicted to write. Those after it are predicted, and run by hosts, on that.
var wrongPredictions = edit{"gateway/txpool/overlay.go", "if p.link(u); u.write {",
	"if u.write && c.key.Kind == entry.Storage && a.serial%8 == 0 { u.out[31] ^= 1 }; if p.link(u); u.write {"}

// unconfirmed takes a host's answer as final, whatever it was told to assume.
var unconfirmed = edit{"gateway/txpool/confirm.go", "waiting, holds := a.check();", "waiting, holds := false, true;"}

// TestPlantedPredictions shows that nothing rests on a prediction, and that confirm.go is what sees to that.
func TestPlantedPredictions(t *testing.T) {
	needsPlanted(t)
	run := func(t *testing.T, edits ...edit) *Result {
		t.Parallel()
		dir := t.TempDir()
		result, err := Run(t.Context(), Config{
			Load: Load{Seed: 1, Workload: "hot-pool", Rate: 500}, Rounds: 2, Faults: []string{"pause"}, RTT: 2 * time.Millisecond,
			Dir: filepath.Join(dir, "run"), Binary: buildWith(t, dir, edits), Progress: io.Discard,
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

func needsPlanted(t *testing.T) {
	if os.Getenv("WEFT_PLANTED") == "" {
		t.Skip("it takes minutes: set WEFT_PLANTED=1")
	}
	_, err := devnet.BuildLab(t.Context(), t.TempDir()) // so that the result depends on all of weft's sources
	must(t, err)
}

// plantedLimits are bugs for the hostile client to find, with words of the failure that it must report.
var plantedLimits = []struct {
	name, failure string
	edit          edit
}{
	{"a client may take all", "kept a bystander from being served", edit{"gateway/share/share.go", "max(p.held[client], n) > p.free", "n > p.free"}},
	{"the EVM allows one more code", "with more code", edit{"evm/codelimit.go", "len(c.different) > limits.Codes", "len(c.different) > limits.Codes+1"}},
}

func TestPlantedLimits(t *testing.T) {
	needsPlanted(t)
	for _, bug := range plantedLimits {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			result, err := Run(t.Context(), Config{
				Load: Load{Seed: 1, Rate: 50, Hostile: true}, Dir: filepath.Join(dir, "run"), Binary: buildWith(t, dir, []edit{bug.edit}), Progress: io.Discard,
			})
			must(t, err)
			if result.Failure == nil || !strings.Contains(result.Failure.Error(), bug.failure) {
				t.Fatalf("the run's error: %v", result.Err())
			}
		})
	}
}

func TestEveryPlantedBugStillApplies(t *testing.T) {
	edited(t, t.TempDir(), []edit{wrongPredictions, unconfirmed})
	for _, bug := range plantedLimits {
		edited(t, t.TempDir(), []edit{bug.edit})
	}
	for _, bug := range planted {
		edited(t, t.TempDir(), bug.edits)
	}
}

// edited writes edited copies of files into dir, and returns their paths by those of the originals.
func edited(t *testing.T, dir string, edits []edit) (replaced map[string]string) {
	replaced = map[string]string{}
	for _, e := range edits {
		source, _ := filepath.Abs(filepath.Join("../../internal", e.file))
		from, to := source, filepath.Join(dir, strings.ReplaceAll(e.file, "/", "-"))
		if replaced[source] != "" {
			from = to
		}
		text, err := os.ReadFile(from)
		if err != nil || !strings.Contains(string(text), e.old) {
			t.Fatalf("%s no longer has %q: %v", e.file, e.old, err)
		}
		replaced[source] = to
		must(t, os.WriteFile(to, []byte(strings.Replace(string(text), e.old, e.new, 1)), 0o644))
	}
	return replaced
}

func buildWith(t *testing.T, dir string, edits []edit) (binary string) {
	overlay, _ := json.Marshal(map[string]any{"Replace": edited(t, dir, edits)})
	binary, overlayFile := filepath.Join(dir, "weft"), filepath.Join(dir, "overlay.json")
	must(t, os.WriteFile(overlayFile, overlay, 0o644))
	if output, err := exec.Command("go", "build", "-overlay", overlayFile, "-o", binary, "weft.dev/weft/cmd/weft-lab").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return binary
}
