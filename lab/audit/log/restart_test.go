//go:build slow

package log_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/lab/known"
)

var logTiny = cluster.Shape{Sequencers: 3, Gateways: 1, Groups: 1, Replicas: 1}

// powerOff kills sequencers, and clears what they keep in their machines' memory.
func (n *logNet) powerOff(names ...string) {
	for _, p := range n.do(launch.Kill, names...) {
		n.must(os.Remove(node.MemoPath(certs.Beside(n.ClusterFile), p.Name)))
	}
}

func (n *logNet) waitsFor(name, other string) {
	n.t.Helper()
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(20 * time.Millisecond) {
		why := n.readyz(n.do(launch.Status, name)[0])
		if strings.HasPrefix(why, "waiting to hear from") && strings.Contains(why, other) {
			return
		} else if why == "" || time.Now().After(deadline) {
			n.t.Fatalf("%s does not wait for %s: %q", name, other, why)
		}
	}
}

func (n *logNet) refuses(words string, args ...string) {
	n.t.Helper()
	output, err := exec.CommandContext(n.t.Context(), n.binary, append(args, "--dir", n.dir)...).CombinedOutput()
	if err == nil || !strings.Contains(string(output), words) {
		n.t.Fatalf("weft %v: %v\n%s", args, err, output)
	}
}

// The holder is the only sequencer left with some saved transactions, and is paused. The machine of the other that had them was not restarted.
func TestARestartOnAnOldDiskStillWaits(t *testing.T) {
	for _, how := range []string{"an old disk", "back from another machine"} {
		t.Run(how, func(t *testing.T) {
			n := logStart(t, devnet.Config{Shape: logTiny})
			var saved logSaved
			saved.bump(n, 2)
			holder, followers := n.roles()
			laggard, forgetful := followers[0], followers[1]
			memoPath := node.MemoPath(certs.Beside(n.ClusterFile), forgetful)
			n.do(launch.Kill, forgetful)
			memo, err := os.ReadFile(memoPath)
			n.must(err)
			old := map[string]string{forgetful: t.TempDir()}
			n.must(os.CopyFS(old[forgetful], os.DirFS(launch.NodeFolder(n.dir, forgetful))))
			if how != "an old disk" {
				n.must(os.Remove(memoPath))
			}
			n.do(launch.Start, forgetful)
			if !n.ready(forgetful, 30*time.Second) {
				t.Fatal("it did not rejoin")
			}
			n.do(launch.Kill, laggard)
			saved.bump(n, 4)

			n.do(launch.Pause, holder)
			if n.rollBack(old); how != "an old disk" {
				n.must(os.WriteFile(memoPath, memo, 0o600))
			}
			n.do(launch.Start, followers...)
			n.waitsFor(forgetful, holder)
			if n.ready(laggard, 4*time.Second) {
				t.Error("they went on without the only sequencer that has the log")
			}
			if how == "an old disk" {
				n.refuses("no majority", "node", "give-up", holder)
			}
			n.do(launch.Resume, holder)
			saved.bump(n, 1)
			saved.check(n, 0)
		})
	}
}

func TestGivingUpASequencerAfterALossOfPower(t *testing.T) {
	n := logStart(t, devnet.Config{Shape: logTiny})
	var saved logSaved
	saved.bump(n, 4)
	gone, left := n.roles()
	n.refuses("is running", "node", "give-up", gone)
	n.powerOff("role:sequencer")
	n.do(launch.Start, left[0])
	n.waitsFor(left[0], gone)
	n.refuses("does not answer either", "node", "give-up", gone)
	n.refuses("no majority", "node", "give-up", gone, left[1])
	n.do(launch.Start, left[1])
	n.waitsFor(left[1], gone)

	n.weft("node", "give-up", gone)
	n.weft("node", "give-up", gone) // it may be repeated
	saved.bump(n, 1)
	n.weft("node", "replace", gone, "sequencer-3")
	saved.bump(n, 1)
	saved.check(n, 0)
}

// Until it is removed, which takes a leader, a sequencer that was added may have been given a vote.
func TestASequencerThatWasAddedAndNeverRanStopsNoRestart(t *testing.T) {
	known.Bug(t, 49)
	shape := logTiny
	shape.Sequencers = 1
	n := logStart(t, devnet.Config{Shape: shape})
	var saved logSaved
	saved.bump(n, 2)
	n.addAbsent("sequencer-1")
	n.do(launch.Kill, "sequencer-0")
	n.do(launch.Start, "sequencer-0")
	saved.bump(n, 1)
}

func TestGivingUpASequencerThatWasAddedAndNeverRan(t *testing.T) {
	shape := logTiny
	shape.Sequencers = 1
	n := logStart(t, devnet.Config{Shape: shape})
	var saved logSaved
	saved.bump(n, 2)
	n.addAbsent("sequencer-1")
	n.powerOff("sequencer-0")
	n.do(launch.Start, "sequencer-0")
	n.waitsFor("sequencer-0", "sequencer-1")
	n.weft("node", "give-up", "sequencer-1")
	saved.bump(n, 1)
}

// addAbsent puts a sequencer on the list, at an address where nothing listens.
func (n *logNet) addAbsent(name string) {
	var ports node.Ports
	n.t.Cleanup(ports.Release)
	added := []cluster.Node{{Name: name, Role: cluster.Sequencer}}
	n.must(ports.Assign(added))
	operator, err := node.Dial(n.ClusterFile)
	n.must(err)
	defer operator.Close()
	roster, _, err := peers.AskLeader(n.t.Context(), operator, protocol.ChangeNodes, &protocol.ChangeRequest{Add: added})
	n.must(err)
	file := *n.File
	file.Version, file.Nodes = roster.Version, roster.Nodes
	n.must(file.Save(n.ClusterFile))
}

// No rule could pass this and be safe: see the journal.
func TestAMajorityCarriesOnByItselfAfterALossOfPower(t *testing.T) {
	known.Bug(t, 49)
	n := logStart(t, devnet.Config{Shape: logTiny})
	new(logSaved).bump(n, 2)
	_, left := n.roles()
	n.powerOff("role:sequencer")
	n.do(launch.Start, left...)
	if _, err := n.sendUntil(0, 5*time.Second, logBump(1, 0)); err != nil {
		t.Errorf("no receipt, with two of three sequencers up: %v", err)
	}
}
