package lane

import (
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/lane/serial"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/workers"
)

// verify runs an offer on another core, and then calls done. The process remembers the results
// of the signatures and proofs that it checks, which take longer than all else in the lane's own run.
func (l *Lane) verify(offer *serial.Offer, env evm.Env, done func()) {
	workers.Go(func() {
		runner, _ := l.verifiers.Get().(*predict.Runner)
		if runner == nil {
			runner = predict.NewRunner(l.env.Cluster.ChainID, l.cache)
		}
		runner.Reuse(runner.Run(offer.Tx, env, &offered{l.cache, offer.Keys}, 0, false).Result.Accesses)
		l.verifiers.Put(runner)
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
