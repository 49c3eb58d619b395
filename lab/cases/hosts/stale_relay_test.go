//go:build slow

package hosts_test

import (
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/lab/testnet"
)

// An operator who is told that it is ready goes on to replace the disk of the group's other host.
func TestAHostBesideARelayThatIsCutOffIsNotReady(t *testing.T) {
	const name, relay = "host-0-1", "relay-0"
	n := start(t, devnet.Config{Shape: cluster.Shape{Groups: 1, Replicas: 2, Sequencers: 1, Relays: 1}}, testnet.WithLinks)
	n.deploy(counterCode)
	n.Do(launch.Kill, name)
	mend := n.Isolate(name, relay)
	n.deploy(counterCode)
	n.StartAfter(launch.Wipe, name)
	n.staysNotReady(10*time.Second, name)
	mend()
	n.AwaitReady(name)
}

// The leader's word from before the pause says nothing of what has been saved since.
func TestAHostThatGoesOnAfterAPauseBesideARelayThatIsCutOffIsNotReady(t *testing.T) {
	const name, relay = "host-0-1", "relay-0"
	n := start(t, devnet.Config{Shape: cluster.Shape{Groups: 1, Replicas: 2, Sequencers: 1, Relays: 1}}, testnet.WithLinks)
	n.deploy(counterCode)
	n.AwaitReady(name)
	n.Do(launch.Pause, name)
	time.Sleep(2 * time.Second) // the request that it had open is answered
	mend := n.Isolate(name, relay)
	n.deploy(counterCode)
	time.Sleep(5 * time.Second)
	n.Do(launch.Resume, name)
	n.staysNotReady(5*time.Second, name)
	mend()
	n.AwaitReady(name)
}
