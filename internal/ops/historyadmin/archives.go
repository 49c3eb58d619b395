package historyadmin

import (
	"context"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

// checkArchive refuses while history may be the only source of old state that an archive host should have.
func checkArchive(ctx context.Context, net *peers.Network, name string, state *protocol.HealthReply, stock *protocol.StockReply) error {
	switch {
	case state == nil || stock == nil:
		return fmt.Errorf("the archive host %s does not say how far it is: start it, or remove it", name)
	case stock.Damaged:
		return fmt.Errorf("the archive host %s has a damaged store: wait until it is ready, or remove it", name)
	case stock.Disputed:
		return fmt.Errorf("the archive host %s differs from a replica: settle that first", name)
	case stock.Oldest > 0 && !isStartDropped(ctx, net):
		return fmt.Errorf("the archive host %s lacks the state before position %d, which it can't build after a drop: "+
			"empty its disk and wait until it is ready, or remove it", name, stock.Oldest)
	case stock.Stranded && !isGone(ctx, net, stock.Stored+1): // otherwise no later block is of use to it
		return fmt.Errorf("the archive host %s is still reading history: wait until it is ready", name)
	case state.NotReady != "" && !isGone(ctx, net, stock.Stored+1): // only a host that follows the log tells the relays where it would restart
		return fmt.Errorf("the archive host %s says %q: wait until it is ready", name, state.NotReady)
	}
	return nil
}

func archivesOf(net *peers.Network) []*peers.Member {
	return slices.DeleteFunc(slices.Clone(net.WithRole(cluster.Host)), func(m *peers.Member) bool { return !m.Archive })
}

// checkNoNewArchive comes last before a drop. The other checks may have taken hours, and know only the nodes that there were at their start.
func checkNoNewArchive(ctx context.Context, net *peers.Network) error {
	checked := archivesOf(net)
	if err := updateNodes(ctx, net); err != nil {
		return err
	}
	for _, m := range archivesOf(net) {
		if !slices.ContainsFunc(checked, func(old *peers.Member) bool { return old.Name == m.Name }) {
			return fmt.Errorf("the archive host %s has been added meanwhile: wait until it is ready", m.Name)
		}
	}
	return nil
}

// scrubArchives has all archive hosts read their stores, since their own scrubs may be days behind.
// Once history's start is dropped, it could mend none of them anyway.
func scrubArchives(ctx context.Context, net *peers.Network, out io.Writer) error {
	archives := archivesOf(net)
	if len(archives) == 0 || isStartDropped(ctx, net) {
		return nil
	}
	fmt.Fprintln(out, "The archive hosts are reading their stores through.")
	scrubs, scrubbing := errgroup.WithContext(ctx)
	for _, m := range archives {
		scrubs.Go(func() error { return peers.ScrubHost(scrubbing, m) })
	}
	if err := scrubs.Wait(); err != nil {
		return fmt.Errorf("the archive host %w. Wait until it is ready, or remove it", err)
	}
	_, err := hostsNeeds(ctx, net) // that may have taken hours
	return err
}

// isStartDropped reports whether every history node is known to have dropped the first entry.
// The note of a drop is not enough, since a restore may have brought the segments back.
func isStartDropped(ctx context.Context, net *peers.Network) bool {
	for _, m := range net.History() {
		if claim, err := ask(ctx, m, protocol.Sealed, &protocol.None{}); err != nil || !claim.Dropped {
			return false
		}
		if _, err := ask(ctx, m, protocol.Inputs, &protocol.AwaitRequest{Position: 1}); rpc.CodeOf(err) != rpc.Pruned {
			return false
		}
	}
	return true
}
