package roles_test

import (
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/confirm"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/node/nodetest"
)

// question waits until the only open question is on a topic.
func (l *lineage) question(topic protocol.Topic) health.Question {
	l.t.Helper()
	var asked []health.Question
	l.until("a sequencer asks about "+string(topic), func() bool {
		asked, _ = health.Questions(l.operator.WithRole(cluster.Sequencer))
		return len(asked) == 1 && asked[0].Topic == topic
	})
	return asked[0]
}

func (l *lineage) answer(topic protocol.Topic) {
	l.t.Helper()
	l.must(confirm.Answer(l.t.Context(), l.operator, l.question(topic)))
}

// needsAnswer demands that the log stands still until a question is answered, and goes on then.
func (l *lineage) needsAnswer(topic protocol.Topic) {
	l.t.Helper()
	if head, err := l.try(10 * time.Second); err == nil {
		l.t.Fatalf("position %d was given out with no answer about %s", head.Position, topic)
	}
	l.answer(topic)
	l.expectTrueTime()
	l.asksNothing()
}

func (l *lineage) asksNothing() {
	l.t.Helper()
	l.until("no question is open", func() bool {
		asked, _ := health.Questions(l.operator.WithRole(cluster.Sequencer))
		return asked == nil
	})
}

func (l *lineage) expectTrueTime() {
	l.t.Helper()
	if ahead := time.Until(time.Unix(int64(l.save().Time), 0)); ahead.Abs() > 5*time.Second {
		l.t.Fatalf("the log's time is %v ahead", ahead)
	}
}

// losePower stops some nodes for a time, and starts all but some of them again. No machine remembers anything.
func (l *lineage) losePower(lasts time.Duration, names []string, missing ...string) {
	disks := l.stop(names...)
	time.Sleep(lasts)
	for _, name := range missing {
		delete(disks, name)
	}
	l.putBack(disks)
}

// startWhole starts three sequencers and all nodes that keep data, and returns their names.
func startWhole(t *testing.T, historyNodes int) (*lineage, []string) {
	l := newLineage(t, cluster.Shape{Sequencers: 3, Groups: 2, Replicas: 2, History: historyNodes})
	var keepers []string
	for _, n := range slices.Concat(l.File.WithRole(cluster.Host), l.File.WithRole(cluster.History)) {
		keepers = append(keepers, n.Name)
	}
	l.start(l.sequencers...)
	l.meet(keepers...)
	l.save()
	return l, slices.Concat(l.sequencers, keepers)
}

func TestAPowerLossOfUnderAnHourNeedsNoPerson(t *testing.T) {
	if clocktest.Run(t, TestAPowerLossOfUnderAnHourNeedsNoPerson) {
		return
	}
	for _, c := range []struct {
		missing      string
		historyNodes int
		names        []string
	}{
		{"nothing", 3, nil},
		{"a host, beside one history node", 1, []string{"host-1-0"}},
		{"a host, with no history", 0, []string{"host-1-0"}},
		{"a history node", 3, []string{"history-0"}},
		{"a history node and a host of each group", 3, []string{"history-0", "host-0-0", "host-1-0"}},
	} {
		t.Run(c.missing, func(t *testing.T) {
			l, all := startWhole(t, c.historyNodes)
			l.losePower(59*time.Minute, all, c.names...)
			l.expectTrueTime()
			l.asksNothing()
		})
	}
}

// The log goes on by one command, or by itself once one node of that kind is back, while the rest of them stay off.
func TestAfterAPowerLossTheLogAsksWhileAWholeKindIsMissing(t *testing.T) {
	if clocktest.Run(t, TestAfterAPowerLossTheLogAsksWhileAWholeKindIsMissing) {
		return
	}
	for _, c := range []struct {
		missing      string
		historyNodes int
		names        []string
	}{
		{"a group", 3, []string{"host-1-0", "host-1-1"}},
		{"a group, beside one history node", 1, []string{"host-1-0", "host-1-1"}},
		{"a group, with no history", 0, []string{"host-1-0", "host-1-1"}},
		{"the only history node", 1, []string{"history-0"}},
	} {
		t.Run(c.missing, func(t *testing.T) {
			l, all := startWhole(t, c.historyNodes)
			l.losePower(59*time.Minute, all, c.names...)
			l.needsAnswer(protocol.TopicLogEnd)

			l.losePower(59*time.Minute, all, c.names...)
			l.question(protocol.TopicLogEnd)
			l.start(c.names[0])
			l.expectTrueTime()
			l.asksNothing()
		})
	}
}

