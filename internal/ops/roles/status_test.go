package roles_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/roles"
	"weft.dev/weft/internal/platform/certs"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
)

// A watched network has real sequencers and hosts. The test plays its gateway, whose node only says that it is ready.
type watched struct {
	*nodetest.Cluster
	t       *testing.T
	monitor *health.Monitor
	gateway *peers.Network
}

func watch(t *testing.T, prepare func(*nodetest.Cluster)) *watched {
	t.Parallel()
	c := nodetest.New(t, cluster.Shape{Sequencers: 3, Gateways: 1})
	prepare(c)
	c.StartAll(cluster.Sequencer, roles.Run)
	c.StartAll(cluster.Host, roles.Run)
	c.Start("gateway-0", func(ctx context.Context, env *node.Env) error {
		env.SetReady()
		<-ctx.Done()
		return nil
	})
	return &watched{c, t, health.NewMonitor(c.Dial(certs.Operator)), c.Dial("gateway-0")}
}

// until returns the first report that passes the test. It leaves out that the network has no history.
func (w *watched) until(what string, passes func(*health.Report) bool) *health.Report {
	w.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		r := *w.monitor.Look()
		r.Problems = slices.DeleteFunc(slices.Clone(r.Problems), func(p health.Problem) bool { return p.Text == health.NoHistory })
		if passes(&r) {
			return &r
		} else if time.Now().After(deadline) {
			w.t.Fatalf("want %s, got %+v", what, r.Problems)
		}
	}
}

// says waits for one problem that has all the words.
func (w *watched) says(severe bool, words ...string) {
	w.t.Helper()
	w.until(fmt.Sprint(words), func(r *health.Report) bool {
		return slices.ContainsFunc(r.Problems, func(p health.Problem) bool {
			return p.Severe == severe && !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(p.Text, word) })
		})
	})
}

func (w *watched) submit(request *protocol.SubmitRequest) *protocol.SubmitReply {
	request.Gateway = "gateway-0"
	reply, _, err := peers.AskLeader(w.t.Context(), w.gateway, protocol.Submit, request)
	if err != nil {
		w.t.Fatal(err)
	}
	return reply
}

var contract = common.Address{0xcc}

// attempt saves a transaction, or tries it again. Without claims it is void.
func (w *watched) attempt(replaces entry.Position, claims ...entry.Claim) entry.Position {
	raw, _ := types.NewTx(&types.LegacyTx{To: &contract, Gas: 100_000}).MarshalBinary()
	s := protocol.Submission{Attempt: entry.Attempt{Hash: common.Hash{0xaa}, Sender: common.Address{1}, Raw: raw, Claims: claims}, Replaces: replaces}
	return w.submit(&protocol.SubmitRequest{Submissions: []protocol.Submission{s}}).Admissions[0].Place.Position
}

func (w *watched) settle(p entry.Position, verdict entry.Verdict) {
	w.submit(&protocol.SubmitRequest{Settled: []entry.Settlement{{Position: p, Sender: common.Address{1}, Verdict: verdict}}})
}

func TestStatusSaysWhyTheLogStandsStill(t *testing.T) {
	if clocktest.Run(t, TestStatusSaysWhyTheLogStandsStill) {
		return
	}
	disks := map[string]*wait.Mutex{}
	w := watch(t, func(c *nodetest.Cluster) {
		for _, n := range c.File.WithRole(cluster.Sequencer) {
			disk := new(wait.Mutex)
			disks[n.Name] = disk
			c.SetFS(n.Name, errorfs.Wrap(c.FS(n.Name), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileSyncData && strings.Contains(op.Path, "raft") {
					disk.Lock()
					defer disk.Unlock()
				}
				return nil
			})))
		}
	})
	w.attempt(0)
	leader := w.gateway.Leader().Name
	hang := func(name string) (mend func()) {
		disks[name].Lock()
		mend = sync.OnceFunc(disks[name].Unlock)
		t.Cleanup(mend)
		return mend
	}
	var mends []func()
	words := []string{"The log has stood still", leader + " leads", "has not been saved by"}
	for name := range disks {
		if name != leader {
			mends, words = append(mends, hang(name)), append(words, name)
		}
	}
	w.says(true, words...)
	for _, mend := range mends {
		mend()
	}
	w.until("a log that moves", func(r *health.Report) bool { return r.Leader != "" && r.Progress.StillMs < 1000 })
}

func TestStatusSaysWhatASavedTransactionWaitsFor(t *testing.T) {
	if clocktest.Run(t, TestStatusSaysWhatASavedTransactionWaitsFor) {
		return
	}
	w := watch(t, func(*nodetest.Cluster) {})
	w.Stop("host-0-0")
	p := w.attempt(0)
	w.says(true, "1 saved transactions", "0xaa00", "waits for group 0, which is down")
	w.says(true, "gateway-0 runs, but nothing from it has reached the log")
	w.Start("host-0-0", roles.Run)
	w.says(true, "has run in group 0, but no gateway has told the log")
	w.settle(p, entry.Void)
	w.says(true, "was void at position 1, and no gateway has tried it again")
	for range limits.Voids {
		p = w.attempt(p)
	}
	w.says(false, "0xaa00", "has gone void 8 times", "only an exact attempt", contract.Hex())
	p = w.attempt(p, // with the claims that it needs, since the host would object to a wrong verdict
		entry.Claim{Key: entry.Key{Address: common.Address{1}, Kind: entry.Nonce}, Witness: entry.Witness{Value: common.Hash{31: 1}, AsOf: entry.Forever}},
		entry.Claim{Key: entry.Key{Address: contract, Kind: entry.Code}, Witness: entry.Witness{AsOf: entry.Forever}})
	w.says(true, "0xaa00", "has gone void 9 times", "a bug")
	w.settle(p, entry.Committed)
	w.until("no problem", func(r *health.Report) bool {
		w.submit(&protocol.SubmitRequest{})
		return len(r.Problems) == 0
	})
}

func TestStatusNamesAWrongClock(t *testing.T) {
	if clocktest.Run(t, TestStatusNamesAWrongClock) {
		return
	}
	w := watch(t, func(c *nodetest.Cluster) {
		c.ClockError = func(name string) time.Duration { return map[string]time.Duration{"sequencer-1": time.Hour}[name] }
	})
	w.says(false, "The clock of sequencer-1", "ahead of the log's time")
}

func TestStatusSaysWhenTheLogsTimeDiffersFromMostClocks(t *testing.T) {
	if clocktest.Run(t, TestStatusSaysWhenTheLogsTimeDiffersFromMostClocks) {
		return
	}
	var ahead atomic.Int64
	w := watch(t, func(c *nodetest.Cluster) {
		c.ClockError = func(string) time.Duration { return time.Duration(ahead.Load()) }
	})
	w.submit(&protocol.SubmitRequest{})
	ahead.Store(int64(time.Hour))
	w.says(true, "block.timestamp is behind", "weft time confirm")
	ahead.Store(int64(-time.Hour))
	w.says(false, "block.timestamp is ahead", "stands still")
}
