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
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

// A rebuilt sequencer is ready while its relay still copies an archive. Meanwhile another is paused for a while, and
// then the leader dies. The paused one wakes and the copy ends, so two of three run, and they hold the whole log.
func TestALeaderWithAGapDoesNotStrandItsFollower(t *testing.T) {
	if clocktest.Run(t, TestALeaderWithAGapDoesNotStrandItsFollower) {
		return
	}
	if testing.Short() {
		t.Skip("under the race detector, its snapshot of 55 MB alone takes most of its 30 s: the next test takes its place")
	}
	for name, slowCopy := range map[string]bool{"control, with a quick copy": false, "with a slow copy": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			strandFollower(t, slowCopy, flood{smaller: 1, count: 800, each: 8, pause: 30 * time.Millisecond})
		})
	}
}

// The same steps and limits of time, with a fortieth of the bytes. What the paused follower misses is here
// not what is beyond the bytes that a leader may have in flight, but beyond the 1,024 messages.
func TestALeaderWithAGapDoesNotStrandItsFollowerOfASmallLog(t *testing.T) {
	if clocktest.Run(t, TestALeaderWithAGapDoesNotStrandItsFollowerOfASmallLog) {
		return
	}
	strandFollower(t, true, flood{smaller: 80, count: 1600, each: 1})
}

// A flood is count transactions, in requests of each. They and the sequencers' sizes are so many times smaller than in the first test.
type flood struct {
	smaller, count, each int
	pause                time.Duration
}

func strandFollower(t *testing.T, slowCopy bool, f flood) {
	c := nodetest.New(t, cluster.Shape{Sequencers: 3, Gateways: 1})
	c.File.RetentionSeconds = 10
	var paused atomic.Pointer[string] // its loop stands still, as after SIGSTOP
	resume, copied := make(chan struct{}), make(chan struct{})
	wake, endCopy := sync.OnceFunc(func() { close(resume) }), sync.OnceFunc(func() { close(copied) })
	defer wake()
	defer endCopy()
	c.ClockError = func(name string) time.Duration {
		if p := paused.Load(); p != nil && *p == name {
			<-resume
		}
		return 0
	}
	role := func(ctx context.Context, env *node.Env) error { // the usual sizes, divided by 16
		return run(ctx, env, compaction{after: 2 * time.Second, afterBytes: 8 << 20 / f.smaller, keepBytes: 2 << 20 / f.smaller, catchUpBytes: 16 << 20 / f.smaller})
	}
	envs := map[string]*node.Env{}
	for _, n := range c.File.WithRole(cluster.Sequencer) {
		envs[n.Name] = c.Start(n.Name, role)
	}
	gateway, operator := c.Dial("gateway-0"), c.Dial(certs.Operator)
	submit := func(within time.Duration, request *protocol.SubmitRequest) error {
		ctx, cancel := context.WithTimeout(t.Context(), within)
		defer cancel()
		request.Gateway = "gateway-0"
		_, _, err := peers.AskLeader(ctx, gateway, protocol.Submit, request)
		return err
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	await := func(what string, holds func() bool) {
		t.Helper()
		for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("never happened: %s", what)
			}
		}
	}

	// The log grows older than the retention, and longer than what Raft keeps.
	for range 4 {
		must(submit(time.Minute, &protocol.SubmitRequest{Settled: []entry.Settlement{{Inputs: incompressible(1 << 20)}}}))
	}
	for range 2500 { // and than what relays keep in memory
		must(submit(time.Minute, &protocol.SubmitRequest{}))
	}
	for name := range envs {
		await(name+" prunes", func() bool {
			_, err := protocol.Block.Call(t.Context(), operator.Member(name).Peer, &protocol.BlockRequest{Number: 1})
			return rpc.CodeOf(err) == rpc.Pruned
		})
	}
	must(submit(time.Minute, &protocol.SubmitRequest{}))
	leader := gateway.Leader().Name
	var followers []string
	for name := range envs {
		if name != leader {
			followers = append(followers, name)
		}
	}
	rebuilt, sleeper := followers[0], followers[1]

	c.Stop(rebuilt)
	c.SetFS(rebuilt, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if slowCopy && op.Kind == errorfs.OpRename && strings.HasSuffix(op.Path, "/relay.copy.part") {
			<-copied
		}
		return nil
	})))
	envs[rebuilt] = c.Start(rebuilt, role)
	time.Sleep(3 * time.Second)

	paused.Store(&sleeper)
	for n := 0; n < f.count; {
		request := &protocol.SubmitRequest{}
		for end := n + f.each; n < end; n++ {
			a := attempt(n)
			a.Raw = incompressible(100_000 / f.smaller)
			request.Submissions = append(request.Submissions, protocol.Submission{Attempt: *a})
		}
		if err := submit(10*time.Second, request); err != nil {
			t.Skipf("the rebuilt sequencer does not vote until its relay is whole, which is right: %v", err)
		}
		time.Sleep(f.pause)
	}
	c.Stop(leader)
	endCopy()
	wake()

	if err := submit(30*time.Second, &protocol.SubmitRequest{Submissions: []protocol.Submission{{Attempt: *attempt(f.count + 200)}}}); err != nil {
		t.Errorf("two of three sequencers run, but nothing is saved in 30 s: %v. %s says %q, and %s says %q",
			err, rebuilt, envs[rebuilt].NotReady(), sleeper, envs[sleeper].NotReady())
	}
}
