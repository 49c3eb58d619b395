package history

import (
	"context"
	"math/big"
	"reflect"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/prometheus/client_golang/prometheus"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/objects"
)

// hashingJobs call the SHA-256 precompile, each with another amount of data and so of gas.
func hashingJobs() (jobs []*job) {
	to, signer := common.BytesToAddress([]byte{2}), types.LatestSignerForChainID(big.NewInt(cluster.DevChainID))
	raws := make([][]byte, 50)
	for i := range raws {
		raws[i], _ = types.MustSignNewTx(cluster.DevKeys()[0], signer, &types.LegacyTx{To: &to, Gas: 5_000_000, Data: make([]byte, 1000*i)}).MarshalBinary()
	}
	for i := range 1000 {
		e := &entry.Entry{Place: entry.Place{Position: entry.Position(i + 1), Rules: compat.Rules.Newest}, Attempt: entry.Attempt{Raw: raws[i%len(raws)]}}
		for _, address := range []common.Address{{}, to} {
			for _, kind := range []entry.Kind{entry.Balance, entry.Nonce, entry.Code} {
				e.Claims = append(e.Claims, entry.Claim{Key: entry.Key{Address: address, Kind: kind}, Write: true})
			}
		}
		jobs = append(jobs, &job{Work: &entry.Work{Entry: e, Inputs: make([]common.Hash, len(e.Claims))}})
	}
	return jobs
}

func TestAWriterThatIsBehindSharesItsWorkWithThoseWhoAnswer(t *testing.T) {
	if clocktest.Run(t, TestAWriterThatIsBehindSharesItsWorkWithThoseWhoAnswer) {
		return
	}
	c := nodetest.New(t, cluster.Shape{History: 3})
	library := NewLibrary(catalog.New(objects.Folder(vfs.NewMem(), "/"), c.File), nil)
	var helped atomic.Int64
	serving := make(chan struct{})
	c.Start("history-1", func(ctx context.Context, env *node.Env) error { // history-2 stays down
		help := helper(c.File.ChainID, library)
		protocol.RunEntries.Handle(env.Server, func(ctx context.Context, request *protocol.RunRequest) (*protocol.RunReply, error) {
			helped.Add(1)
			request.Runs = request.Runs[:(len(request.Runs)+1)/2] // as if the reply were full
			return help(ctx, request)
		})
		close(serving)
		<-ctx.Done()
		return nil
	})
	<-serving
	p := &pool{chainID: c.File.ChainID, library: library, network: c.Dial("history-0"), metrics: &metrics{delegated: prometheus.NewCounter(prometheus.CounterOpts{})}}
	alone, shared := hashingJobs(), hashingJobs()
	end := func(_ int, j *job) { j.index++ }
	if err := p.run(t.Context(), alone, 0, end); err != nil || helped.Load() > 0 {
		t.Fatalf("a writer that keeps up asked %d times, and got %v", helped.Load(), err)
	}
	if err := p.run(t.Context(), shared, 1, end); err != nil || helped.Load() == 0 {
		t.Fatalf("a writer that is behind asked %d times, and got %v", helped.Load(), err)
	}
	for i, j := range shared {
		if want := alone[i].outcome; j.index != 1 || want.Verdict != entry.Committed || j.outcome.Digest != want.Digest || !reflect.DeepEqual(j.outcome.Changes, want.Changes) {
			t.Fatalf("a job ended %d times, with %+v, not %+v", j.index, j.outcome, want)
		}
	}
}
