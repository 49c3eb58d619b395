package roles_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/confirm"
	"weft.dev/weft/internal/ops/roles"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/sequencer"
)

const otherLog = "belongs to another log"

func (l *lineage) must(err error) {
	l.t.Helper()
	if err != nil {
		l.t.Fatal(err)
	}
}

// store starts some nodes, and returns once each has a new transaction.
func (l *lineage) store(names ...string) {
	l.t.Helper()
	l.start(names...)
	l.says("", names...)
	head := l.save()
	for _, name := range names {
		l.until(name+" has it", func() bool {
			health, err := protocol.Health.Call(l.t.Context(), l.operator.Member(name).Peer, &protocol.None{})
			return err == nil && health.Position >= head.Position
		})
	}
}

func (l *lineage) change(request *protocol.ChangeRequest) *protocol.Roster {
	l.t.Helper()
	ctx, cancel := context.WithTimeout(l.t.Context(), time.Minute)
	defer cancel()
	roster, _, err := peers.AskLeader(ctx, l.operator, protocol.ChangeNodes, request)
	l.must(err)
	return roster
}

// addLane changes the list of nodes. The lane never runs.
func (l *lineage) addLane(number int) *protocol.Roster {
	l.t.Helper()
	addr := func(i int) string { return fmt.Sprintf("127.0.0.1:%d", 2*number+i) }
	return l.change(&protocol.ChangeRequest{Add: []cluster.Node{{Name: fmt.Sprint("lane-", number), Role: cluster.Lane, Addr: addr(1), Ops: addr(2)}}})
}

// beginAnew gives the sequencers and some other nodes empty disks, and has the sequencers found another log. It returns the disks of the first.
func (l *lineage) beginAnew(others ...string) (old map[string]vfs.FS) {
	l.t.Helper()
	old = l.stop(slices.Concat(others, l.sequencers)...)
	for name := range old {
		l.SetFS(name, vfs.NewCrashableMem())
	}
	l.must(cluster.AllowFounding(filepath.Dir(l.Path), l.File.Nodes))
	l.start(l.sequencers...)
	l.says("", l.sequencers...)
	return old
}

// layOver copies one store of a folder into another.
func (l *lineage) layOver(from, to vfs.FS, store string) {
	l.t.Helper()
	_, err := vfs.Clone(from, to, nodetest.Dir+"/"+store, nodetest.Dir+"/"+store)
	l.must(err)
}

// unmark makes a store one of an earlier release.
func (l *lineage) unmark(disk vfs.FS, store string) {
	l.t.Helper()
	names, err := disk.List(nodetest.Dir + "/" + store)
	l.must(err)
	for _, name := range names {
		if strings.HasPrefix(name, "owner-") {
			l.must(disk.Remove(disk.PathJoin(nodetest.Dir, store, name)))
		}
	}
}

// serve runs a node as its process does, and returns how it ends.
func (l *lineage) serve(ctx context.Context, name string, disk vfs.FS) error {
	self, err := l.File.Node(name)
	if err != nil {
		return err
	}
	return roles.Serve(ctx, node.Config{Self: self, Cluster: l.File, Certs: certs.Beside(l.Path), Sockets: clocktest.Sockets(), FS: disk, Dir: nodetest.Dir, Log: slog.New(slog.DiscardHandler)})
}

// refuses demands that a node does not run on a disk.
func (l *lineage) refuses(name string, disk vfs.FS, words string) {
	l.t.Helper()
	ctx, cancel := context.WithTimeout(l.t.Context(), time.Minute)
	defer cancel()
	if err := l.serve(ctx, name, disk); err == nil || !strings.Contains(err.Error(), words) {
		l.t.Errorf("%s ended with %v, and not with %q", name, err, words)
	}
}

func TestAnotherGroupsStoreIsRefused(t *testing.T) {
	if clocktest.Run(t, TestAnotherGroupsStoreIsRefused) {
		return
	}
	l := newLineage(t, cluster.Shape{Groups: 2})
	l.store("sequencer-0", "host-0-0", "host-1-0")
	disks := l.stop("host-0-0", "host-1-0")
	for _, disk := range []vfs.FS{vfs.NewMem(), disks["host-0-0"]} {
		l.layOver(disks["host-1-0"], disk, "state")
		l.refuses("host-0-0", disk, "another group")
	}
}

