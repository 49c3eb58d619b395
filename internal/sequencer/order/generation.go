package order

import (
	"hash/maphash"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/packing"
	"weft.dev/weft/internal/platform/flat"
)

// A generation has the last writer of each key in a stretch of the log.
type generation struct{ flat.Table[entry.Key, slot] }

// A slot and its key fill one cache line.
type slot struct {
	lead  entry.Group
	heat  uint16
	tick  uint16    // when it had that heat: see heatTick
	after [2]uint16 // the writer's position, less the last before the generation. A uint32 would be padded
}

func slotOf(lead entry.Group, heat, tick uint16, after entry.Position) slot {
	return slot{lead, heat, tick, [2]uint16{uint16(after), uint16(after >> 16)}}
}

func (s *slot) offset() entry.Position {
	return entry.Position(s.after[0]) | entry.Position(s.after[1])<<16
}

// Each process has its own seed, which no client can aim at. No result depends on it.
var hashSeed = maphash.MakeSeed()

func hashOf(k *entry.Key) uint64 { return maphash.Comparable(hashSeed, *k) }

// newGeneration returns a generation with room for so many keys. It grows if need be.
func newGeneration(keys int) *generation { return &generation{flat.New[entry.Key, slot](keys)} }

// encode returns the slots, for a snapshot.
func (g *generation) encode() []byte {
	b := packing.AppendNumbers(make([]byte, 0, 64*g.Len()), uint64(g.Len()))
	for key, s := range g.All() {
		b = packing.AppendWord(append(b, key.Address[:]...), &key.Slot)
		b = packing.AppendNumbers(b, uint64(key.Kind), uint64(s.lead), uint64(s.heat), uint64(s.tick), uint64(s.offset()))
	}
	return b
}

func (g *generation) decode(data []byte) error {
	var key entry.Key
	r := packing.Read(data)
	keys := r.Count(len(key.Address))
	*g = *newGeneration(keys)
	for range keys {
		copy(key.Address[:], r.Take(len(key.Address)))
		r.Word(&key.Slot)
		key.Kind = entry.Kind(r.Number())
		*g.Add(hashOf(&key), &key) = slotOf(entry.Group(r.Number()), uint16(r.Number()), uint16(r.Number()), entry.Position(r.Number()))
	}
	return r.Close()
}
