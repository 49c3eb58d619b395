package finish

import (
	"bytes"
	"slices"

	"weft.dev/weft/internal/attempt/agreement"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
)

// askHosts takes an attempt that is done, and has no outcome. Hosts need nobody's settlement, and do without a group that is down.
//
// They are asked only once the results that it waits for here are final. Otherwise they would have to run the whole
// chain before it, from group to group, and all who take part in that would soon be too busy to answer.
func (f *Finisher) askHosts(a *Attempt) {
	a.stamp()
	switch why := &f.Counts.ToHosts; {
	case a.lacksInput():
		why.NoInput++
		f.fetchStored(a)
		return
	case a.ByHosts:
		why.Heavy++
	default:
		why.NoCode++
	}
	f.panel.Anticipate(a.search)
	f.callHosts(a, func(o *entry.Outcome, err error) {
		var first agreement.Run
		if err == nil {
			first = f.runOfHost(a, o)
		}
		if first.Sum == 0 && a.ByHosts {
			f.graph.runHere(a)
			return
		}
		if first.Sum != 0 && a.Claims.AreAllWrites(o.Outputs) {
			a.firstSum = first.Sum
			f.graph.learn(a.result, effectsOf(o.Verdict, o.Outputs, a.Claims))
		}
		f.hold(a, first)
	})
}

func (f *Finisher) callHosts(a *Attempt, done func(*entry.Outcome, error)) {
	f.Counts.FromHosts++
	f.world.Outcome(&a.admission.Place, done)
}

// runOfHost returns a host's answer as a run, without an outcome. It has no Sum if the host had other inputs, or has told too little, as from its disk.
func (f *Finisher) runOfHost(a *Attempt, o *entry.Outcome) agreement.Run {
	work, _ := f.gatherer.gather(a)
	host := f.panel.Roster().Find(o.Answerer)
	isWhole := len(o.Outputs) > 0 && a.entry.Rules.Has(compat.DigestWithoutGroups)
	if host == nil || !isWhole || !bytes.Equal(o.Inputs, a.entry.PackInputs(work.Inputs)) {
		return agreement.Run{}
	}
	return agreement.Run{By: host, Sum: f.summer.SumByDigest(&work, o)}
}

// Follow waits for the outcome of an attempt that this finisher did not get placed, and that is probably settled.
//
// That costs a host and a relay one read each. The host's answer counts if it matches the settlement, and otherwise the entry is run here.
func (f *Finisher) Follow(tx *evm.Tx, place *entry.Place, owner any) {
	f.follow(followed(tx, place, owner))
}

func followed(tx *evm.Tx, place *entry.Place, owner any) *Attempt {
	a := &Attempt{Tx: tx, Owner: owner}
	a.admission, a.result = &protocol.Admission{Place: *place}, new(result)
	return a
}

func (f *Finisher) follow(a *Attempt) {
	f.Counts.ToHosts.Followed++
	f.callHosts(a, func(o *entry.Outcome, err error) {
		if err != nil {
			f.tell(a, nil, err)
			return
		}
		request := &protocol.EntriesRequest{Positions: []entry.Position{a.admission.Place.Position}, Sources: true, Limit: 1}
		f.world.Entries(request, func(reply *protocol.EntriesReply, err error) {
			switch {
			case rpc.CodeOf(err) == rpc.Pruned:
				f.Counts.Stored++
				f.tell(a, o, nil)
			case err == nil && slices.ContainsFunc(reply.Settled, func(s entry.Settlement) bool { return hasReceiptOf(&s, o) }):
				f.tell(a, o, nil)
			default:
				f.takeOver(a, true)
			}
		})
	})
}

// hasReceiptOf reports whether a settlement vouches for all that a client is told of an outcome.
func hasReceiptOf(s *entry.Settlement, o *entry.Outcome) bool {
	isSame := s.Position == o.Position && s.Verdict == o.Verdict
	return isSame && (s.Verdict == entry.Void || s.GasUsed == o.GasUsed && s.Receipt == o.ReceiptChecksum())
}

// tell ends an attempt that this finisher did not get placed.
func (f *Finisher) tell(a *Attempt, o *entry.Outcome, err error) {
	f.events = append(f.events, Event{Kind: Ended, Attempt: a, Place: &a.admission.Place, Outcome: o, Err: err})
}

// takeStored ends an attempt that no node without state can run, since relays have pruned one of its writers.
// It has waited for as long as the retention, so the answer is a stored result, which hosts and history vouch for.
func (f *Finisher) takeStored(a *Attempt, o *entry.Outcome, err error) {
	place := new(a.admission.Place)
	if a.search != nil {
		a.search.Void()
	}
	if err != nil {
		f.tell(a, nil, err)
		if f.results.get(place.Position) == a.result {
			f.results.set(place.Position, nil)
		}
		f.close(a)
		f.learnAgreed(a.result, effects{})
		return
	}
	f.Counts.Stored++
	a.outcome, a.settlement = o, o.Settlement(a.Tx.From, a.Tx.Nonce)
	f.end(a, place)
	switch {
	case a.Claims.AreAllWrites(o.Outputs):
		f.learnAgreed(a.result, effectsOf(o.Verdict, o.Outputs, a.Claims))
	case a.prefetch != nil: // so it is pruned too
		f.learnAgreed(a.result, effects{})
	default:
		f.prefetchAfter(a.result)
		f.borrowFor(a.result, place.Position)
	}
}

// isDoomed reports whether the sender's previous attempt is known to be void. The attempt must be done.
func (a *Attempt) isDoomed() bool {
	return slices.ContainsFunc(a.inputs, func(in input) bool { return in.claim == previousAttempt && in.from.effects.verdict == entry.Void })
}

// lacksInput reports whether an input was not to be had. The attempt must be done.
func (a *Attempt) lacksInput() bool {
	return slices.ContainsFunc(a.inputs, func(in input) bool { return in.from.effects.verdict == 0 })
}