func TestAnotherNetworksStoreIsRefused(t *testing.T) {
	if clocktest.Run(t, TestAnotherNetworksStoreIsRefused) {
		return
	}
	for name, store := range map[string]string{"host-0-0": "state", "relay-0": "relay", "sequencer-0": "raft"} {
		t.Run(store, func(t *testing.T) {
			l := newLineage(t, cluster.Shape{Relays: 1})
			l.store("sequencer-0", "host-0-0", "relay-0")
			old := l.beginAnew("host-0-0", "relay-0")[name]
			l.store("host-0-0", "relay-0")
			own := l.stop(name)[name]
			l.must(own.RemoveAll(nodetest.Dir + "/" + store))
			l.layOver(old, own, store)
			l.refuses(name, own, "another log")
			if store == "state" {
				l.unmark(own, store)
				l.refuses(name, own, "another log")
			}

			alone := vfs.NewMem()
			l.layOver(old, alone, store)
			l.File = new(*l.File)
			l.File.ChainID++
			l.refuses(name, alone, "another genesis")
		})
	}
}

func TestAFolderWithoutItsLabelJoinsNoOtherLog(t *testing.T) {
	if clocktest.Run(t, TestAFolderWithoutItsLabelJoinsNoOtherLog) {
		return
	}
	for _, release := range []string{"this release", "an earlier release"} {
		t.Run(release, func(t *testing.T) {
			l, stores := newLineage(t, cluster.Shape{Relays: 1}), map[string]string{"host-0-0": "state", "relay-0": "relay"}
			l.store("sequencer-0", "host-0-0", "relay-0")
			old := l.beginAnew("host-0-0", "relay-0")
			l.store("host-0-0", "relay-0")
			own := l.stop("host-0-0", "relay-0")
			for name, store := range stores {
				for words, disk := range map[string]vfs.FS{otherLog: old[name], "": own[name]} {
					if l.must(disk.Remove(nodetest.Dir + "/label")); release != "this release" {
						l.unmark(disk, store)
					}
					l.putBack(map[string]vfs.FS{name: disk})
					l.says(words, name)
					l.stop(name)
				}
			}
			l.save()
		})
	}
}

func TestAnEarlierReleasesStoreAloneNamesItsLog(t *testing.T) {
	if clocktest.Run(t, TestAnEarlierReleasesStoreAloneNamesItsLog) {
		return
	}
	const host = "host-0-0"
	l, alone := newLineage(t, cluster.Shape{}), vfs.NewMem()
	l.store("sequencer-0", host)
	l.layOver(l.beginAnew(host)[host], alone, "state")
	l.unmark(alone, "state")
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = l.serve(t.Context(), host, alone) })
	l.until("the host keeps to its store's log", func() bool {
		health, err := protocol.Health.Call(t.Context(), l.operator.Member(host).Peer, &protocol.None{})
		return err == nil && strings.Contains(health.NotReady, otherLog)
	})
}

func TestAnEarlierReleasesStoreShowsItsGroupByItsResults(t *testing.T) {
	if clocktest.Run(t, TestAnEarlierReleasesStoreShowsItsGroupByItsResults) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, 600)
	r.Run(100)
	r.Check()
	l, alone := &lineage{Cluster: r.Cluster, t: t}, vfs.NewMem()
	disks := l.stop("host-0-0", "host-1-0")
	l.unmark(disks["host-1-0"], "state")
	l.layOver(disks["host-1-0"], alone, "state")
	l.refuses("host-0-0", alone, "another group")

	r.SetFS("host-1-0", disks["host-1-0"])
	r.StartHost("host-1-0")
	r.Ready("host-1-0")
}

func TestAnEarlierReleasesStoreWithoutResultsShowsItsGroupByItsKeys(t *testing.T) {
	if clocktest.Run(t, TestAnEarlierReleasesStoreWithoutResultsShowsItsGroupByItsKeys) {
		return
	}
	r := hosttest.NewWithEmpty(t, 2, 1, 600)
	r.Move(0, 2) // so that group has only keys of another's
	r.Check()
	l, alone := &lineage{Cluster: r.Cluster, t: t}, vfs.NewMem()
	disks := l.stop("host-0-0", "host-1-0", "host-2-0")
	for _, disk := range disks {
		s, err := store.Open(disk, nodetest.Dir+"/state", store.Options{})
		l.must(err)
		l.must(errors.Join(s.Prune(entry.Forever), s.Close()))
		l.unmark(disk, "state")
	}
	l.layOver(disks["host-1-0"], alone, "state")
	l.refuses("host-0-0", alone, "another group")

	r.SetFS("host-2-0", disks["host-2-0"])
	r.StartHost("host-2-0")
	r.Ready("host-2-0")
}

