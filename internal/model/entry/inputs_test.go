package entry

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
)

func withClaims(claims ...Claim) *Entry { return &Entry{Attempt: Attempt{Claims: claims}} }

func TestPackedInputsComeBackWholeOrNotAtAll(t *testing.T) {
	stale, exact := Claim{Writer: 3, Witness: Witness{Value: common.Hash{1}}}, Claim{Witness: Witness{Value: common.Hash{2}}}
	e := withClaims(slices.Concat([]Claim{stale}, slices.Repeat([]Claim{exact}, 200), []Claim{stale, stale})...)
	inputs := slices.Concat([]common.Hash{{}}, slices.Repeat([]common.Hash{exact.Value}, 200), []common.Hash{common.MaxHash, {31: 7}})
	packed := e.PackInputs(inputs)
	if got, ok := e.UnpackInputs(packed); !ok || !slices.Equal(got, inputs) {
		t.Fatalf("got %v, %v", got, ok)
	}
	for n := range len(packed) {
		if _, ok := e.UnpackInputs(packed[:n]); ok {
			t.Errorf("the first %d of %d bytes passed for all", n, len(packed))
		}
	}
	if _, ok := e.UnpackInputs(append(packed, 0)); ok {
		t.Error("a byte too many passed")
	}
	if _, ok := withClaims(exact, stale).UnpackInputs(withClaims(stale, exact).PackInputs(inputs)); ok {
		t.Error("another entry's inputs passed")
	}
}

func TestAnExactEntryPacksNothing(t *testing.T) {
	e := withClaims(Claim{Witness: Witness{Value: common.Hash{2}}})
	packed := e.PackInputs([]common.Hash{{2}})
	if got, ok := e.UnpackInputs(packed); packed != nil || !ok || got[0] != (common.Hash{2}) {
		t.Errorf("packed %x, and got %v, %v", packed, got, ok)
	}
}

func TestNewCodeIsNoPackedInput(t *testing.T) {
	e := withClaims(Claim{Writer: 3}, Claim{Key: Key{Kind: Code}, Writer: 4})
	for hash, want := range map[common.Hash]bool{{}: true, {0xc0}: false} {
		if _, ok := e.UnpackInputs(e.PackInputs([]common.Hash{{1}, hash})); ok != want {
			t.Errorf("with the code hash %v the inputs are whole: %v", hash, ok)
		}
	}
}
