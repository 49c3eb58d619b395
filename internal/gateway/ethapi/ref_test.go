package ethapi

import (
	"fmt"
	"testing"

	"weft.dev/weft/internal/platform/rpc"
)

func TestOnlyAReadOfTheLatestStateBeginsAgainWhenItIsPruned(t *testing.T) {
	for _, test := range []struct {
		ref           *BlockRef
		pruned, tries int
	}{{nil, 1, 2}, {&BlockRef{Kind: Pending}, 2, 3}, {nil, 100, latestTries}, {&BlockRef{Kind: ByPosition}, 1, 1}, {&BlockRef{Kind: ByNumber}, 1, 1}} {
		tries := 0
		_, err := WhileLatest(test.ref, func() (int, error) {
			if tries++; tries <= test.pruned {
				return 0, fmt.Errorf("reading: %w", rpc.Errorf(rpc.Pruned, "pruned"))
			}
			return 7, nil
		})
		if tries != test.tries || (err == nil) != (tries > test.pruned) {
			t.Errorf("%+v: %d tries, and %v", test, tries, err)
		}
	}
}
