//go:build slow

package upgrade

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/confirm"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/lab/testnet"
	"weft.dev/weft/lab/upgrade/sample"
)

// These tests open the stored network of each release. What they expect is what that release answered.

func TestEachReleasesNetworkOpensUnchanged(t *testing.T) {
	forEachRelease(t, func(t *testing.T, stored *sample.Network) {
		n := resume(t, stored, stored.Dir)
		n.expectBlockHashesAcrossTheSwitch()
		n.expectSavedToRun()
		n.expectTeams()
		n.expectAnswers(stored.LastBlock)
		n.expectProofs(stored.LastBlock)
		n.expectAnExplorer()
		n.expectAStream()
		n.Operate("verify")
		for _, node := range n.File.Nodes {
			if log := n.Log(node.Name); strings.Contains(log, "nothing confirms its store") || strings.Contains(log, "topic="+string(protocol.TopicUnaudited)) {
				t.Errorf("%s has given up an honest store, or asks about honest records", node.Name)
			}
		}

		// After this, the Raft log has records of every version since the release's snapshot.
		n.Operate("upgrade")
		n.Restart(launch.All)
		n.expectAnswers(stored.LastBlock)
		n.expectTeams()
		n.probe(stored.LastBlock)
		n.Operate("verify")
	})
}

func TestWipedNodesOfEachReleasesNetworkCatchUp(t *testing.T) {
	forEachRelease(t, func(t *testing.T, stored *sample.Network) {
		n := resume(t, stored, stored.Dir)
		n.expectSavedToRun()
		// The sequencer gets the release's snapshot, unless the others are slow enough to have made another.
		for _, name := range []string{"sequencer-0", "relay-0", "host-0-0", "host-1-1"} {
			n.Do(launch.Wipe, name)
		}
		n.Do(launch.Start, launch.All)
		n.AwaitReady(launch.All)
		n.Do(launch.Kill, "sequencer-1", "host-0-1", "host-1-0") // so that the wiped nodes have to answer
		n.expectTeams()
		n.probe(stored.LastBlock)
		n.expectAnswers(stored.LastBlock)
	})
}

func TestAGroupOfEachReleasesNetworkIsRebuiltFromHistory(t *testing.T) {
	forEachRelease(t, func(t *testing.T, stored *sample.Network) {
		n := resume(t, stored, stored.Dir)
		n.expectSavedToRun()
		n.probe(stored.LastBlock)
		n.Weft("backup", "--cluster", n.ClusterFile, "--to", stored.Backup) // it adds segments of version 2
		snapshots, err := filepath.Glob(filepath.Join(stored.Backup, "group-*"))
		n.Must(err)
		for _, snapshot := range snapshots {
			n.Must(os.RemoveAll(snapshot))
		}
		n.Do(launch.Wipe, "role:host")
		for _, host := range []string{"host-0-0", "host-1-0"} {
			n.Weft("restore", "--cluster", n.ClusterFile, "--from", stored.Backup, "--name", host, "--dir", launch.NodeFolder(n.Dir, host))
		}
		n.Do(launch.Start, launch.All)
		n.AwaitReady(launch.All)
		n.expectAnswers(stored.LastBlock)
		n.probe(stored.LastBlock)
		n.Operate("verify")
	})
}

// Only history is left then to answer for the old blocks.
func TestEachReleasesBackupRecoversAlone(t *testing.T) {
	forEachRelease(t, func(t *testing.T, stored *sample.Network) {
		if err := os.RemoveAll(stored.Dir); err != nil {
			t.Fatal(err)
		}
		n := resume(t, stored, recoverFrom(t, stored))
		n.expectBlockHashesAcrossTheSwitch()
		n.expectAnswers(stored.BackupBlock)
		n.expectProofs(stored.BackupBlock)
		n.expectAnExplorer()
		n.expectKeys()
		n.Operate("verify")
	})
}

func TestEachReleasesBackupRecoversWithSurvivors(t *testing.T) {
	forEachRelease(t, func(t *testing.T, stored *sample.Network) {
		n := resume(t, stored, recoverFrom(t, stored, "--log", stored.Dir))
		n.expectBlockHashesAcrossTheSwitch()
		n.expectSavedToRun()
		n.expectTeams()
		n.expectAnswers(stored.LastBlock)
		n.Operate("verify")
	})
}

