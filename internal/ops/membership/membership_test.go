//go:build slow

package membership

import (
	"context"
	"errors"
	"log"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/memo"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/ports"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/lab/bench"
	"weft.dev/weft/lab/keep"
)

// binary builds weft for the first test that asks, as devnet.Build demands.
var binary func() (string, error)

func TestMain(m *testing.M) {
	dir, err := os.MkdirTemp("", "weft")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(dir)
	binary = sync.OnceValues(func() (string, error) { return devnet.Build(context.Background(), dir) })
	m.Run()
}

// An operator runs a dev network.
type operator struct {
	*Editor
	t      *testing.T
	ctx    context.Context
	dir    string
	binary string
	net    *devnet.Network
}

func newOperator(t *testing.T, shape cluster.Shape) *operator {
	t.Parallel()
	keep.IfFailed(t)
	weft, err := binary()
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	o := &operator{t: t, ctx: ctx, dir: t.TempDir(), binary: weft}
	o.start(shape)
	return o
}

func (o *operator) start(shape cluster.Shape) {
	var err error
	o.net, err = devnet.Start(o.ctx, devnet.Config{Dir: o.dir, Binary: o.binary, Shape: shape, OnCrash: func(p launch.Process) {
		o.t.Errorf("%s crashed:\n%s", p.Name, p.LogTail(30))
	}})
	o.must(err)
	o.t.Cleanup(o.net.Stop)
	o.Editor, err = Open(o.ctx, o.net.ClusterFile, o.t.Output())
	o.must(err)
	o.t.Cleanup(o.Editor.Close)
}

func (o *operator) must(err error) {
	o.t.Helper()
	if err != nil {
		o.t.Fatal(err)
	}
}

func (o *operator) refused(err error, why string) {
	o.t.Helper()
	if err == nil || !strings.Contains(err.Error(), why) {
		o.t.Fatalf("got %v, want a refusal with %q", err, why)
	}
}

func (o *operator) do(action launch.Action, target string) {
	o.t.Helper()
	_, err := o.net.Do(o.ctx, action, target)
	o.must(err)
}

func (o *operator) replace(old, heir string) {
	o.t.Helper()
	o.must(o.Replace(o.ctx, old, cluster.Node{Name: heir}, "", false))
}

// says waits until a node gives a reason for not being ready.
func (o *operator) says(name, why string) {
	o.t.Helper()
	for got := ""; !strings.Contains(got, why); time.Sleep(20 * time.Millisecond) {
		if health, err := protocol.Health.Call(o.ctx, o.network.Member(name).Peer, &protocol.None{}); err == nil {
			got = health.NotReady
		} else if o.ctx.Err() != nil {
			o.t.Fatalf("%s says %q, want %q", name, got, why)
		}
	}
}

// underLoad keeps transactions flowing until the steps are done, and demands
// that every one was confirmed, and that all agree with the oracle.
func (o *operator) underLoad(steps func()) {
	config := bench.Defaults()
	config.RPC = o.net.URLs()[:1]
	config.Load.Rate, config.Load.Duration, config.Load.Senders, config.Load.Contracts = 300, 15*time.Second, 2000, 100
	done, result := make(chan struct{}), make(chan error, 1)
	go func() {
		for {
			config.Load.Seed++
			report, err := bench.Run(o.ctx, config)
			if err == nil && (report.Waits.Failed > 0 || report.Mismatches.Count > 0 || report.Checked.Receipts == 0) {
				var text strings.Builder
				report.PrintLoad(&text)
				report.PrintCheck(&text)
				err = errors.New(text.String())
			}
			select {
			case <-done:
			default:
				if err == nil {
					continue
				}
			}
			result <- err
			return
		}
	}()
	for head := new(protocol.Head); head.Position < 1000 && len(result) == 0; time.Sleep(50 * time.Millisecond) {
		var err error
		head, err = o.network.Latest(o.ctx)
		o.must(err)
	}
	steps()
	close(done)
	o.must(<-result)
	o.audit()
}

func (o *operator) audit() {
	n, err := node.Dial(o.net.ClusterFile)
	o.must(err)
	defer n.Close()
	audit, err := verify.Network(o.ctx, o.File, n)
	o.must(err)
	if o.must(audit.Err()); len(audit.Unchecked) > 0 {
		o.t.Fatalf("unchecked: %v", audit.Unchecked)
	}
}

