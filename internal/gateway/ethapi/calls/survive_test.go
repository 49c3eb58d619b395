package calls

import (
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"weft.dev/weft/internal/gateway/ethapi"
)

func TestAPanicOnAMethodsOtherGoroutinesFailsOnlyItsCall(t *testing.T) {
	broken := eth{Engine{new(ethapi.Backend)}} // whatever it reads panics
	_, estimated := broken.FillTransaction(t.Context(), txArgs{Nonce: new(hexutil.Uint64)})
	_, counted := broken.FillTransaction(t.Context(), txArgs{Args: Args{Gas: new(hexutil.Uint64)}})
	for _, err := range []error{estimated, counted} {
		if err == nil || !strings.Contains(err.Error(), "crashed") {
			t.Errorf("got %v", err)
		}
	}
}
