// Package historyadmin drops a running network's old history, as far as nothing needs it any more.
package historyadmin

import (
	"context"
	"fmt"
	"io"
	"time"

	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/ops/backup"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

// patience is how long a node may take to answer.
const patience = 10 * time.Second

// Drop deletes the segments before a block from every store, but for those that hosts or the backups need. It returns the first block that it keeps.
// If it can't tell what is needed, it deletes nothing. It may be interrupted and repeated.
func Drop(ctx context.Context, net *peers.Network, before uint64, backups []*backup.Backup, out io.Writer) (uint64, error) {
	oldest := net.GenesisBlock + 1
	first, by, err := firstNeeded(ctx, net, before, backups)
	if err == nil && min(first, before) > oldest {
		if err = scrubArchives(ctx, net, out); err == nil {
			err = checkNoNewArchive(ctx, net)
		}
	}
	if err != nil {
		return 0, fmt.Errorf("refused, and nothing was dropped: %w", err)
	}
	if first < before {
		before = max(first, oldest)
		fmt.Fprintf(out, "The blocks from %d on are kept for %s.\n", before, by)
	}
	if before <= oldest {
		fmt.Fprintln(out, "Nothing was dropped.")
		return oldest, nil
	}
	for _, m := range net.History() {
		for reply := new(protocol.DropReply); !reply.Done; {
			if reply, err = ask(ctx, m, protocol.DropHistory, &protocol.DropRequest{BeforeBlock: before}); err != nil {
				return 0, fmt.Errorf("the drop is not finished, so run this again: %w", err)
			}
		}
		fmt.Fprintf(out, "%s has dropped the segments that end before block %d.\n", m.Name, before)
	}
	return before, nil
}

func updateNodes(ctx context.Context, net *peers.Network) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := net.UpdateNodes(ctx); err != nil {
		return fmt.Errorf("asking the sequencers: %w", err)
	}
	return nil
}

func ask[Request, Reply any](ctx context.Context, m *peers.Member, method *rpc.Method[Request, Reply], request *Request) (*Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	// Go names the node's last reason when it notices the end of the context by itself.
	reply, err := rpc.Wait(context.WithoutCancel(ctx), func(done func(*Reply, error)) { peers.Go(ctx, []*peers.Member{m}, method, request, time.Second, done) })
	if err != nil {
		return nil, fmt.Errorf("%s: %w", m.Name, err)
	}
	return reply, nil
}
