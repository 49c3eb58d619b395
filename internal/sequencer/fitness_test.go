package sequencer

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/peers"
)

// An ailingDisk of 100 GiB can say that it is nearly full, sync slowly, or hang at the syncs of some files.
type ailingDisk struct {
	vfs.FS
	cramped atomic.Bool
	hangsAt atomic.Pointer[string]
	slow    atomic.Bool // each sync takes 400 ms
	heal    func()
}

func (d *ailingDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.cramped.Load() {
		return vfs.DiskUsage{AvailBytes: 900 << 20, TotalBytes: 100 << 30}, nil
	}
	return vfs.DiskUsage{AvailBytes: 50 << 30, TotalBytes: 100 << 30}, nil
}

func newAilingGroup(t *testing.T) (*group, map[string]*ailingDisk) {
	g, disks := newGroup(t, cluster.Shape{Sequencers: 3, Replicas: 2}, Run), map[string]*ailingDisk{}
	g.submit(1)
	for name := range g.envs {
		g.ready(name)
		g.Stop(name)
		healed := make(chan struct{})
		d := &ailingDisk{heal: sync.OnceFunc(func() { close(healed) })}
		d.FS = errorfs.Wrap(g.FS(name), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind != errorfs.OpFileSync && op.Kind != errorfs.OpFileSyncData {
				return nil
			}
			if d.slow.Load() {
				time.Sleep(400 * time.Millisecond)
			}
			if part := d.hangsAt.Load(); part != nil && strings.Contains(op.Path, *part) {
				<-healed
			}
			return nil
		}))
		t.Cleanup(d.heal)
		disks[name] = d
		g.restart(name, d)
		g.ready(name)
	}
	return g, disks
}

func TestALeaderWhoseDiskHangsHandsOverAndSaysSo(t *testing.T) {
	if clocktest.Run(t, TestALeaderWhoseDiskHangsHandsOverAndSaysSo) {
		return
	}
	for what, file := range map[string]string{"the writer": "/raft/", "the applier": "/label"} {
		t.Run(what, func(t *testing.T) {
			g, disks := newAilingGroup(t)
			leader, _ := g.roles()
			disks[leader].hangsAt.Store(&file)
			protocol.ChangeNodes.Go(g.operator.Member(leader).Peer, &protocol.ChangeRequest{Remove: "host-0-1", Force: true}, func(*protocol.Roster, error) {})
			g.eventually("it says so", func() bool { return strings.Contains(g.envs[leader].NotReady(), "seems to hang") })
			g.eventually("another leads", func() bool {
				_, err := g.gateway.Latest(t.Context())
				return err == nil && g.gateway.Leader().Name != leader
			})
			g.submit(1)
			disks[leader].heal()
			g.ready(leader)
			g.checkAll()
		})
	}
}

func TestALeaderWhoseSyncsAreSlowHandsOver(t *testing.T) {
	if clocktest.Run(t, TestALeaderWhoseSyncsAreSlowHandsOver) {
		return
	}
	g, disks := newAilingGroup(t)
	leader, _ := g.roles()
	disks[leader].slow.Store(true)
	g.eventually("another leads", func() bool {
		_, err := g.gateway.Latest(t.Context())
		return err == nil && g.gateway.Leader().Name != leader
	})
	disks[leader].slow.Store(false)
	g.submit(1)
	g.checkAll()
}

func TestTheLogIsFullOnlyIfNoQuorumHasRoom(t *testing.T) {
	if clocktest.Run(t, TestTheLogIsFullOnlyIfNoQuorumHasRoom) {
		return
	}
	g, disks := newAilingGroup(t)
	leader, _ := g.roles()
	sent := 1000
	refused := func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		sent++
		reply, _, err := peers.AskLeader(ctx, g.gateway, protocol.Submit, &protocol.SubmitRequest{Gateway: "gateway-0", Submissions: []protocol.Submission{{Attempt: *attempt(sent)}}})
		if err != nil {
			t.Fatal(err)
		}
		return reply.Admissions[0].Status == protocol.Full
	}
	disks[leader].cramped.Store(true)
	g.eventually("another leads, and takes transactions", func() bool { return !refused() && g.gateway.Leader().Name != leader })

	for name, disk := range disks {
		disk.cramped.Store(name != g.gateway.Leader().Name)
	}
	g.eventually("a leader with room refuses for the others' sake", refused)
	disks[leader].cramped.Store(false)
	g.eventually("transactions are taken again", func() bool { return !refused() })
}

// One gateway reaches all sequencers. The other's link to the leader is down, or works only one way.
func TestTheLeadGoesWhereMostGatewaysReach(t *testing.T) {
	if clocktest.Run(t, TestTheLeadGoesWhereMostGatewaysReach) {
		return
	}
	for _, link := range []string{"down", "one way"} {
		t.Run(link, func(t *testing.T) {
			g := newGroup(t, cluster.Shape{Sequencers: 3, Gateways: 2}, Run)
			go g.gateway.Hail(t.Context())
			cutOff, _ := g.roles()
			other := g.Dial("gateway-1")
			g.eventually("another leads", func() bool {
				for _, m := range other.WithRole(cluster.Sequencer) {
					if m.Name != cutOff || link == "one way" {
						_, _ = protocol.Hail.Call(t.Context(), m.Peer, &protocol.HailRequest{Answered: m.Name != cutOff})
					}
				}
				_, err := g.gateway.Latest(t.Context())
				return err == nil && g.gateway.Leader().Name != cutOff
			})
			g.submit(1)
			g.checkAll()
		})
	}
}
