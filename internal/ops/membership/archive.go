package membership

import (
	"context"
	"fmt"
	"slices"
	"time"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/wait"
)

// checkArchive makes sure, before an archive host goes or leaves its machine, that another has its group's old state,
// or that history could build one.
// It makes that node the request's keeper, so that the leader refuses if it has been removed meanwhile.
func (e *Editor) checkArchive(ctx context.Context, request *protocol.ChangeRequest) error {
	leaving, _ := e.File.Node(request.Remove)
	keepsDisk := slices.ContainsFunc(request.Add, func(n cluster.Node) bool { return n.Name == leaving.Name && n.Machine() == leaving.Machine() })
	if !leaving.Archive || keepsDisk {
		return nil
	}
	for began := time.Now(); ; {
		archives := slices.DeleteFunc(slices.Clone(e.network.Hosts(leaving.Group)), func(m *peers.Member) bool { return !m.Archive })
		stocks := health.AskAll(archives, protocol.Stock, &protocol.StockRequest{At: entry.Forever})
		claims := health.AskAll(e.network.History(), protocol.Sealed, &protocol.None{})
		var oldest entry.Position // one that is down may have everything
		if own := stocks[leaving.Name]; own != nil {
			oldest = own.Oldest
		}
		for name, said := range health.AskAll(slices.Concat(archives, e.network.History()), protocol.Health, &protocol.None{}) {
			stock, claim := stocks[name], claims[name]
			if name != leaving.Name && said.NotReady == "" && (stock != nil && stock.Oldest <= oldest || claim != nil && claim.Confirmed && !claim.Dropped) {
				request.Keeper = name
				return nil
			}
		}
		if time.Since(began) > archivePatience || !wait.For(ctx, pollInterval) {
			return fmt.Errorf("refused: without %s the old state of group %d could be lost, as no other archive host has it, "+
				"and no history node has every block to build one from. Add another archive host first, or use --force", leaving.Name, leaving.Group)
		}
	}
}

// archivePatience lets a node that is briefly busy answer.
const archivePatience = 5 * time.Second