func TestAnEarlierReleasesArchiveOfAnotherLogIsRefused(t *testing.T) {
	if clocktest.Run(t, TestAnEarlierReleasesArchiveOfAnotherLogIsRefused) {
		return
	}
	const relay = "relay-0"
	l := newLineage(t, cluster.Shape{Relays: 1})
	l.store("sequencer-0", relay)
	old := l.beginAnew(relay)[relay]
	l.store(relay)
	own := l.stop(relay)[relay]
	l.must(own.RemoveAll(nodetest.Dir + "/relay"))
	l.layOver(old, own, "relay")
	l.unmark(own, "relay")
	l.refuses(relay, own, "another log")

	l.must(own.RemoveAll(nodetest.Dir + "/reached")) // so only the sequencers can tell
	l.refuses(relay, own, "another log")
}

func TestASequencerRefusesAnEarlierReleasesArchiveOfAnotherLog(t *testing.T) {
	if clocktest.Run(t, TestASequencerRefusesAnEarlierReleasesArchiveOfAnotherLog) {
		return
	}
	const name = "sequencer-0"
	l := newLineage(t, cluster.Shape{Sequencers: 3})
	l.store(l.sequencers...)
	old := l.beginAnew()[name]
	own := l.stop(name)[name]
	l.must(own.RemoveAll(nodetest.Dir + "/relay"))
	l.layOver(old, own, "relay")
	l.unmark(own, "relay")
	l.refuses(name, own, "another log")
}

func TestAnEarlierReleasesArchiveIsTakenOnceASequencerHasSpoken(t *testing.T) {
	if clocktest.Run(t, TestAnEarlierReleasesArchiveIsTakenOnceASequencerHasSpoken) {
		return
	}
	const relay = "relay-0"
	l := newLineage(t, cluster.Shape{Relays: 1})
	l.store("sequencer-0", relay)
	disks := l.stop(relay, "sequencer-0")
	l.unmark(disks[relay], "relay")
	l.unmark(disks["sequencer-0"], "relay")
	l.must(disks[relay].RemoveAll(nodetest.Dir + "/reached"))
	l.putBack(map[string]vfs.FS{relay: disks[relay]})
	l.says("waiting for a sequencer to say", relay)
	l.putBack(map[string]vfs.FS{"sequencer-0": disks["sequencer-0"]})
	l.says("", relay, "sequencer-0")
}

// withIdleStore stops two groups' first hosts. It returns the first one's folder with the other's store, as an earlier release leaves that of an idle group.
func withIdleStore(l *lineage, name, other string) vfs.FS {
	disks := l.stop(name, other)
	makeIdle(l, disks[other])
	l.must(disks[name].RemoveAll(nodetest.Dir + "/state"))
	l.layOver(disks[other], disks[name], "state")
	return disks[name]
}

// makeIdle takes a stopped host's results and marks away.
func makeIdle(l *lineage, disk vfs.FS) {
	s, err := store.Open(disk, nodetest.Dir+"/state", store.Options{})
	l.must(err)
	l.must(errors.Join(s.Prune(entry.Forever), s.Close()))
	l.unmark(disk, "state")
}

func TestAHostWaitsForTheLogsWordOnAnotherGroupsStore(t *testing.T) {
	if clocktest.Run(t, TestAHostWaitsForTheLogsWordOnAnotherGroupsStore) {
		return
	}
	const name = "host-0-0"
	r := hosttest.New(t, 2, 600)
	r.Run(10)
	r.Check()
	l := &lineage{Cluster: r.Cluster, t: t}
	disk := withIdleStore(l, name, "host-1-0")
	r.Stop("sequencer-0")
	var serving sync.WaitGroup
	defer serving.Wait()
	serving.Go(func() { l.refuses(name, disk, "another group") })
	r.Until("the host has asked in vain", func() bool {
		health, err := protocol.Health.Call(t.Context(), r.Operator.Member(name).Peer, &protocol.None{})
		return err == nil && strings.Contains(health.NotReady, "whether its store is its own")
	})
	r.Start("sequencer-0", sequencer.Run)
}

func TestAnEarlierReleasesEmptyStoreOfAnotherGroupIsRefused(t *testing.T) {
	if clocktest.Run(t, TestAnEarlierReleasesEmptyStoreOfAnotherGroupIsRefused) {
		return
	}
	r := hosttest.NewWithEmpty(t, 2, 1, 600)
	r.Run(10)
	r.Check()
	checkIdleStoreIsRefused(t, r, "host-0-0", "host-2-0")
}

