// Package alloc reads accounts in JSON, as go-ethereum has them in a genesis's "alloc" and in a dump. It is the one reader
// for the cluster file and for an import.
//
// It takes every spelling that "geth init" takes: names in any case, hex with or without 0x and leading zeros, numbers in
// decimal or hex, and "" or null for zero. It refuses only what has no one meaning, such as a field that is given twice.
// It holds one token at a time, so an account's storage may be larger than memory.
package alloc

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/go-json-experiment/json/jsontext"
)

// ErrUnknownField is about a member that is no field of an account.
var ErrUnknownField = errors.New("unknown name: an account has no such field")

// An Account is what a file says of one, but for its storage. A nil field was not given.
type Account struct {
	Balance *big.Int
	Nonce   uint64
	Code    []byte
	// Only a dump has these.
	Address             *common.Address
	Key, Root, CodeHash *common.Hash

	// Fields has the names that were read, in lower case.
	Fields []string
}

// A Reader reads from a decoder that its owner may also read from.
type Reader struct {
	*jsontext.Decoder
	// Place adds the decoder's place to an error. Every error of the Reader's has been through it.
	Place func(error) error
	// Slot takes each slot of the account at hand.
	Slot func(slot, value common.Hash) error
	// InDump is set while accounts may have the fields of a dump.
	InDump bool
}

// Explain returns the error with its place, or nil.
func (r *Reader) Explain(err error) error {
	if err == nil {
		return nil
	}
	return r.Place(err)
}

// Members reads an object, or null. It calls read for each member, which must read the value.
func (r *Reader) Members(read func(name string) error) error {
	if token, err := r.ReadToken(); err != nil || token.Kind() == 'n' {
		return r.Explain(err)
	} else if token.Kind() != '{' {
		return r.Explain(errors.New("want a JSON object"))
	}
	for {
		token, err := r.ReadToken()
		if err != nil || token.Kind() == '}' {
			return r.Explain(err)
		}
		if err := read(token.String()); err != nil {
			return err
		}
	}
}

// Skip passes over a value of any size.
func (r *Reader) Skip() error {
	for depth := r.StackDepth(); ; {
		if _, err := r.ReadToken(); err != nil || r.StackDepth() == depth {
			return r.Explain(err)
		}
	}
}

// Field reads the value of one member of an account. With ErrUnknownField it has read nothing.
func (r *Reader) Field(a *Account, name string) error {
	name = strings.ToLower(name)
	var parse func(string) error
	read := r.hex
	hash := func(to **common.Hash) func(string) error {
		return func(s string) error { *to = new(common.Hash); return parseWord(*to, s) }
	}
	switch {
	case name == "balance":
		read, parse = r.scalar, a.parseBalance
	case name == "nonce":
		read, parse = r.scalar, a.parseNonce
	case name == "code":
		parse = func(s string) (err error) { a.Code, err = hex.DecodeString(digitsOf(s)); return err }
	case name == "storage":
	case name == "secretkey", name == "privatekey", name == "comment": // test networks' files have these
		return r.Skip()
	case r.InDump && name == "address":
		parse = func(s string) (err error) { a.Address, err = ParseAddress(s); return err }
	case r.InDump && name == "key":
		parse = hash(&a.Key)
	case r.InDump && name == "root":
		parse = hash(&a.Root)
	case r.InDump && name == "codehash":
		parse = hash(&a.CodeHash)
	default:
		return r.Explain(ErrUnknownField)
	}
	if slices.Contains(a.Fields, name) {
		return r.Explain(errors.New("duplicate name: it is given twice"))
	}
	if a.Fields = append(a.Fields, name); name == "storage" {
		return r.storage()
	}
	return read(parse)
}

func (r *Reader) storage() error {
	var slot, value common.Hash
	parseValue := func(s string) error { return parseWord(&value, s) }
	return r.Members(func(name string) error {
		value = common.Hash{}
		if err := cmp.Or(r.Explain(parseWord(&slot, name)), r.hex(parseValue)); err != nil {
			return err
		}
		return r.Explain(r.Slot(slot, value))
	})
}

// scalar passes a string or a number to parse, and nothing for null.
func (r *Reader) scalar(parse func(string) error) error {
	token, err := r.ReadToken()
	if err != nil || token.Kind() == 'n' {
		return r.Explain(err)
	}
	if kind := token.Kind(); kind != '"' && kind != '0' {
		return r.Explain(errors.New("want a string or a number"))
	}
	return r.Explain(parse(token.String()))
}

// hex is scalar without numbers, which would seem to be decimal.
func (r *Reader) hex(parse func(string) error) error {
	if r.PeekKind() == '0' {
		return r.Explain(errors.New("want a string of hex digits"))
	}
	return r.scalar(parse)
}

func (a *Account) parseNonce(s string) error {
	var ok bool
	if a.Nonce, ok = math.ParseUint64(s); !ok {
		return fmt.Errorf("%.80q is no whole number of up to 64 bits", s)
	}
	return nil
}

func (a *Account) parseBalance(s string) error {
	const mostDigits = 4096 // the time to parse grows with their square
	var ok bool
	if a.Balance, ok = math.ParseBig256(s[:min(len(s), mostDigits)]); !ok || len(s) > mostDigits || a.Balance.Sign() < 0 {
		return fmt.Errorf("%.80q is negative, or no whole number of up to 256 bits", s)
	}
	return nil
}

// ParseAddress takes one with or without 0x.
func ParseAddress(s string) (*common.Address, error) {
	if !common.IsHexAddress(s) {
		return nil, fmt.Errorf("%.80q is no address", s)
	}
	return new(common.HexToAddress(s)), nil
}

func digitsOf(s string) string {
	if strings.HasPrefix(s, "0x") || strings.HasPrefix(s, "0X") {
		return s[2:]
	}
	return s
}

func parseWord(word *common.Hash, s string) error {
	digits := digitsOf(s)
	if len(digits)%2 == 1 {
		digits = "0" + digits
	}
	if padding := len(word) - len(digits)/2; padding >= 0 {
		clear(word[:padding])
		if _, err := hex.Decode(word[padding:], []byte(digits)); err == nil {
			return nil
		}
	}
	return fmt.Errorf("%.80q is not hex of up to 32 bytes", s)
}
