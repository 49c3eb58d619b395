package catalog_test

import (
	"testing"

	"weft.dev/weft/internal/model/protocol"
)

func TestBlocksAreGoneForGoodOnlyIfTheOperatorHasGivenThemUp(t *testing.T) {
	store, _ := dropped(t)
	for beforeBlock, want := range map[uint64]bool{0: false, 21: true} {
		c := openDropped(t, store, beforeBlock)
		_, noBlock := c.Block(t.Context(), 1)
		_, noEvents := c.Events(t.Context(), &protocol.LogsRequest{First: 1, Last: 30})
		_, noAttempts := c.Attempts(t.Context(), hashAt(1), 50)
		for _, err := range []error{noBlock, noEvents, noAttempts} {
			if err == nil || protocol.IsGoneForGood(err) != want {
				t.Errorf("with the blocks before %d given up: %v", beforeBlock, err)
			}
		}
	}
}

func TestAHashWithoutAnIndexIsGoneForGoodOnlyIfItsBlocksAreGivenUp(t *testing.T) {
	store := newStore(t)
	c := open(t, store)
	small.seal(t, c, 1, 10)
	small.seal(t, c, 11, 20)
	must(t, store.Delete(t.Context(), c.Segments(0)[0].Name()))
	for beforeBlock, want := range map[uint64]bool{0: false, 11: true} {
		if _, err := openDropped(t, store, beforeBlock).Attempts(t.Context(), hashAt(1), 20); err == nil || protocol.IsGoneForGood(err) != want {
			t.Errorf("with the blocks before %d given up: %v", beforeBlock, err)
		}
	}
}
