//go:build slow

package log_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// savedCalls is what a client has been told: account 0 has called the counter so many times.
type savedCalls struct {
	txs      []*types.Transaction
	receipts []*counterReceipt
}

func (s *savedCalls) bump(n *network, times int) {
	n.T.Helper()
	for range times {
		tx := counterCall(0, uint64(len(s.txs)))
		s.txs, s.receipts = append(s.txs, tx), append(s.receipts, n.mustSend(tx))
	}
}

// check accepts any error and any delay from a gateway, but no answer that contradicts what was saved.
func (s *savedCalls) check(n *network, gateway int) {
	t, total := n.T, uint64(len(s.txs))
	t.Helper()
	last := s.receipts[total-1]
	block, err := n.number(gateway, "eth_blockNumber")
	if err != nil {
		t.Logf("the gateway does not answer, which is right if the log is in doubt: %v", err)
		return
	}
	if block+1 < uint64(last.BlockNumber) {
		t.Errorf("eth_blockNumber is %d, after a receipt in block %d", block, last.BlockNumber)
	}
	if count, err := n.counted(gateway); err == nil && count != total {
		t.Errorf("the counter reads %d at latest, after %d receipts", count, total)
	}
	sender := testnet.Address(cluster.DevKeys()[0])
	if nonce, err := n.number(gateway, "eth_getTransactionCount", sender, "latest"); err == nil && nonce != total {
		t.Errorf("the sender's nonce is %d at latest, after %d receipts", nonce, total)
	}
	if got, err := n.receipt(gateway, last.TransactionHash); err == nil && got.String() != last.String() {
		t.Errorf("the last receipt was %v, and is now %v", last, got)
	}

	// Another account goes on calling the counter. Each call must see all the earlier ones.
	others := uint64(0)
	for ; others < total; others++ {
		got, err := n.sendUntil(gateway, 10*time.Second, counterCall(1, others))
		if err != nil {
			t.Logf("a new transaction has no receipt: %v", err)
			return
		}
		if want := total + others + 1; got.count() != want && others < 2 {
			t.Errorf("a new transaction has the receipt %v, but is call number %d", got, want)
		}
	}
	// The first account sends its old transactions again.
	for i, tx := range s.txs {
		got, err := n.sendUntil(gateway, 10*time.Second, tx)
		if err != nil {
			t.Logf("transaction %d, sent again: %v", i, err)
			return
		}
		if got.String() != s.receipts[i].String() {
			t.Errorf("transaction %d ran twice: its receipt was %v, and is now %v", i, s.receipts[i], got)
			break
		}
	}
	count, err := n.counted(gateway)
	t.Logf("at the end the counter reads %d (%v); %d different transactions have called it", count, err, total+others)
}

var small = cluster.Shape{Sequencers: 3, Gateways: 1, Groups: 1, Replicas: 3}

// A network grows from one sequencer to three. Then one disk goes back: sequencer-0's, to a copy from before that.
// The other two keep their disks, and the cluster file names all three.
func TestAnOldDiskFromBeforeGrowthLeadsNoSecondLog(t *testing.T) {
	n, saved := startWithCalls(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Gateways: 1, Groups: 1, Replicas: 3}})
	old := n.CopyDisks(launch.Pause, "sequencer-0")
	n.Operate("node", "add", "sequencer-1", "--role", "sequencer")
	n.Operate("node", "add", "sequencer-2", "--role", "sequencer")
	saved.bump(n, 3)

	n.RollBack(old)
	saved.bump(n, 3) // the other two carry on

	// The other two are slow for a moment. Without that it is a race between sequencer-0's
	// election, 10 to 120 ms after its start, and the leader's first heartbeat.
	n.Do(launch.Pause, "sequencer-1", "sequencer-2")
	n.Do(launch.Start, "sequencer-0")
	if n.Ready("sequencer-0", 2*time.Second) {
		t.Error("sequencer-0 is ready on an old disk, without having heard any other")
	}
	if count, err := n.counted(0); err == nil && count != 8 {
		t.Errorf("the counter reads %d at latest, after 8 receipts", count)
	}
	n.Do(launch.Resume, "sequencer-1", "sequencer-2")
	time.Sleep(2 * time.Second)
	n.expectOneLeader()
	saved.check(n, 0)
}

// The same, where sequencer-0's machine still has its first cluster file, as docs/nodes.md allows: "the other machines'
// files may stay as they are". Its old disk knows no other sequencer, so it refuses their calls. That needs no pause and no luck.
func TestAnOldDiskAndTheFirstFileLeadNoSecondLog(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 1, Gateways: 1, Groups: 1, Replicas: 3}})
	firstFile := filepath.Join(n.Dir, "first.json")
	data, err := os.ReadFile(n.ClusterFile)
	n.Must(errors.Join(err, os.WriteFile(firstFile, data, 0o600)))
	var saved savedCalls
	saved.bump(n, 2)
	old := n.CopyDisks(launch.Pause, "sequencer-0")
	n.Operate("node", "add", "sequencer-1", "--role", "sequencer")
	n.Operate("node", "add", "sequencer-2", "--role", "sequencer")
	saved.bump(n, 3)
	n.RollBack(old)
	saved.bump(n, 3)

	n.Background("run", "--cluster", firstFile, "--name", "sequencer-0", "--dir", launch.NodeFolder(n.Dir, "sequencer-0"))
	time.Sleep(3 * time.Second)
	n.expectOneLeader()
	n.StartAfter(launch.Kill, "gateway-0") // a gateway that starts asks sequencer-0 first
	n.Ready("gateway-0", 10*time.Second)
	saved.check(n, 0)
}

