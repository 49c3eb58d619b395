package roles_test

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/roles"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/memo"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

const lostRecords = "lost saved transactions"

// A lineage is a network whose disks the test copies and puts back. Its client is a gateway that remembers nothing.
type lineage struct {
	*nodetest.Cluster
	t          *testing.T
	envs       map[string]*node.Env
	sequencers []string
	client     *peers.Network
	operator   *peers.Network
	sent       uint64
}

func newLineage(t *testing.T, shape cluster.Shape) *lineage {
	t.Parallel()
	shape.Gateways = 2
	c := nodetest.New(t, shape)
	c.DoubtsLogEnd = true
	l := &lineage{Cluster: c, t: t, envs: map[string]*node.Env{}, client: c.Dial("gateway-1"), operator: c.Dial(certs.Operator)}
	for _, n := range c.File.WithRole(cluster.Sequencer) {
		l.sequencers = append(l.sequencers, n.Name)
	}
	return l
}

func (l *lineage) start(names ...string) {
	for _, name := range names {
		l.envs[name] = l.Start(name, roles.Run)
	}
}

// stop returns copies of the nodes' disks.
func (l *lineage) stop(names ...string) map[string]vfs.FS {
	disks := map[string]vfs.FS{}
	for _, name := range names {
		l.Stop(name)
		disks[name] = l.FS(name).(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	}
	return disks
}

func (l *lineage) putBack(disks map[string]vfs.FS) {
	for name := range disks {
		l.Stop(name)
	}
	for name, disk := range disks {
		l.SetFS(name, disk)
		l.start(name)
	}
}

func (l *lineage) until(what string, holds func() bool) {
	l.t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			for name, env := range l.envs {
				l.t.Logf("%s says %q", name, env.NotReady())
			}
			l.t.Fatalf("never happened: %s", what)
		}
	}
}

func (l *lineage) says(words string, names ...string) {
	l.t.Helper()
	for _, name := range names {
		l.until(name+" says "+words, func() bool {
			why := l.envs[name].NotReady()
			return strings.Contains(why, words) && (words != "" || why == "")
		})
	}
}

func (l *lineage) try(within time.Duration) (protocol.Head, error) {
	ctx, cancel := context.WithTimeout(l.t.Context(), within)
	defer cancel()
	l.sent++
	a := entry.Attempt{Raw: []byte("void")}
	binary.BigEndian.PutUint64(a.Hash[:], l.sent)
	binary.BigEndian.PutUint64(a.Sender[:], l.sent)
	reply, _, err := l.client.Submit(ctx, &protocol.SubmitRequest{Gateway: "gateway-1", Submissions: []protocol.Submission{{Attempt: a}}})
	if err != nil {
		return protocol.Head{}, err
	}
	settled := (&entry.Outcome{Position: reply.Admissions[0].Place.Position, Verdict: entry.Void}).Settlement(a.Sender, 0)
	_, _, _ = l.client.Submit(ctx, &protocol.SubmitRequest{Gateway: "gateway-1", Settled: []entry.Settlement{settled}}) // only so that history need not wait
	return reply.Head, nil
}

func (l *lineage) save() protocol.Head {
	l.t.Helper()
	head, err := l.try(time.Minute)
	if err != nil {
		l.t.Fatal(err)
	}
	return head
}

// outgrow returns once the log is past a batch.
func (l *lineage) outgrow(seq uint64) {
	l.t.Helper()
	l.until("the log grows", func() bool {
		head, err := l.operator.Latest(l.t.Context())
		return err == nil && head.Seq > seq
	})
}

// show saves a transaction, two seconds into the sequencers' life, and has the witness see it.
func (l *lineage) show(witness string) (seen uint64) {
	l.t.Helper()
	l.outgrow(l.save().Seq + 2*entry.BlocksPerSecond)
	head := l.save()
	l.until(witness+" has seen it", func() bool { return l.envs[witness].Network.Reached().Seq >= head.Seq })
	return l.envs[witness].Network.Reached().Seq
}

func (l *lineage) mustBeStopped() {
	l.t.Helper()
	l.says(lostRecords, l.sequencers...)
	if head, err := l.try(time.Second); err == nil {
		l.t.Fatalf("a transaction was saved at position %d", head.Position)
	}
}

