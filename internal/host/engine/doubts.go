package engine

import (
	"maps"
	"slices"
	"sync"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/peers"
)

// doubts are the entries whose agreed settlements a host's runs have contradicted. The host's copy of such an entry may be
// bad, or a relay's. So it is read again, by one engine after another, until each relay has once been left out.
// Only then is the settlement taken to be wrong. It is safe for concurrent use.
type doubts struct {
	mu      sync.Mutex
	without map[entry.Position][]string // the relays that were left out of readings that contradicted it again
}

// A rereading is one engine's: it leaves out a relay until it has run the entries up to a position.
type rereading struct {
	through entry.Position
	without string
}

// next returns the rereading of an engine that begins after a position.
func (d *doubts) next(stored entry.Position, relays []*peers.Member) (r rereading) {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.without, func(p entry.Position, _ []string) bool { return p <= stored })
	for _, p := range slices.Sorted(maps.Keys(d.without)) {
		if r.through = p; r.without == "" {
			r.without = d.untried(p, relays)
		}
	}
	return r
}

// note takes a contradiction, and reports whether another reading may yet end it.
func (d *doubts) note(p entry.Position, r rereading, relays []*peers.Member) (mayEnd bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.without == nil {
		d.without = map[entry.Position][]string{}
	}
	without, isKnown := d.without[p]
	if isKnown && p <= r.through {
		without = append(without, r.without)
	}
	d.without[p] = without
	return d.untried(p, relays) != ""
}

// untried returns the first relay that has yet to be left out, if any.
func (d *doubts) untried(p entry.Position, relays []*peers.Member) string {
	for _, m := range relays {
		if !slices.Contains(d.without[p], m.Name) {
			return m.Name
		}
	}
	return ""
}

// relays returns those from which the engine takes its group's entries and their settlements.
func (e *Engine) relays() []*peers.Member {
	all := e.env.Network.Relays()
	if len(all) < 2 || entry.Position(e.executed.Load()) >= e.rereading.through {
		return all
	}
	return slices.DeleteFunc(slices.Clone(all), func(m *peers.Member) bool { return m.Name == e.rereading.without })
}
