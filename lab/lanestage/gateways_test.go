package lanestage

import (
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/loop"
)

// gateways stand in for those that make the offers. They are safe for concurrent use.
type gateways struct {
	log   *log
	cores sync.Pool // of *gatewayCore
	busy  atomic.Int64
}

type gatewayCore struct {
	log       *log
	runner    *predict.Runner
	witnesses []entry.Witness // of the run at hand
}

func newGateways(log *log, codes cache.Codes) *gateways {
	g, own := &gateways{log: log}, cache.New(tagSeed, codes)
	g.cores.New = func() any { return &gatewayCore{log: log, runner: predict.NewRunner(chainID, own)} }
	return g
}

// prepare runs transactions, and returns their offers.
func (g *gateways) prepare(request []offer) []protocol.Offered {
	began, c := loop.Now(), g.cores.Get().(*gatewayCore)
	prepared := make([]protocol.Offered, len(request))
	for i, o := range request {
		for _, payment := range o.outside {
			g.log.Post(func() { g.log.pay(payment) })
		}
		run := c.run(o.message)
		for i := 0; i < 2 && run.Result.Err != nil; i++ { // as a pool does, since a write may have fallen between its reads
			run = c.run(o.message)
		}
		o.Keys, o.Run, o.Verified = make(entry.Claims, len(c.witnesses)), run.Summary(), run.Verified
		o.Run.Shape = run.Shape(&evm.Tx{Message: *o.message})
		for k := range run.Result.Accesses {
			access := &run.Result.Accesses[k]
			o.Keys[k] = entry.Claim{Key: access.Key, Write: predict.Writes(access), Witness: c.witnesses[k]}
		}
		c.runner.Reuse(run.Result.Accesses)
		o.Next = max(g.log.nonces[o.Sender].Load(), 1)
		prepared[i] = o.Offered
	}
	g.cores.Put(c)
	g.busy.Add(int64(loop.Now() - began))
	return prepared
}

func (c *gatewayCore) run(m *evm.Message) *predict.Run {
	c.witnesses = c.witnesses[:0]
	return c.runner.Run(&evm.Tx{Message: *m}, *c.log.env.Load(), c, 0, true)
}

func (c *gatewayCore) Read(k *entry.Key, _ *predict.Runner) common.Hash {
	s := c.log.slotOf(k)
	if c.witnesses = append(c.witnesses, c.log.witness(s, witnessLife)); s.isCode {
		return s.Value
	}
	s.Lock()
	defer s.Unlock()
	return s.Value
}
