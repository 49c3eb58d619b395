package backup

import (
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/history/catalog"
	"weft.dev/weft/internal/history/objects"
	"weft.dev/weft/internal/model/ledger"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/peers"
	"weft.dev/weft/internal/platform/rpc"
)

// skipGap takes a ledger past blocks that history lacks, with what the running network knows, and on to history's end.
// If it fails, the ledger is of no more use.
func (k *keeper) skipGap(ctx context.Context, l *ledger.Ledger) error {
	export, err := askLeader(ctx, k.net, protocol.ExportLedger, &protocol.None{})
	if err != nil {
		return err
	}
	groups, err := askLeader(ctx, k.net, protocol.ChangeNodes, &protocol.ChangeRequest{})
	if err != nil {
		return err
	}
	page := &protocol.TablePage{More: true}
	for page.More {
		if page, err = askLeader(ctx, k.net, protocol.ExportTable, &protocol.TableRequest{From: page.Next}); err != nil {
			return err
		}
		l.AddNonces(page.Nonces)
		for _, hash := range page.Code {
			if err := k.fetchCode(ctx, l, hash); err != nil {
				return err
			}
		}
	}
	if err := k.awaitHistory(ctx, page.Block, patience); err != nil {
		return err
	}
	count := k.Cluster.Groups
	for _, n := range groups.Nodes {
		count = max(count, int(n.Group)+1)
	}
	return k.skipTo(ctx, l, export, count, k.sealed, k.store)
}

// skipTo takes a ledger that has been given a sequencer's table to that sequencer's export, and on to history's end.
func (b *Backup) skipTo(ctx context.Context, l *ledger.Ledger, export *protocol.LedgerExport, groups int, sealed *catalog.Catalog, store objects.Store) error {
	for i := range export.Pending {
		if a := &export.Pending[i]; a.Verdict == 0 {
			record, err := sealed.Record(ctx, a.Entry.Position)
			if err != nil {
				return fmt.Errorf("position %d is not settled yet: %w", a.Entry.Position, err)
			}
			a.Verdict = record.Verdict
		}
	}
	l.Skip(export, groups)
	return b.advanceLedger(ctx, l, sealed, store, nil)
}

func (k *keeper) fetchCode(ctx context.Context, l *ledger.Ledger, hash common.Hash) error {
	if _, has := l.Code[hash]; has {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	reply, err := peers.Ask(ctx, k.net.Relays(), protocol.Code, &protocol.CodeRequest{Hash: hash}, peers.Patience)
	if err != nil {
		return fmt.Errorf("asking the relays for code %s: %w", hash, err)
	}
	l.AddCode([][]byte{reply.Code})
	return nil
}

func askLeader[Request, Reply any](ctx context.Context, net *peers.Network, method *rpc.Method[Request, Reply], request *Request) (*Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	reply, _, err := peers.AskLeader(ctx, net, method, request)
	return reply, err
}