func TestAnyOneNodeStopsALogThatHasGoneBack(t *testing.T) {
	if clocktest.Run(t, TestAnyOneNodeStopsALogThatHasGoneBack) {
		return
	}
	for _, witness := range []string{"host-0-0", "relay-0", "gateway-0", "history-0"} {
		t.Run(witness, func(t *testing.T) {
			l := newLineage(t, cluster.Shape{Sequencers: 3, Relays: 1, History: 1})
			l.File.RetentionSeconds = 4 // so that history seals soon
			l.start(l.sequencers...)
			l.save()
			old := l.stop(l.sequencers...)
			l.start(append(l.sequencers, witness)...)
			l.show(witness)
			newer := l.stop(l.sequencers...)

			l.putBack(old)
			l.mustBeStopped()
			l.says(witness, l.sequencers...)

			// They know it after a restart, when nobody is left to tell them.
			l.stop(witness)
			l.putBack(l.stop(l.sequencers...))
			l.mustBeStopped()

			l.putBack(newer)
			l.start(witness)
			l.save()
			l.says("", l.sequencers...)
		})
	}
}

// The log has outgrown the host's position by the time that the host returns, so only the hash can tell.
func TestAHostThatReturnsLateStopsALogThatDiffers(t *testing.T) {
	if clocktest.Run(t, TestAHostThatReturnsLateStopsALogThatDiffers) {
		return
	}
	for _, when := range []string{"within the retention", "beyond it", "beyond it, while history is down"} {
		t.Run(when, func(t *testing.T) {
			const host = "host-0-0"
			pruned := strings.HasPrefix(when, "beyond")
			l := newLineage(t, cluster.Shape{History: 1})
			if pruned {
				l.File.RetentionSeconds = 2
			}
			l.start(l.sequencers...)
			l.save()
			old := l.stop(l.sequencers...)
			l.start(append(l.sequencers, host)...)
			seen := l.show(host)
			l.until("the host has stored it", func() bool {
				health, err := protocol.Health.Call(t.Context(), l.operator.Member(host).Peer, &protocol.None{})
				return err == nil && health.Position == 3
			})
			l.stop(host)
			if err := l.FS(host).Remove(nodetest.Dir + "/reached"); err != nil { // the store alone must do
				t.Fatal(err)
			}

			l.putBack(old)
			l.start("history-0")
			for range 5 {
				l.save()
			}
			l.outgrow(seen + entry.BlocksPerSecond)
			if pruned {
				l.until("the batch is pruned", func() bool {
					_, err := protocol.Block.Call(t.Context(), l.operator.Leader().Peer, &protocol.BlockRequest{Number: seen + 5})
					return rpc.CodeOf(err) == rpc.Pruned
				})
				l.putBack(l.stop(l.sequencers...)) // which empties the relay's memory
				l.save()
			}
			if strings.HasSuffix(when, "down") {
				l.stop("history-0")
			}
			l.start(host)
			l.mustBeStopped()
			if reached := l.envs[host].Network.Reached(); reached.Position != 3 {
				t.Errorf("the host has followed the other log: %+v", reached)
			}
		})
	}
}

// The control of the last case above: the proof is of the true log.
func TestAHostReturnsLateWhileHistoryIsDown(t *testing.T) {
	if clocktest.Run(t, TestAHostReturnsLateWhileHistoryIsDown) {
		return
	}
	const host = "host-0-0"
	l := newLineage(t, cluster.Shape{History: 1})
	l.File.RetentionSeconds = 2
	l.start("sequencer-0", "gateway-0")
	l.meet("history-0", host)
	seen := l.show(host)
	l.stop(host, "gateway-0")
	l.putBack(l.stop(l.sequencers...))
	l.answer(protocol.TopicLogEnd)
	l.until("the batch is pruned", func() bool {
		_, err := protocol.Block.Call(t.Context(), l.operator.Leader().Peer, &protocol.BlockRequest{Number: seen + 2*entry.BlocksPerSecond})
		return rpc.CodeOf(err) == rpc.Pruned
	})
	l.stop("history-0")
	l.putBack(l.stop(l.sequencers...))
	l.start(host, "gateway-0")
	l.answer(protocol.TopicLogEnd)
	l.show(host)
	l.says("", "sequencer-0", "gateway-0", host)
}

// The clock goes back with the disk, so the log makes the same block again, at the same time.
func TestALogThatGoesBackWithItsClockIsNotTakenForAFork(t *testing.T) {
	if clocktest.Run(t, TestALogThatGoesBackWithItsClockIsNotTakenForAFork) {
		return
	}
	const host = "host-0-0"
	l := newLineage(t, cluster.Shape{})
	var ahead atomic.Int64
	ahead.Store(int64(time.Hour))
	l.ClockError = func(string) time.Duration { return time.Duration(ahead.Load()) }
	l.start(l.sequencers...)
	l.save()
	old := l.stop(l.sequencers...)
	ahead.Store(0) // from now on the log's time goes on from its last record, however long it has stood still
	l.start(append(l.sequencers, host)...)
	l.show(host)
	l.stop(host)
	seen := l.envs[host].Network.Reached().Seq

	l.putBack(old)
	l.outgrow(l.save().Seq + 2*entry.BlocksPerSecond) // as show did, but what is saved is not the same
	l.save()
	l.outgrow(seen)
	l.start(host)
	l.mustBeStopped()
}

