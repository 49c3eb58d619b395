package membership

import (
	"context"
	"fmt"

	"weft.dev/weft/internal/model/protocol"
)

// Clear ends a node's quarantine.
func (e *Editor) Clear(ctx context.Context, name string) error {
	_, err := ask(ctx, e, protocol.Clear, &protocol.ClearRequest{Node: name})
	if err == nil {
		fmt.Fprintf(e.out, "Cleared %s. If its process runs, it goes back to work by itself.\n", name)
	}
	return err
}
