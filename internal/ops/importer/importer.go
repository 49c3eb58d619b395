// Package importer turns another chain's state into a genesis, in memory that does not grow with the state.
//
// It reads what "geth dump" writes, as lines or as one object, a genesis file, or a genesis file's "alloc" alone.
// go-ethereum leaves out, without a trace in the dump, each slot and account whose preimage it lacks. So wherever the
// file gives a root or a hash of code, the importer computes it again from what it has read.
package importer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/genesis"
	"weft.dev/weft/internal/platform/sorter"
)

const (
	defaultRunBytes = 64 << 20
	// mostNonce leaves room for the sequencers' mark of an account that has delegated.
	mostNonce = 1<<47 - 1

	preimageAdvice = "geth leaves out whatever it has no preimage of, so dump a node that has run every block with --cache.preimages"
)

// Options may all be left out.
type Options struct {
	// Defaults are accounts to add, unless the file has their addresses.
	Defaults map[common.Address]cluster.Account
	// Funded are those of the Defaults that the operator has asked for. It is an error if the file has one.
	Funded map[common.Address]bool
	// RunBytes is the memory of each of three sorters.
	RunBytes int
}

// A Summary says what was imported. The Defaults don't count.
type Summary struct {
	Hash            string // for the cluster file
	Accounts, Slots int
	Root            common.Hash // of the state, as Ethereum computes it
}

// An account is what the file says of one, but for its storage. A nil field was not given.
type account struct {
	line                int
	address             *common.Address
	key, root, codeHash *common.Hash
	nonce               uint64
	balance             uint256.Int
	code                []byte
}

type importer struct {
	Options
	Summary
	ctx     context.Context
	in      *scanner
	builder *genesis.Builder
	hasher  crypto.KeccakState
	trie    *trie.StackTrie

	// slots has the storage of the account at hand, whose address may come only after it: under each slot's hash, the slot and its value.
	slots sorter.Sorter
	// leaves has, under the hash of each address, the address, its line, and its leaf of the state's trie.
	leaves sorter.Sorter

	stateRoot *common.Hash // as the file gives it
	rootLine  int
	isDump    bool // an account has had a key, so geth has written the file, with a root
}

// Import reads a state, and writes it to a folder on the real disk, whose parent must exist. After an error the caller deletes the folder.
func Import(ctx context.Context, from io.Reader, to genesis.Folder, options Options) (*Summary, error) {
	empty := sorter.Sorter{Dir: to.FS.PathDir(to.Dir), RunBytes: cmp.Or(options.RunBytes, defaultRunBytes)}
	records := empty
	options.Defaults = maps.Clone(options.Defaults)
	m := &importer{
		Options: options, ctx: ctx, in: newScanner(ctx, from), builder: genesis.NewBuilder(to, &records),
		hasher: crypto.NewKeccakState(), trie: trie.NewStackTrie(nil), slots: empty, leaves: empty,
	}
	defer records.Close()
	defer m.slots.Close()
	defer m.leaves.Close()
	for _, step := range []func() error{m.readFile, m.checkState, m.addDefaults} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	var err error
	m.Hash, err = m.builder.Finish(ctx)
	return &m.Summary, err
}

// check refuses an account that is not whole, or that Weft could not run as Ethereum does.
func (a *account) check() error {
	delegate, hasDelegated := types.ParseDelegation(a.code)
	switch {
	case a.key != nil && *a.key != crypto.Keccak256Hash(a.address[:]):
		return errors.New("its key is not the hash of its address")
	case a.codeHash != nil && *a.codeHash != crypto.Keccak256Hash(a.code):
		return errors.New("its code does not have its codeHash: was the dump made with --nocode?")
	case len(a.code) > params.MaxCodeSize:
		return fmt.Errorf("its code has %d bytes, and the limit is %d", len(a.code), params.MaxCodeSize)
	case len(a.code) > 0 && (*a.address == entry.Emitter || *a.address == entry.SystemAddress):
		return errors.New("it has code, but Weft reserves that address")
	case a.nonce > mostNonce && (len(a.code) == 0 || hasDelegated):
		return fmt.Errorf("its nonce is above %d", mostNonce)
	case hasDelegated && (a.nonce == 0 || delegate == common.Address{}):
		return errors.New("no authorization could have left its delegation: its nonce or its delegate is zero")
	}
	return nil
}

