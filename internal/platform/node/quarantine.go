package node

import (
	"context"
	"fmt"
)

// waitInQuarantine takes the place of the node's role. It opens no port for clients.
func waitInQuarantine(ctx context.Context, e *Env) error {
	r, _ := e.Roster()
	why := r.Quarantines.Of(e.Self.Name).Why
	e.SetBroken(fmt.Sprintf("in quarantine, because %s; see docs/quarantine.md, and then run \"weft node clear %s\"", why, e.Self.Name))
	<-ctx.Done()
	return nil
}