// docs/nodes.md: "One case is not noticed: every sequencer's whole folder going back to an older copy at once."
// All hosts, the gateway and history keep running, and know later positions. To stop would be right.
func TestSequencersThatAllGoBackGiveNoWrongAnswer(t *testing.T) {
	n, saved := startWithCalls(t, devnet.Config{Shape: small})
	old := n.CopyDisks(launch.Pause, "role:sequencer")
	saved.bump(n, 6)
	time.Sleep(3 * time.Second)

	n.RollBack(old)
	n.Do(launch.Start, "role:sequencer")
	n.Ready("sequencer-0", 10*time.Second)
	saved.check(n, 0)
}

// Two of three sequencers lose their disks, while the third is down. Nobody follows any procedure: all are just started.
// README.md calls that "more than replication covers", so the network may stop. It must not go on as if nothing were lost.
func TestAMajorityWipedBesideALaggardGivesNoWrongAnswer(t *testing.T) {
	for _, relays := range []int{0, 1} {
		t.Run(map[int]string{0: "no relay", 1: "a relay has the whole log"}[relays], func(t *testing.T) {
			shape := small
			shape.Relays = relays
			n, saved := startWithCalls(t, devnet.Config{Shape: shape})
			leader, followers := n.roles()
			time.Sleep(300 * time.Millisecond)
			n.Do(launch.Kill, followers[0])
			saved.bump(n, 6)
			time.Sleep(3 * time.Second)

			n.Do(launch.Wipe, leader, followers[1])
			n.Do(launch.Start, "role:sequencer")
			n.Ready(followers[0], 10*time.Second)
			saved.check(n, 0)
		})
	}
}

// docs/nodes.md: "If it has lost its disk too, stopping all the sequencers and then starting them makes them go on without that
// record, and hosts that ran it must be rebuilt". Here a relay and every host still have the records. Any restart of the
// sequencers does this, a loss of power too, and nothing then stops the hosts that ran them, or says which those are.
func TestARestartDoesNotForgetThatRecordsAreMissing(t *testing.T) {
	shape := small
	shape.Relays = 1
	n, saved := startWithCalls(t, devnet.Config{Shape: shape})
	holder, followers := n.roles()
	laggard, wiped := followers[0], followers[1]
	time.Sleep(300 * time.Millisecond)
	n.Do(launch.Kill, laggard)
	saved.bump(n, 6)
	time.Sleep(time.Second)

	n.StartAfter(launch.Wipe, wiped)
	time.Sleep(time.Second) // it hears from the holder how far the log went
	n.Do(launch.Wipe, holder)
	n.Do(launch.Start, laggard)
	time.Sleep(time.Second)
	n.Do(launch.Start, holder)
	if n.Ready(laggard, 3*time.Second) {
		t.Log("the sequencers go on at once")
	} else {
		t.Logf("before the restart %s says: %s", laggard, n.NotReady(laggard))
	}

	n.StartAfter(launch.Kill, "role:sequencer")
	n.Ready(laggard, 10*time.Second)
	saved.check(n, 0)
}

// This holds: a majority that has forgotten waits for the one sequencer that has not, and nothing is lost.
func TestAMajorityThatForgetsWaitsForThePausedOther(t *testing.T) {
	for _, how := range []string{"wiped", "old disks"} {
		t.Run(how, func(t *testing.T) {
			n, saved := startWithCalls(t, devnet.Config{Shape: small})
			leader, followers := n.roles()
			old := n.CopyDisks(launch.Pause, followers...)
			saved.bump(n, 6)
			n.Do(launch.Pause, followers...) // or they might elect one of them, and save records that the leader lacks
			n.Do(launch.Pause, leader)
			if how == "wiped" {
				n.Do(launch.Wipe, followers...)
			} else {
				n.RollBack(old)
			}
			n.Do(launch.Start, followers...)
			if slices.ContainsFunc(followers, func(name string) bool { return n.Ready(name, 2*time.Second) }) {
				t.Error("they went on without the only sequencer that has the log")
			}
			n.Do(launch.Resume, leader)
			n.MustBeReady(followers[0], 30*time.Second)
			saved.check(n, 0)
		})
	}
}

// startWithCalls starts a network that has saved two calls.
func startWithCalls(t *testing.T, config devnet.Config, options ...testnet.Option) (n *network, saved savedCalls) {
	t.Helper()
	n = start(t, config, options...)
	saved.bump(n, 2)
	return n, saved
}

// goOn demands that the network saves one more call, and has lost none.
func (s *savedCalls) goOn(n *network) {
	n.T.Helper()
	s.bump(n, 1)
	s.check(n, 0)
}
