package host_test

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/historyadmin"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/sequencer/mover"
	"weft.dev/weft/lab/known"
)

// A counter leaves its group and comes back, and the other arrives. All that the group then replays, with a loss of power on the way.
func TestHistoryReplaysMovesForAStrandedGroup(t *testing.T) {
	if clocktest.Run(t, TestHistoryReplaysMovesForAStrandedGroup) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 1, shortRetention)
	r.Run(100)
	r.Stop(first)
	away := r.Last()
	r.Move(0, 2)
	r.Run(50)
	r.Move(1, 0)
	r.Run(50)
	r.Move(0, 0)
	r.Pruned(0, away+100)
	for _, name := range []string{second, third} {
		r.Stop(name)
		r.SetFS(name, vfs.NewCrashableMem())
	}
	r.Outlast()

	r.StartHost(second)
	r.Until("it has taken results from history", func() bool { return r.Metric(second, "weft_host_adopted_total") > 0 })
	disk := r.CopyDisk(second)
	r.Stop(second)
	r.SetFS(second, disk)
	// Each takes its own way, so that their digests show a difference.
	for _, name := range []string{second, first} {
		r.StartHost(name)
		r.Ready(name)
		r.Stop(name)
	}
	for _, name := range replicas {
		r.StartHost(name)
	}
	r.Run(100)
	r.Check()
}

// The lost group's copy of the counter gets out of date, since that goes elsewhere. Only history tells its new hosts of all that.
func TestNewHostsEndTheCancelledMoveOfALostGroup(t *testing.T) {
	if clocktest.Run(t, TestNewHostsEndTheCancelledMoveOfALostGroup) {
		return
	}
	const lost = entry.Group(2)
	hosts := []string{"host-2-0", "host-2-1", "host-2-2"}
	r := hosttest.NewWithHistory(t, 2, 1, shortRetention)
	one := entry.Range{First: r.Counters[0].Address, Last: r.Counters[0].Address}
	ask := func(request *protocol.MoveRequest) {
		if err := mover.Request(t.Context(), r.Operator, request); err != nil {
			t.Fatal(err)
		}
	}
	r.Move(0, lost)
	r.Move(0, 0)
	r.Pruned(lost, 0)
	for _, name := range hosts {
		r.Stop(name)
		r.SetFS(name, vfs.NewMem())
	}
	ask(&protocol.MoveRequest{Range: one, To: lost})
	r.Run(50)
	ask(&protocol.MoveRequest{Range: one, Cancel: true})
	r.Move(0, 1)
	r.Outlast()
	for _, name := range hosts {
		r.StartHost(name)
	}
	r.Until("no move is left", func() bool {
		moves, err := r.Operator.Moves(t.Context())
		return err == nil && len(moves) == 0
	})
	head, err := r.Operator.Latest(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for _, m := range r.Operator.Hosts(lost) {
		var kept *protocol.ScanReply
		r.Until(m.Name+" is scanned", func() bool {
			kept, _ = protocol.Scan.Call(t.Context(), m.Peer, &protocol.ScanRequest{At: head.Position})
			return kept != nil
		})
		if len(kept.Keys) > 0 {
			t.Errorf("%s still has %v", m.Name, kept.Keys)
		}
	}
	r.Move(0, lost)
	r.Run(100)
	r.Check()
}

// Relays prune what two of three history nodes have. The third is the first to be asked.
func TestAStrandedHostPassesOverAHistoryNodeThatIsBehind(t *testing.T) {
	if clocktest.Run(t, TestAStrandedHostPassesOverAHistoryNodeThatIsBehind) {
		return
	}
	const behind = "history-0"
	r := hosttest.NewWithHistories(t, 2, 3, shortRetention)
	r.Run(100)
	r.Stop(behind)
	r.Pruned(0, r.Last()+100)
	r.Start(behind, func(ctx context.Context, env *node.Env) error {
		for _, m := range env.Network.Members() {
			m.Peer.Close()
		}
		return history.Run(ctx, env)
	})
	r.Until("it answers", func() bool {
		_, err := protocol.Replay.Call(t.Context(), r.Env(first).Network.Member(behind).Peer, &protocol.ReplayRequest{After: entry.Forever})
		return err == nil
	})
	for _, name := range replicas {
		r.Stop(name)
		r.SetFS(name, vfs.NewMem())
	}
	for _, name := range replicas {
		r.StartHost(name)
	}
	for _, name := range replicas {
		expectReturn(t, r, name)
	}
	r.Run(100)
	r.Check()
}

// expectReturn waits until a host is ready, and fails as soon as it says that it is down.
func expectReturn(t *testing.T, r *hosttest.Rig, name string) {
	t.Helper()
	var why string
	r.Until(name+" is ready or down", func() bool {
		why = r.Env(name).NotReady()
		return why == "" || strings.HasPrefix(why, "down")
	})
	if why != "" {
		t.Fatalf("%s: %s", name, why)
	}
}

// The state that a host takes from history must show how far the log has been, before any relay has told it.
func TestHistoryProvesHowFarItsResultsReach(t *testing.T) {
	if clocktest.Run(t, TestHistoryProvesHowFarItsResultsReach) {
		return
	}
	r := hosttest.NewWithHistory(t, 2, 0, shortRetention)
	r.Run(100)
	var page *protocol.OutcomesReply
	r.Until("history has results", func() bool {
		page, _ = protocol.Replay.Call(t.Context(), r.Env(first).Network.History()[0].Peer, new(protocol.ReplayRequest))
		return page != nil && len(page.Results) > 0
	})
	if page.Reached.Log == 0 || page.Reached.Position < page.Through {
		t.Errorf("results up to position %d come with the proof %+v", page.Through, page.Reached)
	}
}

// leaveOnlyAnOldDisk leaves a group one disk, which is older than all that the relays keep.
func leaveOnlyAnOldDisk(r *hosttest.Rig) {
	r.Run(100)
	r.Stop(first)
	r.Pruned(0, r.Last()+100)
	for _, name := range []string{second, third} {
		r.Stop(name)
		r.SetFS(name, vfs.NewMem())
	}
	r.Outlast()
	r.StartHost(first)
}

func TestWithoutHistoryAGroupOutlivesAllButAnOldDisk(t *testing.T) {
	if clocktest.Run(t, TestWithoutHistoryAGroupOutlivesAllButAnOldDisk) {
		return
	}
	r := hosttest.NewKeepingForAbsent(t, 2, shortRetention)
	r.Run(100)
	r.Stop(first)
	for range 2 { // for longer than a silent host's reports count, and with restarts of the relay
		r.Run(100)
		r.Outlast()
	}
	for _, name := range []string{second, third} {
		r.Stop(name)
		r.SetFS(name, vfs.NewMem())
	}
	r.Outlast()
	r.StartHost(first)
	expectGroupBack(t, r)
	r.StartHost(second)
	r.StartHost(third)
	r.Run(100)
	r.Check()
}

// Bug 33. These are the kinds of history that "weft init" can lay out.
func TestAGroupOutlivesAllButADiskThatIsOlderThanTheRelaysLog(t *testing.T) {
	if clocktest.Run(t, TestAGroupOutlivesAllButADiskThatIsOlderThanTheRelaysLog) {
		return
	}
	for name, start := range map[string]func(*testing.T) *hosttest.Rig{
		"one history node": func(t *testing.T) *hosttest.Rig { return hosttest.NewWithHistories(t, 2, 1, shortRetention) },
		"three":            func(t *testing.T) *hosttest.Rig { return hosttest.NewWithHistories(t, 2, 3, shortRetention) },
		"a shared store":   func(t *testing.T) *hosttest.Rig { return hosttest.NewWithHistory(t, 2, 0, shortRetention, t.TempDir()) },
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t)
			leaveOnlyAnOldDisk(r)
			expectGroupBack(t, r)
			r.StartHost(second)
			r.StartHost(third)
			r.Run(100)
			r.Check()
		})
	}
}

