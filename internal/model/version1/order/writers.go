package order

import (
	"weft.dev/weft/internal/model/version1"
)

const (
	generationMs   = 2000
	generationKeys = 1 << 20
)

// A Writer is an entry that claimed to write a key.
type Writer struct {
	Position version1.Position
	Lead     version1.Group // its first participant
	Heat     uint16         // the key's, just after it
	AtMs     int64
}

// recentWriters remembers the last writer of every key written after its floor. It
// forgets a generation at a time, so a witness may be at least one generation old.
type recentWriters struct {
	young, old map[version1.Key]Writer // old is never changed
	floor      version1.Position       // the last position before old
	turn       version1.Position       // the last position before young
	turnedMs   int64
}

// last returns the key's last writer, or none if that is no later than the floor.
func (w *recentWriters) last(k version1.Key) Writer {
	if p, ok := w.young[k]; ok {
		return p
	}
	return w.old[k]
}

// age starts a new generation if one is due.
func (w *recentWriters) age(clockMs int64, last version1.Position) bool {
	due := clockMs-w.turnedMs >= generationMs || len(w.young) >= generationKeys
	if due {
		w.old, w.young = w.young, make(map[version1.Key]Writer, len(w.young))
		w.floor, w.turn, w.turnedMs = w.turn, last, clockMs
	}
	return due
}

// A key's heat counts its writes, and halves every heatMs.
const (
	heatMs   = 128
	busyHeat = 6 // some 30 writes a second
)

func (w Writer) heatAt(clockMs int64) uint16 { return w.Heat >> min(clockMs/heatMs-w.AtMs/heatMs, 16) }
