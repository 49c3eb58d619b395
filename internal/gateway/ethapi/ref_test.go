package ethapi

import (
	"fmt"
	"testing"

	"weft.dev/weft/internal/platform/rpc"
)

func TestOnlyAReadOfTheLatestStateBeginsAgainWhenItIsPruned(t *testing.T) {
	for _, test := range []struct {
		ref           *blockRef
		pruned, tries int
	}{{nil, 1, 2}, {&blockRef{kind: pending}, 2, 3}, {nil, 100, latestTries}, {&blockRef{kind: byPosition}, 1, 1}, {&blockRef{kind: byNumber}, 1, 1}} {
		tries := 0
		_, err := whileLatest(test.ref, func() (int, error) {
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
