package serial

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/attempt/cache"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

const (
	// A void that may take others with it costs a contract the whole penalty. Lesser signs cost one part in lesserShare:
	// a prediction that has spared a void, and the void of a call that was predicted to fail, on which nothing was built.
	lesserShare = 32
	// A call that has succeeded only in the lane costs least. A few swaps of any pool are near their limits, and must not have all others predicted.
	leastShare = 256
	// A contract is loose once it has one part in looseShare of the penalty to its credit.
	looseShare = 8

	mostAccounts = 1 << 16
)

// steering knows which contracts' values decide what keys a call needs, as a counter's or a list's do.
//
// The map hears of the writes that skip the lane only once they are settled. So a call that writes a steering contract is predicted, even if its own
// shape is steady. A contract that steady calls often write, and that has done little harm, is loose: the chain does not follow its values.
//
// Each contract has an account. A steady call that writes it earns one, whichever lane has that call's family, and any sign that it has steered is paid for. It counts as
// steering while it is in debt. So a busy token is not condemned for having stood by at a few voids.
//
// It is safe for concurrent use.
type steering struct {
	penalty  int64
	accounts sync.Map // of *account, by address
	count    atomic.Int32
}

type account struct {
	credit atomic.Int64 // about from -2 to mostMisses times the penalty
	isUsed atomic.Bool  // since the last sweep
}

// open returns a contract's account, or nil if there is no room for that.
func (s *steering) open(contract common.Address) *account {
	found, isOld := s.accounts.Load(contract)
	if !isOld && s.count.Load() >= mostAccounts {
		return nil
	} else if !isOld {
		if found, isOld = s.accounts.LoadOrStore(contract, new(account)); !isOld {
			s.count.Add(1)
		}
	}
	a := found.(*account)
	if !a.isUsed.Load() { // a store would make the cores share a line of memory
		a.isUsed.Store(true)
	}
	return a
}

// sweep forgets the accounts that have not been used since the last sweep.
func (s *steering) sweep() {
	for contract, a := range s.accounts.Range {
		if !a.(*account).isUsed.Swap(false) {
			s.accounts.Delete(contract)
			s.count.Add(-1)
		}
	}
}

// letsPass takes the claims of a steady call that stands for so many, and reports whether such calls may skip the lane.
func (s *steering) letsPass(claims entry.Claims, calls int64) bool {
	passes, written := true, make([]common.Address, 0, 8)
	for i := range claims {
		c := &claims[i]
		if !c.Write || slices.Contains(written, c.Address) {
			continue
		}
		written = append(written, c.Address)
		passes = s.credit(c.Address, calls) && passes
	}
	return passes
}

// credit takes so many steady calls that write a contract, and reports whether that is out of debt.
func (s *steering) credit(contract common.Address, calls int64) bool {
	a := s.open(contract)
	return a == nil || a.credit.Load() >= mostMisses*s.penalty || a.credit.Add(min(calls, s.penalty)) > 0
}

func (s *steering) isLoose(contract common.Address) bool {
	a, ok := s.accounts.Load(contract)
	return ok && a.(*account).credit.Load() > s.penalty/looseShare
}

func (s *steering) isInDebt(contract common.Address) bool {
	a, ok := s.accounts.Load(contract)
	return ok && a.(*account).credit.Load() < 0
}

func (s *steering) charge(contract common.Address, cost int64) {
	if a := s.open(contract); a != nil && a.credit.Load() > -s.penalty {
		a.credit.Add(-max(cost, 1))
	}
}

// steeredBy returns the contracts whose changed values have led a job's first run away from its gateway's, as far as that is clear.
// Of several, those count whose fixed variables have changed, unless they are loose. A token's balances often change beside those.
// isAllLoose means that only loose contracts' values have changed.
func (s *steering) steeredBy(j *job, p *prediction) (_ []common.Address, isAllLoose bool) {
	var changed, varied []common.Address
	for i := 0; i < min(len(p.Result.Accesses), len(j.cells)) && p.cells[i] == j.cells[i]; i++ {
		a := &p.Result.Accesses[i]
		if protocol.Fingerprint(&a.Before) == j.Run.Inputs[i] {
			continue
		}
		if !slices.Contains(changed, a.Key.Address) {
			changed = append(changed, a.Key.Address)
		}
		if cache.IsVariable(&a.Key) && !slices.Contains(varied, a.Key.Address) {
			varied = append(varied, a.Key.Address)
		}
	}
	if len(changed) == 1 {
		return changed, s.isLoose(changed[0])
	}
	hasChanged := len(changed) > 0
	if changed = slices.DeleteFunc(changed, s.isLoose); len(changed) > 1 {
		return slices.DeleteFunc(varied, s.isLoose), false
	}
	return changed, hasChanged && len(changed) == 0
}

// chargeRescue takes a first run that has succeeded, although its gateway's run had failed or gone astray.
// If the chain has written the contract that it calls, it has probably needed that, as a smart account's call needs the last call's nonce.
func (l *Lane) chargeRescue(j *job, p *prediction) {
	isWritten := func(u use) bool { return u.cell.last != nil && u.cell.key.Address == *j.Tx.To }
	if j.Tx.To != nil && slices.ContainsFunc(p.uses, isWritten) {
		l.steering.charge(*j.Tx.To, l.steering.penalty/leastShare)
	}
}

// chargeVoid takes a void that the chain has not foreseen. Unless an input came from another node, or from a void
// attempt, the lane's own writes were not as the map had them. Their contracts then share the penalty.
func (l *Lane) chargeVoid(a *attempt, void *entry.Outcome) {
	var changed []common.Address
	for i := range min(len(a.uses), len(void.Changes)) { // it has all its inputs there
		switch c := &a.submitted.Claims[i]; {
		case void.Changes[i].Before == a.inputs[i]:
		case !l.ownEnds.has(c.Writer) && !a.uses[i].isLoose:
			return
		case !slices.Contains(changed, c.Address):
			changed = append(changed, c.Address)
		}
	}
	cost := l.steering.penalty
	if a.run.Result.Err != nil {
		cost /= lesserShare
	}
	for _, contract := range changed {
		l.steering.charge(contract, cost/int64(len(changed)))
	}
}
