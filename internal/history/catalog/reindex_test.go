package catalog_test

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/history/segment"
)

func TestTheDamagedIndexOfAnOnlySegmentIsMadeAgainFromItsRecords(t *testing.T) {
	store := newStore(t)
	ref := small.seal(t, open(t, store), 1, 30)
	flip(t, store, ref, ref.Bytes-5000)
	c := open(t, store)
	if must(t, c.Scrub(t.Context(), always)); len(c.Damaged()) != 1 {
		t.Fatalf("the damage found is %v", c.Damaged())
	}
	must(t, c.ShareDamage(t.Context()))
	c.Recheck(t.Context())

	c = open(t, store)
	if must(t, errors.Join(c.ShareDamage(t.Context()), c.Scrub(t.Context(), always))); c.Intact() != ref {
		t.Fatalf("there is still %v", c.Damaged())
	}
	small.check(t, c, rand.New(rand.NewPCG(1, 1)), 30)
}

func TestADamagedIndexHidesNoTransactionOfAnotherSegment(t *testing.T) {
	store := newStore(t)
	refs := []segment.Ref{small.seal(t, open(t, store), 1, 10), small.seal(t, open(t, store), 11, 20), small.seal(t, open(t, store), 21, 30)}
	flip(t, store, refs[1], refs[1].Bytes-20)
	c := open(t, store)
	for _, whole := range []segment.Ref{refs[0], refs[2]} {
		if attempts, err := c.Attempts(t.Context(), hashAt(whole.First), 30); len(attempts) != 1 || err != nil {
			t.Errorf("position %d is found as %v, %v", whole.First, attempts, err)
		}
	}
	for _, hash := range []common.Hash{hashAt(refs[1].First), {1}} {
		if attempts, err := c.Attempts(t.Context(), hash, 30); !errors.Is(err, segment.ErrDamaged) {
			t.Errorf("a hash that may be in the damaged segment gives %v, %v", attempts, err)
		}
	}
}

// An operator may delete every segment that ends no later than the last merged index.
func TestASegmentThatMergesHavePassedOverIsMergedOnceItIsMended(t *testing.T) {
	store := newStore(t)
	c := open(t, store)
	var refs []segment.Ref
	for block := uint64(1); block <= 14; block++ {
		refs = append(refs, small.seal(t, c, block, block))
	}
	flip(t, store, refs[5], 100)
	must(t, c.Scrub(t.Context(), always))
	mergeAll(t, c)
	flip(t, store, refs[5], 100)
	c.Recheck(t.Context())
	mergeAll(t, c)
	small.check(t, c, rand.New(rand.NewPCG(1, 1)), 14)

	for _, ref := range refs {
		must(t, store.Delete(t.Context(), ref.Name()))
	}
	small.seal(t, open(t, store), 15, 15)
	if gaps := open(t, store).Unindexed(); gaps != nil {
		t.Errorf("no index has the blocks %v", gaps)
	}
}
