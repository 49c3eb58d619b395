package detector

import (
	"slices"
	"time"
)

// A Loss is the percentage of its time that a node loses to its machine's neighbours.
//
// Such a node need not be slow by its Meter, since each stop may take only milliseconds. But every message that it handles
// meets one, so it should not have a role that the whole network waits for, if a far better node could.
type Loss uint8

// FarAbove reports whether a node with this loss should leave its work to one with the other. It never holds both ways.
func (l Loss) FarAbove(other Loss) bool {
	const leastGain = 20
	return int(l) >= max(2*int(other), int(other)+leastGain)
}

// losses has the Loss of each of a Meter's slots, as a ring.
type losses struct {
	slots        [meterSlots]Loss
	stolenBefore time.Duration // as of the start of the open slot
}

// add takes a slot: its length, how late its samples were in all, and the last sample's Stolen.
// A hypervisor's short stops show as stolen time, and any longer ones make the samples late.
func (l *losses) add(slot int, lasted, late, stolen time.Duration) {
	l.slots[slot] = Loss(100 * min(max(late, stolen-l.stolenBefore), lasted) / lasted)
}

// typical is the median, so a pause does not count.
func (l *losses) typical() Loss {
	sorted := l.slots
	slices.Sort(sorted[:])
	return sorted[meterSlots/2]
}
