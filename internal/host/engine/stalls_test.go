package engine

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/detector"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/peers"
)

func TestAStallIsOneLongWaitWithNothingRunning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s stalls
		expect := func(what string, want time.Duration) {
			if got := s.length(); got != want {
				t.Errorf("%s: %v, want %v", what, got, want)
			}
		}
		first := s.begin()
		time.Sleep(time.Second)
		second := s.begin()
		time.Sleep(time.Second)
		expect("two waits", 2*time.Second)
		s.running.Add(1)
		expect("beside a run", 0)
		s.running.Add(-1)
		first()
		expect("the later one", time.Second)
		second()
		expect("none", 0)
	})
}

// isDownByItsOwnWord tells a group that has stalled from one whose ping came late.
func isDownByItsOwnWord(n *peers.Network, g entry.Group) bool {
	down, _ := n.Watch(g)
	report, _ := n.Hosts(g)[0].Report()
	return down && report.Waited > 0
}

func TestAHostWhoseRunLacksCodeSaysThatItIsStalled(t *testing.T) {
	if clocktest.Run(t, TestAHostWhoseRunLacksCodeSaysThatItIsStalled) {
		return
	}
	c, code, given := nodetest.New(t, cluster.Shape{Sequencers: 1}), []byte{0}, make(chan struct{})
	c.StartAll(cluster.Sequencer, func(ctx context.Context, env *node.Env) error {
		protocol.Code.Handle(env.Server, func(context.Context, *protocol.CodeRequest) (*protocol.CodeReply, error) {
			select {
			case <-given:
			case <-ctx.Done():
			}
			return &protocol.CodeReply{Code: code}, nil
		})
		<-ctx.Done()
		return nil
	})
	e, to := idleEngine(t.Context(), t, c), common.Address{0xc0}
	e.running.Store(e)
	e.serve()
	claims := entry.Claims{{Key: entry.Key{Address: to, Kind: entry.Code}, Witness: entry.Witness{Value: crypto.Keccak256Hash(code), AsOf: entry.Forever}}}
	en := &entry.Entry{Place: entry.Place{Position: 1, Groups: []entry.Group{0}}, Attempt: entry.Attempt{Claims: claims}}
	e.change(func() { e.graph.Hold(en, &evm.Message{To: &to, Nonce: 1, Gas: evm.MaxTxGas}) })

	until := func(stalled bool) {
		for began := time.Now(); isDownByItsOwnWord(e.env.Network, 0) != stalled; time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > 30*time.Second {
				t.Fatalf("stalled is not %v", stalled)
			}
		}
	}
	until(true)
	close(given)
	until(false)
}

func TestNoInputWaitsUntilAStalledGroupIsOverdue(t *testing.T) {
	if clocktest.Run(t, TestNoInputWaitsUntilAStalledGroupIsOverdue) {
		return
	}
	c := nodetest.New(t, cluster.Shape{Groups: 2, Replicas: 1})
	c.Start("host-1-0", func(ctx context.Context, env *node.Env) error {
		protocol.Await.Handle(env.Server, func(context.Context, *protocol.AwaitRequest) (*entry.Outcome, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		})
		env.Server.SetReporter(func() detector.Report { return detector.Report{Waited: time.Minute} })
		<-ctx.Done()
		return nil
	})
	e := idleEngine(t.Context(), t, c)
	for range 20 { // one is enough, and a busy machine may delay many
		began, gaveUp := time.Now(), make(chan struct{})
		e.awaitGroup(1, &protocol.AwaitRequest{Position: 1}, func(*entry.Outcome) { close(gaveUp) })
		if <-gaveUp; time.Since(began) < peers.OutcomeOverdue && isDownByItsOwnWord(e.env.Network, 1) {
			return
		}
	}
	t.Error("each input waited until the group was overdue")
}