func TestReplaceEverythingUnderLoad(t *testing.T) {
	o := newOperator(t, cluster.Shape{Groups: 2, Replicas: 2, Relays: 1, Gateways: 2})
	original, err := os.ReadFile(o.net.ClusterFile)
	o.must(err)
	o.underLoad(func() {
		o.do(launch.Wipe, "sequencer-0") // one is dead already
		o.replace("sequencer-0", "sequencer-3")
		o.replace("sequencer-1", "sequencer-4")
		o.replace("sequencer-2", "sequencer-5")
		o.replace("relay-0", "relay-1")
		o.replace("gateway-1", "gateway-2")
		o.expectShutOut("gateway-1", cluster.Gateway)
		o.replace("host-0-0", "host-0-2")
		o.replace("host-0-1", "host-0-1")
		o.must(o.Add(o.ctx, []cluster.Node{{Name: "host-2-0", Role: cluster.Host, Group: 2}, {Name: "host-2-1", Role: cluster.Host, Group: 2}}, "", true))
	})

	// A node that was never given the new file still finds the others.
	o.do(launch.Kill, "host-1-0")
	o.must(os.WriteFile(o.net.ClusterFile, original, 0o644))
	o.do(launch.Start, "host-1-0")
	o.must(o.awaitReady(o.ctx, "host-1-0"))
	// One that was removed finds that out.
	o.do(launch.Start, "host-0-0")
	for !strings.Contains(o.logOf("host-0-0"), "was removed") {
		o.must(o.ctx.Err())
		time.Sleep(20 * time.Millisecond)
	}
}

// expectShutOut waits until every node refuses the certificate of one that was removed.
func (o *operator) expectShutOut(name string, role cluster.Role) {
	identity, err := certs.Load(certs.Beside(o.path), name, role)
	o.must(err)
	removed := peers.New(o.File, name, identity)
	defer removed.Close()
	for _, m := range removed.Members() {
		for ; ; time.Sleep(20 * time.Millisecond) {
			if _, err := protocol.Health.Call(o.ctx, m.Peer, &protocol.None{}); rpc.CodeOf(err) == rpc.NotMember {
				break
			} else if o.ctx.Err() != nil {
				o.t.Fatalf("%s answers the removed %s with %v", m.Name, name, err)
			}
		}
	}
}

func (o *operator) logOf(name string) string {
	text, _ := os.ReadFile(filepath.Join(o.dir, "logs", name+".log"))
	return string(text)
}

func TestRollingRestartUnderLoad(t *testing.T) {
	o := newOperator(t, cluster.Shape{Groups: 2, Replicas: 2, Relays: 1, Gateways: 2})
	o.underLoad(func() {
		for _, n := range o.File.Nodes {
			o.do(launch.Kill, n.Name)
			o.do(launch.Start, n.Name)
			o.must(o.awaitReady(o.ctx, n.Name))
		}
	})
}

func TestRefusals(t *testing.T) {
	o := newOperator(t, cluster.Shape{Groups: 1, Replicas: 2})
	o.refused(o.Remove(o.ctx, "gateway-0", false), "last gateway")
	o.refused(o.Remove(o.ctx, "nobody", false), "no node named")
	o.refused(o.Add(o.ctx, []cluster.Node{{Name: "far", Role: cluster.Host, Group: 2}}, "", false), "group 1 has no host")
	o.refused(o.Replace(o.ctx, "sequencer-0", cluster.Node{Name: "sequencer-0"}, "", false), "vote twice")

	o.do(launch.Pause, "host-0-1")
	o.refused(o.Remove(o.ctx, "host-0-0", false), "last copy of group 0")
	o.must(o.Remove(o.ctx, "host-0-1", false))
	o.refused(o.Add(o.ctx, []cluster.Node{{Name: "host-0-1", Role: cluster.Host}}, "", false), "old certificate")
	o.refused(o.Remove(o.ctx, "host-0-0", true), "last host of group 0")

	o.do(launch.Kill, "sequencer-2")
	o.refused(o.Remove(o.ctx, "sequencer-0", true), "no quorum")
	o.must(o.Remove(o.ctx, "sequencer-2", false))
	o.must(o.Remove(o.ctx, "sequencer-0", false))
	o.refused(o.Remove(o.ctx, "sequencer-1", false), "no sequencer")
	o.refused(o.Remove(o.ctx, "history-0", false), "no other history node")

	o.net.Stop()
	o.start(cluster.Shape{})
	if len(o.File.Nodes) != 4 {
		t.Errorf("after a restart the nodes are %v", o.File.Nodes)
	}
}

func TestNewLogIsNotMistakenForTheOld(t *testing.T) {
	o := newOperator(t, cluster.Shape{Sequencers: 3, Groups: 1, Replicas: 1, Relays: 1})
	o.do(launch.Kill, "role:sequencer")
	o.do(launch.Kill, "host-0-0")
	aside := t.TempDir()
	for _, n := range o.File.WithRole(cluster.Sequencer) {
		o.must(os.Rename(filepath.Join(o.dir, "nodes", n.Name), filepath.Join(aside, n.Name)))
	}
	o.do(launch.Start, "role:sequencer")
	o.says("sequencer-0", "may not found one")

	// They begin anew only with new tokens, and while nobody who knows the old log is heard.
	o.do(launch.Kill, "role:sequencer")
	o.do(launch.Pause, "role:relay,role:gateway,role:history")
	o.must(cluster.AllowFounding(o.dir, o.File.Nodes))
	o.do(launch.Start, "role:sequencer")
	o.must(o.net.WaitReady(o.ctx, "role:sequencer"))
	o.do(launch.Resume, "role:relay,role:gateway,role:history")
	o.says("relay-0", "another log")
	o.do(launch.Kill, "relay-0")
	o.do(launch.Start, "host-0-0")
	o.says("host-0-0", "another log")
	o.says("gateway-0", "another log")

	// With their own disks back, all is well again.
	o.do(launch.Wipe, "role:sequencer")
	for _, n := range o.File.WithRole(cluster.Sequencer) {
		o.must(os.Rename(filepath.Join(aside, n.Name), filepath.Join(o.dir, "nodes", n.Name)))
	}
	o.do(launch.Start, launch.All)
	o.must(o.net.WaitReady(o.ctx, launch.All))
}

