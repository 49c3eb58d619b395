package order

import "weft.dev/weft/internal/model/entry"

const (
	generationMs   = 2000
	generationKeys = 1 << 20
)

// A writer is an entry that claimed to write a key.
type writer struct {
	position entry.Position
	lead     entry.Group // its first participant
	heat     uint16      // the key's, just after it
	atMs     int64
}

// recentWriters remembers the last writer of every key written after its floor. It
// forgets a generation at a time, so a witness may be at least one generation old.
type recentWriters struct {
	young, old map[entry.Key]writer // old is never changed
	floor      entry.Position       // the last position before old
	turn       entry.Position       // the last position before young
	turnedMs   int64
	fresh      bool // nothing has happened since the turn
}

// last returns the key's last writer, or none if that is no later than the floor.
func (w *recentWriters) last(k entry.Key) writer {
	if p, ok := w.young[k]; ok {
		return p
	}
	return w.old[k]
}

// age starts a new generation if one is due.
func (w *recentWriters) age(clockMs int64, last entry.Position) bool {
	w.fresh = clockMs-w.turnedMs >= generationMs || len(w.young) >= generationKeys
	if w.fresh {
		w.old, w.young = w.young, make(map[entry.Key]writer, len(w.young))
		w.floor, w.turn, w.turnedMs = w.turn, last, clockMs
	}
	return w.fresh
}

// A key's heat counts its writes, and halves every heatMs.
const (
	heatMs   = 128
	busyHeat = 6 // some 30 writes a second
)

func (w writer) heatAt(clockMs int64) uint16 { return w.heat >> min(clockMs/heatMs-w.atMs/heatMs, 16) }

// IsHot reports whether a key is written so often that a lane should predict its transactions.
func (m *Machine) IsHot(k entry.Key) bool { return m.writers.last(k).heatAt(m.clockMs) > busyHeat }
