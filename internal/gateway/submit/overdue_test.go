package submit_test

import (
	"context"
	"sync"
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
	"weft.dev/weft/internal/platform/clocktest"
)

// The group answers pings and gives witnesses, so nobody suspects it. It only never gives an outcome.
func TestAnOutcomeThatIsOverdueIsFoundElsewhere(t *testing.T) {
	if clocktest.Run(t, TestAnOutcomeThatIsOverdueIsFoundElsewhere) {
		return
	}
	app := addressIn(1)
	code := program.New().Op(vm.PUSH0, vm.SLOAD).Push(1).Op(vm.ADD, vm.PUSH0, vm.SSTORE).Push(200_000)
	_, loop := code.Jumpdest() // so heavy that the gateway leaves it to the hosts
	code.Push(1).Op(vm.SWAP1, vm.SUB, vm.DUP1).Push(loop).Op(vm.JUMPI)
	ctx, c, p := start(t, map[common.Address]cluster.Account{app: {Code: code.Bytes()}})
	env := c.Start("host-1-0", host.Run)
	if _, err := p.Send(ctx, call(addressIn(1), nil)); err != nil { // so the host has its own handlers
		t.Fatal(err)
	}
	var asked sync.Map
	protocol.Await.Handle(env.Server, func(_ context.Context, request *protocol.AwaitRequest) (*entry.Outcome, error) {
		asked.Store(request.Position, true)
		<-ctx.Done()
		return nil, ctx.Err()
	})
	// A first transaction makes its sender's group a participant. So group 1 leads once with another, and once alone.
	for g := range entry.Group(2) {
		raw := call(app, nil)
		for placement.ByHash(senderOf(t, raw), 2) != g {
			raw = call(app, nil)
		}
		result, err := p.Send(ctx, raw)
		if err != nil || result.Outcome.Verdict != entry.Committed {
			t.Fatalf("from a sender of group %d: %v, %+v", g, err, result.Outcome)
		}
		if _, ok := asked.Load(result.Place.Position); !ok {
			t.Logf("the group was not asked for position %d", result.Place.Position)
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
