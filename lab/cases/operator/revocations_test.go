//go:build slow

package operator_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/lab/testnet"
)

var oneOfEach = cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}

func newTeamsClient(n *testnet.Net, gateway int) (c *testnet.Client, key string) {
	key = regexp.MustCompile(`weft_\w{20,}`).FindString(n.Operate("team", "add", "payments"))
	c = n.ClientAt(gateway, 1, key)
	n.Until("the key works", func() bool { return isServed(c) })
	return c, key
}

func isServed(c *testnet.Client) bool {
	_, err := c.Try("weft_quota")
	return err == nil
}

func TestARevocationWaitsForAGatewayThatHasJustBeenRemoved(t *testing.T) {
	n := testnet.Start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Gateways: 2, Groups: 1, Replicas: 1}}, testnet.WithLinks)
	c, _ := newTeamsClient(n, 1)
	n.Isolate("gateway-1")
	_, _, err := peers.AskLeader(t.Context(), n.Operator, protocol.ChangeNodes, &protocol.ChangeRequest{Remove: "gateway-1"})
	n.Must(err)
	if n.Operate("team", "revoke", "payments"); isServed(c) {
		t.Error("the removed gateway serves the revoked key")
	}
}

func TestARecoveryKeepsARevocationThatHasJustBeenMade(t *testing.T) {
	revokeAndLoseAllDisks(t, func(n *testnet.Net) { n.Operate("team", "revoke", "payments") })
}

func TestARecoveryKeepsARevocationThatWasMadeWhileHistoryWasDown(t *testing.T) {
	revokeAndLoseAllDisks(t, func(n *testnet.Net) {
		n.Do(launch.Kill, "history-0")
		n.Operate("team", "revoke", "payments")
	})
}

func revokeAndLoseAllDisks(t *testing.T, revoke func(*testnet.Net)) {
	n := testnet.Start(t, devnet.Config{Shape: oneOfEach, Retention: 10 * time.Minute})
	_, key := newTeamsClient(n, 0)
	saved, out := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	n.Weft("backup", "--cluster", n.ClusterFile, "--to", saved)
	revoke(n)
	n.Do(launch.Wipe, launch.All) // history's store is not in a node's folder
	n.Stop()
	n.Must(os.RemoveAll(filepath.Join(n.LoadFile().HistoryStore(), history.UnsealedDirectory))) // which has it only a moment later
	n.Weft("recover", "--from", saved, "--out", out)
	n.Weft("restore", "--cluster", devnet.ClusterFile(out), "--from", saved, "--machine", "127.0.0.1", "--dir", out)
	n.Launch(devnet.Config{Dir: out})
	n.AwaitReady(launch.All)
	if _, err := n.ClientAt(0, 1, key).Try("weft_quota"); err == nil || !strings.Contains(err.Error(), "401") {
		t.Errorf("the revoked key gets: %v", err)
	}
}

func TestALogThatHasLostARevocationStops(t *testing.T) {
	for name, command := range map[string][]string{"key": {"team", "revoke", "payments"}, "operator": {"operator", "replace"}} {
		t.Run(name, func(t *testing.T) {
			n := testnet.Start(t, devnet.Config{Shape: oneOfEach}, testnet.NodesMayExit)
			newTeamsClient(n, 0)
			copies := n.CopyDisks(launch.Pause, launch.All)
			n.Weft(append(command, "--cluster", n.ClusterFile)...)
			operator := n.Dial()
			first, err := operator.Latest(t.Context())
			n.Must(err)
			n.Until("a batch follows", func() bool { head, err := operator.Latest(t.Context()); return err == nil && head.Seq > first.Seq })
			n.RollBack(copies)
			n.Do(launch.Start, launch.All)
			n.Until("the log stops", func() bool { return strings.Contains(n.NotReady("sequencer-0"), "have lost saved") })
		})
	}
}

// replaceOperatorBeside replaces the certificate while host-0-0 hears no other node. It returns that host's error for the old one.
func replaceOperatorBeside(t *testing.T, dial func(*testnet.Net) *peers.Network, hostIsPaused bool) error {
	n := testnet.Start(t, devnet.Config{Shape: oneOfEach}, testnet.WithLinks)
	former := dial(n)
	stock := func() error {
		_, err := protocol.Stock.Call(t.Context(), former.Member("host-0-0").Peer, &protocol.StockRequest{At: entry.Forever})
		return err
	}
	n.Must(stock())
	n.Isolate("host-0-0")
	if hostIsPaused {
		n.Do(launch.Pause, "host-0-0")
	}
	n.Weft("operator", "replace", "--cluster", n.ClusterFile)
	n.Do(launch.Resume, "host-0-0")
	err := stock()
	n.Until("the host is reached", func() bool { // its pause has cost the connection
		if rpc.CodeOf(err) == rpc.Unreachable {
			err = stock()
		}
		return rpc.CodeOf(err) != rpc.Unreachable
	})
	return err
}

// dialWithoutAuthority has only what a thief of the operator's certificate has.
func dialWithoutAuthority(n *testnet.Net) *peers.Network {
	stolen := n.T.TempDir()
	n.Must(os.CopyFS(stolen, os.DirFS(certs.Beside(n.ClusterFile))))
	n.Must(os.Remove(filepath.Join(stolen, "ca.key")))
	identity, err := certs.Load(stolen, certs.Operator, cluster.Operator)
	n.Must(err)
	network := peers.New(n.File, certs.Operator, identity)
	n.T.Cleanup(network.Close)
	return network
}

// The old certificate comes with a pass, so the end of the host's lease does not stop it.
func TestAHostThatHearsOnlyTheOperatorRefusesAnOldCertificate(t *testing.T) {
	if err := replaceOperatorBeside(t, (*testnet.Net).Dial, false); rpc.CodeOf(err) != rpc.Denied {
		t.Errorf("the host answers the old certificate: %v", err)
	}
}

func TestAHostThatHearsNobodyRefusesAnOldCertificate(t *testing.T) {
	if err := replaceOperatorBeside(t, dialWithoutAuthority, true); err == nil || !strings.Contains(err.Error(), "certificate has been revoked") {
		t.Errorf("the host answers the old certificate: %v", err)
	}
}
