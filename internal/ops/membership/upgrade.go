package membership

import (
	"context"
	"fmt"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/protocol"
)

// Upgrade switches the log to a version of its rules, unless a node has not said that it knows them.
func (e *Editor) Upgrade(ctx context.Context, rules compat.Version) error {
	head, err := ask(ctx, e, protocol.Upgrade, &protocol.UpgradeRequest{Rules: rules})
	if err == nil {
		fmt.Fprintf(e.out, "The log follows rules %d from position %d.\n", head.Rules, head.RulesFrom)
	}
	return err
}
