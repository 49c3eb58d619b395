package order

import "weft.dev/weft/internal/model/entry"

const (
	generationMs   = 2000
	generationKeys = 1 << 20
)

// A key's heat counts its writes, and halves every heatMs.
const (
	heatMs   = 128
	busyHeat = 6 // some 30 writes a second
)

// heatTick counts the halvings of heat. It wraps after two hours, and a writer is forgotten within seconds.
func heatTick(clockMs int64) uint16 { return uint16(clockMs / heatMs) }

// A writer is an entry that claimed to write a key.
type writer struct {
	position entry.Position
	lead     entry.Group // its first participant
	heat     uint16      // the key's, now
}

// recentWriters remembers the last writer of every key written after its floor. It
// forgets a generation at a time, so a witness may be at least one generation old.
type recentWriters struct {
	young, old *generation    // old is never changed
	floor      entry.Position // the last position before old
	turn       entry.Position // the last position before young
	turnedMs   int64
	fresh      bool // nothing has happened since the turn
}

// last returns the key's last writer, or none if that is no later than the floor. It is given the key's slot in old, as an outline has it.
func (w *recentWriters) last(hash uint64, k *entry.Key, old *slot, tick uint16) writer {
	s, before := w.young.Find(hash, k), w.turn
	if s == nil {
		if s, before = old, w.floor; s.offset() == 0 {
			return writer{}
		}
	}
	return writer{before + s.offset(), s.lead, s.heat >> (tick - s.tick)}
}

// note takes a writer whose position is after the turn.
func (w *recentWriters) note(hash uint64, k *entry.Key, tick uint16, last writer) {
	*w.young.Add(hash, k) = slotOf(last.lead, last.heat, tick, last.position-w.turn)
}

// age starts a new generation if one is due.
func (w *recentWriters) age(clockMs int64, last entry.Position) bool {
	keys := w.young.Len()
	if w.fresh = clockMs-w.turnedMs >= generationMs || keys >= generationKeys; !w.fresh {
		return false
	}
	w.old, w.young = w.young, newGeneration(keys)
	w.floor, w.turn, w.turnedMs = w.turn, last, clockMs
	return true
}
