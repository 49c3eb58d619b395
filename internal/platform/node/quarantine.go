package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
)

// errQuarantineChanged ends whatever the node is doing, so that Serve starts it again as the roster now has it.
var errQuarantineChanged = errors.New("the node has been put in quarantine, or cleared")

// waitInQuarantine takes the place of the node's role. It opens no port for clients.
func waitInQuarantine(ctx context.Context, e *Env) error {
	roster, _ := e.Roster()
	why := roster.Quarantines.Of(e.Self.Name).Why
	e.SetBroken(fmt.Sprintf("in quarantine, because %s; see docs/quarantine.md, and then run \"weft node clear %s\"", why, e.Self.Name))
	<-ctx.Done()
	return nil
}

// outOfQuarantine returns the nodes that may call others.
func outOfQuarantine(r *protocol.Roster) []cluster.Node {
	return slices.DeleteFunc(slices.Clone(r.Nodes), func(n cluster.Node) bool { return r.Quarantines.Holds(n.Name) })
}