// outliveFirstEntry ends the load, and waits until the relays have pruned the first entry of group 0.
func outliveFirstEntry(t *testing.T, r *hosttest.Rig) {
	r.Run(10)
	r.Check()
	r.Outlast()
	r.Until("the relays have pruned the group's first entry", func() bool {
		_, err := protocol.Follow.Call(t.Context(), r.Operator.Relays()[0].Peer, &protocol.FollowRequest{Need: 1})
		return rpc.CodeOf(err) == rpc.Pruned
	})
}

func TestAnEmptyStoreOfAnotherGroupIsRefusedThoughTheLogIsPruned(t *testing.T) {
	if clocktest.Run(t, TestAnEmptyStoreOfAnotherGroupIsRefusedThoughTheLogIsPruned) {
		return
	}
	r := hosttest.NewWithEmpty(t, 2, 1, 2)
	outliveFirstEntry(t, r)
	checkIdleStoreIsRefused(t, r, "host-0-0", "host-2-0")
}

func TestHistoryShowsThatAnEmptyStoreIsAnotherGroups(t *testing.T) {
	if clocktest.Run(t, TestHistoryShowsThatAnEmptyStoreIsAnotherGroups) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 1, 2)
	outliveFirstEntry(t, r)
	checkIdleStoreIsRefused(t, r, "host-0-0", "host-2-0")

	r.Stop("history-0") // an empty group's own store waits for no history node
	r.Stop("host-2-1")
	(&lineage{Cluster: r.Cluster, t: t}).unmark(r.FS("host-2-1"), "state")
	env := r.Start("host-2-1", host.Run)
	r.Until("the host takes its own store", func() bool { return env.HasOwnerMarks("state") })
}

// emptyGroup has group 2 hold a counter for a while, and returns once the relays have pruned that.
func emptyGroup(t *testing.T, r *hosttest.Rig) *lineage {
	r.Move(0, 2)
	r.Run(10)
	r.Move(0, 0)
	outliveFirstEntry(t, r)
	return &lineage{Cluster: r.Cluster, t: t}
}

func TestAnEmptiedGroupsOwnStoreIsConfirmedByHistoryOrAReplica(t *testing.T) {
	if clocktest.Run(t, TestAnEmptiedGroupsOwnStoreIsConfirmedByHistoryOrAReplica) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 1, 2)
	l := emptyGroup(t, r)
	r.Stop("host-2-1")
	r.Stop("host-2-2")
	for _, name := range []string{"host-2-0", "host-2-1"} {
		r.Stop(name)
		makeIdle(l, r.FS(name))
		r.StartHost(name)
		if r.Ready(name); hasSetAside(r, name) {
			t.Errorf("%s has set its own store aside", name)
		}
		r.Stop("history-0")
	}
}

func hasSetAside(r *hosttest.Rig, name string) bool {
	_, err := r.FS(name).Stat(nodetest.Dir + "/" + host.AsideFolder)
	return err == nil
}

// awaitQuestion returns the only one that a node asks.
func (l *lineage) awaitQuestion(operator *peers.Network, name string, topic protocol.Topic) (q health.Question) {
	l.t.Helper()
	l.until(name+" asks", func() bool {
		asked, _ := health.Questions([]*peers.Member{operator.Member(name)})
		if len(asked) == 1 {
			q = asked[0]
		}
		return q.Topic == topic
	})
	return q
}

// Bug 415. The log is pruned, and either there is no history or it is away.
func TestAStoreThatNothingConfirmsWaitsForTheOperator(t *testing.T) {
	if clocktest.Run(t, TestAStoreThatNothingConfirmsWaitsForTheOperator) {
		return
	}
	for _, historyNodes := range []int{0, 1} {
		t.Run(fmt.Sprint(historyNodes, " history nodes"), func(t *testing.T) {
			const name = "host-2-0"
			start := hosttest.NewWithEmpty
			if historyNodes > 0 {
				start = func(t *testing.T, groups, empty, retention int) *hosttest.Rig {
					return hosttest.NewWithHistory(t, groups, empty, retention)
				}
			}
			r := start(t, 2, 1, 2)
			l := emptyGroup(t, r)
			for _, stopped := range []string{name, "host-2-1", "host-2-2", "history-0"} {
				r.Stop(stopped)
			}
			makeIdle(l, r.FS(name))
			r.StartHost(name)
			q := l.awaitQuestion(r.Operator, name, protocol.TopicStoreOwner)
			if time.Sleep(2 * time.Minute); r.Env(name).HasOwnerMarks("state") || r.Env(name).NotReady() == "" {
				t.Fatal("the host has taken silence for consent")
			}
			l.must(confirm.Answer(t.Context(), r.Operator, q))
			r.Ready(name)

			r.Stop(name)
			r.StartHost(name) // the answer has left its marks
			r.Ready(name)
		})
	}
}