// The test takes the steps that the status points to.
func TestHistoryThatIsAddedLateBringsAGroupBack(t *testing.T) {
	if clocktest.Run(t, TestHistoryThatIsAddedLateBringsAGroupBack) {
		return
	}
	r, added := hosttest.NewBeforeHistory(t, 2, shortRetention)
	isWarned := func() bool {
		return slices.Contains(health.NewMonitor(r.Operator).Look().Problems, health.Problem{Text: health.NoHistory})
	}
	if r.Pruned(0, 100); !isWarned() {
		t.Error("the status does not say that the network has no history")
	}

	roster, _, err := peers.AskLeader(t.Context(), r.Operator, protocol.ChangeNodes, &protocol.ChangeRequest{Add: []cluster.Node{added}})
	if err != nil {
		t.Fatal(err)
	}
	r.File = new(*r.File)
	r.File.Nodes, r.File.Version = roster.Nodes, roster.Version
	r.Operator.SetNodes(roster.Nodes)
	historian := r.Start(added.Name, history.Run)
	r.Until("history is ready, once it has dropped what it never had", func() bool {
		var before uint64
		_, command, _ := strings.Cut(historian.NotReady(), "weft history drop")
		if _, err := fmt.Sscanf(command, " --before %d", &before); err == nil {
			_, _ = historyadmin.Drop(t.Context(), r.Operator, before, nil, io.Discard) // at first it keeps the blocks that hosts need
			time.Sleep(time.Second)
		}
		return historian.NotReady() == ""
	})
	if isWarned() {
		t.Error("the status still says that the network has no history")
	}

	leaveOnlyAnOldDisk(r)
	expectGroupBack(t, r)
	r.StartHost(second)
	r.StartHost(third)
	r.Run(100)
	r.Check()
}

// Such a network is an earlier release's, or has had its last history node removed by force.
func TestWithoutHistoryAGroupOutlivesAllButADiskThatIsOlderThanTheRelaysBudget(t *testing.T) {
	known.Bug(t, 33).FailsWith("the group is lost")
	if clocktest.Run(t, TestWithoutHistoryAGroupOutlivesAllButADiskThatIsOlderThanTheRelaysBudget) {
		return
	}
	r := hosttest.New(t, 2, shortRetention)
	leaveOnlyAnOldDisk(r)
	expectGroupBack(t, r)
}

func expectGroupBack(t *testing.T, r *hosttest.Rig) {
	r.Until("it is ready", func() bool {
		why := r.Env(first).NotReady()
		if strings.Contains(why, "the log no longer reaches back there") {
			t.Fatal("the group is lost: ", why)
		}
		return why == ""
	})
}

func TestWithoutHistoryAGroupWithOnlyAnOldDiskStaysDownAndGivesNoOldState(t *testing.T) {
	if clocktest.Run(t, TestWithoutHistoryAGroupWithOnlyAnOldDiskStaysDownAndGivesNoOldState) {
		return
	}
	r := hosttest.New(t, 2, shortRetention)
	leaveOnlyAnOldDisk(r)
	r.Until("it says why it is down", func() bool { return strings.Contains(r.Env(first).NotReady(), "the log no longer reaches back there") })
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	request := &protocol.ReadRequest{At: r.Last(), Keys: r.Counters[:1]}
	if reply, err := protocol.Read.Call(ctx, r.Operator.Member(first).Peer, request); err == nil {
		t.Errorf("it reads %v at position %d, which it never reached", reply.Values, request.At)
	}
}
