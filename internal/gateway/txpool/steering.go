package txpool

import (
	"slices"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// A key steers if its value decides which other keys a transaction uses, as a counter of mints does. The reserves of a
// constant-product pool and a fee account do not. Only a key that steers needs a lease, and the pool finds out which do
// by comparing a job's runs: nearly every job on a contended key is run once on an old value, and once on the right one.
const (
	// A key is taken to steer nobody if, of leastChanges or more changes, at most one in changesPerTurn turned a run to other keys.
	leastChanges   = 128
	changesPerTurn = 50
	// A holder gives such a key up once so many jobs wait for it or for a core. Until then a
	// lease is better: a chain of loose writes waits for the network each time that it crosses to another group.
	overloadedJobs = 512
	// After leaseAfterVoids, a transaction leases the keys that misled it although they steer nobody else.
	leaseAfterVoids = 4
	// maxLoose bounds a gateway's unfinished writes of a loose key, so that an overload waits here, and not in the log.
	maxLoose = 128
)

// evidence counts the times that a key's value was not the one that a run had read, and those that this
// turned the run to other keys. A turn counts against all the keys that had changed.
type evidence struct{ changes, turns int32 }

func (e *evidence) add(turned bool) {
	if e.changes++; turned {
		e.turns++
	}
	if e.changes >= 8*leastChanges {
		e.changes, e.turns = e.changes/2, e.turns/2
	}
}

func (e evidence) steers() bool { return e.turns*changesPerTurn > max(e.changes, leastChanges) }

// compareRuns takes a job's run on the right values, and its last on older ones.
func (p *Pool) compareRuns(j *job, old, r *run) {
	if old.result.Aborted || old.result.Err != nil || r.result.Aborted || r.result.Err != nil {
		return
	}
	same := 0
	for same < min(len(old.cells), len(r.cells)) && old.cells[same] == r.cells[same] {
		same++
	}
	// To need fewer keys is no turn: a pool updates its price history only in the first swap of a second.
	rest, before := r.cells[same:], old.cells[same:]
	turned := len(rest) > firstGuesses || len(before) > firstGuesses || slices.ContainsFunc(rest, func(c *cell) bool { return !slices.Contains(old.cells, c) })
	turned = turned && len(rest) > 0
	overloaded := p.inState[queued]+p.inState[inLine] >= overloadedJobs
	var first *cell
	for i, c := range r.cells[:same] {
		if c == nil || old.result.Accesses[i].Before == r.result.Accesses[i].Before {
			continue
		}
		if old.guessed[i] {
			return
		}
		if first == nil {
			first = c
		}
		if c.evidence.add(turned); overloaded && !p.leasedElsewhere(c) && !p.isLoose(j, c) && c.changes >= leastChanges && !c.steers() {
			if p.askLease(c, protocol.GiveLease); p.holds(c.contract) {
				p.askLease(c.contract, protocol.GiveLease)
			}
		}
	}
	// A contract whose keys lead to others of its own holds a structure, such as an order book. Any write to that can
	// mislead a whole chain of attempts, and the next will be of another key, so a lease on the busy ones is not enough.
	if !turned || first == nil || r.cells[same] == nil || first.contract != r.cells[same].contract || first.key.Kind != entry.Storage {
		return
	}
	if p.now >= first.contract.restUntil && first.contract.holder == nil && slices.ContainsFunc(r.cells, func(c *cell) bool { return c != nil && c.contract == first.contract && p.holds(c) }) {
		p.takeLease(first.contract)
	}
}

// wasMisledBy reports whether a host has found another value for a use, from outside the overlay, than its run had.
func (a *attempt) wasMisledBy(i int) bool {
	u := &a.uses[i]
	return !u.carried && u.inKnown && u.in != a.run.result.Accesses[a.run.order[i]].Before
}

// weighOutcome takes a final attempt. If that is void, it leases the keys that other gateways had written, unless they are loose and seldom steer.
func (p *Pool) weighOutcome(a *attempt) {
	void := a.outcome.Verdict == entry.Void
	for i := range a.uses {
		u, c := &a.uses[i], a.uses[i].cell
		if !void && !u.loose || a.doomed() || !a.wasMisledBy(i) {
			continue
		}
		c.evidence.add(void)
		harmless := u.loose && !c.steers() && a.job.timeline.Attempts < leaseAfterVoids
		if void && !harmless && (!p.holds(c.contract) || p.leasedElsewhere(c)) {
			p.takeLease(c)
		}
	}
}
