//go:build slow

package operator_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// docs/nodes.md: it refuses to remove "a history node unless another is ready and has every block that the relays have pruned".
func TestReplaceKeepsTheLastCopyOfHistory(t *testing.T) {
	// From a retention of 16 s on, a history node looks at its store every 2 s, as it does by default.
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1, History: 2}, Retention: 16 * time.Second})
	receipt := n.count(n.deployCounter())
	n.awaitPruned(receipt)
	n.Weft("node", "remove", "history-1", "--dir", n.Dir) // so history-0 has the only store
	n.Restart("role:sequencer")                           // an idle relay's memory holds minutes, and a busy one's a second
	n.Until("the relay has pruned the receipt", func() bool { return n.pruned(receipt) })
	n.Do(launch.Kill, "history-0") // its disk is whole

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second) // it may well wait for the new node for ever
	defer cancel()
	said, err := exec.CommandContext(ctx, n.Binary(), "node", "replace", "history-0", "history-2", "--dir", n.Dir).CombinedOutput()
	if t.Logf("weft node replace (error: %v):\n%s", err, said); !strings.Contains(string(said), "Removed history-0") {
		return
	}
	time.Sleep(5 * time.Second)
	n.Restart("role:gateway")
	n.expectReceipts(receipt)
}

// docs/nodes.md: "An interrupted command can be run again."
func TestAnInterruptedNodeAddCanBeRunAgain(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}})
	add := []string{"node", "add", "relay-0", "--role", "relay", "--wait=false", "--dir", n.Dir}
	// This ends the command after it has saved the cluster file, as a kill or a full disk would.
	obstacle := filepath.Join(n.Dir, "certs", "relay-0.key")
	n.Must(os.Mkdir(obstacle, 0o700))
	if _, err := n.TryWeft(add...); err == nil {
		t.Fatal("setting up: the command was not interrupted")
	}
	n.Must(os.Remove(obstacle))

	n.Weft(add...)
	n.MustBeReady("relay-0", 10*time.Second)
}

// docs/nodes.md lets other copies of the cluster file "stay as they are". The tools that check a network go by such a copy alone.
func TestVerifyAndStatusSeeNodesThatWereAdded(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}})
	n.count(n.deployCounter())
	older := n.copySettings(n.File)
	n.Weft("node", "add", "host-0-1", "--role", "host", "--group", "0", "--dir", n.Dir)

	if said, err := n.TryWeft("verify", "--cluster", devnet.ClusterFile(older)); err == nil && !strings.Contains(said, "on 2 hosts") {
		t.Errorf("weft verify passes without having looked at one of the 2 hosts: %s", said)
	}
	n.Do(launch.Kill, "host-0-1")
	if said, _ := n.TryWeft("status", "--cluster", devnet.ClusterFile(older)); strings.Contains(said, "Every node is healthy") {
		t.Error(`weft status says "Every node is healthy" while host-0-1 is dead`)
	}
}

// A documented limit, in docs/nodes.md: "One case is not noticed: every sequencer's whole folder going back to an older copy at once."
// That loses transactions, as it must unless they are fetched back. But it need not give wrong answers: hosts and history know better.
func TestSequencersThatAllGoBackAreNoticed(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 3, Groups: 2, Replicas: 1}})
	other, counter := n.counterIn(0), n.counterIn(1)
	older := n.CopyDisks(launch.Kill, "role:sequencer")
	n.Do(launch.Kill, "host-0-0") // so that it will take the older log's next entries
	n.Do(launch.Start, "role:sequencer")
	once := testnet.NewAccount().Sign(counter, nil)
	first := n.send(once)
	n.Until("the host has stored it", func() bool { count, _ := n.countOf(counter); return count == 1 })
	time.Sleep(time.Second)
	n.Stop()

	for _, sequencer := range n.File.WithRole(cluster.Sequencer) {
		dir := launch.NodeFolder(n.Dir, sequencer.Name)
		n.Must(os.RemoveAll(dir))
		n.Must(os.CopyFS(dir, os.DirFS(older[sequencer.Name])))
	}
	n.launch(devnet.Config{Dir: n.Dir})
	for range 2 {
		raw := testnet.NewAccount().Sign(other, nil)
		if !testnet.Within(20*time.Second, func() bool { _, err := n.client.Try("eth_sendRawTransactionSync", raw); return err == nil }) {
			return // to stop is safe
		}
	}
	if !testnet.Within(15*time.Second, func() bool { return n.NotReady("host-1-0") == "" }) {
		return
	}
	second, err := n.client.Try("eth_sendRawTransactionSync", once)
	if count, _ := n.countOf(counter); err == nil && second.Raw != first.Raw {
		said, _ := n.TryWeft("status", "--dir", n.Dir)
		t.Errorf("one transaction has run twice on one state, at positions %s and %s. Its counter, which nothing else has called, is at %d. weft status says that every node is healthy: %v",
			first.Get("position"), second.Get("position"), count, strings.Contains(said, "Every node is healthy"))
	}
}

