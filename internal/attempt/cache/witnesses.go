package cache

import "weft.dev/weft/internal/model/entry"

const (
	// A shard keeps two generations of up to so many witnesses, and two of code that exists.
	generationKeys = 2048
	leastPlaces    = 16
)

// generations is a map that forgets half of itself at a time. Unlike a guessTable, it loses no key that was added lately, so a transaction with thousands of keys gets all its witnesses.
type generations struct{ young, old generation }

// A generation is a hash table with linear probing. Most keys that are looked for are absent, and its index shows that within one cache line.
type generation struct {
	index     []place // a power of two of them, of which at most half are in use
	witnesses []witnessed
	upTo      entry.Position // the newest witness
}

type place struct {
	check  uint16 // some bits of the tag
	number uint16 // of the witness, from 1; 0 if the place is free
}

type witnessed struct {
	tag uint64
	key entry.Key
	entry.Witness
}

func checkOf(tag uint64) uint16 { return uint16(tag >> 32) }

// placeOf returns the place that has a key, or else the free place for it. There must be an index.
func (g *generation) placeOf(k *entry.Key, tag uint64) *place {
	for i := tag / shards; ; i++ {
		if p := &g.index[i&uint64(len(g.index)-1)]; p.number == 0 || p.check == checkOf(tag) && g.witnesses[p.number-1].key == *k {
			return p
		}
	}
}

func (g *generation) find(k *entry.Key, tag uint64) *witnessed {
	if len(g.witnesses) == 0 {
		return nil
	}
	if p := g.placeOf(k, tag); p.number != 0 {
		return &g.witnesses[p.number-1]
	}
	return nil
}

func (g *generation) add(k *entry.Key, tag uint64, w entry.Witness) {
	g.upTo = max(g.upTo, w.AsOf)
	if known := g.find(k, tag); known != nil {
		known.Witness = w
		return
	}
	indexed := len(g.witnesses)
	if g.witnesses = append(g.witnesses, witnessed{tag, *k, w}); 2*len(g.witnesses) > len(g.index) {
		g.index, indexed = make([]place, max(2*len(g.index), leastPlaces)), 0
	}
	for i := indexed; i < len(g.witnesses); i++ {
		next := &g.witnesses[i]
		*g.placeOf(&next.key, next.tag) = place{checkOf(next.tag), uint16(i + 1)}
	}
}

func (g *generations) find(k *entry.Key, tag uint64) *witnessed {
	if w := g.young.find(k, tag); w != nil {
		return w
	}
	return g.old.find(k, tag)
}

func (g *generations) add(k *entry.Key, tag uint64, w entry.Witness, horizon entry.Position) {
	if n := len(g.young.witnesses); n >= generationKeys || g.old.upTo < horizon && n > 0 {
		clear(g.old.index)
		g.young, g.old = generation{index: g.old.index, witnesses: g.old.witnesses[:0]}, g.young
	}
	g.young.add(k, tag, w)
}

// dropBefore forgets a tag's witnesses that are older than a position. They keep their places, under a key that nothing has.
func (g *generation) dropBefore(tag uint64, position entry.Position) {
	for i := tag / shards; len(g.witnesses) > 0; i++ {
		p := g.index[i&uint64(len(g.index)-1)]
		if p.number == 0 {
			return
		}
		if w := &g.witnesses[p.number-1]; p.check == checkOf(tag) && w.tag == tag && w.AsOf < position {
			w.key = entry.Key{Kind: ^entry.Kind(0)}
		}
	}
}
