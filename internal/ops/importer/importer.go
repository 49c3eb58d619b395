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
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/alloc"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/genesis"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/platform/sorter"
)

const (
	defaultRunBytes = 64 << 20

	preimageAdvice = "geth leaves out whatever it has no preimage of, so dump a node that has run every block with --cache.preimages, and whose \"geth init\" had that flag too"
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
	// LeftOut names the system contracts of which only the balance was kept. They count for the figures above.
	LeftOut []string
	// Precompiled likewise has the contracts at the addresses of precompiles, which no call would reach.
	Precompiled []common.Address
	// Ignored has the first few names of fields that mean nothing, and that "geth init" passes over too.
	Ignored []string
}

type account struct {
	alloc.Account
	line int
}

// systemContracts are those that only the old chain's own blocks kept true. Left as they were, the first
// would give that chain's hashes for new blocks, and the queues would take fees for requests that nobody serves.
var systemContracts = map[common.Address]string{
	params.HistoryStorageAddress:     "EIP-2935",
	params.BeaconRootsAddress:        "EIP-4788",
	params.WithdrawalQueueAddress:    "EIP-7002",
	params.ConsolidationQueueAddress: "EIP-7251",
	params.BuilderDepositAddress:     "EIP-8282 (deposits)",
	params.BuilderExitAddress:        "EIP-8282 (exits)",
}

type importer struct {
	Options
	Summary
	ctx     context.Context
	in      *scanner
	builder *genesis.Builder
	hasher  crypto.KeccakState
	record  [3 * common.HashLength]byte // for holdSlot
	trie    *trie.StackTrie

	// slots has the storage of the account at hand, whose address may come only after it: under each slot's hash, the slot and its value.
	slots sorter.Sorter
	// leaves has, under the hash of each address, the address, its line, and its leaf of the state's trie.
	leaves sorter.Sorter

	stateRoot *common.Hash // as the file gives it
	rootLine  int
	hasAlloc  bool // the file is a genesis, which may have no accounts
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
	m.in.Slot = m.holdSlot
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
	_, hasDelegated := types.ParseDelegation(a.Code)
	switch {
	case a.Key != nil && *a.Key != crypto.Keccak256Hash(a.Address[:]):
		return errors.New("its key is not the hash of its address")
	case a.CodeHash != nil && *a.CodeHash != crypto.Keccak256Hash(a.Code):
		return errors.New("its code does not have its codeHash: was the dump made with --nocode?")
	case len(a.Code) > limits.GenesisCodeBytes:
		return fmt.Errorf("its code has %d bytes, and the limit is %d", len(a.Code), limits.GenesisCodeBytes)
	case len(a.Code) > 0 && (*a.Address == entry.Emitter || *a.Address == entry.SystemAddress):
		return errors.New("it has code, but Weft reserves that address")
	case len(a.Code) == 0 || hasDelegated:
		return cluster.CheckSender(a.Nonce, a.Code)
	}
	return nil
}

// holdSlot puts a slot of the account at hand into m.slots.
func (m *importer) holdSlot(slot, value common.Hash) error {
	hash, pair := m.record[:common.HashLength], m.record[common.HashLength:]
	copy(pair, slot[:])
	copy(pair[common.HashLength:], value[:])
	m.hasher.Reset()
	m.hasher.Write(pair[:common.HashLength])
	m.hasher.Read(hash)
	return m.slots.Add(hash, pair)
}

// add takes an account whose storage is in m.slots.
func (m *importer) add(a *account) (err error) {
	if a.Address == nil {
		return fmt.Errorf("line %d: an account has no address. \"geth snapshot dump\" never writes any, so use \"geth dump\". Also, %s", a.line, preimageAdvice)
	}
	defer func() {
		if err != nil {
			err = fmt.Errorf("line %d, account %s: %w", a.line, a.Address, err)
		}
	}()
	if err := a.check(); err != nil {
		return err
	}
	if m.Funded[*a.Address] {
		return errors.New("--fund can't change an imported account")
	}
	delete(m.Defaults, *a.Address)
	standard, isSystem := systemContracts[*a.Address]
	isHidden := len(a.Code) > 0 && evm.IsPrecompile(*a.Address)
	root, err := m.addStorage(*a.Address, !isSystem && !isHidden)
	if err != nil {
		return err
	}
	if a.Root != nil && root != *a.Root {
		return fmt.Errorf("slots are missing or changed, since its storage has the root %s and not %s: %s, and don't use --nostorage", root, a.Root, preimageAdvice)
	}
	m.Accounts++
	m.isDump = m.isDump || a.Key != nil
	balance := cmp.Or(uint256.MustFromBig(a.Balance), new(uint256.Int))
	leaf, err := rlp.EncodeToBytes(&types.StateAccount{Nonce: a.Nonce, Balance: balance, Root: root, CodeHash: crypto.Keccak256(a.Code)})
	leaf = append(binary.BigEndian.AppendUint64(a.Address.Bytes(), uint64(a.line)), leaf...)
	if isSystem && len(a.Code) > 0 {
		m.LeftOut, a.Nonce, a.Code = append(m.LeftOut, standard), 0, nil
		slices.Sort(m.LeftOut)
	} else if isHidden {
		m.Precompiled, a.Nonce, a.Code = append(m.Precompiled, *a.Address), 0, nil
		slices.SortFunc(m.Precompiled, common.Address.Cmp)
	}
	return cmp.Or(err, m.leaves.Add(crypto.Keccak256(a.Address[:]), leaf), m.builder.AddAccount(*a.Address, a.Nonce, balance, a.Code))
}

// addStorage empties m.slots, and returns their root.
func (m *importer) addStorage(address common.Address, isKept bool) (common.Hash, error) {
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
		if err = cmp.Or(err, m.trie.Update(hash, leaf)); err != nil || !isKept {
			return err
		}
		return m.builder.AddSlot(address, slot, common.Hash(value))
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
	case m.Accounts == 0 && !m.hasAlloc:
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
