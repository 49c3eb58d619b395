//go:build slow

package known_test

import (
	"encoding/json"
	"os/exec"
	"strings"
	"testing"

	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/bench"
	"weft.dev/weft/lab/known"
)

// On four cores, which it shares with the generator, this network carries well under the first rate and well over the second.
func TestResendsDoNotKeepAnOverloadGoing(t *testing.T) {
	known.Bug(t, 72)
	binary, err := devnet.Build(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	command := exec.CommandContext(t.Context(), binary, strings.Fields("bench --start weft --groups 2 --gateways 1 --workload steady --contracts 100 --seed 1 "+
		"--rate 14000 --duration 15s --then-rate 1000 --then-for 60s --resend-after 2s --verify=false --json")...)
	command.Env, command.Stderr = append(command.Environ(), "TMPDIR="+t.TempDir()), t.Output()
	output, err := command.Output()
	if err != nil {
		t.Fatal(err)
	}
	var report bench.Report
	if err := json.Unmarshal(output, &report); err != nil {
		t.Fatal(err)
	}
	if report.Recovery == nil || report.Recovery.OutlastedLoad {
		t.Errorf("the backlog outlasted a minute of light load, with %d resends", report.Resends)
	}
	for reason, times := range report.Errors {
		if strings.Contains(reason, "is down") {
			t.Errorf("every group is well, but clients were told %d times: %s", times, reason)
		}
	}
}
