package traces

import (
	"context"
	"strings"
	"testing"
)

func TestAPanicInOneOfABlocksTracesFailsOnlyItsCall(t *testing.T) {
	err := inParallel(t.Context(), 4, 2, func(context.Context, int) error { panic("a fault in the EVM") })
	if err == nil || !strings.Contains(err.Error(), "crashed") {
		t.Errorf("got %v", err)
	}
}