// Bug 415. The host is given the store of a group that has been emptied, and so has no key that would show whose it is.
func TestAnUnconfirmedStoreIsReplacedByAReplicas(t *testing.T) {
	if clocktest.Run(t, TestAnUnconfirmedStoreIsReplacedByAReplicas) {
		return
	}
	const name = "host-0-0"
	r := hosttest.NewWithEmpty(t, 2, 1, 2)
	r.Move(0, 2)
	r.Move(0, 0)
	r.Run(100)
	l := &lineage{Cluster: r.Cluster, t: t}
	outliveFirstEntry(t, r)
	r.SetFS(name, withIdleStore(l, name, "host-2-0"))
	r.StartHost("host-2-0")
	r.StartHost(name)
	if r.Ready(name); !hasSetAside(r, name) || r.Env(name).HasOwnerMarks(host.AsideFolder) { // a vote would have it set aside too, but later
		t.Fatal("the host has taken the other group's store")
	}
	r.Check()
}

// A sequencer's own records show whose its archive is. Without them it needs another sequencer, or the operator.
func TestASequencerTakesNoArchiveOnSilence(t *testing.T) {
	if clocktest.Run(t, TestASequencerTakesNoArchiveOnSilence) {
		return
	}
	const name = "sequencer-0"
	l := newLineage(t, cluster.Shape{})
	l.store(name)
	old := l.beginAnew()[name]
	l.save()
	own := l.stop(name)[name]
	l.unmark(own, "relay")
	l.putBack(map[string]vfs.FS{name: own})
	l.says("", name)

	own = l.stop(name)[name]
	l.must(own.RemoveAll(nodetest.Dir + "/relay"))
	l.layOver(old, own, "relay")
	l.unmark(own, "relay")
	l.putBack(map[string]vfs.FS{name: own})
	l.awaitQuestion(l.operator, name, protocol.TopicStoreOwner)
	if time.Sleep(2 * time.Minute); l.envs[name].HasOwnerMarks("relay") {
		t.Error("the sequencer has taken another log's archive")
	}
}

func checkIdleStoreIsRefused(t *testing.T, r *hosttest.Rig, name, other string) {
	r.Until("the other's store has passed the last entry", func() bool {
		_, _ = protocol.Scan.Call(t.Context(), r.Operator.Member(other).Peer, &protocol.ScanRequest{At: r.Last()}) // this has it catch up
		return r.Metric(other, "weft_host_stored") >= float64(r.Last())
	})
	l := &lineage{Cluster: r.Cluster, t: t}
	r.SetFS(name, withIdleStore(l, name, other))
	var refused atomic.Bool
	env := r.Start(name, func(ctx context.Context, env *node.Env) error {
		refused.Store(strings.Contains(fmt.Sprint(host.Run(ctx, env)), "another group"))
		return nil
	})
	if r.Until("the host refuses the store, or takes it", func() bool { return refused.Load() || env.HasOwnerMarks("state") }); !refused.Load() {
		t.Error("the host has taken the other group's store")
	}
}

func TestAnEmptyNodeLearnsNothingFromAnotherLog(t *testing.T) {
	if clocktest.Run(t, TestAnEmptyNodeLearnsNothingFromAnotherLog) {
		return
	}
	for empty, stranger := range map[string]string{"host-0-0": "relay-0", "sequencer-3": "sequencer-0"} {
		t.Run(empty, func(t *testing.T) {
			l := newLineage(t, cluster.Shape{Sequencers: 5, Relays: 1})
			l.start(l.sequencers...)
			l.addLane(0)
			l.store("relay-0")
			for range 500 { // more records than the next log will have
				l.save()
			}
			old := l.beginAnew("relay-0")
			l.putBack(map[string]vfs.FS{stranger: old[stranger]})
			l.says(otherLog, stranger)
			l.save()

			l.putBack(map[string]vfs.FS{empty: vfs.NewCrashableMem()})
			l.says("", empty)
			if roster, _ := l.envs[empty].Roster(); roster.Version != 0 {
				t.Errorf("%s has the other log's list of nodes", empty)
			}
		})
	}
}
