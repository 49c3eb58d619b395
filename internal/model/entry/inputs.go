package entry

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

// Unpack yields the claims and values of packed inputs or outputs, for an entry with that many claims.
func Unpack(packed []byte, claims int) iter.Seq2[int, common.Hash] {
	return func(yield func(int, common.Hash) bool) {
		for r := (reader{b: packed}); len(r.b) > 0; {
			var value common.Hash
			i := r.uvarint()
			if r.word(&value); r.failed || i >= uint64(claims) || !yield(int(i), value) {
				return
			}
		}
	}
}

// Exact reports whether the entry needs nothing but its own witnesses.
func (e *Entry) Exact() bool {
	return e.Previous == 0 && !slices.ContainsFunc(e.Claims, func(c Claim) bool { return c.Writer != 0 })
}

// PackInputs returns, out of a value for each claim, those that the witnesses do not
// give. It returns none if one of them is code, which the log may not have yet.
func (e *Entry) PackInputs(inputs []common.Hash) (packed []byte) {
	for i := range e.Claims {
		c := &e.Claims[i]
		switch {
		case c.Writer == 0:
			continue
		case c.Kind == Code && inputs[i] != (common.Hash{}):
			return nil
		case packed == nil:
			packed = make([]byte, 0, 128)
		}
		packed = appendWord(binary.AppendUvarint(packed, uint64(i)), &inputs[i])
	}
	return packed
}

// UnpackInputs returns a value for each claim, unless packed lacks some.
func (e *Entry) UnpackInputs(packed []byte) (inputs []common.Hash, ok bool) {
	inputs, r := make([]common.Hash, len(e.Claims)), reader{b: packed}
	for i := range e.Claims {
		if c := &e.Claims[i]; c.Writer == 0 {
			inputs[i] = c.Value
		} else if r.uvarint() != uint64(i) {
			return nil, false
		} else {
			r.word(&inputs[i])
		}
	}
	return inputs, !r.failed && len(r.b) == 0
}

// PackOutputs returns, out of a value for each claim, those of the keys that the entry may write, but for code.
func (e *Entry) PackOutputs(values []common.Hash) (packed []byte) {
	for i := range e.Claims {
		if c := &e.Claims[i]; c.Write && c.Kind != Code {
			if packed == nil {
				packed = make([]byte, 0, 128)
			}
			packed = appendWord(binary.AppendUvarint(packed, uint64(i)), &values[i])
		}
	}
	return packed
}

// Output returns what the entry left in a key, if packed says.
func (e *Entry) Output(packed []byte, k *Key) (value common.Hash, ok bool) {
	for i, output := range Unpack(packed, len(e.Claims)) {
		if e.Claims[i].Key == *k {
			return output, true
		}
	}
	return value, false
}
