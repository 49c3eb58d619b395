//go:build slow

package log_test

import (
	"context"
	"os/exec"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/testnet"
)

// The other sequencers reach the hosts, and the move would end if the leader died.
func TestAMoveEndsThoughTheLeaderIsCutOffFromTheHosts(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 3, Relays: 1, Groups: 1, Replicas: 1}}, testnet.WithLinks)
	n.Operate("node", "add", "host-1-0", "--role", "host", "--group", "1")
	n.mustSend(counterCall(0, 0))
	leader, _ := n.roles()
	n.Links.Part([]string{leader}, []string{"host-0-0"})
	move := func(within time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), within)
		defer cancel()
		return exec.CommandContext(ctx, n.Binary(), "move", counterAddress.Hex(), "--to", "1", "--dir", n.Dir).Run()
	}
	if err := move(20 * time.Second); err != nil {
		t.Errorf("the move has not ended: %v", err)
		n.mustSend(counterCall(0, 1))
		n.Restart(leader) // the way out
		t.Logf("once another leads: %v", move(20*time.Second))
	}
}