// A sequencer whose machine has restarted must hear both others. If one's machine is gone, the log can't move it.
func TestDeadSequencerIsMovedByHand(t *testing.T) {
	o := newOperator(t, cluster.Shape{Groups: 1, Replicas: 1})
	o.do(launch.Kill, "sequencer-1") // first, so that it makes no pledge
	o.do(launch.Wipe, "sequencer-0")
	o.must(os.RemoveAll(memo.Path(certs.Beside(o.net.ClusterFile), "sequencer-1")))
	o.do(launch.Start, "sequencer-1")
	o.says("sequencer-1", "waiting to hear from [sequencer-0]")
	addr, err := o.dev.Reserve(o.ctx)
	o.must(err)
	o.File.Nodes[0].Addr = addr
	o.File.Version++
	o.must(o.File.Save(o.net.ClusterFile))
	o.do(launch.Kill, "sequencer-1")
	o.do(launch.Start, "role:sequencer")
	o.must(o.net.WaitReady(o.ctx, launch.All))
}

func TestLanesComeAndGoUnderLoad(t *testing.T) {
	o := newOperator(t, cluster.Shape{Sequencers: 1, Lanes: 1, Groups: 2, Replicas: 1})
	o.underLoad(func() {
		o.replace("lane-0", "lane-1")
		o.must(o.Remove(o.ctx, "lane-1", false)) // the last may go, because every gateway has a standby
		o.must(o.Add(o.ctx, []cluster.Node{{Name: "lane-2", Role: cluster.Lane}}, "", true))
	})
	if lanes := o.File.WithRole(cluster.Lane); len(lanes) != 1 || lanes[0].Name != "lane-2" {
		t.Errorf("the lanes are %v", lanes)
	}
}

func TestForerunnersComeAndGoUnderLoad(t *testing.T) {
	o := newOperator(t, cluster.Shape{Sequencers: 1, Forerunners: 1, Groups: 2, Replicas: 1})
	o.underLoad(func() {
		o.replace("forerunner-0", "forerunner-1")
		o.must(o.Remove(o.ctx, "forerunner-1", false)) // the last may go too
		o.must(o.Add(o.ctx, []cluster.Node{{Name: "forerunner-2", Role: cluster.Forerunner}}, "", true))
	})
	if all := o.File.WithRole(cluster.Forerunner); len(all) != 1 || all[0].Name != "forerunner-2" {
		t.Errorf("the forerunners are %v", all)
	}
}

func TestAnAddedNodesPortsStayReservedWhileItIsDown(t *testing.T) {
	o := newOperator(t, cluster.Shape{Groups: 1, Replicas: 1})
	o.must(o.Add(o.ctx, []cluster.Node{{Name: "relay-0", Role: cluster.Relay}}, "", true))
	o.do(launch.Kill, "relay-0")
	o.expectReserved("relay-0")
}

func TestAnAddedNodesPortsAreReservedBeforeItStarts(t *testing.T) {
	o := newOperator(t, cluster.Shape{Sequencers: 1, Groups: 1, Replicas: 1})
	o.out = onWords{"Added", func() { o.expectReserved("relay-0") }}
	o.must(o.Add(o.ctx, []cluster.Node{{Name: "relay-0", Role: cluster.Relay}}, "", false))
}

func (o *operator) expectReserved(name string) {
	added, err := o.File.Node(name)
	o.must(err)

	var another ports.Reservation
	defer another.Release()
	wanted := []cluster.Node{added}
	o.must(another.Assign(wanted))
	if wanted[0].Addr == added.Addr {
		o.t.Errorf("another network was given %s", added.Addr)
	}
}

// The command waits for the node, and so is easily interrupted. By then the node may serve at its new addresses.
func TestARepeatedMoveKeepsTheAddressesThatItChose(t *testing.T) {
	e := &Editor{File: &cluster.File{Nodes: []cluster.Node{
		{Name: "sequencer-0", Role: cluster.Sequencer, Addr: "a:7100", Ops: "a:7101"},
		{Name: "gateway-0", Role: cluster.Gateway, Addr: "a:7102", Ops: "a:7103", RPC: "a:8545"},
	}}}
	want := cluster.Node{Name: "gateway-0", Role: cluster.Gateway, Addr: "b:7100", Ops: "b:7101", RPC: "b:8545"}
	for range 2 {
		request := &protocol.ChangeRequest{Remove: want.Name, Add: []cluster.Node{{Name: want.Name, Role: want.Role}}}
		if err := e.locate(t.Context(), &request.Add[0], "b", request); err != nil || request.Add[0] != want {
			t.Fatalf("got %+v and %v", request.Add[0], err)
		}
		e.File.Nodes[1] = want
	}
}
