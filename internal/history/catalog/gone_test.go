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
		for _, err := range []error{noBlock, noEvents} {
			if err == nil || protocol.IsGoneForGood(err) != want {
				t.Errorf("with the blocks before %d given up: %v", beforeBlock, err)
			}
		}
	}
}
