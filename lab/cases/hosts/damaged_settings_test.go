//go:build slow

package hosts_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// flipBit returns a copy with one bit flipped, in the last digit of the first number that follows the marks.
func flipBit(whole []byte, marks ...string) []byte {
	at := 0
	for _, mark := range marks {
		at += bytes.Index(whole[at:], []byte(mark)) + len(mark)
	}
	damaged := bytes.Clone(whole)
	damaged[at+bytes.IndexAny(whole[at:], ",\n")-1] ^= 1
	return damaged
}

// damagedCopy returns the path of a copy of the cluster file with such a bit.
func (n *network) damagedCopy(marks ...string) string {
	whole, err := os.ReadFile(n.ClusterFile)
	n.Must(err)
	path := filepath.Join(n.Dir, "damaged.json")
	n.Must(os.WriteFile(path, flipBit(whole, marks...), 0o644))
	return path
}

// startWithFlippedBit starts a node that is down on a cluster file with such a bit. The others go on with the file that they have read.
func (n *network) startWithFlippedBit(name string, marks ...string) {
	n.T.Helper()
	n.startOnDamagedFile(name, func(whole []byte) []byte { return flipBit(whole, marks...) })
}

func (n *network) startOnDamagedFile(name string, damage func(whole []byte) []byte) {
	n.T.Helper()
	path := n.ClusterFile
	whole, err := os.ReadFile(path)
	n.Must(err)
	n.Must(os.WriteFile(path, damage(whole), 0o644))
	n.Do(launch.Start, name)
	n.Until(name+" has read the file", func() bool { return strings.Count(n.Log(name), "msg=starting") == 2 })
	n.Must(os.WriteFile(path, whole, 0o644))
}

// A host on an empty disk has nothing but its cluster file to say which chain it runs.
func TestAHostWithAnotherChainIDGivesNoAnswer(t *testing.T) {
	const name = "host-0-0"
	n := start(t, devnet.Config{Shape: cluster.Shape{Groups: 1, Sequencers: 1}})
	contract := n.deploy(common.FromHex("465f5500")) // it stores the chain's ID in slot 0
	n.Do(launch.Kill, name)
	n.Do(launch.Wipe, name)
	n.startWithFlippedBit(name, `"chainId"`)
	if !testnet.Within(time.Minute, func() bool { why := n.NotReady(name); return why == "" || strings.Contains(why, "cluster file") }) {
		t.Fatalf("%s is %s", name, n.NotReady(name))
	}
	time.Sleep(1500 * time.Millisecond) // so that it is asked first again
	n.send(&contract, nil, 100_000)
	for range 20 {
		n.expectCount(contract, cluster.DevChainID, time.Minute, name)
	}
	if n.NotReady(name) == "" {
		t.Errorf("%s is ready", name)
	}

	n.Restart(name)
}

// The gateway keeps its disk. It takes the first host of group 2 for one of group 3, and would ask it first.
func TestAGatewayThatMistakesAHostsGroupMissesNoEvent(t *testing.T) {
	const name = "gateway-0"
	n := start(t, devnet.Config{Shape: cluster.Shape{Groups: 4, Replicas: 2, Sequencers: 1, Gateways: 1}})
	emitter := n.deployIn(3, common.FromHex("5f5fa000")) // it emits one event
	n.send(&emitter, nil, 100_000)
	n.Do(launch.Kill, name)
	n.startWithFlippedBit(name, `"host-2-0"`, `"group"`)
	n.AwaitReady(name)
	for range 20 {
		var logs []types.Log
		filter := map[string]any{"address": emitter, "fromBlock": "0x1", "toBlock": "latest"}
		if err := n.client.Get(&logs, "eth_getLogs", filter); err != nil || len(logs) != 1 {
			t.Fatalf("got %d events, want 1: %v", len(logs), err)
		}
	}
}

// A network that was recovered from such a backup would look for most contracts in the wrong group.
func TestNoBackupIsBegunWithAnotherNumberOfGroups(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Groups: 3, Replicas: 1, Sequencers: 1}})
	n.deploy(counterCode)
	damaged, folder := n.damagedCopy(`"groups"`), t.TempDir()
	n.Refuses("cluster files", "backup", "--cluster", damaged, "--to", folder)
	n.Weft("backup", "--cluster", n.ClusterFile, "--to", folder)
}

// The folder's label would vouch for the wrong group, so that no node would be asked.
func TestNoHostIsRestoredWithAnotherGroupsState(t *testing.T) {
	const name = "host-0-0"
	n := start(t, devnet.Config{Shape: cluster.Shape{Groups: 2, Replicas: 2, Sequencers: 1}})
	n.deploy(counterCode)
	from := t.TempDir()
	n.Weft("backup", "--cluster", n.ClusterFile, "--to", from)
	n.Do(launch.Wipe, name)
	restore := []string{"restore", "--from", from, "--name", name, "--dir", launch.NodeFolder(n.Dir, name), "--cluster"}
	n.Refuses("may be damaged", append(restore, n.damagedCopy(`"host-0-0"`, `"group"`))...)
	n.Weft(append(restore, n.ClusterFile)...)
	n.Do(launch.Start, name)
	n.AwaitReady(name)
}

// The nodes of one machine share a cluster file.
func TestAHostInTheWrongGroupIsNotReadyThoughItsRelayAgrees(t *testing.T) {
	const name, relay = "host-0-0", "relay-0"
	n := start(t, devnet.Config{Shape: cluster.Shape{Groups: 2, Replicas: 2, Sequencers: 1, Relays: 1}})
	n.deploy(counterCode)
	for _, node := range []string{relay, name} {
		n.Do(launch.Wipe, node)
		n.startWithFlippedBit(node, `"host-0-0"`, `"group"`)
	}
	if !testnet.Within(time.Minute, func() bool { why := n.NotReady(name); return why == "" || strings.Contains(why, "cluster file") }) || n.NotReady(name) == "" {
		t.Errorf("%s should blame its cluster file, and says %q", name, n.NotReady(name))
	}
	n.Restart(name) // its folder has nothing of the other group
}

func TestVerifyBlamesItsOwnClusterFileAndNoHost(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Groups: 3, Replicas: 1, Sequencers: 1}})
	n.deploy(counterCode)
	output, err := n.TryWeft("verify", "--cluster", n.damagedCopy(`"groups"`))
	if err == nil || strings.Contains(output, "MISMATCH") || !strings.Contains(output, "cluster files") {
		t.Fatalf("it should have blamed its cluster file alone, and got %v", err)
	}
	n.Weft("verify", "--cluster", n.ClusterFile)
}