func TestARestartNeedsNoPersonWhateverTheClocks(t *testing.T) {
	if clocktest.Run(t, TestARestartNeedsNoPersonWhateverTheClocks) {
		return
	}
	for _, sequencers := range []int{1, 3} {
		t.Run(fmt.Sprint(sequencers), func(t *testing.T) {
			l := withMemosOf(t, cluster.Shape{Sequencers: sequencers, History: 1})
			l.Unattended, l.Unsynchronised = true, func(string) bool { return true }
			l.meet("host-0-0", "history-0")
			l.losePower(59*time.Minute, append(l.sequencers, "host-0-0", "history-0"), "host-0-0", "history-0") // but the machines keep running
			l.expectTrueTime()
		})
	}
}

// withMemosOf starts the sequencers, on machines that keep running.
func withMemosOf(t *testing.T, shape cluster.Shape) *lineage {
	l := newLineage(t, shape)
	l.Memos = true
	l.start(l.sequencers...)
	l.save()
	if _, err := os.Stat(l.memoPath("sequencer-0")); err != nil {
		t.Skipf("this machine has no place for a memo: %v", err)
	}
	return l
}

// The sequencer that restarts last hears of no other's restart. Each round leaves it a chance to lead.
func TestRestartsOneAtATimeEndNoQuestionAboutTheLogsEnd(t *testing.T) {
	if clocktest.Run(t, TestRestartsOneAtATimeEndNoQuestionAboutTheLogsEnd) {
		return
	}
	l := newLineage(t, cluster.Shape{Sequencers: 3})
	l.start(l.sequencers...)
	l.meet("host-0-0")
	old := l.stop(l.sequencers...)
	l.start(l.sequencers...)
	l.show("host-0-0")
	l.stop("host-0-0")
	l.putBack(old)
	for round := range 8 {
		leader := l.question(protocol.TopicLogEnd).Node
		followers := slices.DeleteFunc(slices.Clone(l.sequencers), func(name string) bool { return name == leader })
		if round/2%2 == 1 { // two sequencers take turns to lead, and each meets both orders
			slices.Reverse(followers)
		}
		for _, name := range followers {
			l.stop(name)
			l.start(name)
			time.Sleep(3 * time.Second)
		}
		l.stop(leader)
		if head, err := l.try(10 * time.Second); err == nil {
			t.Fatalf("in round %d, position %d was given out a second time", round, head.Position)
		}
		l.start(leader)
		time.Sleep(3 * time.Second)
	}
}

func TestAfterAPowerLossTheLogAsksIfHistoryAndAnotherNodeAreMissing(t *testing.T) {
	if clocktest.Run(t, TestAfterAPowerLossTheLogAsksIfHistoryAndAnotherNodeAreMissing) {
		return
	}
	l, all := startWhole(t, 1)
	l.losePower(time.Minute, all, "history-0", "host-0-0")
	l.needsAnswer(protocol.TopicLogEnd)

	// The answer was for that start alone. This time the evidence comes.
	l.losePower(time.Minute, all, "history-0", "host-0-0")
	l.question(protocol.TopicLogEnd)
	l.start("history-0")
	l.save()
	l.asksNothing()
}

func TestAfterAPowerLossTheLogAsksUntilAClockIsSynchronised(t *testing.T) {
	if clocktest.Run(t, TestAfterAPowerLossTheLogAsksUntilAClockIsSynchronised) {
		return
	}
	l, all := startWhole(t, 1)
	var synchronised atomic.Pointer[string]
	synchronised.Store(new(""))
	l.Unsynchronised = func(name string) bool { return name != *synchronised.Load() }
	l.losePower(time.Minute, all)
	l.needsAnswer(protocol.TopicTime)

	l.losePower(time.Minute, all)
	leader := l.question(protocol.TopicTime).Node
	synchronised.Store(&l.sequencers[(slices.Index(l.sequencers, leader)+1)%3])
	l.expectTrueTime()
	l.asksNothing()

	l.losePower(61*time.Minute, all)
	l.needsAnswer(protocol.TopicTime)
}

