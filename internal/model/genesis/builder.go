package genesis

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/platform/sorter"
)

// A Builder writes an import. It takes accounts and slots in any order, but each only once.
type Builder struct {
	folder Folder
	// sorted has the records of all parts. Each key begins with its part's index in Parts.
	sorted *sorter.Sorter
	key    []byte
	value  common.Hash
}

// NewBuilder returns a builder that fills a folder, whose Hash is not known yet, by way of an empty sorter.
func NewBuilder(to Folder, sorted *sorter.Sorter) *Builder {
	return &Builder{folder: to, sorted: sorted, key: make([]byte, 0, 64)}
}

func (b *Builder) inShared() []byte {
	return binary.BigEndian.AppendUint16(b.key, uint16(b.folder.Groups))
}

func (b *Builder) inGroupOf(address common.Address) []byte {
	return binary.BigEndian.AppendUint16(b.key, uint16(placement.ByHash(address, b.folder.Groups)))
}

func (b *Builder) set(key entry.Key, value common.Hash) error {
	if b.value = value; value == (common.Hash{}) {
		return nil
	}
	return b.sorted.Add(valueKey(b.inGroupOf(key.Address), &key), common.TrimLeftZeroes(b.value[:]))
}

// AddSlot takes one slot of an account's storage.
func (b *Builder) AddSlot(address common.Address, slot, value common.Hash) error {
	return b.set(entry.Key{Address: address, Slot: slot}, value)
}

// AddAccount takes all of an account but its storage. Code that is a delegation (EIP-7702) stays one.
func (b *Builder) AddAccount(address common.Address, nonce uint64, balance *uint256.Int, code []byte) (err error) {
	sender, hostsNonce, codeValue := Sender{Nonce: nonce}, min(nonce, 1), common.Hash{}
	if delegate, hasDelegated := types.ParseDelegation(code); hasDelegated {
		sender.Kind, codeValue = Delegated, entry.PointerTo(delegate)
	} else if len(code) > 0 {
		sender, hostsNonce, codeValue = Sender{Kind: Contract}, nonce, crypto.Keccak256Hash(code)
		err = cmp.Or(b.sorted.Add(codeKey(b.inGroupOf(address), codeValue), code), b.sorted.Add(codeKey(b.inShared(), codeValue), code))
	}
	if sender != (Sender{}) {
		err = cmp.Or(err, b.sorted.Add(senderKey(b.inShared(), address), binary.BigEndian.AppendUint64([]byte{byte(sender.Kind)}, sender.Nonce)))
	}
	return cmp.Or(err,
		b.set(entry.Key{Address: address, Kind: entry.Balance}, balance.Bytes32()),
		b.set(entry.Key{Address: address, Kind: entry.Nonce}, uint256.NewInt(hostsNonce).Bytes32()),
		b.set(entry.Key{Address: address, Kind: entry.Code}, codeValue))
}

// Finish writes the parts and the manifest durably, and returns the hash for the cluster file.
func (b *Builder) Finish(ctx context.Context) (hash string, err error) {
	if err := b.folder.FS.MkdirAll(b.folder.Dir, 0o700); err != nil {
		return "", err
	}
	w := partsWriter{folder: b.folder, names: Parts(b.folder.Groups)}
	var previous []byte
	err = b.sorted.Drain(ctx, func(key, value []byte) error {
		if bytes.Equal(key, previous) && key[2] == codeSpace { // any other key that comes twice fails in Set
			return nil
		}
		previous = append(previous[:0], key...)
		if err := w.reach(int(binary.BigEndian.Uint16(key))); err != nil {
			return err
		}
		return w.table.Set(key[2:], value)
	})
	if err == nil {
		err = w.reach(len(w.names) - 1)
	}
	if err := cmp.Or(err, w.close()); err != nil {
		return "", err
	}
	return b.folder.seal(ctx)
}

// A partsWriter writes one part after another.
type partsWriter struct {
	folder Folder
	names  []string
	begun  int
	table  *sstable.Writer // of the last part that was begun, until it is closed
}

// reach begins the parts up to the one with this index. Those that it passes stay empty.
func (w *partsWriter) reach(index int) error {
	for ; w.begun <= index; w.begun++ {
		if err := w.close(); err != nil {
			return err
		}
		file, err := w.folder.FS.Create(w.folder.Path(w.names[w.begun]), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		options := sstable.WriterOptions{TableFormat: sstable.TableFormatPebblev2, BlockSize: 32 << 10}
		if w.names[w.begun] == SharedPart { // sequencers read a block for each new sender
			options.BlockSize = 4 << 10
		}
		w.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	}
	return nil
}

func (w *partsWriter) close() (err error) {
	if w.table != nil {
		err, w.table = w.table.Close(), nil
	}
	return err
}
