package finish

import (
	"slices"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
)

// Follow waits for the outcome of an attempt that this finisher did not get placed, and that is probably settled.
func (f *Finisher) Follow(tx *evm.Tx, place *entry.Place, owner any) {
	f.askHosts(followed(tx, place, owner))
}

func followed(tx *evm.Tx, place *entry.Place, owner any) *Attempt {
	a := &Attempt{Tx: tx, Owner: owner}
	a.admission, a.result = &protocol.Admission{Place: *place}, new(result)
	return a
}

// askHosts gives up on running an attempt here. Hosts need nobody's settlement, and do without a group that is down.
//
// They are asked only once the attempts that it waits for here have ended. Otherwise they would have to run the whole
// chain before it, from group to group, and all who take part in that would soon be too busy to answer.
func (f *Finisher) askHosts(a *Attempt) {
	f.callHosts(a, func(o *entry.Outcome, err error) { f.takeFromHosts(a, o, err) })
}

func (f *Finisher) callHosts(a *Attempt, done func(*entry.Outcome, error)) {
	switch why := &f.Counts.ToHosts; {
	case a.ByHosts:
		why.Heavy++
	case !a.result.isOwn:
		why.Followed++
	case a.lacksInput():
		why.NoInput++
	default:
		why.NoCode++
	}
	f.Counts.FromHosts++
	f.world.Outcome(&a.admission.Place, done)
}

// takeFromHosts ends an attempt that is done, and has no outcome from a worker.
func (f *Finisher) takeFromHosts(a *Attempt, o *entry.Outcome, err error) {
	place := new(a.admission.Place)
	if err != nil {
		f.events = append(f.events, Event{Kind: Ended, Attempt: a, Place: place, Err: err})
		if f.results.get(place.Position) == a.result {
			f.results.set(place.Position, nil)
		}
		f.close(a)
		f.graph.learn(a.result, effects{})
		return
	}
	a.outcome, a.settlement = o, o.Settlement(a.Tx.From, a.Tx.Nonce)
	if o.Verdict == entry.Void && !a.isDoomed() {
		a.blameKeys()
	}
	f.end(a, place)
	if len(o.Outputs) == 0 && !areAllWrites(nil, a.Claims) { // it has come from a host's disk
		f.borrowFor(a.result, place.Position)
	} else {
		f.graph.learn(a.result, effectsOf(o.Verdict, o.Outputs, a.Claims))
	}
}

// isDoomed reports whether the sender's previous attempt is known to be void. The attempt must be done.
func (a *Attempt) isDoomed() bool {
	return slices.ContainsFunc(a.inputs, func(in input) bool { return in.claim == previousAttempt && in.from.effects.verdict == entry.Void })
}

// lacksInput reports whether an input other than code was not to be had. The attempt must be done.
func (a *Attempt) lacksInput() bool {
	return slices.ContainsFunc(a.inputs, func(in input) bool {
		return in.from.effects.verdict == 0 && (in.claim == previousAttempt || a.Claims[in.claim].Kind != entry.Code)
	})
}
