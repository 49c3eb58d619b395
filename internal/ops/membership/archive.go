package membership

import (
	"context"
	"errors"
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
	read := map[string]uint64{}
	var unread error
	for began := time.Now(); ; {
		archives := slices.DeleteFunc(slices.Clone(e.network.Hosts(leaving.Group)), func(m *peers.Member) bool { return !m.Archive })
		stocks := health.AskAll(archives, protocol.Stock, &protocol.StockRequest{At: entry.Forever})
		claims := health.AskAll(e.network.History(), protocol.Sealed, &protocol.None{})
		var oldest entry.Position // one that is down may have everything
		if own := stocks[leaving.Name]; own != nil {
			oldest = own.Oldest
		}
		states := health.AskAll(slices.Concat(archives, e.network.History()), protocol.Health, &protocol.None{})
		isReady := func(name string) bool { return states[name] != nil && states[name].NotReady == "" }
		for name, stock := range stocks {
			if name == leaving.Name || !isReady(name) || stock.Oldest > oldest {
				continue
			}
			if unread = peers.ScrubHost(ctx, e.network.Member(name)); unread == nil {
				request.Keeper = name
				return nil
			}
		}
		for _, m := range e.network.History() {
			claim, before := claims[m.Name], read[m.Name]
			if claim == nil || !claim.Confirmed || claim.Dropped || !isReady(m.Name) {
				continue
			}
			if read[m.Name], unread = e.readThrough(ctx, m, before, claim.EndBlock); unread == nil { // its scrub may be days behind
				request.Keeper = m.Name
				return nil
			} else if read[m.Name] > before {
				began = time.Now()
			}
		}
		if time.Since(began) > archivePatience || !wait.For(ctx, pollInterval) {
			return errors.Join(fmt.Errorf("refused: without %s the old state of group %d could be lost, as no other archive host has it, "+
				"and no history node has every block to build one from. Add another archive host first, or use --force", leaving.Name, leaving.Group), unread)
		}
	}
}

// archivePatience lets a node that is briefly busy answer.
const archivePatience = 5 * time.Second