// recoverFrom returns the folder of a network that was recovered from the stored backup.
func recoverFrom(t *testing.T, stored *sample.Network, flags ...string) (dir string) {
	binary, err := devnet.Build(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	dir = t.TempDir()
	for _, args := range [][]string{
		append([]string{"recover", "--from", stored.Backup, "--out", dir}, flags...),
		{"restore", "--cluster", devnet.ClusterFile(dir), "--from", stored.Backup, "--machine", "127.0.0.1", "--dir", dir},
	} {
		output, err := exec.CommandContext(t.Context(), binary, args...).CombinedOutput()
		if t.Logf("weft %s:\n%s", args[0], output); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

// A resumed is a running network that stems from the stored one.
type resumed struct {
	*testnet.Net
	stored *sample.Network
	client *testnet.Client
	probes int64 // how many this test has sent
}

func resume(t *testing.T, stored *sample.Network, dir string) *resumed {
	if stored.NeedsTime {
		go confirm.Follow(t.Context(), devnet.ClusterFile(dir), protocol.TopicTime) // as "weft dev" does
	}
	n := &resumed{Net: testnet.Start(t, devnet.Config{Dir: dir}), stored: stored}
	n.client = n.Client(0)
	n.Until("the log has switched by itself", func() bool {
		head, _, err := peers.AskLeader(t.Context(), n.Operator, protocol.Latest, &protocol.None{})
		return err == nil && head.Rules == max(stored.Rules, compat.Written)
	})
	return n
}

// expectAnswers repeats the calls about the blocks up to one.
func (n *resumed) expectAnswers(lastBlock uint64) {
	n.T.Helper()
	wrong := 0
	for _, a := range n.stored.Answers {
		if a.Block > lastBlock {
			return
		}
		var got, want any
		n.Must(json.Unmarshal(a.Result, &want))
		if err := n.client.Get(&got, a.Method, a.Params...); err != nil || !reflect.DeepEqual(got, want) {
			gotText, _ := json.Marshal(got)
			wantText, _ := json.Marshal(want)
			n.T.Errorf("%s%v (error: %v)\n got %.3000s\nwant %.3000s", a.Method, a.Params, err, gotText, wantText)
			if wrong++; wrong == 3 {
				n.T.FailNow()
			}
		}
	}
}

// expectSavedToRun waits for the transactions whose attempts were unsettled or void at the kill, among all the others.
func (n *resumed) expectSavedToRun() {
	n.T.Helper()
	for _, hash := range n.stored.Saved {
		n.Until(hash.Hex()+" has a receipt", func() bool {
			receipt, _ := n.client.Try("eth_getTransactionReceipt", hash)
			return receipt.Get("status").Str == "0x1"
		})
	}
	n.Until("every attempt is settled", func() bool {
		export, _, err := peers.AskLeader(n.T.Context(), n.Operator, protocol.ExportLedger, &protocol.None{})
		return err == nil && len(export.Pending) == 0
	})
}

// probe has a transaction log BLOCKHASH of a block, and checks that against the block's header.
func (n *resumed) probe(block uint64) {
	n.T.Helper()
	raw := testnet.Call(n.stored.Probe, common.HexToHash(hexutil.EncodeUint64(block)).Bytes())
	receipt := n.client.Call("eth_sendRawTransactionSync", raw, testnet.Patience.Milliseconds())
	n.probes++
	var want common.Hash
	if ran := testnet.Quantity(receipt.Get("blockNumber")); block < ran && ran-block <= 256 {
		want = common.HexToHash(n.header(block).Get("hash").Str)
	}
	mix := n.header(testnet.Quantity(receipt.Get("blockNumber"))).Get("mixHash").Str
	if got := receipt.Get("logs.0.data").Str; got != want.Hex()+strings.TrimPrefix(mix, "0x") {
		n.T.Errorf("BLOCKHASH(%d) and PREVRANDAO in block %s are %s, not %v and %s", block, receipt.Get("blockNumber"), got, want, mix)
	}
}

func (n *resumed) header(block uint64) gjson.Result {
	n.T.Helper()
	var header gjson.Result
	n.Until("the block is closed", func() bool {
		header = n.client.Call("eth_getBlockByNumber", hexutil.Uint64(block), false)
		return header.IsObject()
	})
	return header
}

// expectBlockHashesAcrossTheSwitch should come soon after it: a transaction's BLOCKHASH reaches back 25.6 s.
func (n *resumed) expectBlockHashesAcrossTheSwitch() {
	n.T.Helper()
	last := n.stored.BackupBlock
	for common.HexToHash(n.header(last+1).Get("mixHash").Str) == (common.Hash{}) { // as under rules 1
		last++
	}
	n.header(last + 3)
	for block := last - 2; block <= last+2; block++ {
		if parent, hash := n.header(block+1).Get("parentHash").Str, n.header(block).Get("hash").Str; parent != hash {
			n.T.Errorf("block %d has the hash %s, but its child names %s", block, hash, parent)
		}
		n.probe(block)
		// A call in an earlier block reaches across the switch however long this test has taken.
		call := testnet.Object{"to": n.stored.Probe, "input": common.HexToHash(hexutil.EncodeUint64(block))}
		if got, want := n.client.Call("eth_call", call, hexutil.Uint64(last+3)).Str, n.header(block).Get("hash").Str; !strings.HasPrefix(got, want) {
			n.T.Errorf("a call in block %d got %s for BLOCKHASH(%d), not %s", last+3, got, block, want)
		}
	}
	n.probe(last - 256)
}

func (n *resumed) expectKeys() {
	n.T.Helper()
	if _, err := n.ClientAt(0, 1, n.stored.Key).Within(time.Minute).Try("eth_blockNumber"); err != nil {
		n.T.Errorf("the team's key: %v", err)
	}
	if _, err := n.ClientAt(0, 1, n.stored.RevokedKey).Try("eth_blockNumber"); err == nil {
		n.T.Error("the revoked key works")
	}
}

// expectTeams compares the teams' settings and totals with the release's. The team payments pays for the probes too.
func (n *resumed) expectTeams() {
	n.T.Helper()
	n.expectKeys()
	list := gjson.Parse(n.Operate("team", "list", "--json"))
	for _, want := range gjson.ParseBytes(n.stored.Teams).Array() {
		name := want.Get("name").Str
		got := list.Get(`#(name=="` + name + `")`)
		fields := []string{"quota.gasPerSecond", "quota.stateBytes", "quota.deploy", "callsPerSecond", "keys", "sponsored"}
		if name != "payments" || n.probes == 0 {
			fields = append(fields, "total.transactions", "total.gas", "total.stateBytes")
		} else if sent := got.Get("total.transactions").Int() - want.Get("total.transactions").Int(); sent != n.probes {
			n.T.Errorf("team %s was charged for %d new transactions, not %d", name, sent, n.probes)
		}
		for _, field := range fields {
			if !reflect.DeepEqual(got.Get(field).Value(), want.Get(field).Value()) {
				n.T.Errorf("team %s has the %s %v, not %v", name, field, got.Get(field), want.Get(field))
			}
		}
	}
}
