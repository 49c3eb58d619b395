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
			plant(t, r, first)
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

func expectOutvotedBeforeItAnswers(t *testing.T, r *hosttest.Rig, planted entry.Position) {
	r.StartHost(first)
	r.Until("it is outvoted", func() bool {
		call, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		read, err := protocol.Read.Call(call, r.Operator.Member(first).Peer, &protocol.ReadRequest{At: planted, Keys: r.Counters[:1]})
		if err == nil && read.Values[0] == (common.Hash{0xba, 0xd}) {
			t.Fatal("it has answered from its wrong store")
		}
		return r.Metric(first, "weft_host_diverged_total") > 0
	})
}
