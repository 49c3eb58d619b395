package ethapi

import (
	"context"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
)

func TestAPanicOnAMethodsOtherGoroutinesFailsOnlyItsCall(t *testing.T) {
	traced := inParallel(t.Context(), 4, 2, func(context.Context, int) error { panic("a fault in the EVM") })
	broken := eth{new(backend)} // whatever it reads panics
	_, estimated := broken.FillTransaction(t.Context(), txArgs{Nonce: new(hexutil.Uint64)})
	_, counted := broken.FillTransaction(t.Context(), txArgs{callArgs: callArgs{Gas: new(hexutil.Uint64)}})
	for _, err := range []error{traced, estimated, counted} {
		if err == nil || !strings.Contains(err.Error(), "crashed") {
			t.Errorf("got %v", err)
		}
	}
}
