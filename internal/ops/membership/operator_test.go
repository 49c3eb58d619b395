package membership_test

import (
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/membership"
	"weft.dev/weft/internal/ops/roles"
	"weft.dev/weft/internal/ops/roles/rolestest"
	"weft.dev/weft/internal/ops/teamadmin"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
)

func TestAReplacedOperatorIsRefused(t *testing.T) {
	if clocktest.Run(t, TestAReplacedOperatorIsRefused) {
		return
	}
	c := rolestest.Start(t, cluster.Shape{Sequencers: 3, Relays: 1, Gateways: 1, Replicas: 2, History: 1})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	addTeam := func(n *peers.Network, name string) error {
		keys := []common.Hash{common.BytesToHash([]byte(name))} // as in weft team add, these make a resend harmless
		_, err := teamadmin.Change(ctx, n, &protocol.TeamChange{Name: name, Add: true, NewKeys: keys})
		return err
	}
	old := c.Dial(certs.Operator)
	refusedByAll := func() {
		t.Helper()
		for _, m := range old.Members() {
			for {
				_, err := protocol.Health.Call(ctx, m.Peer, &protocol.None{})
				if rpc.CodeOf(err) == rpc.Denied {
					break
				}
				if !wait.For(ctx, 20*time.Millisecond) {
					t.Fatalf("%s does not refuse the old certificate: %v", m.Name, err)
				}
			}
		}
	}

	// Its holder can revoke only what is older, and so never the next certificate. This also opens its connections.
	if _, _, err := peers.AskLeader(ctx, old, protocol.ChangeNodes, &protocol.ChangeRequest{RevokeOperators: true}); err != nil {
		t.Fatal(err)
	}
	if err := addTeam(old, "before"); err != nil {
		t.Fatal(err)
	}

	c.Stop("host-0-0")
	var said strings.Builder
	if err := membership.ReplaceOperator(ctx, clocktest.Sockets(), c.Path, &said); err != nil || !strings.Contains(said.String(), "host-0-0") {
		t.Fatalf("it should name the node that is down, but said %q, %v", said.String(), err)
	}
	if err := addTeam(old, "stolen"); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("adding a team with the old certificate gave %v", err)
	}
	c.Start("host-0-0", roles.Run)
	refusedByAll()

	// The log remembers, for nodes that restart and for those that have lost their disks.
	for _, n := range c.File.Nodes {
		c.Stop(n.Name)
	}
	c.SetFS("sequencer-0", vfs.NewCrashableMem())
	c.SetFS("host-0-1", vfs.NewCrashableMem())
	for _, n := range c.File.Nodes {
		c.Start(n.Name, roles.Run)
	}
	refusedByAll()
	if err := addTeam(c.Dial(certs.Operator), "after"); err != nil {
		t.Errorf("adding a team with the new certificate gave %v", err)
	}
}

func TestARevokedOperatorIsToldSo(t *testing.T) {
	if clocktest.Run(t, TestARevokedOperatorIsToldSo) {
		return
	}
	c := rolestest.Start(t, cluster.Shape{})
	old := c.Dial(certs.Operator)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := membership.ReplaceOperator(ctx, clocktest.Sockets(), c.Path, io.Discard); err != nil {
		t.Fatal(err)
	}
	if err := health.AwaitLeader(ctx, old, io.Discard); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("a command is told: %v", err)
	}
	// A look has little patience, and a node that is late counts as down.
	for said := ""; !strings.Contains(said, "revoked") || strings.Contains(said, "No sequencer leads"); {
		if said = fmt.Sprint(health.NewMonitor(old).Look().Problems); ctx.Err() != nil {
			t.Fatalf("the status says %s", said)
		}
	}
}
