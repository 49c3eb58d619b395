package roles_test

import (
	"context"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/membership"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/lab/known"
)

// staysClosed demands that a sequencer comes to say some words, and is never ready before.
func (l *lineage) staysClosed(name, words string) {
	l.t.Helper()
	l.until(name+" says "+words, func() bool {
		why := l.envs[name].NotReady()
		if why == "" {
			l.t.Fatalf("%s goes on with a log that has gone back", name)
		}
		return strings.Contains(why, words)
	})
}

// meet starts some nodes, and returns once each sequencer's disk knows that they follow the log.
func (l *lineage) meet(names ...string) {
	l.t.Helper()
	l.start(names...)
	for _, name := range names {
		l.until(name+" has had the time from a leader", func() bool {
			said, err := protocol.AskProof.Call(l.t.Context(), l.envs["sequencer-0"].Network.Member(name).Peer, &protocol.Testimony{})
			return err == nil && said.ReckonedMs != 0
		})
	}
	for _, sequencer := range l.sequencers {
		l.until(sequencer+" has noted them", func() bool {
			var notes struct{ Keepers []string }
			return l.envs[sequencer].LoadNote("continuity", &notes) == nil && len(notes.Keepers) == len(names)
		})
	}
}

func TestAfterARebootTheLogWaitsForMostNodesThatKeepData(t *testing.T) {
	if clocktest.Run(t, TestAfterARebootTheLogWaitsForMostNodesThatKeepData) {
		return
	}
	const waiting = "nodes that keep data"
	l, keepers := newLineage(t, cluster.Shape{Groups: 2, Relays: 1}), []string{"host-0-0", "host-1-0", "relay-0"}
	l.start(l.sequencers...)
	l.meet(keepers...)
	old := l.stop(l.sequencers...)
	l.start(l.sequencers...)
	l.show("host-0-0")
	l.stop(keepers...)
	newer := l.stop(l.sequencers...)

	l.putBack(old)
	l.staysClosed("sequencer-0", waiting)
	l.start("host-0-0")
	l.mustBeStopped()

	l.stop("host-0-0")
	l.putBack(newer)
	l.staysClosed("sequencer-0", waiting)
	l.must(membership.GiveUp(t.Context(), clocktest.Sockets(), l.Path, keepers, io.Discard))
	l.save()

	l.putBack(l.stop(l.sequencers...))
	l.start(keepers[1:]...)
	l.needsAnswer(protocol.TopicLogEnd)
}

func TestAnEarlierReleasesDiskWaitsForMostListedNodes(t *testing.T) {
	if clocktest.Run(t, TestAnEarlierReleasesDiskWaitsForMostListedNodes) {
		return
	}
	const name = "sequencer-0"
	l := newLineage(t, cluster.Shape{Replicas: 2})
	l.store(name)
	l.meet("host-0-0")
	l.stop("host-0-0")
	old := l.stop(name)
	l.must(old[name].Remove(nodetest.Dir + "/continuity")) // which names no keepers there
	l.putBack(old)
	l.staysClosed(name, "nodes that keep data")
	l.start("host-0-0")
	l.save()
}

// The empty sequencer can't yet tell whether the holder's log is the network's, but must not forget how far it went.
func TestACommitIsOwedThoughItsLogWasConfirmedOnlyLater(t *testing.T) {
	if clocktest.Run(t, TestACommitIsOwedThoughItsLogWasConfirmedOnlyLater) {
		return
	}
	const holder, wiped, laggard = "sequencer-0", "sequencer-1", "sequencer-2"
	l := newLineage(t, cluster.Shape{Sequencers: 3})
	l.store(l.sequencers...)
	l.stop(laggard)
	l.outgrow(l.save().Seq + 5)
	l.stop(wiped)
	l.says("no sequencer leads", holder)
	l.putBack(map[string]vfs.FS{wiped: vfs.NewCrashableMem()})
	l.until("it has heard the holder", func() bool {
		var notes struct{ CommitsHeard map[uint64]uint64 }
		return l.envs[wiped].LoadNote("continuity", &notes) == nil && notes.CommitsHeard != nil
	})
	disks := l.stop(wiped)
	disks[holder] = vfs.NewCrashableMem()
	l.putBack(disks)
	l.start(laggard)
	l.staysClosed(wiped, "no sequencer that has it leads")
}

