package engine

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/fair"
	"weft.dev/weft/internal/platform/loop"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/workers"
)

const (
	// Pages of slots are read one at a time, and in the long run for one part in pageShare of the time.
	pageShare = 4
	pageBurst = 100 * time.Millisecond
	// maxUnstored bounds the entries that a page looks through for what the store lacks.
	maxUnstored = 4096
)

// A pageBudget bounds what gateways' clients can make a host spend on pages of slots.
type pageBudget struct {
	sync.Mutex
	debt fair.Debt
}

// spend calls read, unless the budget is used up. So no caller waits for longer than the burst lasts.
func (b *pageBudget) spend(now func() time.Duration, read func()) bool {
	b.Lock()
	defer b.Unlock()
	began := now()
	if b.debt.Owed(began) >= pageShare*pageBurst {
		return false
	}
	read()
	b.debt.Add(began, pageShare*(now()-began))
	return true
}

func (e *Engine) slots(_ context.Context, request *protocol.SlotsRequest) (reply *protocol.SlotsReply, err error) {
	if !e.pages.spend(loop.Now, func() { reply, err = e.readSlots(request) }) {
		return nil, rpc.Errorf(rpc.NotReady, "%s has no time for another page of slots", e.env.Self.Name)
	}
	return reply, err
}

func (e *Engine) readSlots(request *protocol.SlotsRequest) (*protocol.SlotsReply, error) {
	workers.Spare()
	defer workers.EndSpare()
	e.mu.Lock()
	unstored, _ := e.graph.Prefix()
	unstored = slices.Clone(unstored[max(len(unstored)-maxUnstored, 0):])
	e.mu.Unlock()

	var newer []protocol.Slot
	var codeHash common.Hash
	for _, t := range unstored {
		for i := range t.Outcome.Changes {
			switch c := &t.Outcome.Changes[i]; {
			case c.Key.Address != request.Address:
			case c.Key.Kind == entry.Storage:
				newer = append(newer, protocol.Slot{Key: c.Key.Slot, Value: c.After})
			case c.Key.Kind == entry.Code:
				codeHash = c.After
			}
		}
	}
	reply, err := e.store.Slots(request, newer)
	if err != nil || request.Start != (common.Hash{}) {
		return reply, err
	}
	if codeHash == (common.Hash{}) {
		if codeHash, err = e.store.Get(entry.Key{Address: request.Address, Kind: entry.Code}, entry.Forever); err != nil {
			return nil, err
		}
	}
	if reply.CodeHash = codeHash; entry.IsCodeHash(codeHash) {
		if code, err := e.Code(e.ctx, &protocol.CodeRequest{Hash: codeHash}); err == nil {
			reply.Code = code.Code
		}
	}
	return reply, nil
}
