package txpool

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/attempt/finish"
	"weft.dev/weft/internal/attempt/predict"
	"weft.dev/weft/internal/model/entry"
)

// No update has come yet.
func TestAWitnessOfNoCodeIsOutOfDateOnceThePoolHasCreatedThat(t *testing.T) {
	const witnessedAt, createdAt = 5, 7
	p, key := &Pool{cache: cache.New(1, nil), log: new(predict.Log)}, entry.Key{Address: common.Address{1}, Kind: entry.Code}
	tag := p.cache.Tag(&key)
	p.cache.Witness(&key, tag, entry.Witness{AsOf: witnessedAt})
	creation := new(finish.Attempt)
	creation.Claims = entry.Claims{{Key: key, Write: true}}
	p.learn(creation, &entry.Outcome{Position: createdAt, Verdict: entry.Committed})
	if known := p.cache.Look(&key, tag); p.mustReach(&key, &known) < createdAt {
		t.Errorf("the next run would rely on %+v", known)
	}
}
