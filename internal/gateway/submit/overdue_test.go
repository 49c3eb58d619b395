package submit_test

import (
	"context"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
)

// The group answers pings and gives witnesses, so nobody suspects it. It only never gives an outcome.
func TestAnOutcomeThatIsOverdueIsFoundElsewhere(t *testing.T) {
	app := addressIn(1)
	code := program.New().Push(1_000_000).Op(vm.MLOAD, vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.PUSH0, vm.SSTORE).Bytes()
	ctx, c, p := start(t, map[common.Address]cluster.Account{app: {Code: code}})
	env := c.Start("host-1-0", host.Run)
	if _, err := p.Send(ctx, call(addressIn(1), nil)); err != nil { // so the host has its own handlers
		t.Fatal(err)
	}
	protocol.Await.Handle(env.Server, func(context.Context, *protocol.AwaitRequest) (*entry.Outcome, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	// A first transaction makes its sender's group a participant. So group 1 leads once with another, and once alone.
	for g := range entry.Group(2) {
		raw := call(app, nil)
		for placement.ByHash(senderOf(t, raw), 2) != g {
			raw = call(app, nil)
		}
		if result, err := p.Send(ctx, raw); err != nil || result.Outcome.Verdict != entry.Committed {
			t.Fatalf("from a sender of group %d: %v, %+v", g, err, result.Outcome)
		}
	}
}

func senderOf(t *testing.T, raw []byte) common.Address {
	tx := new(types.Transaction)
	err := tx.UnmarshalBinary(raw)
	if err != nil {
		t.Fatal(err)
	}
	sender, err := types.Sender(types.LatestSignerForChainID(tx.ChainId()), tx)
	if err != nil {
		t.Fatal(err)
	}
	return sender
}
