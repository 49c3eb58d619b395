package sequencer

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

const patience = time.Minute

// eager takes a snapshot at every chance and keeps no log before it.
func eager(ctx context.Context, env *node.Env) error { return run(ctx, env, compaction{}) }

// A group is sequencers and a client that remembers what they told it.
type group struct {
	*nodetest.Cluster
	t        *testing.T
	role     node.Role
	envs     map[string]*node.Env
	gateway  *peers.Network
	operator *peers.Network
	saved    map[entry.Position]*entry.Attempt
}

func newGroup(t *testing.T, shape cluster.Shape, role node.Role) *group {
	t.Parallel()
	shape.Gateways = max(shape.Gateways, 1)
	return startGroup(t, nodetest.New(t, shape), role)
}

func startGroup(t *testing.T, c *nodetest.Cluster, role node.Role) *group {
	g := &group{
		Cluster: c, t: t, role: role, envs: map[string]*node.Env{},
		gateway: c.Dial("gateway-0"), operator: c.Dial(certs.Operator), saved: map[entry.Position]*entry.Attempt{},
	}
	for _, n := range c.File.WithRole(cluster.Sequencer) {
		g.start(n.Name)
	}
	return g
}

func (g *group) start(name string) { g.envs[name] = g.Start(name, g.role) }

// disk returns what a loss of power would leave on a node's disk now.
func (g *group) disk(name string) vfs.FS {
	return g.FS(name).(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
}

func (g *group) restart(name string, disk vfs.FS) {
	g.Stop(name)
	g.SetFS(name, disk)
	g.start(name)
}

func (g *group) eventually(what string, holds func() bool) {
	g.t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			g.t.Fatalf("never happened: %s", what)
		}
	}
}

func (g *group) ready(name string) {
	g.t.Helper()
	g.eventually(name+" is ready", func() bool { return g.envs[name].NotReady() == "" })
}

func attempt(n int) *entry.Attempt {
	a := &entry.Attempt{Raw: fmt.Appendf(nil, "transaction %d", n)}
	binary.BigEndian.PutUint64(a.Hash[:], uint64(n+1))
	binary.BigEndian.PutUint64(a.Sender[:], uint64(n+1))
	return a
}

// incompressible returns bytes that are as large in a record as they are in a request.
func incompressible(size int) []byte {
	data := make([]byte, size)
	rand.Read(data)
	return data
}

func (g *group) try(within time.Duration) error {
	ctx, cancel := context.WithTimeout(g.t.Context(), within)
	defer cancel()
	a := attempt(len(g.saved))
	reply, _, err := peers.AskLeader(ctx, g.gateway, protocol.Submit, &protocol.SubmitRequest{Gateway: "gateway-0", Submissions: []protocol.Submission{{Attempt: *a}}})
	if err != nil {
		return err
	}
	position := reply.Admissions[0].Place.Position
	if want := entry.Position(len(g.saved) + 1); position != want {
		g.t.Fatalf("got %+v, want position %d", reply.Admissions[0], want)
	}
	g.saved[position] = a
	return nil
}

func (g *group) submit(count int) {
	g.t.Helper()
	for range count {
		if err := g.try(patience); err != nil {
			g.t.Fatal(err)
		}
	}
	if head, err := g.gateway.Latest(g.t.Context()); err != nil || head.Position != entry.Position(len(g.saved)) {
		g.t.Fatalf("the head is %+v (%v) after %d submissions", head, err, len(g.saved))
	}
}

// check demands that the node's relay has every saved transaction in its place.
func (g *group) check(name string) {
	g.t.Helper()
	var request protocol.EntriesRequest
	for position := range g.saved {
		request.Positions = append(request.Positions, position)
	}
	var reply *protocol.EntriesReply
	g.eventually(name+" has the log", func() (ok bool) {
		reply, _ = protocol.Entries.Call(g.t.Context(), g.operator.Member(name).Peer, &request)
		return reply != nil
	})
	for i, position := range request.Positions {
		if got := reply.Entries[i].Hash; got != g.saved[position].Hash {
			g.t.Fatalf("%s has %x at position %d, want %x", name, got, position, g.saved[position].Hash)
		}
	}
}

func (g *group) checkAll() {
	g.t.Helper()
	for name := range g.envs {
		g.check(name)
	}
}

// roles returns the leader and then the followers.
func (g *group) roles() (leader string, followers []string) {
	g.submit(1)
	leader = g.gateway.Leader().Name
	for name := range g.envs {
		if name != leader {
			followers = append(followers, name)
		}
	}
	return leader, followers
}

func TestBlocksAdvanceWhenIdle(t *testing.T) {
	if clocktest.Run(t, TestBlocksAdvanceWhenIdle) {
		return
	}
	g := newGroup(t, cluster.Shape{Sequencers: 1}, Run)
	g.submit(3)
	g.eventually("ten blocks pass", func() bool {
		head, err := g.gateway.Latest(t.Context())
		return err == nil && head.Block > 10 && head.Sealed == 3
	})
}

func TestLeaderLoss(t *testing.T) {
	if clocktest.Run(t, TestLeaderLoss) {
		return
	}
	g := newGroup(t, cluster.Shape{Sequencers: 3}, Run)
	for range 4 {
		leader, _ := g.roles()
		g.checkAll()
		disk := g.disk(leader)
		g.Stop(leader)
		g.submit(5)
		g.restart(leader, disk)
		g.ready(leader)
	}
	g.checkAll()
}

