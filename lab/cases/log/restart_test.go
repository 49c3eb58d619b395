//go:build slow

package log_test

import (
	"cmp"
	"os"
	"strings"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/memo"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/ports"
	"weft.dev/weft/lab/known"
)

var tiny = cluster.Shape{Sequencers: 3, Gateways: 1, Groups: 1, Replicas: 1}

func tinyWith(sequencers int) cluster.Shape {
	return cluster.Shape{Sequencers: sequencers, Gateways: 1, Groups: 1, Replicas: 1}
}

// powerOff kills sequencers, and clears what they keep in their machines' memory.
func (n *network) powerOff(names ...string) {
	for _, p := range n.Do(launch.Kill, names...) {
		n.Must(memo.Drop(memo.Path(certs.Beside(n.ClusterFile), p.Name)))
	}
}

// waitsFor demands that a sequencer comes to wait for another, and stays so. Each says that for a moment as it starts, which shows nothing.
func (n *network) waitsFor(name, other string) {
	n.T.Helper()
	const lasting = time.Second // three times as long as a survey holds out for all voters
	var first time.Time
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(20 * time.Millisecond) {
		asked, why := time.Now(), n.NotReady(name)
		if strings.HasPrefix(why, "waiting to hear from") && strings.Contains(why, other) {
			if first = cmp.Or(first, asked); asked.Sub(first) > lasting {
				return
			}
		} else if why == "" || asked.After(deadline) {
			n.T.Fatalf("%s does not wait for %s: %q", name, other, why)
		}
	}
}

func (n *network) refuses(words string, args ...string) {
	n.T.Helper()
	n.Refuses(words, append(args, "--dir", n.Dir)...)
}

// The holder is the only sequencer left with some saved transactions, and is paused. The machine of the other that had them was not restarted.
func TestARestartOnAnOldDiskStillWaits(t *testing.T) {
	for _, how := range []string{"an old disk", "back from another machine"} {
		t.Run(how, func(t *testing.T) {
			n, saved := startWithCalls(t, devnet.Config{Shape: tiny})
			holder, followers := n.roles()
			laggard, forgetful := followers[0], followers[1]
			var back func(withDisk bool)
			if how == "an old disk" {
				old := n.CopyDisks(launch.Kill, forgetful)
				back = func(bool) { n.RollBack(old) }
			} else {
				back = n.leave(forgetful)
			}
			n.rejoin(forgetful)
			n.Do(launch.Kill, laggard)
			saved.bump(n, 4)

			n.Do(launch.Pause, holder)
			back(true)
			n.Do(launch.Start, followers...)
			n.waitsFor(forgetful, holder)
			if n.Ready(laggard, 4*time.Second) {
				t.Error("they went on without the only sequencer that has the log")
			}
			if how == "an old disk" {
				n.refuses("no majority", "node", "give-up", holder)
			}
			n.Do(launch.Resume, holder)
			saved.goOn(n)
		})
	}
}

func TestSequencersRestartInTurnWhileOneIsDead(t *testing.T) {
	n, saved := startWithCalls(t, devnet.Config{Shape: tiny})
	dead, left := n.roles()
	n.Do(launch.Kill, dead)
	for i := range 6 {
		saved.bump(n, 1)
		n.Do(launch.Kill, left[i%2])
		n.rejoin(left[i%2])
	}
	saved.goOn(n)
}

func TestGivingUpASequencerAfterALossOfPower(t *testing.T) {
	n := start(t, devnet.Config{Shape: tiny})
	var saved savedCalls
	saved.bump(n, 4)
	gone, left := n.roles()
	n.refuses("is running", "node", "give-up", gone)
	n.powerOff("role:sequencer")
	n.Do(launch.Start, left[0])
	n.waitsFor(left[0], gone)
	n.refuses("does not answer either", "node", "give-up", gone)
	n.refuses("no majority", "node", "give-up", gone, left[1])
	n.Do(launch.Start, left[1])
	n.waitsFor(left[1], gone)

	n.Operate("node", "give-up", gone)
	n.Operate("node", "give-up", gone) // it may be repeated
	saved.bump(n, 1)
	n.Operate("node", "replace", gone, "sequencer-3")
	saved.goOn(n)
}