// docs/nodes.md: "the other machines' files may stay as they are. Only a node that loses its disk, and whose file names
// no relay or sequencer that is left, needs the new one." This network began on one machine, and has grown to three.
// Then the first machine gets an empty disk. Its file still names sequencer-0, which is left.
func TestTheFirstMachineOfAGrownNetworkBeginsNoLogOfItsOwn(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}})
	etc := n.copySettings(n.File)
	n.Weft("node", "add", "sequencer-1", "--role", "sequencer", "--dir", n.Dir)
	n.Weft("node", "add", "sequencer-2", "--role", "sequencer", "--dir", n.Dir)
	n.Weft("node", "add", "host-0-1", "host-0-2", "--role", "host", "--group", "0", "--dir", n.Dir)
	deploy := testnet.NewAccount().Sign(nil, []byte{0})
	receipt := n.send(deploy)
	counter := n.deployCounter()
	n.count(counter)

	for _, p := range n.Do(launch.Wipe, "sequencer-0,host-0-0,gateway-0") {
		n.runApart(etc, p.Name, p.Dir)
	}
	if !testnet.Within(20*time.Second, func() bool { return n.NotReady("gateway-0") == "" }) {
		return // to wait is safe
	}
	if now := n.differs(receipt); now == "null" {
		t.Errorf("the gateway is ready, and a saved transaction's receipt is null")
	}
	if count, err := n.countOf(counter); err == nil && count != 1 {
		t.Errorf("it reads a counter of 1 as %d", count)
	}
	if again, err := n.client.Try("eth_sendRawTransactionSync", deploy); err == nil && again.Raw != receipt.Raw {
		t.Errorf("the same bytes run again, and get a receipt in block %d, after one in block %d", blockOf(again), blockOf(receipt))
	}
}

// docs/operators.md: weft status "exits 1 if transactions are held up". Here the only gateway can't reach the only group,
// as behind a wrong firewall rule, so no transaction gets through. The operator reaches every node.
func TestStatusFailsWhileNoTransactionGetsThrough(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}})
	counter := n.deployCounter()
	etc := n.settingsThatMiss(cluster.Host)
	n.runApart(etc, "gateway-0", n.Do(launch.Kill, "gateway-0")[0].Dir)
	n.Until("the gateway hears the log", func() bool { _, err := n.client.Try("eth_blockNumber"); return err == nil })

	var finished atomic.Int64
	for range 5 {
		go func() {
			if _, err := n.client.Try("eth_sendRawTransactionSync", testnet.NewAccount().Sign(counter, nil)); err == nil {
				finished.Add(1)
			}
		}()
	}
	time.Sleep(12 * time.Second)
	if said, err := n.TryWeft("status", "--dir", n.Dir); err == nil && finished.Load() == 0 {
		t.Errorf("every transaction has been held up for 12 s, and weft status ends with status 0: %s", strings.Join(strings.Split(said, "\n")[:3], " "))
	}
}
