package submit

import (
	"bytes"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
)

const selectorBytes, wordBytes = 4, 32

// A likeness is what some calls have in common: the function, and those arguments that were always the same.
type likeness struct {
	to     common.Address
	data   []byte
	words  uint64 // a bit for each of the first words that counts
	misled bool   // a call that matched turned out to be of another kind
}

func newLikeness(call *evm.Message) *likeness {
	return &likeness{to: *call.To, data: bytes.Clone(call.Data), words: ^uint64(0)}
}

func wordCount(data []byte) int      { return min(max(len(data)-selectorBytes, 0)/wordBytes, 64) }
func word(data []byte, i int) []byte { return data[selectorBytes+i*wordBytes:][:wordBytes] }

// compare reports whether a call is to the same function, and in which words it differs.
func (l *likeness) compare(call *evm.Message) (differing uint64, same bool) {
	selector := min(len(l.data), selectorBytes)
	if call.To == nil || *call.To != l.to || len(call.Data) != len(l.data) || !bytes.Equal(call.Data[:selector], l.data[:selector]) {
		return 0, false
	}
	for i := range wordCount(l.data) {
		if !bytes.Equal(word(call.Data, i), word(l.data, i)) {
			differing |= 1 << i
		}
	}
	return differing, true
}

func (l *likeness) matches(call *evm.Message) bool {
	differing, same := l.compare(call)
	return same && differing&l.words == 0 && !l.misled
}

// widen makes the likeness match a call, unless that has one of its addresses in another place.
// A swap in the other direction is such a call, and to match both would be to match a swap on any pool.
func (l *likeness) widen(call *evm.Message) bool {
	differing, same := l.compare(call)
	if !same {
		return false
	}
	for i := range wordCount(l.data) {
		if w := word(l.data, i); differing&l.words&(1<<i) != 0 && isAddress(w) && bytes.Contains(call.Data, w) {
			return false
		}
	}
	l.words &^= differing
	return true
}

func isAddress(word []byte) bool {
	const shortest = 12 // a number is rarely as long, and a mined address rarely shorter
	n := len(bytes.TrimLeft(word, "\x00"))
	return shortest <= n && n <= common.AddressLength
}