// That group is the only one, so no other waits for it.
func TestALogThatOnlyAnAbsentGroupHasSeenIsNotContinued(t *testing.T) {
	if clocktest.Run(t, TestALogThatOnlyAnAbsentGroupHasSeenIsNotContinued) {
		return
	}
	l := newLineage(t, cluster.Shape{})
	l.start(l.sequencers...)
	l.meet("host-0-0")
	old := l.stop(l.sequencers...)
	l.start(l.sequencers...)
	l.show("host-0-0")
	l.stop("host-0-0")
	l.putBack(old)
	if head, err := l.try(time.Minute); err == nil {
		t.Errorf("position %d was given out a second time", head.Position)
	}
}

func TestAMachinesMemoryNoticesALostChange(t *testing.T) {
	if clocktest.Run(t, TestAMachinesMemoryNoticesALostChange) {
		return
	}
	for what, change := range map[string]func(*lineage){
		"of nodes": func(l *lineage) { l.addLane(0) },
		"of teams": func(l *lineage) {
			ctx, cancel := context.WithTimeout(l.t.Context(), time.Minute)
			defer cancel()
			_, _, err := peers.AskLeader(ctx, l.operator, protocol.ChangeTeam, &protocol.TeamChange{Name: "acme", Add: true})
			l.must(err)
		},
	} {
		t.Run(what, func(t *testing.T) {
			l := withMemos(t)
			l.saveOnAll()
			old := l.stop(l.sequencers...)
			l.start(l.sequencers...)
			change(l)
			head, err := l.operator.Latest(t.Context())
			l.must(err)
			l.awaitApplied(head.Seq + 1)
			l.putBack(old)
			l.says(lostRecords, l.sequencers...)
		})
	}
}

// restartWithClocks restarts the sequencers, and returns how far the next block's time is ahead of the true one.
func (l *lineage) restartWithClocks(ahead time.Duration) time.Duration {
	l.t.Helper()
	disks := l.stop(l.sequencers...)
	l.ClockError = func(string) time.Duration { return ahead }
	l.putBack(disks)
	return time.Until(time.Unix(int64(l.save().Time), 0))
}

func TestAHostThatKeptRunningMeasuresAnOutageOfTheSequencers(t *testing.T) {
	if clocktest.Run(t, TestAHostThatKeptRunningMeasuresAnOutageOfTheSequencers) {
		return
	}
	l, running := newLineage(t, cluster.Shape{Sequencers: 3, Relays: 1}), []string{"host-0-0", "relay-0"}
	l.start(l.sequencers...)
	l.meet(running...) // so that the log waits for one of them, however slow the machine is
	for _, wrong := range []time.Duration{30 * time.Minute, 24 * time.Hour} {
		if ahead := l.restartWithClocks(wrong); ahead.Abs() > 5*time.Minute {
			t.Fatalf("with clocks %v ahead, the log's time is %v ahead", wrong, ahead)
		}
	}
}

func TestMachinesThatKeptRunningMeasureAnOutageOfAllProcesses(t *testing.T) {
	if clocktest.Run(t, TestMachinesThatKeptRunningMeasureAnOutageOfAllProcesses) {
		return
	}
	l := withMemos(t)
	for _, wrong := range []time.Duration{30 * time.Minute, 24 * time.Hour} {
		l.saveOnAll()
		if ahead := l.restartWithClocks(wrong); ahead.Abs() > 5*time.Minute {
			t.Fatalf("with clocks %v ahead, the log's time is %v ahead", wrong, ahead)
		}
	}
}