// withMemos starts three sequencers, and no other node.
func withMemos(t *testing.T) *lineage { return withMemosOf(t, cluster.Shape{Sequencers: 3}) }

func (l *lineage) memoPath(name string) string { return memo.Path(certs.Beside(l.Path), name) }

// saveOnAll returns once every sequencer has applied a new transaction.
func (l *lineage) saveOnAll() {
	l.t.Helper()
	l.awaitApplied(l.save().Seq)
}

func (l *lineage) awaitApplied(seq uint64) {
	l.t.Helper()
	for _, name := range l.sequencers {
		l.until(name+" has applied it", func() bool {
			said, err := protocol.AskProof.Call(l.t.Context(), l.envs["sequencer-0"].Network.Member(name).Peer, &protocol.Testimony{})
			return err == nil && said.Proof.Seq >= seq
		})
	}
}

// One machine has kept running. In the second case its disk is empty, so its sequencer can't be the first to lead.
func TestAMachineThatKeptRunningStopsALogThatHasGoneBack(t *testing.T) {
	if clocktest.Run(t, TestAMachineThatKeptRunningStopsALogThatHasGoneBack) {
		return
	}
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			l := withMemos(t)
			l.saveOnAll()
			old := l.stop(l.sequencers...)
			l.start(l.sequencers...)
			l.saveOnAll()
			newer := l.stop(l.sequencers...)
			if err := errors.Join(memo.Drop(l.memoPath("sequencer-0")), memo.Drop(l.memoPath("sequencer-1"))); err != nil {
				t.Fatal(err)
			}
			if disk == "empty" {
				old["sequencer-2"] = vfs.NewCrashableMem()
			}
			l.putBack(old)
			if head, err := l.try(5 * time.Second); err == nil {
				t.Fatalf("position %d was given out a second time", head.Position)
			}
			l.says("the machine of sequencer-2", l.sequencers...)

			l.putBack(newer)
			l.save()
			l.says("", l.sequencers...)
		})
	}
}

func TestAMachinesMemoryRaisesNoFalseAlarm(t *testing.T) {
	if clocktest.Run(t, TestAMachinesMemoryRaisesNoFalseAlarm) {
		return
	}
	l := withMemos(t)
	for _, names := range [][]string{l.sequencers, l.sequencers[:2]} {
		l.saveOnAll()
		l.putBack(l.stop(names...))
	}

	// Only empty blocks are lost.
	l.saveOnAll()
	old := l.stop(l.sequencers...)
	l.start(l.sequencers...)
	head, err := l.operator.Latest(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	l.outgrow(head.Seq + entry.BlocksPerSecond)
	l.putBack(old)
	l.saveOnAll()

	// The memos are of an earlier log.
	l.stop(l.sequencers...)
	if err := cluster.AllowFounding(filepath.Dir(l.Path), l.File.Nodes); err != nil {
		t.Fatal(err)
	}
	for _, name := range l.sequencers {
		l.SetFS(name, vfs.NewCrashableMem())
	}
	l.start(l.sequencers...)
	if got := l.save().Position; got != 1 {
		t.Errorf("the new log began at position %d", got)
	}
}

// Here the sequencer's machine restarts too, so the network looks like a healthy one whose host is down, and must go on.
func TestALogThatHasGoneBackUnheardStopsOnceANodeThatKnowsReturns(t *testing.T) {
	if clocktest.Run(t, TestALogThatHasGoneBackUnheardStopsOnceANodeThatKnowsReturns) {
		return
	}
	l := newLineage(t, cluster.Shape{})
	l.start(l.sequencers...)
	l.save()
	old := l.stop(l.sequencers...)
	l.start("sequencer-0", "host-0-0")
	l.show("host-0-0")
	l.stop("host-0-0")
	l.putBack(old)
	l.save()
	l.start("host-0-0")
	l.mustBeStopped()
	l.says("host-0-0", l.sequencers...)
}

func TestAGatewayAndALaneAreNotReadyWhileTheLogIsStopped(t *testing.T) {
	if clocktest.Run(t, TestAGatewayAndALaneAreNotReadyWhileTheLogIsStopped) {
		return
	}
	l := newLineage(t, cluster.Shape{Lanes: 1})
	l.start("sequencer-0", "gateway-0", "lane-0")
	l.says("", "gateway-0", "lane-0")
	l.stop("sequencer-0")
	l.says("the log has stopped", "gateway-0", "lane-0")
	l.start("sequencer-0")
	l.says("", "gateway-0", "lane-0")
}

func TestRestartsRaiseNoAlarm(t *testing.T) {
	if clocktest.Run(t, TestRestartsRaiseNoAlarm) {
		return
	}
	l := newLineage(t, cluster.Shape{Sequencers: 3, Relays: 1, History: 1})
	all := append(slices.Clone(l.sequencers), "host-0-0", "relay-0", "gateway-0", "history-0")
	l.start(all...)
	for _, names := range [][]string{all, l.sequencers, l.sequencers[:2], l.sequencers[1:], all} {
		l.show("host-0-0")
		l.putBack(l.stop(names...))
	}
	l.save()
	l.says("", all...)
}

func TestALogIsFoundedOnlyOnce(t *testing.T) {
	if clocktest.Run(t, TestALogIsFoundedOnlyOnce) {
		return
	}
	l := newLineage(t, cluster.Shape{})
	const name = "sequencer-0"
	l.start(name, "host-0-0")
	l.says("", "host-0-0")
	if _, err := os.Stat(cluster.FoundingToken(filepath.Dir(l.Path), name)); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("the token is not used up: %v", err)
	}
	l.stop("host-0-0")
	l.putBack(map[string]vfs.FS{name: vfs.NewCrashableMem()})
	l.says("may not found one", name)

	// A token that has come back is of no use while any node knows of a log.
	if err := cluster.AllowFounding(filepath.Dir(l.Path), l.File.Nodes); err != nil {
		t.Fatal(err)
	}
	l.start("host-0-0")
	l.putBack(map[string]vfs.FS{name: vfs.NewCrashableMem()})
	l.says("host-0-0 follows one", name)
	if _, err := l.try(time.Second); err == nil {
		t.Error("a transaction was saved")
	}
}

