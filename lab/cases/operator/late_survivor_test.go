//go:build slow

package operator_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/sequencer/raftstore"
	"weft.dev/weft/lab/fault"
	"weft.dev/weft/lab/testnet"
)

// docs/recovery.md: "A sequencer also has the newest teams", and "you can also repeat it with survivors that turn up late".
func TestALateSurvivorBringsItsTeams(t *testing.T) {
	for _, name := range []string{"Control", "Late"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 3, Groups: 1, Replicas: 1}, Retention: 4 * time.Second})
			backup, counter, stolen := filepath.Join(t.TempDir(), "backup"), n.deployCounter(), n.addTeam("old")
			n.Weft("backup", "--cluster", n.ClusterFile, "--to", backup)
			n.Weft("team", "revoke", "old", "--cluster", n.ClusterFile)
			fresh := n.addTeam("new")
			n.count(counter)
			time.Sleep(time.Second)
			n.Do(launch.Kill, "sequencer-2") // its machine fails first, and keeps its disk
			time.Sleep(2 * time.Second)
			n.Do(launch.Wipe, "sequencer-0,sequencer-1")
			n.Stop()

			if name == "Late" {
				n.Weft("recover", "--from", backup, "--out", t.TempDir())
			}
			n.recoverFrom(backup, "--log", launch.NodeFolder(n.Dir, "sequencer-2"))
			n.count(counter)
			n.expectKeys(fresh, stolen)
		})
	}
}

// A leader that has lost its followers appends records that are never committed. The next leader's have a receipt.
// The recovery is repeated with the other side, and must not go by which is longer.
func TestARepeatedRecoveryDoesNotPreferADeposedLeadersLongerLog(t *testing.T) {
	t.Parallel()
	d := depose(t, func(*network, []string) {})
	n, backup, deposed, others, counter, receipt := d.network, d.backup, d.deposed, d.others, d.counter, d.receipt
	out, stale := t.TempDir(), launch.NodeFolder(n.Dir, deposed)
	if own, theirs := n.lastBatch(deposed), max(n.lastBatch(others[0]), n.lastBatch(others[1])); own <= theirs {
		t.Fatalf("setting up: the deposed leader has %d batches, and the others %d", own, theirs)
	}
	d.checkNamed(stale)
	again := []string{"recover", "--from", backup, "--out", out, "--log", launch.NodeFolder(n.Dir, others[0]), "--log", launch.NodeFolder(n.Dir, others[1])}
	if said, err := n.TryWeft(again...); err != nil { // it may not know that this side is committed
		if !strings.Contains(said, "give all of them together") {
			t.Fatal(err)
		}
		n.Weft(append(again, "--log", stale)...)
	}
	n.restoreAndStart(backup, out)
	n.count(counter)
	n.expectReceipts(receipt)
}

// A deposal is a stopped network whose former leader has records that were never saved. The others then gave a receipt.
type deposal struct {
	*network
	backup, deposed string
	others          []string
	counter         *common.Address
	receipt         gjson.Result
}

// depose calls whileDown once all sequencers are down, before the others go on.
func depose(t *testing.T, whileDown func(n *network, others []string)) deposal {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 3, Groups: 1, Replicas: 1}, Retention: time.Hour}, testnet.WithLinks)
	counter, backup := n.deployCounter(), n.newBackup()
	deposed := n.Leading()
	others := slices.DeleteFunc([]string{"sequencer-0", "sequencer-1", "sequencer-2"}, func(name string) bool { return name == deposed })
	mend := n.Links.Part(others[:1], others[1:]) // so that they can't elect another if it is held up
	n.Do(launch.Kill, "history-0")
	// Followers that still answer keep it in the lead for as long as it needs. Without any, it would resign within a second.
	n.SetCondition(fault.Condition{WritesHang: true}, others...)
	for _, name := range others {
		n.Until(name+"'s disk hangs", func() bool { return strings.Contains(n.NotReady(name), "disk") })
	}
	var senders sync.WaitGroup
	for range 500 {
		raw := testnet.NewAccount().Sign(&common.Address{1}, nil)
		senders.Go(func() { _, _ = n.client.Try("eth_sendRawTransactionSync", raw) })
		time.Sleep(time.Millisecond)
	}
	leader := n.DialAs("gateway-0").Member(deposed).Peer
	proposed := func() float64 { return n.Metric(deposed, "weft_sequencer_proposals_total") }
	enough := proposed() + float64(blocksIn(testnet.Patience)) // the other side will grow by a batch in each block
	n.Until("the leader has appended many records", func() bool {
		for range 100 {
			protocol.Submit.Go(leader, &protocol.SubmitRequest{Gateway: "gateway-0"}, func(*protocol.SubmitReply, error) {})
			time.Sleep(time.Millisecond)
		}
		return proposed() > enough
	})
	n.Do(launch.Kill, others...)
	n.SetCondition(fault.Condition{}, others...)
	mend()
	n.Do(launch.Kill, deposed+",role:gateway")
	senders.Wait()
	whileDown(n, others)
	n.Do(launch.Start, strings.Join(others, ",")+",role:gateway")
	for _, name := range others { // they have restarted, so they wait for the third
		if !testnet.Within(time.Minute, func() bool { return strings.Contains(n.NotReady(name), "waiting to hear from") }) {
			t.Fatalf("%s says %q", name, n.NotReady(name))
		}
	}
	n.Weft("node", "give-up", deposed, "--cluster", n.ClusterFile)
	receipt := n.count(counter)
	n.Do(launch.Kill, launch.All)
	return deposal{n, backup, deposed, others, counter, receipt}
}

// checkNamed recovers from folders that lack the receipt, and checks that the position which it names is before that.
func (d deposal) checkNamed(folders ...string) {
	args := []string{"recover", "--from", d.backup, "--out", d.T.TempDir()}
	for _, folder := range folders {
		args = append(args, "--log", folder)
	}
	named, err := strconv.ParseUint(regexp.MustCompile(`Recovered up to position (\d+)`).FindStringSubmatch(d.Weft(args...))[1], 10, 64)
	if d.Must(err); named >= testnet.Quantity(d.receipt.Get("position")) {
		d.T.Errorf("it vouches for position %d, though the deposed leader lacks the receipt at %s", named, d.receipt.Get("position"))
	}
}

// The former leader and an old copy of a follower look just like a majority that stopped at that moment.
func TestAnOldDiskDoesNotHelpARecoveryToVouch(t *testing.T) {
	t.Parallel()
	old := t.TempDir()
	d := depose(t, func(n *network, others []string) {
		n.Must(os.CopyFS(old, os.DirFS(launch.NodeFolder(n.Dir, others[0]))))
	})
	d.checkNamed(launch.NodeFolder(d.Dir, d.deposed), old)
}

// lastBatch returns where a stopped sequencer's Raft log ends, committed or not.
func (n *network) lastBatch(name string) uint64 {
	env := &node.Env{Cluster: n.File, FS: vfs.Default, Dir: n.T.TempDir(), Log: slog.New(slog.DiscardHandler)}
	for _, folder := range raftstore.RaftFolders {
		n.Must(os.CopyFS(filepath.Join(env.Dir, folder), os.DirFS(filepath.Join(launch.NodeFolder(n.Dir, name), folder))))
	}
	remains, err := raftstore.ReadRemains(n.T.Context(), env)
	n.Must(err)
	return remains.Head.Seq
}