func TestClocksThatAreAheadMoveNoTimeAfterEveryNodeHasStopped(t *testing.T) {
	if clocktest.Run(t, TestClocksThatAreAheadMoveNoTimeAfterEveryNodeHasStopped) {
		return
	}
	l := newLineage(t, cluster.Shape{Sequencers: 3})
	l.store(l.sequencers...)
	disks := l.stop(l.sequencers...)
	l.ClockError, l.Unsynchronised = func(string) time.Duration { return 30 * time.Minute }, func(string) bool { return true }
	l.putBack(disks)
	if head, err := l.try(time.Minute); err == nil {
		t.Fatalf("the log's time is %v ahead", time.Until(time.Unix(int64(head.Time), 0)))
	}
	l.question(protocol.TopicTime)

	// One clock that is synchronised bounds the jump.
	l.ClockError = func(name string) time.Duration {
		return map[bool]time.Duration{true: 30 * time.Minute}[name != "sequencer-1"]
	}
	l.Unsynchronised = func(name string) bool { return name != "sequencer-1" }
	l.putBack(l.stop(l.sequencers...))
	l.expectTrueTime()
}

// Most nodes that keep data would be silent, but for one that answers from a disk which knows nothing of the lost records.
func TestANodeThatHasLostItsDiskEndsNoWaitForTheOthers(t *testing.T) {
	if clocktest.Run(t, TestANodeThatHasLostItsDiskEndsNoWaitForTheOthers) {
		return
	}
	for _, blank := range []string{"host-1-0", "relay-0", "history-0"} {
		t.Run(blank, func(t *testing.T) {
			const waiting, holder = "nodes that keep data", "host-0-0"
			l := newLineage(t, cluster.Shape{Groups: 2, Relays: 1, History: 1})
			l.start(l.sequencers...)
			l.meet(holder, blank)
			l.save()
			old := l.stop(l.sequencers...)
			l.start(l.sequencers...)
			l.show(holder)
			l.stop(holder, blank)
			newer := l.stop(l.sequencers...)

			l.putBack(map[string]vfs.FS{blank: vfs.NewCrashableMem()})
			l.putBack(old)
			l.until("it has joined the log", func() bool { return l.envs[blank].Server.Log.Load() != 0 })
			old = l.stop(l.sequencers...)
			l.putBack(l.stop(blank)) // its disk is no longer empty, but has only what the old one told it
			l.putBack(old)
			l.staysClosed("sequencer-0", waiting)
			if head, err := l.try(2 * time.Second); err == nil {
				t.Fatalf("position %d was given out a second time", head.Position)
			}

			// All have answered, but know nothing.
			l.putBack(map[string]vfs.FS{holder: vfs.NewCrashableMem(), "sequencer-0": newer["sequencer-0"]})
			l.needsAnswer(protocol.TopicLogEnd)
		})
	}
}

// The second release noted no proof until it had seen a transaction.
func TestAnEarlierReleasesIdleNodeDoesNotCountAsEmpty(t *testing.T) {
	if clocktest.Run(t, TestAnEarlierReleasesIdleNodeDoesNotCountAsEmpty) {
		return
	}
	const idle, dead = "host-0-0", "host-0-1"
	l := newLineage(t, cluster.Shape{Replicas: 2})
	l.start(l.sequencers...)
	l.meet(idle, dead)
	l.stop(dead)
	disks := l.stop("sequencer-0", idle)
	l.must(disks[idle].Remove(nodetest.Dir + "/reached"))
	l.putBack(disks)
	l.save()
}

func TestANodeWithAnOldDiskEndsNoWaitForTheOthers(t *testing.T) {
	if clocktest.Run(t, TestANodeWithAnOldDiskEndsNoWaitForTheOthers) {
		return
	}
	const holder, stale = "host-0-0", "host-1-0"
	l := newLineage(t, cluster.Shape{Groups: 2})
	l.start(l.sequencers...)
	l.meet(holder, stale)
	l.save()
	old := l.stop("sequencer-0", stale)
	l.start(l.sequencers...)
	l.answer(protocol.TopicLogEnd)
	l.show(holder)
	l.stop(holder, "sequencer-0")
	l.putBack(old)
	if head, err := l.try(time.Minute); err == nil {
		t.Errorf("position %d was given out a second time", head.Position)
	}
}