// grown returns a network that has grown from one sequencer to three, with the first machine's file and disks from before that.
func grown(t *testing.T) (l *lineage, first *cluster.File, old map[string]vfs.FS) {
	return grownWith(t, 0)
}

func grownWith(t *testing.T, relays int) (l *lineage, first *cluster.File, old map[string]vfs.FS) {
	l = newLineage(t, cluster.Shape{Sequencers: 3, Relays: relays})
	whole, added := l.File, l.File.WithRole(cluster.Sequencer)[1:]
	first = new(*whole)
	first.Nodes = slices.DeleteFunc(slices.Clone(whole.Nodes), func(n cluster.Node) bool { return slices.Contains(added, n) })
	l.File = first
	l.start("sequencer-0", "host-0-0")
	l.show("host-0-0")
	old = l.stop("sequencer-0", "host-0-0")
	l.start("sequencer-0")
	l.answer(protocol.TopicLogEnd) // the host must hear nothing of the growth
	for _, n := range added {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		roster, _, err := peers.AskLeader(ctx, l.operator, protocol.ChangeNodes, &protocol.ChangeRequest{Add: []cluster.Node{n}})
		if err != nil {
			t.Fatal(err)
		}
		l.File = new(*whole)
		l.File.Nodes, l.File.Version = roster.Nodes, roster.Version
		l.start(n.Name)
		l.says("", n.Name)
	}
	l.outgrow(l.save().Seq + 3*entry.BlocksPerSecond)
	return l, first, old
}

// While the others are down, the operator wrongly tells the first machine that it has not gone back. When they return, it must give way.
func TestAnOutvotedSequencerStopsAndTheTrueLogGoesOn(t *testing.T) {
	if clocktest.Run(t, TestAnOutvotedSequencerStopsAndTheTrueLogGoesOn) {
		return
	}
	t.Run("briefly", func(t *testing.T) { leadApart(t, 0) })
	t.Run("for longer than the true log has run", func(t *testing.T) { leadApart(t, 6*entry.BlocksPerSecond) })
}

func leadApart(t *testing.T, lasts uint64) {
	l, first, old := grown(t)
	whole, want := l.File, l.save().Position+1
	l.stop(l.sequencers...)
	l.File = first
	l.putBack(old)
	l.says("", "sequencer-0")
	l.outgrow(l.show("host-0-0") + lasts)

	l.File = whole
	l.start(l.sequencers[1:]...)
	l.says("Start it on an empty folder", "sequencer-0")
	l.putBack(map[string]vfs.FS{"sequencer-0": vfs.NewCrashableMem()})
	l.says("led a log of its own", "host-0-0")
	if got := l.save().Position; got != want {
		t.Errorf("the log went on at position %d, not %d", got, want)
	}
	l.says("", l.sequencers...)
}

