package order

import (
	"weft.dev/weft/internal/model/entry"
)

// A key's heat is about how often it was written in the last heatMs.
const (
	heatMs   = 16
	busyHeat = 12 // some 500 writes a second
)

// heatAt returns the heat of the writer's key, which halves every heatMs.
func (w writer) heatAt(clockMs int64) uint16 {
	return w.heat >> min(clockMs/heatMs-w.atMs/heatMs, 16)
}

// wouldStall reports whether an entry placed now would make a busy key's chain wait for the network.
//
// The chain runs in one group, its lead, at a few dozen microseconds a link. If a
// link needs an input that another group has only just been given to compute, all
// the links behind it wait for a hop or two, milliseconds. A few hundred such
// links a second stop the chain. Placed a moment later, the link finds its input
// already there, and only it has waited. Nothing is gained if the input's own key
// is always being written, so that is let through.
func (m *Machine) wouldStall(claims entry.Claims, previous *attempt, spacingMs int64) bool {
	var chain writer
	var heat uint16
	recent := make([]entry.Group, 0, 16) // the leads of inputs that have had no time to travel
	if previous != nil && m.clockMs-previous.PlacedMs < spacingMs {
		recent = append(recent, previous.Entry.Groups[0])
	}
	for i := range claims {
		c := &claims[i]
		if c.AsOf == entry.Forever {
			continue
		}
		w := m.writers.last(c.Key)
		switch h := w.heatAt(m.clockMs); {
		case w.position <= c.AsOf:
		case h >= busyHeat:
			if c.Write && h > heat {
				chain, heat = w, h
			}
		case m.clockMs-w.atMs < spacingMs:
			recent = append(recent, w.lead)
		}
	}
	for _, lead := range recent {
		if heat > 0 && lead != chain.lead {
			return true
		}
	}
	return false
}