// add takes an account whose storage is in m.slots.
func (m *importer) add(a *account) (err error) {
	if a.address == nil {
		return fmt.Errorf("line %d: an account has no address: %s", a.line, preimageAdvice)
	}
	defer func() {
		if err != nil {
			err = fmt.Errorf("line %d, account %s: %w", a.line, a.address, err)
		}
	}()
	if err := a.check(); err != nil {
		return err
	}
	if m.Funded[*a.address] {
		return errors.New("--fund can't change an imported account")
	}
	delete(m.Defaults, *a.address)
	root, err := m.addStorage(*a.address)
	if err != nil {
		return err
	}
	if a.root != nil && root != *a.root {
		return fmt.Errorf("slots are missing or changed, since its storage has the root %s and not %s: %s, and don't use --nostorage", root, a.root, preimageAdvice)
	}
	m.Accounts++
	m.isDump = m.isDump || a.key != nil
	leaf, err := rlp.EncodeToBytes(&types.StateAccount{Nonce: a.nonce, Balance: &a.balance, Root: root, CodeHash: crypto.Keccak256(a.code)})
	leaf = append(binary.BigEndian.AppendUint64(a.address.Bytes(), uint64(a.line)), leaf...)
	return cmp.Or(err, m.leaves.Add(crypto.Keccak256(a.address[:]), leaf), m.builder.AddAccount(*a.address, a.nonce, &a.balance, a.code))
}

// addStorage empties m.slots, and returns their root.
func (m *importer) addStorage(address common.Address) (common.Hash, error) {
	m.trie.Reset()
	var previous []byte
	err := m.slots.Drain(m.ctx, func(hash, pair []byte) error {
		slot, value := common.Hash(pair), pair[common.HashLength:]
		if bytes.Equal(hash, previous) {
			return fmt.Errorf("slot %s is given twice", slot)
		}
		previous = append(previous[:0], hash...)
		digits := common.TrimLeftZeroes(value)
		if len(digits) == 0 {
			return nil
		}
		m.Slots++
		leaf, err := rlp.EncodeToBytes(digits)
		return cmp.Or(err, m.trie.Update(hash, leaf), m.builder.AddSlot(address, slot, common.Hash(value)))
	})
	return m.trie.Hash(), err
}

// checkState makes sure that the file had each account once.
func (m *importer) checkState() error {
	m.trie.Reset()
	var previous []byte
	var previousLine uint64
	err := m.leaves.Drain(m.ctx, func(hash, value []byte) error {
		line, leaf := binary.BigEndian.Uint64(value[common.AddressLength:]), value[common.AddressLength+8:]
		if bytes.Equal(hash, previous) {
			return fmt.Errorf("line %d: account %s is also on line %d", max(line, previousLine), common.Address(value), min(line, previousLine))
		}
		previous, previousLine = append(previous[:0], hash...), line
		return m.trie.Update(hash, bytes.Clone(leaf))
	})
	switch m.Root = m.trie.Hash(); {
	case err != nil:
		return err
	case m.stateRoot != nil && m.Root != *m.stateRoot:
		return fmt.Errorf("line %d: accounts are missing or changed, since the %d in the file have the root %s and not %s. The file may have been cut short. Also, %s",
			m.rootLine, m.Accounts, m.Root, m.stateRoot, preimageAdvice)
	case m.stateRoot == nil && m.isDump:
		return errors.New(`line 1: the dump lacks its first line, {"root": …}, without which nothing shows that it is whole`)
	case m.Accounts == 0:
		return errors.New("it has no accounts")
	}
	return nil
}

func (m *importer) addDefaults() (err error) {
	for address, a := range m.Defaults {
		balance := cmp.Or(uint256.MustFromBig(a.Balance.ToInt()), new(uint256.Int))
		err = cmp.Or(err, m.builder.AddAccount(address, a.Nonce, balance, a.Code))
		for slot, value := range a.Storage {
			err = cmp.Or(err, m.builder.AddSlot(address, slot, value))
		}
	}
	return err
}
