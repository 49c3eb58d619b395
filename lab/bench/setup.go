package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/lab/workload"
)

const setupGasInFlight = 2_000_000_000

// plan lays the load out on accounts that this network has not seen, and has its treasury funded.
func (b *bench) plan(ctx context.Context) (*workload.Plan, error) {
	load := b.Load
	load.ChainID = b.node.chainID
	key := cluster.DevKeys()[9]
	if b.FunderKey != "" {
		var err error
		if key, err = crypto.ToECDSA(common.FromHex(b.FunderKey)); err != nil {
			return nil, fmt.Errorf("the funder's key: %w", err)
		}
	}
	funder := &workload.Account{Address: crypto.PubkeyToAddress(key.PublicKey), Key: [32]byte(crypto.FromECDSA(key))}
	funds, err := b.node.balance(ctx, funder.Address)
	if err != nil {
		return nil, fmt.Errorf("eth_getBalance: %w", err)
	}
	if load.NoValue = funds.Sign() == 0; load.NoValue {
		b.sayf("%v has no funds, so the load moves no native value", funder.Address)
	}
	for ; ; load.Seed++ {
		if nonce, err := b.node.nonce(ctx, workload.Treasury(load.Seed).Address); err != nil {
			return nil, fmt.Errorf("eth_getTransactionCount: %w", err)
		} else if nonce == 0 {
			break
		} else if load.Holders > 0 {
			return nil, fmt.Errorf("this network has run seed %d already, and no other seed has its holders", load.Seed)
		}
		b.sayf("this network has run seed %d already; trying the next", load.Seed)
	}
	plan, err := workload.NewPlan(load)
	if err != nil || plan.Funding.Sign() == 0 {
		return plan, err
	}
	if funds.Cmp(plan.Funding) < 0 {
		return nil, fmt.Errorf("the load needs %v wei, but its funder %v has %v", plan.Funding, funder.Address, funds)
	}
	if err := b.fund(ctx, funder, plan); err != nil {
		return nil, fmt.Errorf("funding the load from %v: %w", funder.Address, err)
	}
	balance, err := b.node.balance(ctx, plan.Treasury.Address)
	b.oracle.Load(types.GenesisAlloc{plan.Treasury.Address: {Balance: balance}})
	return plan, err
}

// fund tries more than once, because another load may be using the same funder and take the nonce.
func (b *bench) fund(ctx context.Context, funder *workload.Account, plan *workload.Plan) error {
	failure := context.DeadlineExceeded
	for deadline := time.Now().Add(b.Patience); time.Now().Before(deadline); {
		nonce, err := b.node.nonce(ctx, funder.Address)
		if err != nil {
			return err
		}
		if balance, err := b.node.balance(ctx, plan.Treasury.Address); err != nil || balance.Cmp(plan.Funding) >= 0 {
			return err
		}
		tx := workload.Tx{From: funder, Nonce: nonce, To: &plan.Treasury.Address, Value: plan.Funding, Gas: params.TxGas}
		raw := fmt.Sprintf("%#x", tx.Sign(b.node.signer, b.node.gasPrice))
		if err := b.node.CallContext(ctx, new(string), "eth_sendRawTransaction", raw); err != nil {
			failure = err
		}
		wait.For(ctx, 100*time.Millisecond)
	}
	return failure
}

// deploy runs one stage of the setup, and checks it like the load.
func (b *bench) deploy(ctx context.Context, stage []workload.Tx) error {
	c, err := newCourier(ctx, b.node, len(stage), time.Now(), 0)
	if err != nil {
		return err
	}
	defer c.stop()
	var gas uint64
	for i := range stage {
		gas += stage[i].Gas
	}
	window := int(setupGasInFlight * uint64(len(stage)) / gas)
	ok := true
	for f := range b.signAhead(c.ctx, drawFrom(stage)).all() {
		if ok = c.awaitFewer(window, b.Patience); !ok {
			break
		}
		c.send(f)
	}
	if !ok || !c.awaitFewer(1, b.Patience) {
		c.mu.Lock()
		defer c.mu.Unlock()
		return fmt.Errorf("%d transactions got no receipt; errors: %v", len(c.flying), c.reasons)
	}
	if err := c.settle(ctx); err != nil {
		return err
	}
	if err := b.newReplay(c, drawFrom(stage)).finish(ctx); err != nil {
		return err
	}
	for i := range c.records {
		if !c.records[i].OK {
			b.found.Addf("a transaction from %v reverted", stage[i].From.Address)
		}
	}
	b.position = c.position
	return b.found.Err()
}

// draw returns the next transaction, or nil after the last.
type draw func() *workload.Drawn

func drawFrom(stage []workload.Tx) draw {
	next, last := 0, map[*workload.Account]int{}
	return func() *workload.Drawn {
		if next == len(stage) {
			return nil
		}
		d := &workload.Drawn{Tx: stage[next], Index: next, Previous: -1, Setup: true}
		if previous, ok := last[d.From]; ok {
			d.Previous = previous
		}
		last[d.From] = next
		next++
		return d
	}
}
