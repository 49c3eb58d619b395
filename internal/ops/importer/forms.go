package importer

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/math"
)

var errUnknownField = errors.New("an account has no such field")

func (m *importer) readFile() error {
	for m.in.PeekKind() != 0 {
		if err := m.readOutermost(); err != nil {
			return err
		}
	}
	if _, err := m.in.token(); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// readOutermost reads an object that is within no other. Only its end shows which it is: one account, a dump's root, or many accounts.
func (m *importer) readOutermost() error {
	var (
		a       account
		fields  []string
		hasMany bool
		unknown error // about the first member that no account has. A genesis file has many, and they are not state
		isWhole bool  // it is a genesis file or a dump, and not bare accounts
	)
	isOneAccount := func() bool {
		return slices.ContainsFunc(fields, func(name string) bool { return name != "root" && name != "nonce" }) // a genesis has a nonce too
	}
	errMixed := errors.New("an account can't have other accounts in it")
	err := m.in.members(func(name string) error {
		if a.line == 0 {
			a.line = m.in.line()
		}
		isList := name == "alloc" || name == "accounts"
		switch isAccounts := isList || common.IsHexAddress(name); {
		case isAccounts && isOneAccount():
			return m.in.explain(errMixed)
		case isList:
			hasMany, isWhole = true, true
			return m.in.members(m.readNamed)
		case isAccounts:
			hasMany = true
			return m.readNamed(name)
		case name == "next":
			return m.in.explain(errors.New("the dump is only a page of the state: make it without --limit"))
		}
		err := m.readField(&a, &fields, name)
		if !errors.Is(err, errUnknownField) {
			return err
		}
		if unknown == nil {
			unknown = err
		}
		return m.in.skip()
	})
	switch isRoot := slices.Equal(fields, []string{"root"}); {
	case err != nil:
		return err
	case unknown != nil && !isWhole:
		return unknown
	case hasMany && isOneAccount():
		return m.in.explain(errMixed)
	case !hasMany && !isRoot:
		return m.add(&a)
	case a.root != nil && m.stateRoot != nil:
		return fmt.Errorf("line %d: a second dump begins here", a.line)
	case a.root != nil:
		m.stateRoot, m.rootLine = a.root, a.line
	}
	return nil
}

// readNamed reads an account that is listed under its address.
func (m *importer) readNamed(name string) error {
	if strings.HasPrefix(name, "pre(") {
		return m.in.explain(errors.New("an account has no address: " + preimageAdvice))
	}
	address, err := parseAddress(name)
	if err != nil {
		return m.in.explain(err)
	}
	a, fields := account{line: m.in.line(), address: address}, []string(nil)
	if err := m.in.members(func(name string) error { return m.readField(&a, &fields, name) }); err != nil {
		return err
	}
	if *a.address != *address {
		return fmt.Errorf("line %d: account %s has the address %s", a.line, address, a.address)
	}
	return m.add(&a)
}

// readField reads one field of an account, and adds its name to those seen. With errUnknownField it has read nothing.
func (m *importer) readField(a *account, seen *[]string, name string) error {
	var parse func(string) error
	read := m.in.hex
	hash := func(to **common.Hash) func(string) error {
		return func(s string) error { *to = new(common.Hash); return parseWord((*to)[:], s) }
	}
	switch name {
	case "address":
		parse = func(s string) (err error) { a.address, err = parseAddress(s); return err }
	case "key":
		parse = hash(&a.key)
	case "root":
		parse = hash(&a.root)
	case "codeHash":
		parse = hash(&a.codeHash)
	case "code":
		parse = func(s string) (err error) { a.code, err = hex.DecodeString(digitsOf(s)); return err }
	case "nonce":
		read, parse = m.in.scalar, a.parseNonce
	case "balance":
		read, parse = m.in.scalar, a.parseBalance
	case "storage":
	case "secretKey", "privateKey", "comment": // test networks' files have these
		return m.in.skip()
	default:
		return m.in.explain(errUnknownField)
	}
	if slices.Contains(*seen, name) {
		return m.in.explain(errors.New("it is given twice"))
	}
	switch *seen = append(*seen, name); {
	case m.in.PeekKind() == 'n':
		return m.in.skip()
	case name == "storage":
		return m.readStorage()
	}
	return read(parse)
}

func (m *importer) readStorage() error {
	hash, pair := make([]byte, common.HashLength), make([]byte, 2*common.HashLength)
	slot, parseValue := pair[:common.HashLength], func(s string) error { return parseWord(pair[common.HashLength:], s) }
	return m.in.members(func(name string) error {
		if err := parseWord(slot, name); err != nil {
			return m.in.explain(err)
		}
		if err := m.in.hex(parseValue); err != nil {
			return err
		}
		m.hasher.Reset()
		m.hasher.Write(slot)
		m.hasher.Read(hash)
		return m.slots.Add(hash, pair)
	})
}

func (a *account) parseNonce(s string) error {
	var ok bool
	if a.nonce, ok = math.ParseUint64(s); !ok || s == "" {
		return fmt.Errorf("%.80q is no whole number of up to 64 bits", s)
	}
	return nil
}

func (a *account) parseBalance(s string) error {
	n, ok := math.ParseBig256(s[:min(len(s), 256)])
	if !ok || s == "" || len(s) > 256 || n.Sign() < 0 {
		return fmt.Errorf("%.80q is no whole number of up to 256 bits", s)
	}
	a.balance.SetFromBig(n)
	return nil
}

func parseAddress(s string) (*common.Address, error) {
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

// parseWord takes hex with or without 0x and leading zeros.
func parseWord(word []byte, s string) error {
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
