package checker

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/ops/verify"
)

// groupsOf returns those that hosted the accounts from one position to another.
func (c *checker) groupsOf(accounts []common.Address, first, last uint64) (set groups) {
	for _, address := range accounts {
		for _, g := range c.placement.Between(address, entry.Position(first), entry.Position(last)) {
			set.bits.SetBit(&set.bits, int(g), 1)
		}
	}
	return set
}

// outages returns the faults that are such, by their end.
func (c *checker) outages() []Fault {
	faults := slices.DeleteFunc(slices.Clone(c.Faults), func(f Fault) bool { return f.Outage == nil })
	slices.SortFunc(faults, func(a, b Fault) int { return cmp.Compare(a.End, b.End) })
	return faults
}

func judged(f Fault, start Time) bool {
	return f.Outage != nil && f.Start <= start && start <= f.Outage.Judged
}

func (o *Outage) strikes(call *Call) bool { return slices.Contains(o.Gateways, call.Gateway) }

// foresee runs the transactions that an outage held up on the state at its end. One
// that would have touched the group then was right to wait, wherever it went later.
func (c *checker) foresee(f Fault, block verify.Block) {
	for _, t := range c.executed {
		if t.msg != nil && t.first < f.End && t.confirmed() > f.End {
			_, _ = c.Oracle.Call(*t.msg, block) // a revert has a call tree too
			foreseen := c.groupsOf(c.Oracle.Touched(), uint64(t.receipt.Position), uint64(t.receipt.Position))
			t.foreseen.bits.Or(&t.foreseen.bits, &foreseen.bits)
		}
	}
}

// checkOutages demands that what did not touch a group committed without it.
// Only a sender's later nonces may wait behind one that did.
func (c *checker) checkOutages() {
	for _, f := range c.outages() {
		delayed := map[common.Address]bool{}
		for _, t := range c.executed {
			if t.msg == nil || uint64(t.receipt.Position) > c.Through {
				continue
			}
			late, group := t.confirmed() > f.End, f.Outage.Group
			if t.confirmed() > f.Start && slices.ContainsFunc(t.sends, f.Outage.strikes) {
				delayed[t.msg.From] = true
			}
			if judged(f, t.first) && !delayed[t.msg.From] && !t.touched.has(group) && !t.foreseen.has(group) && t.awaited() {
				c.Untouched++
				c.expect(P5, !late, "%v needs nothing that is down, but waited while %s, from %v to %v", t, f.What, f.Start, f.End)
			}
			delayed[t.msg.From] = delayed[t.msg.From] || late
		}
	}
}

// awaited reports whether a client stayed for the receipt.
func (t *tx) awaited() bool { return t.receipts[0].Method == "eth_sendRawTransactionSync" }

// checkAnswered demands an answer to a read that needed no group that was down.
func (c *checker) checkAnswered(call *Call, needs groups) {
	for _, f := range c.Faults {
		if judged(f, call.Start) && !needs.has(f.Outage.Group) && !f.Outage.strikes(call) {
			c.expect(P5, call.Error == "" && call.End < f.End, "%v needs nothing that is down, but got no answer while %s: %s", call, f.What, call.Error)
		}
	}
}
