package importer

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/alloc"
)

// mostIgnored bounds Summary.Ignored.
const mostIgnored = 10

func (m *importer) readFile() error {
	if err := m.in.checkKind(); err != nil {
		return err
	}
	for m.in.PeekKind() != 0 {
		if err := m.readOutermost(); err != nil {
			return err
		}
	}
	if _, err := m.in.ReadToken(); !errors.Is(err, io.EOF) {
		return m.in.Explain(err)
	}
	return nil
}

// readOutermost reads an object that is within no other. Only its end shows which it is: one account, a dump's root, or many accounts.
func (m *importer) readOutermost() error {
	var (
		a       account
		hasMany bool
		unknown error // about the first member that no account has. A genesis file has many, and they are not state
		isWhole bool  // it is a genesis file or a dump, and not bare accounts
	)
	isOneAccount := func() bool {
		return slices.ContainsFunc(a.Fields, func(name string) bool { return name != "root" && name != "nonce" }) // a genesis has a nonce too
	}
	errMixed := errors.New("an account can't have other accounts in it")
	err := m.in.Members(func(name string) error {
		if a.line == 0 {
			a.line = m.in.line()
		}
		isAlloc := strings.EqualFold(name, "alloc")
		isList := isAlloc || name == "accounts"
		m.in.InDump = !isAlloc
		switch isAccounts := isList || common.IsHexAddress(name); {
		case isAccounts && isOneAccount():
			return m.in.Explain(errMixed)
		case isList:
			hasMany, isWhole, m.hasAlloc = true, true, m.hasAlloc || isAlloc
			return m.in.Members(m.readNamed)
		case isAccounts:
			hasMany = true
			return m.readNamed(name)
		case name == "next":
			return m.in.Explain(errors.New("the dump is only a page of the state: make it without --limit"))
		case name == "jsonrpc":
			return m.in.Explain(errors.New(`this is a saved reply of JSON-RPC, and debug_dumpBlock gives at most 256 accounts: use "geth dump"`))
		}
		err := m.in.Field(&a.Account, name)
		if !errors.Is(err, alloc.ErrUnknownField) {
			return err
		}
		if unknown == nil {
			unknown = err
		}
		return m.in.Skip()
	})
	switch isRoot := slices.Equal(a.Fields, []string{"root"}); {
	case err != nil:
		return err
	case unknown != nil && !hasMany && !isOneAccount():
		return fmt.Errorf(`line %d: this is neither a genesis, which has "alloc", nor what "geth dump" writes`, a.line)
	case unknown != nil && !isWhole:
		return unknown
	case hasMany && isOneAccount():
		return m.in.Explain(errMixed)
	case !hasMany && !isRoot:
		return m.add(&a)
	case a.Root != nil && m.stateRoot != nil:
		return fmt.Errorf("line %d: a second dump begins here", a.line)
	case a.Root != nil:
		m.stateRoot, m.rootLine = a.Root, a.line
	}
	return nil
}

// readNamed reads an account that is listed under its address. Like go-ethereum, it passes over unknown fields if there is a balance.
func (m *importer) readNamed(name string) error {
	if strings.HasPrefix(name, "pre(") {
		return m.in.Explain(errors.New("an account has no address: " + preimageAdvice))
	}
	address, err := alloc.ParseAddress(name)
	if err != nil {
		return m.in.Explain(err)
	}
	a := account{line: m.in.line(), Account: alloc.Account{Address: address}}
	var unknown error
	err = m.in.Members(func(name string) error {
		err := m.in.Field(&a.Account, name)
		if !errors.Is(err, alloc.ErrUnknownField) {
			return err
		}
		if unknown = err; len(m.Ignored) < mostIgnored && !slices.Contains(m.Ignored, name) {
			m.Ignored = append(m.Ignored, name)
		}
		return m.in.Skip()
	})
	switch {
	case err != nil:
		return err
	case unknown != nil && a.Balance == nil:
		return unknown
	case *a.Address != *address:
		return fmt.Errorf("line %d: account %s has the address %s", a.line, address, a.Address)
	}
	return m.add(&a)
}
