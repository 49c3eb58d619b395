// Package bloom is a blocked Bloom filter: a key sets one bit in each word of one cache line, so a look-up misses the cache only once.
//
// It takes hashes, not keys. The caller chooses the hash function, and seeds it if clients may not choose keys that collide.
package bloom

// A Filter is not safe for concurrent use while it is added to.
type Filter [][8]uint64

// New returns an empty filter for so many keys. When it has them all, it takes
// about one absent key in 230 for present at 12 bits for each key, and one in 1,100 at 16.
func New(keys, bitsPerKey int64) Filter { return make(Filter, 1+keys*bitsPerKey/512) }

// place returns the key's cache line, and six bits for each of its words.
func (f Filter) place(hash uint64) (line *[8]uint64, bits uint64) {
	return &f[hash>>32*uint64(len(f))>>32], hash * 0x9e3779b97f4a7c15 >> 16
}

// Add adds a key, by its hash.
func (f Filter) Add(hash uint64) {
	line, bits := f.place(hash)
	for i := range line {
		line[i] |= 1 << (bits >> (6 * i) & 63)
	}
}

// MayHave is never wrongly false.
func (f Filter) MayHave(hash uint64) bool {
	line, bits := f.place(hash)
	for i := range line {
		if line[i]&(1<<(bits>>(6*i)&63)) == 0 {
			return false
		}
	}
	return true
}
