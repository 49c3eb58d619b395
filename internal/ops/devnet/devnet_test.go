//go:build slow

package devnet

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/launch"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/ports"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/lab/keep"
)

var small = cluster.Shape{Groups: 2, Replicas: 2}

// TestMain lets the test's binary stand in for weft, with nodes that only count their starts.
func TestMain(m *testing.M) {
	switch append(os.Args, "")[1] {
	case "run":
		config, err := node.Prepare(context.Background(), os.Args[3], os.Args[5], os.Args[7])
		if err == nil {
			err = node.Serve(context.Background(), config, standIn)
		}
		fmt.Println(err)
	case "dev":
		_, err := Start(context.Background(), Config{Dir: os.Args[2], Shape: small})
		fmt.Println(err)
		time.Sleep(time.Minute)
	default:
		m.Run()
	}
}

func standIn(ctx context.Context, env *node.Env) error {
	starts, _ := os.ReadFile(filepath.Join(env.Dir, "starts"))
	if err := os.WriteFile(filepath.Join(env.Dir, "starts"), append(starts, '+'), 0o644); err != nil {
		return err
	}
	if env.Self.Name == os.Getenv("FAILING_NODE") {
		return fmt.Errorf("the disk is on fire")
	}
	protocol.Latest.Handle(env.Server, func(context.Context, *protocol.None) (*protocol.Head, error) {
		if env.Self.Name != "sequencer-1" {
			return nil, rpc.Errorf(rpc.NotLeader, "not me")
		}
		return &protocol.Head{}, nil
	})
	env.SetReady()
	<-ctx.Done()
	return nil
}

func start(t *testing.T, config Config) *Network {
	t.Helper()
	keep.IfFailed(t)
	n, err := Start(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(n.Stop)
	return n
}

// expect applies an action, and compares each node's name, state and number of starts.
func expect(t *testing.T, n *Network, action launch.Action, target, want string) {
	t.Helper()
	processes, err := n.Do(t.Context(), action, target)
	if err == nil {
		err = n.WaitReady(t.Context(), launch.All)
	}
	var got []string
	for _, p := range processes {
		starts, _ := os.ReadFile(filepath.Join(p.Dir, "starts"))
		got = append(got, fmt.Sprintf("%s %s%s", p.Name, p.State, starts))
	}
	if err != nil || strings.Join(got, ", ") != want {
		t.Fatalf("%s %s: got %q, %v; want %q", action, target, got, err, want)
	}
}

func TestControlAndResume(t *testing.T) {
	dir := t.TempDir()
	n := start(t, Config{Dir: dir, Shape: small})
	start(t, Config{Dir: t.TempDir(), Shape: small}) // a neighbour
	if _, err := Start(t.Context(), Config{Dir: dir}); err == nil || !strings.Contains(err.Error(), "already running") {
		t.Errorf("a second start: %v", err)
	}
	if _, err := n.Do(t.Context(), launch.Kill, "group:2"); err == nil {
		t.Error("killed a group that does not exist")
	}
	expect(t, n, launch.Kill, launch.Leader, "sequencer-1 stopped+")
	expect(t, n, launch.Pause, "group:1", "host-1-0 paused+, host-1-1 paused+")
	expect(t, n, launch.Resume, "host-1-0", "host-1-0 running+")
	expect(t, n, launch.Wipe, "host-1-1", "host-1-1 stopped")
	expect(t, n, launch.Kill, "host-0-0", "host-0-0 stopped+")
	expect(t, n, launch.Start, "role:host", "host-0-0 running++, host-0-1 running+, host-1-0 running+, host-1-1 running+")
	expect(t, n, launch.Pause, "host-0-1", "host-0-1 paused+")
	n.Stop()

	if _, err := Start(t.Context(), Config{Dir: dir, Shape: cluster.Shape{Groups: 3}}); err == nil || !strings.Contains(err.Error(), "has 2 groups") {
		t.Errorf("resuming with other groups: %v", err)
	}
	resumed := start(t, Config{Dir: dir, Shape: cluster.Shape{Gateways: 2}})
	expect(t, resumed, launch.Status, "group:0", "host-0-0 running+++, host-0-1 running++")
	expect(t, resumed, launch.Status, "role:gateway", "gateway-0 running++, gateway-1 running+")
	if !reflect.DeepEqual(resumed.File.Genesis, n.File.Genesis) {
		t.Error("the genesis has changed")
	}
}

func TestStartExplainsACrash(t *testing.T) {
	_, err := Start(t.Context(), Config{Dir: t.TempDir(), Shape: small, Env: []string{"FAILING_NODE=host-1-0"}})
	if err == nil || !strings.Contains(err.Error(), "host-1-0: the disk is on fire") {
		t.Errorf("got %v", err)
	}
}

func TestNodesDieWithTheLauncher(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux can do this")
	}
	dir := t.TempDir()
	launcher := exec.CommandContext(t.Context(), os.Args[0], "dev", dir)
	output, _ := launcher.StdoutPipe()
	if err := launcher.Start(); err != nil {
		t.Fatal(err)
	}
	_, _ = output.Read(make([]byte, 1)) // it is up, or Attach will fail
	n, err := Attach(dir)
	if err != nil {
		t.Fatal(err)
	}
	expect(t, n, launch.Kill, "host-0-0", "host-0-0 stopped+")
	expect(t, n, launch.Start, "host-0-0", "host-0-0 running++")
	expect(t, n, launch.Pause, "host-0-1", "host-0-1 paused+")
	_ = launcher.Process.Kill()
	_ = launcher.Wait()
	deadline := time.Now().Add(time.Minute)
	for _, member := range n.File.Nodes {
		for !ports.IsFree(member.Addr) {
			if time.Now().After(deadline) {
				t.Fatalf("%s outlived the launcher", member.Name)
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
}
