package review

import (
	"bytes"
	"errors"
	"fmt"
	"math/big"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/lab/workload"
)

var transferEvent = crypto.Keccak256Hash([]byte("Transfer(address,address,uint256)"))

func isTransferEvent(e event) bool { return len(e.Topics) > 2 && e.Topics[0] == transferEvent }

// setUpMarket deploys a workload on real bytecode. Its set-up is in the record, like everything else.
func (c *client) setUpMarket(config workload.Config, duration time.Duration) (*workload.Plan, error) {
	config.Seed, config.ChainID, config.Duration = rand.Uint64(), c.signer.ChainID().Uint64(), duration
	config.Senders, config.Contracts, config.OldSlots = 10_000, 1000, 50_000
	plan, err := workload.NewPlan(config)
	if err != nil {
		return nil, err
	}
	funding := &types.DynamicFeeTx{Nonce: c.funder.nonce, To: &plan.Treasury.Address, Value: plan.Funding, Gas: 21_000}
	if !c.settle(c.signAs(c.signer, c.funder, funding)) {
		return nil, errors.New("the workload could not be funded")
	}
	for number, stage := range plan.Setup {
		var failed atomic.Bool
		each(len(stage), 64, func(i int) {
			if !c.finish(c.signDrawn(&stage[i])) {
				failed.Store(true)
			}
		})
		if failed.Load() {
			return nil, fmt.Errorf("stage %d of the workload's set-up did not finish", number)
		}
	}
	// A transfer reaches the same accounts on any state, so P5 can be judged for it.
	asked := map[common.Address]bool{}
	stream := plan.Stream()
	for d := stream.Next(); d != nil && d.Index < 5000; d = stream.Next() {
		if bytes.HasPrefix(d.Data, token.ABI.Methods["transfer"].ID) && !asked[*d.To] {
			asked[*d.To] = c.insist("weft_groupOf", *d.To).found()
		}
	}
	return plan, nil
}

func (c *client) signDrawn(tx *workload.Tx) *sending {
	return c.keep(tx.Sign(c.signer, new(big.Int)), tx.From.Address, c.recorder)
}

// trade sends the workload's transactions when they are due, however the network answers.
func (c *client) trade(plan *workload.Plan, began time.Time) {
	var all sync.WaitGroup
	defer all.Wait()
	stream := plan.Stream()
	for d := stream.Next(); d != nil; d = stream.Next() {
		time.Sleep(time.Until(began.Add(d.At)))
		all.Go(func() {
			t := c.signDrawn(&d.Tx)
			switch n := rand.N(20); {
			case n == 0:
				each(len(c.urls), len(c.urls), func(gateway int) { c.send(gateway, t, sendWait) })
			case n < 4: // if it is called saved, the network has to finish it alone
				if c.send(rand.N(len(c.urls)), t, time.Duration(1+rand.N(20))*time.Millisecond).saved() {
					return
				}
			}
			c.finish(t)
		})
	}
}

// finish sends until there is a receipt, whatever the answers, because the sender's later nonces need it.
func (c *client) finish(t *sending) bool {
	for pause := 20 * time.Millisecond; !t.done.Load(); pause = min(2*pause, time.Second) {
		if time.Now().After(c.deadline) {
			c.giveUp(t.hash)
			return false
		}
		if !c.send(rand.N(len(c.urls)), t, sendWait).found() {
			time.Sleep(pause)
		}
	}
	return true
}