func TestNodesWithOldDisksEndNoWaitForHistory(t *testing.T) {
	if clocktest.Run(t, TestNodesWithOldDisksEndNoWaitForHistory) {
		return
	}
	const holder, history = "host-0-0", "history-0"
	stale := []string{"host-1-0", "host-2-0"} // which are half of the nodes that keep data
	l := newLineage(t, cluster.Shape{Sequencers: 3, Groups: 3, History: 1})
	l.start(l.sequencers...)
	l.meet(append(stale, holder, history)...)
	l.save()
	old := l.stop(slices.Concat(l.sequencers, stale)...)
	l.start(l.sequencers...)
	l.answer(protocol.TopicLogEnd)
	l.show(history)
	l.stop(append(l.sequencers, holder, history)...)
	l.putBack(old)
	if head, err := l.try(time.Minute); err == nil {
		t.Fatalf("position %d was given out a second time", head.Position)
	}
	l.question(protocol.TopicLogEnd)
	l.start(history)
	l.mustBeStopped()
	l.asksNothing()
}

func TestALogThatHasGoneBackWithAllButAnAbsentGroupIsNotContinued(t *testing.T) {
	if clocktest.Run(t, TestALogThatHasGoneBackWithAllButAnAbsentGroupIsNotContinued) {
		return
	}
	l := goBackWithAllBut(t, "host-0-0", "host-0-1")
	l.mustGiveNoPosition()
	l.question(protocol.TopicLogEnd)
	l.start("host-0-0")
	l.mustBeStopped()
}

// The group's machines have started without their disks, so nobody is silent.
func TestALogThatHasGoneBackWithAllButAnEmptyGroupIsNotContinued(t *testing.T) {
	if clocktest.Run(t, TestALogThatHasGoneBackWithAllButAnEmptyGroupIsNotContinued) {
		return
	}
	l := goBackWithAllBut(t, "host-0-0", "host-0-1")
	own := l.stop("host-0-0")
	l.putBack(map[string]vfs.FS{"host-0-0": vfs.NewCrashableMem(), "host-0-1": vfs.NewCrashableMem()})
	l.mustGiveNoPosition()
	l.question(protocol.TopicLogEnd)
	l.putBack(own)
	l.mustBeStopped()
}

// Nothing that the sequencers hear differs from a healthy network in which one host is down, which must go on by itself.
func TestALogThatHasGoneBackWithAllButOneReplicaIsNotContinued(t *testing.T) {
	known.Bug(t, 96).FailsWith("given out a second time")
	if clocktest.Run(t, TestALogThatHasGoneBackWithAllButOneReplicaIsNotContinued) {
		return
	}
	goBackWithAllBut(t, "host-0-0").mustGiveNoPosition()
}

// goBackWithAllBut reboots a network on old disks. Some nodes stay off, the first of which has seen more.
func goBackWithAllBut(t *testing.T, absent ...string) *lineage {
	l, all := startWhole(t, 1)
	rest := slices.DeleteFunc(all, func(name string) bool { return slices.Contains(absent, name) })
	old := l.stop(rest...)
	l.start(rest...)
	l.show(absent[0])
	l.stop(absent...)
	l.putBack(old)
	return l
}

func (l *lineage) mustGiveNoPosition() {
	l.t.Helper()
	if head, err := l.try(time.Minute); err == nil {
		l.t.Fatalf("position %d was given out a second time", head.Position)
	}
}

// The sequencer that is wiped meets none of the others before the next reboot.
func TestAWipedSequencerWaitsForMostListedNodes(t *testing.T) {
	if clocktest.Run(t, TestAWipedSequencerWaitsForMostListedNodes) {
		return
	}
	l, keepers := newLineage(t, cluster.Shape{Sequencers: 3, Groups: 2}), []string{"host-0-0", "host-1-0"}
	l.start(l.sequencers...)
	l.meet(keepers...)
	l.stop(keepers...)
	for _, name := range l.sequencers {
		l.putBack(map[string]vfs.FS{name: vfs.NewCrashableMem()})
		l.says("", l.sequencers...)
		l.saveOnAll() // or the next would make a majority that has restarted since the log last grew
	}
	l.putBack(l.stop(l.sequencers...))
	l.until("the leader waits", func() bool {
		return slices.ContainsFunc(l.sequencers, func(name string) bool { return strings.Contains(l.envs[name].NotReady(), "nodes that keep data") })
	})
}
