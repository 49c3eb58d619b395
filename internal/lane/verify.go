package lane

import (
	"runtime"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/lane/serial"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/workers"
)

// An offer that finds no core for so long goes to the lane without that run.
const verifyWithin = 50 * time.Millisecond

// spareCores has an element for each run that only saves the lane time. Those are
// outside its fair queue, so they must neither take all cores nor form a queue of their own.
type spareCores chan struct{}

func newSpareCores() spareCores { return make(spareCores, max(runtime.GOMAXPROCS(0)-2, 1)) }

// try does some work, unless it would have to wait long for a core.
func (c spareCores) try(work func()) {
	select {
	case c <- struct{}{}:
	case <-time.After(verifyWithin):
		return
	}
	work()
	<-c
}

// verify runs an offer on another core, and then calls done. The process remembers the results
// of the signatures and proofs that it checks, which take longer than all else in the lane's own run.
func (l *Lane) verify(offer *serial.Offer, env evm.Env, done func()) {
	workers.Go(func() {
		l.spareCores.try(func() {
			runner, _ := l.verifiers.Get().(*predict.Runner)
			if runner == nil {
				runner = predict.NewRunner(l.env.Cluster.ChainID, l.cache)
			}
			runner.Reuse(runner.Run(offer.Tx, env, &offered{l.cache, offer.Keys}, 0, false).Result.Accesses)
			l.verifiers.Put(runner)
		})
		done()
	})
}

// offered is the predict.Source of such a run: the offer's witnesses, or what the cache has heard since.
type offered struct {
	cache *cache.Cache
	keys  entry.Claims
}

func (o *offered) Read(k *entry.Key, _ *predict.Runner) common.Hash {
	known := o.cache.Look(k, o.cache.Tag(k))
	if claim := o.keys.Find(*k); claim != nil && claim.AsOf >= known.ValueAt {
		return claim.Value
	}
	return known.Value
}
