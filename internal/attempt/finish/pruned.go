package finish

import (
	"cmp"
	"slices"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
)

// A stored result may have no outputs. If relays have pruned its entry too, its readers lack an input in turn, and so on down the chain.
// Each link would then wait for a host and for a relay. So the finisher asks a relay how much of the chain is pruned, and fetches
// those stored results side by side. They still end in order, and each is used only if its attempt proves to lack an input.
//
// Only pruned entries are asked for, since hosts have long run those. See journal/bug-570-a-chain-that-relays-have-pruned.md.
const mostPrefetched = 256

// A prefetch is the stored result of an attempt whose entry is older than the relays' retention.
type prefetch struct {
	hasCome bool
	outcome *entry.Outcome
	err     error
	then    func() // nil unless the attempt waits for it
}

// prefetchAfter takes a result that is not final, and whose stored outcome had no outputs.
func (f *Finisher) prefetchAfter(r *result) {
	if f.isSeekingPruned {
		return
	}
	readers := f.graph.readersOf(r, mostPrefetched)
	slices.SortFunc(readers, func(a, b *Attempt) int { return cmp.Compare(a.admission.Place.Position, b.admission.Place.Position) })
	f.prefetchIfPruned(readers)
}

// prefetchIfPruned takes attempts in the order of the log. Unless the last is pruned, it tries the first half.
func (f *Finisher) prefetchIfPruned(attempts []*Attempt) {
	if f.isSeekingPruned = len(attempts) > 0; !f.isSeekingPruned {
		return
	}
	last := attempts[len(attempts)-1].admission.Place.Position
	f.world.Entries(&protocol.EntriesRequest{Positions: []entry.Position{last}}, func(_ *protocol.EntriesReply, err error) {
		if rpc.CodeOf(err) != rpc.Pruned {
			f.prefetchIfPruned(attempts[:len(attempts)/2])
			return
		}
		f.isSeekingPruned = false
		for _, a := range attempts {
			if a.loan == nil && a.prefetch == nil && f.graph.leaveToHosts(a) {
				f.startPrefetch(a)
			}
		}
	})
}

func (f *Finisher) startPrefetch(a *Attempt) {
	p := new(prefetch)
	a.prefetch = p
	f.callHosts(a, func(o *entry.Outcome, err error) {
		if p.hasCome, p.outcome, p.err = true, o, err; p.then != nil {
			p.then()
		}
	})
}

// fetchStored has takeStored called in a later step.
func (f *Finisher) fetchStored(a *Attempt) {
	p := a.prefetch
	if p == nil {
		f.callHosts(a, func(o *entry.Outcome, err error) { f.takeStored(a, o, err) })
		return
	}
	if p.then = func() { f.takeStored(a, p.outcome, p.err) }; p.hasCome {
		f.clock.After(0, p.then)
	}
}
