package historyadmin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"weft.dev/weft/internal/history"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/platform/health"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/relay"
)

// A need is what somebody needs of history.
type need struct {
	backup.Need
	by string
}

func entriesAfter(p entry.Position, by string) need {
	return need{backup.Need{After: p, FromBlock: math.MaxUint64}, by}
}

// firstNeeded returns the first block that must be kept, and for whom.
func firstNeeded(ctx context.Context, net *peers.Network, before uint64, backups []*backup.Backup) (block uint64, by string, _ error) {
	if err := updateNodes(ctx, net); err != nil {
		return 0, "", err
	}
	end, err := historysEnd(ctx, net)
	if err != nil {
		return 0, "", err
	} else if before > end {
		return 0, "", fmt.Errorf("history ends at block %d", end)
	}
	needs := []need{{backup.Need{After: entry.Forever, FromBlock: end}, "sealing the next ones"}}
	for _, b := range backups { // before the hosts, since it may take long
		needed, err := b.Needs(ctx, net)
		if err != nil {
			return 0, "", fmt.Errorf(`can't tell what the backup in %s needs, so run "weft backup" first: %w`, b.Dir, err)
		}
		why := "until its next round"
		if len(needed.Unsaved) > 0 {
			why = fmt.Sprintf("which has no usable snapshot of group %d. A recovery takes all groups from one folder", needed.Unsaved[0])
		}
		needs = append(needs, need{needed, fmt.Sprintf("the backup in %s, %s", b.Dir, why)})
	}
	ofHosts, err := hostsNeeds(ctx, net)
	if err != nil {
		return 0, "", err
	}
	needs = append(needs, ofHosts...)
	first := slices.MinFunc(needs, func(a, b need) int { return cmp.Compare(a.After, b.After) })
	if first.FromBlock, err = blockAfter(ctx, net, first.After); err != nil {
		return 0, "", fmt.Errorf("can't tell from which block history is needed for %s: %w", first.by, err)
	}
	first = slices.MinFunc(append(needs, first), func(a, b need) int { return cmp.Compare(a.FromBlock, b.FromBlock) })
	margin := min(first.FromBlock-1, uint64(history.WindowBlocks)) // an entry may take its inputs from those
	return first.FromBlock - margin, first.by, nil
}

// historysEnd returns the last block that every history node has reached.
func historysEnd(ctx context.Context, net *peers.Network) (uint64, error) {
	if len(net.History()) == 0 {
		return 0, errors.New("the network has no history node")
	}
	end := uint64(math.MaxUint64)
	for _, m := range net.History() {
		claim, err := ask(ctx, m, protocol.Sealed, &protocol.None{})
		if err != nil {
			return 0, fmt.Errorf("every history node must answer: %w", err)
		}
		end = min(end, claim.EndBlock)
	}
	return end, nil
}

// hostsNeeds goes by where each group would go on after a restart. An ordinary host that is further behind can copy a replica, but an archive host can't.
func hostsNeeds(ctx context.Context, net *peers.Network) (needs []need, _ error) {
	groups, follows := net.Groups(), map[entry.Group]bool{}
	hosts := net.WithRole(cluster.Host)
	states := health.AskAll(archivesOf(net), protocol.Health, &protocol.None{})
	stocks := health.AskAll(hosts, protocol.Stock, &protocol.StockRequest{At: entry.Forever})
	for _, m := range hosts {
		stock := stocks[m.Name]
		if m.Archive {
			if err := checkArchive(ctx, net, m.Name, states[m.Name], stock); err != nil {
				return nil, err
			}
		}
		if stock != nil && !stock.Stranded {
			if m.Archive || !follows[m.Group] {
				needs = append(needs, entriesAfter(stock.Stored, m.Name))
			}
			follows[m.Group] = true
		}
	}
	var restarts []protocol.Restart
	for _, reply := range health.AskAll(net.Relays(), protocol.Restarts, &protocol.None{}) {
		restarts = append(restarts, reply.Restarts...)
	}
	durable := relay.RestartPositions(restarts, int(slices.Max(groups))+1)
	for _, g := range groups { // a removed group needs nothing
		if !follows[g] {
			return nil, fmt.Errorf("no host of group %d follows the log, so the group may need any block: bring it back first", g)
		}
		needs = append(needs, entriesAfter(durable[g], fmt.Sprintf("the hosts of group %d", g)))
	}
	return needs, nil
}

// isGone reports whether history is known to have lost or dropped a position.
func isGone(ctx context.Context, net *peers.Network, p entry.Position) bool {
	_, err := peers.AskHistory(ctx, net, protocol.Inputs, &protocol.AwaitRequest{Position: p})
	return rpc.CodeOf(err) == rpc.Pruned && !peers.IsHistoryAway(err)
}

// blockAfter returns the block of the next entry after a position, or the open block if there is none yet.
func blockAfter(ctx context.Context, net *peers.Network, p entry.Position) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if head, err := net.Latest(ctx); err != nil {
		return 0, err
	} else if p >= head.Position {
		return head.Block, nil
	}
	block, _, err := peers.AskLog(ctx, net, protocol.Block, &protocol.BlockRequest{At: p + 1, Open: true}, peers.Patience)
	if err != nil {
		return 0, err
	}
	return block.Number, nil
}
