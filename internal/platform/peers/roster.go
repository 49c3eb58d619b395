package peers

import (
	"context"

	"weft.dev/weft/internal/model/protocol"
)

// UpdateNodes takes the list of nodes from the log. It is for an operator's tool that runs for long: nodes are told.
func (n *Network) UpdateNodes(ctx context.Context) error {
	roster, _, err := AskLeader(ctx, n, protocol.ChangeNodes, &protocol.ChangeRequest{})
	if err == nil {
		n.SetNodes(roster.Nodes)
	}
	return err
}
