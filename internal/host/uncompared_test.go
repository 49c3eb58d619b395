package host_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/host/hosttest"
	"weft.dev/weft/internal/host/store"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/rpc"
)

// The replicas answer at once, but their first answers say nothing about the end of the host's store.
func TestAHostWaitsUntilAReplicaCanCompareItsWholeStore(t *testing.T) {
	if clocktest.Run(t, TestAHostWaitsUntilAReplicaCanCompareItsWholeStore) {
		return
	}
	for name, refusal := range map[string]error{
		"they have stored less":         nil,
		"they are opening their stores": rpc.Errorf(rpc.NotReady, "starting"),
		"they have not started yet":     rpc.Errorf(rpc.Unreachable, "connection refused"),
	} {
		t.Run(name, func(t *testing.T) {
			r := hosttest.New(t, 2, longRetention)
			r.Run(100)
			plantAt(t, r, first, strayKey(r))
			planted := storedEnd(t, r, first)
			for _, name := range replicas[1:] {
				further, behind := stockAt(t, r, name, planted), stockAt(t, r, name, planted-1)
				behind.Stored = behind.At
				var asked atomic.Int64
				protocol.Stock.Handle(r.Env(name).Server, func(ctx context.Context, _ *protocol.StockRequest) (*protocol.StockReply, error) {
					if rpc.CallerName(ctx) == first && asked.Add(1) == 1 {
						return behind, refusal
					}
					return further, nil
				})
			}
			expectOutvotedBeforeItAnswers(t, r, planted)
		})
	}
}

// Bug 710. The replicas are behind, but far enough to differ. They miss the question of the vote that follows.
func TestAHostCountsAReplicaThatDiffersAndThenFallsSilent(t *testing.T) {
	if clocktest.Run(t, TestAHostCountsAReplicaThatDiffersAndThenFallsSilent) {
		return
	}
	r := hosttest.New(t, 2, longRetention)
	r.Run(100)
	plantAt(t, r, first, strayKey(r))
	planted := storedEnd(t, r, first)
	inStore(t, r, first, func(s *store.Store) { noError(t, s.Apply(nil, planted+1)) })
	for _, name := range replicas[1:] {
		behind := stockAt(t, r, name, planted)
		behind.Stored = planted
		var missed atomic.Bool
		protocol.Stock.Handle(r.Env(name).Server, func(ctx context.Context, request *protocol.StockRequest) (*protocol.StockReply, error) {
			if rpc.CallerName(ctx) == first && request.At == planted && !missed.Swap(true) {
				return nil, rpc.Errorf(rpc.Unreachable, "connection reset")
			}
			return behind, nil
		})
	}
	expectOutvotedBeforeItAnswers(t, r, planted)
}

// strayKey is one that no entry touches. Of any other, the next entry tells the store the true earlier value.
func strayKey(r *hosttest.Rig) entry.Key {
	return entry.Key{Address: r.Counters[0].Address, Slot: common.Hash{1}}
}

func storedEnd(t *testing.T, r *hosttest.Rig, name string) entry.Position {
	s, err := store.Open(r.CopyDisk(name), stateDir, store.Options{})
	noError(t, err)
	end, _ := s.Position()
	noError(t, s.Close())
	return end
}

func stockAt(t *testing.T, r *hosttest.Rig, name string, at entry.Position) (stock *protocol.StockReply) {
	r.Until(name+" is further", func() bool {
		var err error
		stock, err = protocol.Stock.Call(t.Context(), r.Operator.Member(name).Peer, &protocol.StockRequest{At: at})
		return err == nil && stock.At == at
	})
	return stock
}

// expectOutvotedBeforeItAnswers gives the host a log with which it can't compare its store. Otherwise it would find the fault even if it waited for no replica.
func expectOutvotedBeforeItAnswers(t *testing.T, r *hosttest.Rig, planted entry.Position) {
	r.LaunchBehind(first, &hosttest.Censor{ThirdRelease: true})
	r.Until("it is outvoted", func() bool {
		call, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		read, err := protocol.Read.Call(call, r.Operator.Member(first).Peer, &protocol.ReadRequest{At: planted, Keys: []entry.Key{strayKey(r)}})
		if err == nil && read.Values[0] == (common.Hash{0xba, 0xd}) {
			t.Fatal("it has answered from its wrong store")
		}
		return r.Metric(first, "weft_host_diverged_total") > 0
	})
}