// Until it is removed, which takes a leader, a sequencer that was added may have been given a vote.
func TestASequencerThatWasAddedAndNeverRanStopsNoRestart(t *testing.T) {
	known.Bug(t, 49).FailsWith("waiting to hear from")
	n, saved := startWithCalls(t, devnet.Config{Shape: tinyWith(1)})
	n.addAbsent("sequencer-1")
	n.StartAfter(launch.Kill, "sequencer-0")
	saved.bump(n, 1)
}

func TestGivingUpASequencerThatWasAddedAndNeverRan(t *testing.T) {
	n, saved := startWithCalls(t, devnet.Config{Shape: tinyWith(1)})
	n.addAbsent("sequencer-1")
	n.powerOff("sequencer-0")
	n.Do(launch.Start, "sequencer-0")
	n.waitsFor("sequencer-0", "sequencer-1")
	n.Operate("node", "give-up", "sequencer-1")
	saved.bump(n, 1)
}

// addAbsent puts a sequencer on the list, at an address where nothing listens.
func (n *network) addAbsent(name string) {
	var ports ports.Reservation
	n.T.Cleanup(ports.Release)
	added := []cluster.Node{{Name: name, Role: cluster.Sequencer}}
	n.Must(ports.Assign(added))
	operator := n.Dial()
	roster, _, err := peers.AskLeader(n.T.Context(), operator, protocol.ChangeNodes, &protocol.ChangeRequest{Add: added})
	n.Must(err)
	file := *n.File
	file.Version, file.Nodes = roster.Version, roster.Nodes
	n.Must(file.Save(n.ClusterFile))
}

// No rule could pass this and be safe: see the journal.
func TestAMajorityCarriesOnByItselfAfterALossOfPower(t *testing.T) {
	known.Bug(t, 49).FailsWith("no receipt, with")
	n := start(t, devnet.Config{Shape: tiny})
	new(savedCalls).bump(n, 2)
	_, left := n.roles()
	n.powerOff("role:sequencer")
	n.Do(launch.Start, left...)
	if _, err := n.sendUntil(0, 5*time.Second, counterCall(1, 0)); err != nil {
		t.Errorf("no receipt, with two of three sequencers up: %v", err)
	}
}

// One of three is gone. Another is started once on an old copy of its disk by mistake, and then gets its own disk back.
func TestGivingUpOnceTheRightDiskIsBack(t *testing.T) {
	n, saved := startWithCalls(t, devnet.Config{Shape: tiny})
	gone, left := n.roles()
	old := n.CopyDisks(launch.Pause, left[0])
	n.Do(launch.Kill, gone)
	saved.bump(n, 2)
	n.Do(launch.Kill, left[0])
	n.startOnWrongDisk(left[0], gone, old, func() { n.refuses("no majority", "node", "give-up", gone) })
	saved.goOn(n)
}

// startOnWrongDisk starts a sequencer that is down on an old copy, and then on its own disk. Then the operator gives up the sequencer that it waits for.
func (n *network) startOnWrongDisk(name, gone string, old map[string]string, meanwhile func()) {
	dir := launch.NodeFolder(n.Dir, name)
	n.Must(os.Rename(dir, dir+".right"))
	n.RollBack(old)
	n.Do(launch.Start, name)
	n.waitsFor(name, gone)
	meanwhile()
	n.Do(launch.Wipe, name)
	n.Must(os.Rename(dir+".right", dir))
	n.Do(launch.Start, name)
	n.waitsFor(name, gone)
	n.Operate("node", "give-up", gone)
}

// The commands that added them were killed before they had saved the cluster file. For only one, three voters would not wait.
func TestGivingUpASequencerThatTheClusterFileLacks(t *testing.T) {
	n, saved := startWithCalls(t, devnet.Config{Shape: tiny})
	n.addAbsent("sequencer-3")
	n.addAbsent("sequencer-4")
	n.Must(n.File.Save(n.ClusterFile))
	saved.bump(n, 1)
	n.powerOff("role:sequencer")
	n.Do(launch.Start, "role:sequencer")
	for _, name := range n.Role(cluster.Sequencer) {
		n.waitsFor(name, "sequencer-3")
	}
	n.refuses("no sequencer", "node", "give-up", "sequencer-5")
	n.Operate("node", "give-up", "sequencer-3", "sequencer-4")
	saved.goOn(n)
}