// The witness has the present cluster file by the time that it reads the outvoted sequencer's batches from a standalone relay's disk.
func TestANodeWithTheTrueListDoesNotPassAForkOffAsTheTrueLog(t *testing.T) {
	if clocktest.Run(t, TestANodeWithTheTrueListDoesNotPassAForkOffAsTheTrueLog) {
		return
	}
	for _, witness := range []string{"host-0-0", "relay-0"} {
		t.Run(witness, func(t *testing.T) {
			l, first, old := grownWith(t, 1)
			whole, want := l.File, l.save().Position+1
			l.stop(l.sequencers...)
			l.File = first
			l.putBack(map[string]vfs.FS{"sequencer-0": old["sequencer-0"]})
			l.answer(protocol.TopicLogEnd)
			l.start("relay-0")
			seen := l.show("relay-0")
			l.stop("sequencer-0")

			l.File = whole
			if witness == "relay-0" { // it restarts, and has not yet noted the end of its log
				l.stop(witness)
				if err := l.FS(witness).Remove(nodetest.Dir + "/reached"); err != nil {
					t.Fatal(err)
				}
			}
			l.start(witness)
			l.until("it has seen the fork", func() bool { return l.envs[witness].Network.Reached().Seq >= seen })
			if witness != "relay-0" {
				l.stop("relay-0")
			}
			l.start(l.sequencers[1:]...)
			l.putBack(map[string]vfs.FS{"sequencer-0": vfs.NewCrashableMem()})
			l.says("the log has forked", witness)
			if got := l.save().Position; got != want {
				t.Errorf("the log went on at position %d, not %d", got, want)
			}
			l.says("", l.sequencers...)
		})
	}
}

// A tenure that still named the earlier list of nodes would make the host a stray, and hide the loss.
func TestALossIsSeenAfterTheLeaderHasChangedTheNodes(t *testing.T) {
	if clocktest.Run(t, TestALossIsSeenAfterTheLeaderHasChangedTheNodes) {
		return
	}
	l := newLineage(t, cluster.Shape{Sequencers: 3})
	l.start(append(l.sequencers, "host-0-0")...)
	l.save()
	added := cluster.Node{Name: "lane-0", Role: cluster.Lane, Addr: "127.0.0.1:1", Ops: "127.0.0.1:2"}
	if _, _, err := peers.AskLeader(t.Context(), l.operator, protocol.ChangeNodes, &protocol.ChangeRequest{Add: []cluster.Node{added}}); err != nil {
		t.Fatal(err)
	}
	l.show("host-0-0")
	old := map[string]vfs.FS{}
	for _, name := range l.sequencers { // while the leader goes on
		old[name] = l.FS(name).(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	}
	l.show("host-0-0")
	l.putBack(old)
	l.mustBeStopped()
}

// To wipe the outvoted sequencer leaves its memo, with a transaction of its own log. On a quiet network no later one replaces that.
func TestTheMemoOfAnOutvotedSequencerDoesNotStopTheTrueLog(t *testing.T) {
	if clocktest.Run(t, TestTheMemoOfAnOutvotedSequencerDoesNotStopTheTrueLog) {
		return
	}
	l, first, old := grown(t)
	whole, last := l.File, l.save()
	l.stop(l.sequencers...)
	l.File, l.Memos = first, true
	l.putBack(map[string]vfs.FS{"sequencer-0": old["sequencer-0"]})
	l.answer(protocol.TopicLogEnd)
	l.outgrow(last.Seq + 3*entry.BlocksPerSecond)
	astray := l.save()

	l.File = whole
	l.putBack(map[string]vfs.FS{"sequencer-0": vfs.NewCrashableMem()})
	l.start(l.sequencers[1:]...)
	l.outgrow(astray.Seq)
	l.says("", l.sequencers...)
	added := cluster.Node{Name: "lane-0", Role: cluster.Lane, Addr: "127.0.0.1:1", Ops: "127.0.0.1:2"}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, _, err := peers.AskLeader(ctx, l.operator, protocol.ChangeNodes, &protocol.ChangeRequest{Add: []cluster.Node{added}}); err != nil {
		t.Fatal(err)
	}
	l.putBack(l.stop(l.sequencers...))
	if got := l.save().Position; got != last.Position+1 {
		t.Errorf("the log went on at position %d, after %d", got, last.Position)
	}
}