func TestALoneSequencerAsksOnceAfterEachRestartOfItsMachine(t *testing.T) {
	if clocktest.Run(t, TestALoneSequencerAsksOnceAfterEachRestartOfItsMachine) {
		return
	}
	l := withMemosOf(t, cluster.Shape{})
	l.Unattended = true
	for range 2 {
		l.rebootSequencerWith(l.stop(l.sequencers...))
		l.question(protocol.TopicLone)
		l.putBack(l.stop(l.sequencers...)) // a life that has only asked vouches for nothing
		l.needsAnswer(protocol.TopicLone)
		l.putBack(l.stop(l.sequencers...))
		l.save()
	}
}

// Its machine has kept running, so it knows that the disk is old, and has nothing to ask.
func TestAFirstSequencerWhoseMachineRemembersGrowthWaitsForTheAddedOnes(t *testing.T) {
	if clocktest.Run(t, TestAFirstSequencerWhoseMachineRemembersGrowthWaitsForTheAddedOnes) {
		return
	}
	l, first, old := grown(t)
	l.Memos = true
	l.putBack(l.stop("sequencer-0"))
	l.saveOnAll()
	if _, err := os.Stat(l.memoPath("sequencer-0")); err != nil {
		t.Skipf("this machine has no place for a memo: %v", err)
	}
	whole, want := l.File, l.save().Position+1
	l.stop(l.sequencers...)
	l.File = first
	l.putBack(old)
	l.staysClosed("sequencer-0", "has seen a newer list of nodes")
	l.File = whole
	l.start(l.sequencers[1:]...)
	l.says("", l.sequencers...)
	if got := l.save().Position; got != want {
		t.Errorf("the log went on at position %d, not %d", got, want)
	}
}

// The first two releases wrote no watermark, so damage at the end of their Raft logs looks like a torn write.
func TestALogWithoutAWatermarkNeedsAnotherLogOrEveryNodeThatKeepsData(t *testing.T) {
	if clocktest.Run(t, TestALogWithoutAWatermarkNeedsAnotherLogOrEveryNodeThatKeepsData) {
		return
	}
	for _, sequencers := range []int{1, 3} {
		t.Run(fmt.Sprint(sequencers), func(t *testing.T) {
			const absent = "host-0-0"
			l, keepers := newLineage(t, cluster.Shape{Sequencers: sequencers, Replicas: 2, History: 1}), []string{absent, "host-0-1", "history-0"}
			l.start(l.sequencers...)
			l.meet(keepers...)
			l.stop(absent)
			disks := l.stop(l.sequencers...)
			for _, disk := range disks {
				l.must(disk.Remove(nodetest.Dir + "/raft/end"))
				l.must(disk.Remove(nodetest.Dir + "/raft/spare-end"))
			}
			if l.putBack(disks); sequencers == 1 {
				l.question(protocol.TopicLogEnd)
				l.putBack(l.stop(l.sequencers...)) // by now it has a watermark, which says nothing of what was lost before
				l.needsAnswer(protocol.TopicLogEnd)
			}
			l.outgrow(l.save().Seq + 2)
			l.putBack(l.stop(l.sequencers...))
			l.save()
		})
	}
}

// Bug 414. The last record may have been saved, and seen by no other node.
func TestALoneSequencerWithoutAWatermarkAsksThoughEveryNodeAnswers(t *testing.T) {
	if clocktest.Run(t, TestALoneSequencerWithoutAWatermarkAsksThoughEveryNodeAnswers) {
		return
	}
	l := withMemosOf(t, cluster.Shape{History: 1})
	l.Unattended = true
	l.meet("host-0-0", "history-0")
	disks := l.stop(l.sequencers...)
	l.must(disks["sequencer-0"].Remove(nodetest.Dir + "/raft/end"))
	l.must(disks["sequencer-0"].Remove(nodetest.Dir + "/raft/spare-end"))
	l.putBack(disks)
	l.needsAnswer(protocol.TopicLone)
	l.outgrow(l.save().Seq + 2)
	l.putBack(l.stop(l.sequencers...))
	l.save()
}
