package ethapi

import (
	"bytes"
	"encoding/json"
	"errors"

	gethmath "github.com/ethereum/go-ethereum/common/math"
)

// CodeOverLimit is the standard's error code for arguments that ask for too much.
const CodeOverLimit = -38026

// OrZero reads a field that may be null or absent.
func OrZero[T any](given *T) (value T) {
	if given != nil {
		return *given
	}
	return value
}

// UnmarshalAll refuses a field that it does not know. Other nodes have other overrides, and other names for these.
func UnmarshalAll(data []byte, into any) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	return decoder.Decode(into)
}

// A Count is written as a JSON number, or in hex.
type Count uint64

// UnmarshalJSON implements json.Unmarshaler.
func (c *Count) UnmarshalJSON(data []byte) error {
	if string(data) == `""` { // go-ethereum would take it for 0
		return errors.New("a number can't be empty")
	}
	return (*gethmath.HexOrDecimal64)(c).UnmarshalJSON(data)
}

// A LooseRef is a blockRef that may also be a JSON number.
type LooseRef struct{ BlockRef }

// UnmarshalJSON implements json.Unmarshaler.
func (r *LooseRef) UnmarshalJSON(data []byte) error {
	if json.Unmarshal(data, &r.Value) == nil {
		r.Kind = ByNumber
		return nil
	}
	return r.BlockRef.UnmarshalJSON(data)
}
