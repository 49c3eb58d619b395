//go:build slow

package log_test

import (
	"crypto/rand"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// fill makes the log long: so many transactions of 120 KB, from eight accounts.
func (n *network) fill(count int) {
	var senders sync.WaitGroup
	for account := 2; account < 10; account++ {
		senders.Go(func() {
			data, to := make([]byte, 120_000), common.Address{1}
			for nonce := range uint64(count / 8) {
				rand.Read(data)
				if _, err := n.sendUntil(0, time.Minute, sign(cluster.DevKeys()[account], nonce, &to, data)); err != nil {
					n.T.Error(err)
					return
				}
			}
		})
	}
	if senders.Wait(); n.T.Failed() {
		n.T.FailNow()
	}
}

// The sequencers' disks are replaced as docs/nodes.md says: "nothing but start the node", "one node at a time,
// each time waiting for /readyz". So at no time is more than one of them not ready.
func TestReplacingEachSequencersDiskInTurnLosesNothing(t *testing.T) {
	n, saved := startWithCalls(t, devnet.Config{Shape: cluster.Shape{Sequencers: 3, Gateways: 1, Groups: 1, Replicas: 1}, RTT: 20 * time.Millisecond})
	n.fill(2400)
	time.Sleep(23 * time.Second) // until each has taken a snapshot
	saved.bump(n, 2)

	leader, followers := n.roles()
	end := n.Health(leader).Position
	for _, name := range append(followers, leader) {
		n.StartAfter(launch.Wipe, name)
		began := time.Now()
		n.MustBeReady(name, 2*time.Minute)
		t.Logf("%s is ready after %v; its relay has %d of %d positions", name, time.Since(began).Round(time.Millisecond), n.Health(name).Position, end)
	}

	sender := testnet.Address(cluster.DevKeys()[0])
	var nonce, count uint64
	var err error
	testnet.Within(40*time.Second, func() bool { nonce, err = n.number(0, "eth_getTransactionCount", sender, "latest"); return err == nil })
	if err != nil || nonce != 4 {
		t.Errorf("eth_getTransactionCount: %d, %v", nonce, err)
	}
	receipt, err := n.sendUntil(0, 15*time.Second, counterCall(1, 0))
	if err != nil {
		t.Errorf("a new transaction: %v", err)
	}
	if count, err = n.counted(0); err != nil || count != 5 {
		t.Errorf("the counter reads %d (%v), after the receipt %v", count, err, receipt)
	}
	for _, name := range append(followers, leader) {
		t.Logf("at the end, the relay of %s has %d positions", name, n.Health(name).Position)
	}
}

// A network's one sequencer is moved to another machine, and the new process is killed just after the command has
// said "Its folder is no longer needed". No disk fails. The new relay had the old log only in its memory.
func TestACrashJustAfterReplacingTheSequencerLosesNothing(t *testing.T) {
	for name, wait := range map[string]time.Duration{"at once": 0, "control, 7 s later": 7 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Gateways: 1, Groups: 1, Replicas: 1}})
			var saved savedCalls
			saved.bump(n, 4)
			time.Sleep(25 * time.Second) // until it has taken a snapshot,
			n.Do(launch.Kill, "sequencer-0")
			n.Do(launch.Start, "sequencer-0") // and has dropped the records before it, as it would after 32 MiB
			saved.bump(n, 1)

			n.Operate("node", "replace", "sequencer-0", "sequencer-1")
			time.Sleep(wait)
			n.StartAfter(launch.Kill, "sequencer-1")
			n.Ready("sequencer-1", 10*time.Second)

			sender := testnet.Address(cluster.DevKeys()[0])
			if nonce, err := n.number(0, "eth_getTransactionCount", sender, "latest"); err != nil || nonce != 5 {
				t.Errorf("eth_getTransactionCount: %d, %v", nonce, err)
			}
			if _, err := n.sendUntil(0, 15*time.Second, counterCall(1, 0)); err != nil {
				t.Errorf("a new transaction: %v", err)
			}
			if count, err := n.counted(0); err != nil || count != 6 {
				t.Errorf("the counter reads %d (%v)", count, err)
			}
			t.Logf("the relay has %d positions", n.Health("sequencer-1").Position)
		})
	}
}

// Two hosts of a group are down for longer than the retention, and keep their disks. Then the third loses its disk.
// docs/promises.md: a failure "may cost time", "as long as a majority of the sequencers and one host of each group keep their disks".
func TestTwoHostsThatKeptTheirDisksBringTheGroupBack(t *testing.T) {
	n, saved := startWithCalls(t, devnet.Config{Shape: small, Retention: 10 * time.Second})
	time.Sleep(time.Second)
	n.Do(launch.Kill, "host-0-1", "host-0-2")
	for end := time.Now().Add(100 * time.Second); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		saved.bump(n, 1)
	}
	n.Do(launch.Wipe, "host-0-0")
	n.Do(launch.Start, "group:0")
	var count uint64
	var err error
	testnet.Within(40*time.Second, func() bool { count, err = n.counted(0); return err == nil })
	if err != nil || count != uint64(len(saved.txs)) {
		t.Errorf("with every node running, the counter reads %d (%v), after %d receipts", count, err, len(saved.txs))
	}
}
