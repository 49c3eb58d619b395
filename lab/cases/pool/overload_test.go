//go:build slow

package pool_test

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/bench"
	"weft.dev/weft/lab/known"
)

// On four cores, which it shares with the generator, this network carries well under the first rate and well over the second.
// Whether the backlog is gone in time depends on the machine: on a fast one this passes.
func TestResendsDoNotKeepAnOverloadGoing(t *testing.T) {
	known.Bug(t, 72).MayFailWith("the backlog (was still there|outlasted)|every group is well, but")
	binary, err := devnet.Build(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	// The load takes 75 s. A backlog that outlasts it can take minutes to drain, and that is not waited for.
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, binary, strings.Fields("bench --start weft --groups 2 --gateways 1 --workload steady --contracts 100 --seed 1 "+
		"--rate 14000 --duration 15s --then-rate 1000 --then-for 60s --resend-after 2s --verify=false --json")...)
	command.Env, command.Stderr = append(command.Environ(), "TMPDIR="+t.TempDir()), t.Output()
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(os.Interrupt) }, 15*time.Second // its nodes die with it
	output, err := command.Output()
	if ctx.Err() != nil {
		t.Fatal("the backlog was still there long after the load")
	} else if err != nil {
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
