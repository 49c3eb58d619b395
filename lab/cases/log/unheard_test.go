//go:build slow

package log_test

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// Every disk goes back, so only the machine's memory knows better.
func TestALogStopsThoughEveryDiskHasGoneBack(t *testing.T) {
	n, saved := startWithCalls(t, devnet.Config{Shape: tiny})
	old := n.CopyDisks(launch.Pause, launch.All)
	saved.bump(n, 3)
	n.RollBack(old)
	n.Do(launch.Start, launch.All)
	if !testnet.Within(testnet.Patience, func() bool { return strings.Contains(n.NotReady("sequencer-0"), "lost saved transactions") }) {
		t.Errorf("sequencer-0 says %q", n.NotReady("sequencer-0"))
	}
	saved.check(n, 0)

	// To start a dev network's whole folder from an older copy is no fault.
	n.RollBack(old)
	n.Stop()
	n.Launch(devnet.Config{Dir: n.Dir})
	n.AwaitReady(launch.All)
	n.clients = n.Clients(0)
	if got := n.mustSend(counterCall(1, 0)).count(); got != 3 {
		t.Errorf("the first call after the copy is number %d", got)
	}
}

// A copy of a network has the same certificates and the same log's name, so its sequencers use the same memos.
func TestACopyOfANetworkDoesNotStopTheOriginal(t *testing.T) {
	n := start(t, devnet.Config{Shape: tiny})
	var saved savedCalls
	saved.bump(n, 1)
	n.Stop()
	dir := filepath.Join(t.TempDir(), "copy")
	n.Must(exec.Command("cp", "-a", n.Dir, dir).Run())
	n.Launch(devnet.Config{Dir: n.Dir})
	n.AwaitReady(launch.All)
	n.clients = n.Clients(0)
	n.Do(launch.Kill, launch.All)

	other := start(t, devnet.Config{Dir: dir})
	other.mustSend(counterCall(1, 0))
	other.Stop()

	n.Do(launch.Start, launch.All)
	n.AwaitReady(launch.All)
	saved.goOn(n)
}
