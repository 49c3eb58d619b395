//go:build slow

package operator_test

import (
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
)

// docs/nodes.md: "the other machines' files may stay as they are". Here both relays of the first file are left.
func TestAnEmptyDiskNeedsOnlyARelayOfItsOldFile(t *testing.T) {
	for name, c := range map[string]struct {
		wiped    string
		replaced []string
	}{
		"Sequencer":               {"sequencer-2", []string{"sequencer-0", "sequencer-1"}},
		"Relay":                   {"relay-1", []string{"sequencer-0", "sequencer-1", "sequencer-2"}},
		"ControlOneSequencerLeft": {"sequencer-2", []string{"sequencer-0"}},
		"ControlHost":             {"host-0-1", []string{"sequencer-0", "sequencer-1", "sequencer-2"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 3, Relays: 2, Groups: 1, Replicas: 2}})
			counter, etc := n.deployCounter(), n.copySettings(n.File)
			n.replace(c.replaced...)
			n.Do(launch.Wipe, c.wiped)
			n.runApart(etc, c.wiped, launch.NodeFolder(n.Dir, c.wiped))
			n.count(counter)
			n.MustBeReady(c.wiped, 40*time.Second)
		})
	}
}

// The same promise, for a node that keeps its disk but is down while the sequencers are replaced. There is no relay.
func TestANodeThatWasDownFindsTheNewSequencers(t *testing.T) {
	for name, replaced := range map[string][]string{"All": {"sequencer-0", "sequencer-1", "sequencer-2"}, "Control": {"sequencer-0", "sequencer-1"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 3, Groups: 1, Replicas: 2}})
			counter, etc := n.deployCounter(), n.copySettings(n.File)
			n.Do(launch.Kill, "host-0-1")
			n.replace(replaced...)
			n.runApart(etc, "host-0-1", launch.NodeFolder(n.Dir, "host-0-1"))
			n.count(counter)
			n.MustBeReady("host-0-1", 30*time.Second)
		})
	}
}

// It keeps running, and its peers are all strangers by the time that it hears anything.
func TestASequencerThatWasPausedFindsTheNewOnes(t *testing.T) {
	n := start(t, devnet.Config{Shape: cluster.Shape{Sequencers: 3, Groups: 1, Replicas: 1}})
	counter := n.deployCounter()
	n.Do(launch.Pause, "sequencer-2")
	n.count(counter)
	time.Sleep(6 * time.Second) // its open question for the list is answered with no news
	n.replace("sequencer-0", "sequencer-1")
	n.Do(launch.Kill, "sequencer-0b")
	n.Do(launch.Resume, "sequencer-2")
	time.Sleep(time.Second) // until it has noticed that its leader is gone
	n.MustBeReady("sequencer-2", 30*time.Second)
	n.count(counter)
}

// replace gives each node an heir whose name ends in b.
func (n *network) replace(names ...string) {
	for _, old := range names {
		n.Weft("node", "replace", old, old+"b", "--dir", n.Dir)
	}
}
