package sim

import (
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/attempt/finish"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
)

// hasMakers says which seeds have orders that expire, and are replaced.
func hasMakers(seed uint64) bool { return seed%3 == 1 }

// planMakers has a few senders give each transaction a deadline within the next blocks. Some replace it at another
// gateway, and some send a copy with another deadline, or none. A late nonce keeps the orders after it waiting.
func (c *clients) planMakers(start time.Duration) {
	w := c.w
	for i := range 6 {
		s, choose := c.newSender(fmt.Sprint("maker-", i)), c.mix.favourites()
		anywhere := &sender{s.account, s.client, c.gateways, s.patience}
		gap := pick(w, []time.Duration{2 * ms, 30 * ms, 300 * ms})
		for nonce := range uint64(12) {
			order := func(price int64) *evm.Tx {
				return c.withDeadline(c.mix.sign(s.account, nonce, func(tx *types.LegacyTx) {
					choose()(tx)
					tx.GasPrice.Add(tx.GasPrice, big.NewInt(price))
				}))
			}
			c.at(start+time.Duration(nonce)*gap+pick(w, []time.Duration{0, 0, 0, 400 * ms}), func() {
				tx := order(0)
				switch after := w.between(0, pick(w, []time.Duration{5 * ms, 200 * ms})); w.rand.IntN(6) {
				case 0:
					c.at(after, func() { c.send(anywhere, new(*tx)) })
				case 1:
					c.at(after, func() { c.send(anywhere, c.withDeadline(new(*tx))) })
				case 2, 3:
					c.at(after, func() { c.send(anywhere, order(1e9)) })
				}
				c.send(s, tx)
			})
		}
	}
}

// withDeadline has all sends of this copy of a transaction carry a deadline. It may have passed already.
func (c *clients) withDeadline(tx *evm.Tx) *evm.Tx {
	if entries := c.w.log.entries; len(entries) > 0 {
		last := entries[len(entries)-1]
		c.deadlines[tx] = pick(c.w, []entry.Deadline{{Block: last.Block + 1}, {Block: last.Block + 2}, {Block: last.Block + 1 + c.w.rand.Uint64N(8)}, {Time: last.Time + 1}})
	}
	return tx
}

// spoilOrder often has an order's first attempt claim too little gas, which makes it void. Only a retry can expire, and few transactions need one.
func (w *world) spoilOrder(a *finish.Attempt) {
	if a.Deadline.IsSet() && w.mispredictions > 0 && w.log.attempts[a.Tx.Hash] == nil && w.chance(0.5) {
		a.GasClaim = 1
	}
}

// checkDeadlines demands that a transaction is saved before a deadline with which it was sent, and that this binds all its attempts.
// The oracle goes by the deadline too, so an entry that is late has no effect.
func (w *world) checkDeadlines() {
	sentWith := map[common.Hash][]entry.Deadline{}
	for _, s := range w.history.submissions {
		sentWith[s.tx.Hash] = append(sentWith[s.tx.Hash], s.runBy)
		if s.refusal == nil || !s.refusal.Expired {
			continue
		}
		if attempts := w.log.attempts[s.tx.Hash]; !s.runBy.IsSet() || attempts != nil && attempts[0].Deadline == s.runBy {
			failf("P4: %v was refused for its deadline, %+v, which it lacks or was saved with", s.tx.Hash, s.runBy)
		}
	}
	for _, e := range w.log.entries {
		if e.IsStep() {
			continue
		}
		first, isLate := w.log.attempts[e.Hash][0], e.Deadline.HasPassed(e.Block, e.Time)
		if e.Deadline != first.Deadline || !slices.Contains(sentWith[e.Hash], e.Deadline) {
			failf("entry %d has the deadline %+v, and its first attempt %+v; it was sent with %+v", e.Position, e.Deadline, first.Deadline, sentWith[e.Hash])
		}
		if e.Expired != isLate || isLate && e == first {
			failf("entry %d, in block %d at %d, has the deadline %+v; expired: %v, first: %v", e.Position, e.Block, e.Time, e.Deadline, e.Expired, e == first)
		}
		if isLate && len(e.Claims) > 1 {
			w.mark("predicted retry expires", e.Position)
		} else if isLate {
			w.mark("saved transaction expires", e.Position)
		}
	}
}
