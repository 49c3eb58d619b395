//go:build slow

package operator_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/tidwall/gjson"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// A call is a signed transaction, with its receipt if its sender got one.
type call struct {
	counter *common.Address
	raw     hexutil.Bytes
	receipt gjson.Result
}

// callUntilItFails keeps sixteen senders calling counters. wait returns all that they have signed, once each has had an error.
func (n *network) callUntilItFails(counters ...*common.Address) (wait func() []call) {
	calls, client := make([][]call, 16), n.Client(0).Within(5*time.Second)
	var senders sync.WaitGroup
	for i := range calls {
		senders.Go(func() {
			sender := testnet.NewAccount()
			for err := error(nil); err == nil; time.Sleep(20 * time.Millisecond) {
				c := call{counter: counters[len(calls[i])%len(counters)]}
				c.raw = sender.Sign(c.counter, nil)
				c.receipt, err = client.Try("eth_sendRawTransactionSync", c.raw)
				calls[i] = append(calls[i], c)
			}
		})
	}
	return func() (all []call) {
		senders.Wait()
		for _, own := range calls {
			all = append(all, own...)
		}
		return all
	}
}

// The sequencers lose their disks under load, and nobody has ever made a backup. Every transaction is sent again afterwards.
func TestANetworkUnderLoadOutlivesItsSequencersDisksWithoutABackup(t *testing.T) {
	t.Parallel()
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 3, Groups: 2, Replicas: 2}, Retention: 4 * time.Second})
	counters, key := []*common.Address{n.counterIn(0), n.counterIn(1)}, n.addTeam("payments")
	wait := n.callUntilItFails(counters...)
	sealed := n.count(counters[0])
	n.awaitPruned(sealed)
	n.Do(launch.Wipe, "role:sequencer")
	calls := wait()
	n.Do(launch.Kill, launch.All)

	folder, out := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	n.Refuses("--cluster", "recover", "--from", folder, "--out", out, "--log", n.Dir)
	said := n.Weft("recover", "--from", folder, "--out", out, "--cluster", n.ClusterFile, "--log", n.Dir)
	named, err := strconv.ParseUint(regexp.MustCompile(`Recovered up to position (\d+)`).FindStringSubmatch(said)[1], 10, 64)
	n.Must(err)
	n.restoreAndStart(folder, out)

	n.expectReceipts(sealed)
	counts, kept := map[*common.Address]uint64{counters[0]: 1}, 0
	for _, c := range calls {
		if c.receipt.Exists() && testnet.Quantity(c.receipt.Get("position")) <= named {
			n.expectReceipts(c.receipt)
			kept++
		}
	}
	for _, c := range calls {
		n.send(c.raw)
		counts[c.counter]++
	}
	for counter, want := range counts {
		n.expectCount(counter, want)
	}
	if t.Logf("%d of %d transactions were kept with their receipts", kept, len(calls)); kept == 0 {
		t.Error("no receipt was checked")
	}
	n.Must(n.ClientAt(0, 1, key).Get(new(string), "eth_blockNumber"))
	n.Weft("verify", "--cluster", n.ClusterFile)
	n.Weft("backup", "--cluster", n.ClusterFile, "--to", folder)
}

// Only the archive has the state from before the drop, and it has run on beyond the backup's end.
func TestAnArchiveHostKeepsItsOldStateThroughARecoveryAfterADrop(t *testing.T) {
	t.Parallel()
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1}, Retention: 4 * time.Second})
	n.Weft("node", "add", "archive-0", "--role", "host", "--group", "0", "--archive", "--dir", n.Dir)
	n.AwaitReady("archive-0")
	counter := n.deployCounter()
	first := n.count(counter)
	n.awaitForgotten(first)
	calls := uint64(1)
	n.Until("the host has pruned", func() bool { n.count(counter); calls++; return n.Metric("host-0-0", "weft_host_oldest") > 5 })
	n.Do(launch.Kill, "role:history")
	n.dropThrough(blockOf(first), true)
	n.Do(launch.Start, "role:history")
	n.AwaitReady("role:history")
	backup := n.newBackup()
	n.Do(launch.Kill, "role:history")
	lost := n.count(counter)
	n.Until("the archive has saved a call that history lacks", func() bool {
		return uint64(n.Metric("archive-0", "weft_host_durable")) >= testnet.Quantity(lost.Get("position"))
	})
	n.Do(launch.Kill, launch.All)
	n.Must(os.RemoveAll(launch.NodeFolder(n.Dir, "sequencer-0")))

	out := t.TempDir()
	n.Weft("recover", "--from", backup, "--out", out)
	n.Weft("restore", "--cluster", devnet.ClusterFile(out), "--from", backup, "--machine", "127.0.0.1", "--dir", out, "--old", n.Dir)
	n.Stop()
	n.launch(devnet.Config{Dir: out})
	n.AwaitReady(launch.All)
	n.count(counter)
	n.expectCount(counter, calls+1)
	value, err := n.client.Try("eth_getStorageAt", counter, "0x0", first.Get("blockNumber").Str)
	if oldest := n.Metric("archive-0", "weft_host_oldest"); oldest != 0 || err != nil || common.HexToHash(value.Str).Big().Uint64() != 1 {
		t.Errorf("its past begins at position %v, and after the first call the counter was at %s: %v", oldest, value, err)
	}
}