func TestPowerLossEverywhere(t *testing.T) {
	if clocktest.Run(t, TestPowerLossEverywhere) {
		return
	}
	for _, size := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			g := newGroup(t, cluster.Shape{Sequencers: size}, eager)
			for range 3 {
				g.submit(20)
				disks := map[string]vfs.FS{}
				for name := range g.envs {
					disks[name] = g.disk(name)
				}
				for name := range g.envs {
					g.Stop(name)
				}
				for name, disk := range disks {
					g.restart(name, disk)
				}
			}
			g.submit(1)
			g.checkAll()
		})
	}
}

func TestForgottenEntryIsWaitedFor(t *testing.T) {
	if clocktest.Run(t, TestForgottenEntryIsWaitedFor) {
		return
	}
	for _, wiped := range []bool{false, true} {
		t.Run(fmt.Sprint("wiped=", wiped), func(t *testing.T) {
			g := newGroup(t, cluster.Shape{Sequencers: 3}, Run)
			g.submit(1)
			g.checkAll()
			holder, followers := g.roles()
			forgetful, absent := followers[0], followers[1]
			old := g.disk(forgetful)
			if wiped {
				old = vfs.NewCrashableMem()
			}
			g.Stop(absent)
			g.submit(5)
			g.Stop(forgetful)
			g.Stop(holder)
			g.restart(forgetful, old)
			g.start(absent)
			if g.try(2*time.Second) == nil {
				t.Fatal("two sequencers went on without the only holder of five entries")
			}
			if why := g.envs[forgetful].NotReady(); !strings.Contains(why, holder) {
				t.Errorf("%s says %q, which does not name %s", forgetful, why, holder)
			}
			g.start(holder)
			g.submit(1)
			g.checkAll()
		})
	}
}

func (g *group) snapshotFile(name string) (path string) {
	g.eventually(name+" takes a snapshot", func() bool {
		names, _ := g.FS(name).List(nodetest.Dir + "/raft")
		for _, file := range names {
			if strings.HasPrefix(file, "snapshot-") && file != "snapshot-0000000000000001" && !strings.HasSuffix(file, ".new") {
				path = nodetest.Dir + "/raft/" + file
			}
		}
		return path != ""
	})
	return path
}

func TestDamagedSnapshotIsReplaced(t *testing.T) {
	if clocktest.Run(t, TestDamagedSnapshotIsReplaced) {
		return
	}
	g := newGroup(t, cluster.Shape{Sequencers: 3}, eager)
	g.submit(20)
	leader, followers := g.roles()
	victim := followers[0]
	g.snapshotFile(leader)
	g.snapshotFile(victim)
	g.Stop(victim)
	file, err := g.FS(victim).OpenReadWrite(g.snapshotFile(victim), vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	file.WriteAt([]byte("rot"), 20)
	file.Close()
	g.start(victim)
	g.ready(victim)
	g.Stop(leader) // from here on nothing is saved without the victim
	g.submit(5)
	g.check(victim)
	if _, err := g.FS(victim).Stat(nodetest.Dir + "/raft/damaged"); err != nil {
		t.Error(err)
	}
}

func TestShortenedLogIsNotContinued(t *testing.T) {
	if clocktest.Run(t, TestShortenedLogIsNotContinued) {
		return
	}
	g := newGroup(t, cluster.Shape{Sequencers: 1}, Run)
	const name, raft = "sequencer-0", nodetest.Dir + "/raft"
	g.submit(1)
	old := g.disk(name)
	g.submit(5)
	g.Stop(name)
	if err := g.FS(name).RemoveAll(raft); err != nil {
		t.Fatal(err)
	}
	if _, err := vfs.Clone(old, g.FS(name), raft, raft); err != nil {
		t.Fatal(err)
	}
	g.start(name)
	g.eventually("it notices", func() bool { return strings.Contains(g.envs[name].NotReady(), "lost saved transactions") })
	if g.try(time.Second) == nil {
		t.Error("it gave out a position")
	}
}

func TestOnlyTheOperatorChangesNodes(t *testing.T) {
	if clocktest.Run(t, TestOnlyTheOperatorChangesNodes) {
		return
	}
	g := newGroup(t, cluster.Shape{Sequencers: 1, Replicas: 2}, eager)
	g.submit(1)
	request := &protocol.ChangeRequest{Remove: "host-0-1", Force: true}
	for _, caller := range []string{"gateway-0", "host-0-0", "sequencer-0"} {
		if _, err := protocol.ChangeNodes.Call(t.Context(), g.Dial(caller).Leader().Peer, request); rpc.CodeOf(err) != rpc.Denied {
			t.Errorf("%s: got %v", caller, err)
		}
	}
	for range 2 { // the second changes nothing
		if roster, err := protocol.ChangeNodes.Call(t.Context(), g.operator.Leader().Peer, request); err != nil || roster.Version != 1 {
			t.Fatalf("got %+v, %v", roster, err)
		}
	}

	// The list is in the snapshot, not only in the folder's label.
	g.snapshotFile("sequencer-0")
	g.Stop("sequencer-0")
	if err := g.FS("sequencer-0").Remove(nodetest.Dir + "/label"); err != nil {
		t.Fatal(err)
	}
	g.start("sequencer-0")
	g.submit(1)
	if g.envs["sequencer-0"].Network.Member("host-0-1") != nil {
		t.Error("the removed host is back")
	}
}
