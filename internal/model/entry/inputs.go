package entry

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/packing"
)

// Unpack yields the claims and values of packed inputs or outputs, for an entry with that many claims.
func Unpack(packed []byte, claims int) iter.Seq2[int, common.Hash] {
	return func(yield func(int, common.Hash) bool) {
		for r := packing.Read(packed); r.Left() > 0; {
			var value common.Hash
			i := r.Number()
			if r.Word(&value); r.Failed() || i >= uint64(claims) || !yield(int(i), value) {
				return
			}
		}
	}
}

// AppendValue adds a claim's value to packed inputs or outputs.
func AppendValue(packed []byte, claim int, value *common.Hash) []byte {
	return packing.AppendWord(binary.AppendUvarint(packed, uint64(claim)), value)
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
		case c.Kind == Code && IsCodeHash(inputs[i]):
			return nil
		case packed == nil:
			packed = make([]byte, 0, 128)
		}
		packed = AppendValue(packed, i, &inputs[i])
	}
	return packed
}

// UnpackInputs returns a value for each claim, unless packed lacks some.
func (e *Entry) UnpackInputs(packed []byte) (inputs []common.Hash, ok bool) {
	inputs, r := make([]common.Hash, len(e.Claims)), packing.Read(packed)
	for i := range e.Claims {
		if c := &e.Claims[i]; c.Writer == 0 {
			inputs[i] = c.Value
		} else if r.Number() != uint64(i) {
			return nil, false
		} else {
			r.Word(&inputs[i])
		}
	}
	return inputs, r.Close() == nil
}

// PackOutputs returns, out of a value for each claim, those of the keys that the entry may write, but for code.
func (e *Entry) PackOutputs(values []common.Hash) (packed []byte) {
	for i := range e.Claims {
		if c := &e.Claims[i]; c.Write && c.Kind != Code {
			if packed == nil {
				packed = make([]byte, 0, 128)
			}
			packed = AppendValue(packed, i, &values[i])
		}
	}
	return packed
}

// AreAllWrites reports whether packed outputs tell all that an entry with these claims has written. They never have code.
func (cs Claims) AreAllWrites(outputs []byte) bool {
	return !slices.ContainsFunc(cs, func(c Claim) bool { return c.Write && (len(outputs) == 0 || c.Kind == Code) })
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
