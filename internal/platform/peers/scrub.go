package peers

import (
	"context"
	"fmt"
	"time"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/wait"
)

const scrubPause = 100 * time.Millisecond

// ScrubHost has a host read its whole store, however long that takes. It fails unless the store is whole.
func ScrubHost(ctx context.Context, host *Member) (err error) {
	for state := new(protocol.ScrubState); ctx.Err() == nil; wait.For(ctx, scrubPause) {
		call, cancel := context.WithTimeout(ctx, readThroughTimeout)
		state, err = protocol.Scrub.Call(call, host.Peer, state)
		switch cancel(); {
		case err != nil:
			return fmt.Errorf("%s does not read its store through: %w", host.Name, err)
		case state.Damage != "":
			return fmt.Errorf("%s has a damaged store: %s", host.Name, state.Damage)
		case state.Whole:
			return nil
		}
	}
	return ctx.Err()
}
