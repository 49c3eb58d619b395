package txpool

import (
	"slices"

	"weft.dev/weft/internal/model/entry"
)

// leaseIfSteered compares a job's run on the right values with its last, on older ones.
//
// A contract whose keys lead to others of its own holds a structure, such as an order book. Any write to that can mislead
// a whole chain of attempts, and the next will be of another key. So a lease on its busy keys is not enough.
func (p *Pool) leaseIfSteered(old, r *run) {
	if old.shrunk || old.result.Aborted || old.result.Err != nil || r.result.Aborted || r.result.Err != nil {
		return
	}
	same := 0
	for same < min(len(old.cells), len(r.cells)) && old.cells[same] == r.cells[same] {
		same++
	}
	// To leave keys out is no turn: a pool updates its price history only in the first swap of a second.
	if same == len(r.cells) || r.cells[same] == nil || slices.Contains(old.cells, r.cells[same]) {
		return
	}
	contract := r.cells[same].contract
	if contract.holder != nil || p.now < contract.restUntil {
		return
	}
	for i, c := range r.cells[:same] {
		if c == nil || old.result.Accesses[i].Before == r.result.Accesses[i].Before {
			continue
		}
		isHeld := func(c *cell) bool { return c != nil && c.contract == contract && p.holds(c) }
		if c.contract == contract && c.key.Kind == entry.Storage && !old.guessed[i] && slices.ContainsFunc(r.cells, isHeld) {
			p.takeLease(contract)
		}
		return
	}
}

// wasMisledBy reports whether a host has found another value for a use, from outside the overlay, than its run had.
func (a *attempt) wasMisledBy(i int) bool {
	u := &a.uses[i]
	return !u.carried && u.inKnown && u.in != a.run.result.Accesses[a.run.order[i]].Before
}

// leaseWhatMisled leases the keys of a void attempt that other gateways had written.
func (p *Pool) leaseWhatMisled(a *attempt) {
	for i := range a.uses {
		if c := a.uses[i].cell; a.wasMisledBy(i) && (!p.holds(c.contract) || p.leasedElsewhere(c)) {
			p.takeLease(c)
		}
	}
}
