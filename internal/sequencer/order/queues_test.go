package order

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
)

func TestNoSenderThatHasWaitedIsLeftOutThoughSearchesAreFew(t *testing.T) {
	const steps = 20_000
	var qs queues
	var clockMs int64
	var searches, found int
	random := rand.New(rand.NewPCG(1, 1))
	for range steps {
		clockMs += random.Int64N(3)
		sender := common.Address{byte(random.IntN(200))}
		if q := qs.find(&sender); q != nil {
			qs.remove(q)
		} else {
			qs.begin(&attempt{Sender: sender, PlacedMs: clockMs})
		}
		ageMs, before := int64(600), qs.oldBeforeMs
		if random.IntN(100) == 0 {
			ageMs = random.Int64N(3)
		}
		listed := qs.mayHaveWaited(ageMs, clockMs)
		if qs.oldBeforeMs != before {
			searches++
		}
		for sender, attempts := range qs.all() {
			if clockMs-attempts[0].PlacedMs < ageMs {
				continue
			}
			if found++; !slices.Contains(listed, sender) {
				t.Fatalf("at %d, an attempt of %d is not listed for an age of %d", clockMs, attempts[0].PlacedMs, ageMs)
			}
		}
	}
	if found == 0 || searches > steps/20 {
		t.Errorf("%d searches found %d old attempts", searches, found)
	}
}
