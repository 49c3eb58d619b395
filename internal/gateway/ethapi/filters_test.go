package ethapi

import (
	"context"
	"errors"
	"testing"

	"weft.dev/weft/internal/gateway/filters"
	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/gateway/share"
)

func TestOnlyALostFilterHasTheDefaultCode(t *testing.T) {
	for _, err := range []error{filters.ErrNotFound, filters.ErrBusy, filters.ErrNoRoom, context.DeadlineExceeded, share.LimitError{}} {
		coded, ok := errors.AsType[*jsonrpc.Error](filterError(err))
		if hasDefault := !ok || coded.Code == jsonrpc.Failed; hasDefault != errors.Is(err, filters.ErrNotFound) {
			t.Errorf("%v became %#v", err, coded)
		}
	}
}
