//go:build slow

package hosts_test

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// A node that says that it is ready has all that was saved 5 s before. An operator may empty the next disk on that word.
const mostBehind = 5 * time.Second

// staysNotReady demands that of some nodes for a while.
func (n *network) staysNotReady(period time.Duration, names ...string) {
	n.T.Helper()
	for _, name := range names {
		if n.Ready(name, period) {
			n.T.Errorf("%s is ready, though it lacks a transaction that was saved over %v ago", name, mostBehind)
		}
	}
}

// lacksWhatWasSaved waits for mostBehind, and reports whether a host has yet to store what was saved before that. It must not be ready then.
func (n *network) lacksWhatWasSaved(name string, wait func()) bool {
	saved := n.Health("sequencer-0").Position
	for began := time.Now(); time.Since(began) < mostBehind+time.Second; { // a second for storing
		wait()
	}
	said := n.Health(name)
	if said.Position < saved && said.NotReady == "" {
		n.T.Errorf("%s is ready at position %d, though %d was saved over %v ago", name, said.Position, saved, mostBehind)
	}
	return said.Position < saved
}

// It gets the entries in its short moments, but not their results. No replica that it reaches could show it up.
func TestAHostThatPausesAgainAndAgainIsNotReadyOnceItIsBehind(t *testing.T) {
	const name = "host-0-1"
	n := start(t, devnet.Config{Shape: cluster.Shape{Groups: 1, Replicas: 2, Sequencers: 1}}, testnet.WithLinks)
	burner := n.deploy(common.FromHex("5f546001015f555b5a6161a8106007570000")) // counts, and loops until its gas is nearly gone
	mend := n.Links.Part([]string{name}, []string{"host-0-0"})
	load := n.Client(0).Stream(100*time.Millisecond, func() hexutil.Bytes { return testnet.Call(burner, nil) })
	n.Until("the host lacks what was saved a while ago", func() bool {
		return n.lacksWhatWasSaved(name, func() {
			n.Do(launch.Pause, name)
			time.Sleep(1500 * time.Millisecond)
			n.Do(launch.Resume, name)
			time.Sleep(30 * time.Millisecond)
		})
	})
	load.Stop()
	mend()
	n.AwaitReady(name)
}

// The relay is so distant that it gets a page of the log in over a second, and the log grows faster.
func TestAHostThatFollowsASlowRelayIsNotReady(t *testing.T) {
	const name, relay = "host-0-1", "relay-0"
	n := start(t, devnet.Config{Shape: cluster.Shape{Groups: 1, Replicas: 2, Sequencers: 1, Relays: 1}}, testnet.WithLinks)
	n.Links.Delay(relay, 300*time.Millisecond)
	n.Links.Throttle([]string{relay}, 1<<20) // a third of what the load needs
	n.StartAfter(launch.Kill, relay)
	n.Until("the relay follows the log", func() bool { return n.Metric(relay, "weft_relay_seq") > 0 })
	mend := n.Links.Part([]string{name}, slices.Concat(n.Role(cluster.Sequencer), []string{"host-0-0"}))
	load := n.Client(0).Stream(30*time.Millisecond, func() hexutil.Bytes {
		data := make([]byte, 100<<10)
		rand.Read(data)
		return testnet.Call(common.Address{1}, data)
	})
	n.Until("the host lacks what was saved a while ago", func() bool {
		return n.lacksWhatWasSaved(name, func() { time.Sleep(time.Second) })
	})
	load.Stop()
	mend()
	n.AwaitReady(name)
}

func TestARelayOrSequencerThatGoesOnAfterAPauseAndIsCutOffIsNotReady(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Groups: 1, Replicas: 1, Sequencers: 3, Relays: 1}}, testnet.WithLinks)
	names := []string{"relay-0", "sequencer-1"}
	n.Do(launch.Pause, names...)
	mend := n.Isolate(names...)
	n.deploy(counterCode)
	time.Sleep(mostBehind)
	for _, name := range names {
		n.Do(launch.Resume, name)
		n.staysNotReady(2*time.Second, name)
	}
	mend()
	n.AwaitReady(launch.All)
}

// The other two go on sealing, and the relays that they reach prune.
func TestAHistoryNodeBesideACutOffRelayIsNotReady(t *testing.T) {
	const name, relay = "history-2", "relay-0"
	n := start(t, devnet.Config{Shape: cluster.Shape{Groups: 1, Replicas: 1, Sequencers: 1, Relays: 1, History: 3}, Retention: 4 * time.Second}, testnet.WithLinks)
	n.Until("the relay has pruned", func() bool { return n.Health(relay).OldestBlock > 1 })
	n.AwaitReady(name)
	n.Do(launch.Pause, name)
	mend := n.Isolate(name, relay)
	block := uint64(n.send(nil, testnet.Creation(counterCode), 8_000_000).BlockNumber)
	n.Until("the transaction is pruned", func() bool { return n.Health("sequencer-0").OldestBlock > block })
	time.Sleep(mostBehind)
	n.Do(launch.Resume, name)
	n.staysNotReady(3*time.Second, name)
	n.StartAfter(launch.Kill, name)
	n.staysNotReady(5*time.Second, name)
	mend()
	n.AwaitReady(name)
}
