package engine

import (
	"context"
	"math/big"
	"math/rand/v2"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm/execute"
	"weft.dev/weft/internal/host/runner"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/platform/workers"
)

// token moves one unit from the slot in its first word to that in its second, and emits an event with three topics.
var token = common.FromHex("60015f3554035f35556001602035540160203555" + "6020355f353060205fa300")

// payments returns a relay's replies with so many settled payments, among a million users of whom a few are busy.
func payments(n int, chainID uint64) (replies []*protocol.FollowReply) {
	address, x := common.Address{0xc0, 19: 1}, execute.New(chainID)
	random := rand.New(rand.NewPCG(1, 2))
	users := rand.NewZipf(random, 1.01, 1, 1_000_000)
	user := func() common.Hash { return crypto.Keccak256Hash(new(big.Int).SetUint64(users.Uint64()).Bytes()) }
	signature := func() *big.Int { return user().Big() }
	balances, codeHash := map[common.Hash]entry.Witness{}, crypto.Keccak256Hash(token)
	for p := entry.Position(1); int(p) <= n; p++ {
		from, to := user(), user()
		for to == from {
			to = user()
		}
		e := &entry.Entry{Place: entry.Place{Position: p, Block: uint64(p/5000 + 1), Rules: compat.Rules.Newest, Groups: []entry.Group{0}}, Payer: entry.AnonymousPayer}
		data := append(from[:], to[:]...)
		e.Raw, _ = types.NewTx(&types.DynamicFeeTx{To: &address, Gas: 100_000, Data: data, R: signature(), S: signature()}).MarshalBinary()
		e.Hash, e.Sender, e.GasClaim, e.LogClaim = crypto.Keccak256Hash(e.Raw), common.Address(from[:20]), 100_000, 1
		e.Claims = entry.Claims{
			{Key: entry.Key{Address: e.Sender, Kind: entry.Nonce}, Witness: entry.Witness{Value: common.Hash{31: 1}}},
			{Key: entry.Key{Address: address, Kind: entry.Code}, Witness: entry.Witness{Value: codeHash}},
		}
		inputs := []common.Hash{{31: 1}, codeHash}
		for _, slot := range []common.Hash{from, to} {
			c := entry.Claim{Key: entry.Key{Address: address, Slot: slot}, Write: true, Witness: balances[slot]}
			if c.AsOf+1000 > p {
				c.Writer = c.AsOf
			}
			e.Claims, inputs = append(e.Claims, c), append(inputs, c.Value)
		}
		o := x.Run(&entry.Work{Entry: e, Inputs: inputs}, message(e), func(common.Hash) ([]byte, bool) { return token, true })
		for _, c := range o.Changes {
			balances[c.Key.Slot] = entry.Witness{Value: c.After, AsOf: p}
		}
		if p%500 == 1 {
			replies = append(replies, new(protocol.FollowReply))
		}
		r, note := replies[len(replies)-1], o.Settlement(e.Sender, 0)
		note.Second = 1
		r.Entries, r.Settled, r.Watermark, r.Last = append(r.Entries, e), append(r.Settled, note), p, p
	}
	return replies
}

// BenchmarkBusyGroup gives the µs for each entry of a runner and of another replica: in all, and in each serial loop.
// It leaves out sockets and the decoding of entries, and its token costs far less than a real one. Use -benchtime 500000x.
func BenchmarkBusyGroup(b *testing.B) {
	var pages []*protocol.ConfirmedReply
	c := nodetest.New(b, cluster.Shape{})
	replies := payments(b.N, c.File.ChainID)
	measureEngine(b, c, "runner", func(e *Engine) {
		through := entry.Position(0)
		takePage := func() {
			e.outbox.mu.Lock()
			defer e.outbox.mu.Unlock()
			page := new(protocol.ConfirmedReply)
			if page.Stretches, page.Through = e.outbox.Page(through); page.Through > through {
				pages, through = append(pages, page), page.Through
			}
		}
		for i := range replies {
			e.awaitRoom()
			e.receive(time.Now(), replies[i], nil, 0)
			replies[i] = nil
			e.followRequest()
			takePage()
		}
		for ; int(through) < b.N; time.Sleep(time.Millisecond) {
			takePage()
		}
	})
	bytes := 0
	measureEngine(b, nodetest.New(b, cluster.Shape{}), "other", func(e *Engine) {
		for _, page := range pages {
			began := time.Now()
			told, err := runner.Unpack(page.Stretches, e.watermark(), 0, e.env.Network.Placement())
			if e.busy.receiving.Add(int64(time.Since(began))); err != nil || len(told) != int(page.Through-e.watermark()) || told[0].Result.Outcome.Verdict != entry.Committed {
				b.Fatalf("%d results through %d: %v", len(told), page.Through, err)
			}
			e.awaitRoom()
			e.receive(time.Now(), &protocol.FollowReply{Watermark: page.Through}, told, page.Through)
			for _, s := range page.Stretches {
				bytes += len(s.Data)
			}
		}
	})
	b.ReportMetric(float64(bytes)/float64(b.N), "sent-B")
}

func measureEngine(b *testing.B, c *nodetest.Cluster, name string, feed func(*Engine)) {
	ctx, cancel := context.WithCancel(b.Context())
	e, before := idleEngine(ctx, b, c), workers.CPUTime()
	e.code.Add(crypto.Keccak256Hash(token), token)
	e.follower.resting.Store(true)
	pprof.Do(ctx, pprof.Labels("replica", name), func(context.Context) {
		e.loops.Go(e.storeResults)
		e.loops.Go(e.forget)
		feed(e)
		for p, _ := e.store.Position(); int(p) < b.N; p, _ = e.store.Position() {
			time.Sleep(time.Millisecond)
		}
		if err := e.store.Sync(); err != nil {
			b.Fatal(err)
		}
	})
	cancel()
	_ = e.loops.Wait() // it ends because it was cancelled
	for unit, took := range map[string]int64{"cpu": int64(workers.CPUTime() - before), "receiving": e.busy.receiving.Load(), "storing": e.busy.storing.Load()} {
		b.ReportMetric(float64(took)/1000/float64(b.N), name+"-"+unit)
	}
	b.ReportMetric(float64(e.store.DiskBytes())/float64(b.N), "disk-B")
}
