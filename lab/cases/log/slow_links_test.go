//go:build slow

package log_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/fault"
	"weft.dev/weft/lab/testnet"
)

// The transaction takes over a second on each link between sequencers. On the slowest it takes longer than a silent connection is kept.
func TestALargeTransactionIsSavedOverSlowLinks(t *testing.T) {
	for _, c := range []struct{ sequencers, bytesPerSecond int }{{3, 100_000}, {5, 100_000}, {3, 25_000}} {
		t.Run(fmt.Sprint(c.sequencers, "At", c.bytesPerSecond), func(t *testing.T) {
			n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: c.sequencers, Groups: 1, Replicas: 1}}, testnet.WithLinks)
			n.mustSend(counterCall(0, 0))
			n.Links.Narrow(n.Role(cluster.Sequencer), n.Role(cluster.Sequencer), c.bytesPerSecond)
			began := time.Now()
			if _, err := n.sendUntil(0, time.Minute, sign(cluster.DevKeys()[1], 0, &common.Address{1}, testnet.Incompressible(120_000))); err != nil {
				t.Fatalf("%v\n%s", err, n.Metrics("sequencer-0", "term"))
			}
			t.Logf("it took %v\n%s", time.Since(began), n.Metrics("sequencer-0", "term"))
			if count := n.mustSend(counterCall(0, 1)).count(); count != 2 {
				t.Errorf("the counter is at %d", count)
			}
		})
	}
}

// All disks are equally slow, but the followers' seem quick while the transaction is on its way. A hand-over would have it sent all over again.
func TestALargeTransactionIsSavedOverSlowLinksAndSlowSyncs(t *testing.T) {
	n := start(t, devnet.Config{Shape: tiny}, testnet.WithLinks)
	n.mustSend(counterCall(0, 0))
	all := n.Role(cluster.Sequencer)
	n.SetCondition(fault.Condition{SyncsTake: 200 * time.Millisecond}, all...)
	n.Links.Narrow(all, all, 25_000)
	n.mustSend(large())
	if count := n.mustSend(counterCall(0, 1)).count(); count != 2 {
		t.Errorf("the counter is at %d", count)
	}
}

// Each large transaction outlasts the leader, and nobody can be elected until it is through.
func TestLargeTransactionsAreSavedByABareMajorityOverSlowLinks(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 3, Groups: 1, Replicas: 1}}, testnet.WithLinks)
	n.mustSend(counterCall(0, 0))
	_, followers := n.roles()
	n.Do(launch.Kill, followers[0])
	n.Links.Narrow(n.Role(cluster.Sequencer), n.Role(cluster.Sequencer), 100_000)
	for range 3 {
		if _, err := n.sendUntil(0, time.Minute, large()); err != nil {
			t.Fatalf("%v\n%s", err, n.Metrics(followers[1], "term"))
		}
	}
	if count := n.mustSend(counterCall(0, 1)).count(); count != 2 {
		t.Errorf("the counter is at %d", count)
	}
}

// At first each large transaction takes 80 ms on every link, which deposes nobody.
func TestALeaderWhoseLinksAloneBecomeSlowIsReplaced(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 3, Groups: 1, Replicas: 1}}, testnet.WithLinks)
	n.Links.Narrow(n.Role(cluster.Sequencer), n.Role(cluster.Sequencer), 1_500_000)
	n.mustSend(large())
	first, _ := n.roles()
	n.Restart(first)
	n.mustSend(large())
	leader, followers := n.roles()
	n.Links.Narrow([]string{leader}, followers, 60_000)
	for range 3 {
		n.mustSend(large())
	}
	if now, _ := n.roles(); now == leader {
		t.Errorf("%s has kept the lead", leader)
	}
}

// Large transactions have deposed one leader, so the next is borne. Then its links alone become far slower, and minutes of records wait on them.
func TestASlowLeaderThatIsBorneHandsOverPastItsBacklog(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 3, Groups: 1, Replicas: 1}}, testnet.WithLinks)
	all := n.Role(cluster.Sequencer)
	n.Links.Narrow(all, all, 200_000)
	for range 4 {
		n.mustSend(large())
	}
	leader, followers := n.roles()
	n.Links.Narrow([]string{leader}, followers, 25_000)
	n.Links.Narrow(followers, all, 0)
	var senders sync.WaitGroup
	for range 30 { // 144 s on the leader's links
		senders.Go(func() {
			if _, err := n.sendUntil(0, time.Minute, large()); err != nil {
				t.Error(err)
			}
		})
	}
	senders.Wait()
}

func large() *types.Transaction {
	return sign(testnet.NewKey(), 0, &common.Address{1}, testnet.Incompressible(120_000))
}

// Each gateway reaches a majority of the sequencers, so no change of leader serves them all.
func TestAGatewayThatReachesOnlyFollowersIsServed(t *testing.T) {
	shape := tiny
	shape.Gateways = 3
	n := start(t, devnet.Config{Shape: shape}, testnet.WithLinks)
	for i := range 3 {
		n.Links.Part([]string{fmt.Sprint("gateway-", i)}, []string{fmt.Sprint("sequencer-", i)})
	}
	for i := range 3 {
		if _, err := n.sendUntil(i, time.Minute, counterCall(i, 0)); err != nil {
			t.Fatalf("gateway-%d gets no receipt: %v", i, err)
		}
	}
}

// With five sequencers, each restart leaves a quorum. Whichever leads, one gateway needs a detour.
func TestADetourOutlastsTheSequencerThatCarriesIt(t *testing.T) {
	const size = 5
	shape := tinyWith(size)
	shape.Gateways = size
	n := start(t, devnet.Config{Shape: shape}, testnet.WithLinks)
	for i := range size {
		n.Links.Part([]string{fmt.Sprint("gateway-", i)}, []string{fmt.Sprint("sequencer-", i)})
	}
	_, followers := n.roles()
	for _, name := range followers {
		n.Do(launch.Kill, name)
		i := slices.Index(n.Role(cluster.Sequencer), n.Leading())
		if _, err := n.sendUntil(i, time.Minute, large()); err != nil {
			t.Fatalf("without %s, gateway-%d gets no receipt: %v", name, i, err)
		}
		n.Do(launch.Start, name)
		n.AwaitReady(name)
	}
}
