package genesis

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

// A part is one of Pebble's sorted tables, in which each block has a checksum. Its records are:
//
//	a address             a Sender that is not zero: its kind and nonce. Only in the shared part
//	c hash                code
//	n address kind slot   a value that is not zero, without its leading zeros. Only in a group's part
const (
	senderSpace = 'a'
	codeSpace   = 'c'
	valueSpace  = 'n'
)

func senderKey(b []byte, a common.Address) []byte { return append(append(b, senderSpace), a[:]...) }
func codeKey(b []byte, hash common.Hash) []byte   { return append(append(b, codeSpace), hash[:]...) }

func valueKey(b []byte, k *entry.Key) []byte {
	return append(append(append(append(b, valueSpace), k.Address[:]...), byte(k.Kind)), k.Slot[:]...)
}

func parseValueKey(b []byte) entry.Key {
	const kind = 1 + common.AddressLength
	return entry.Key{Address: common.Address(b[1:]), Kind: entry.Kind(b[kind]), Slot: common.Hash(b[kind+1:])}
}

// A Part is an open file of an import. It is safe for concurrent use. The shared part is a Shared.
type Part struct {
	// Failed, if set before the first read, is told of each read that fails.
	Failed func(error)

	path  string
	free  func()          // frees the cache
	open  sync.RWMutex    // read-held by every use of table
	table *sstable.Reader // nil once closed
}

// Open checks a part, which takes a read of all of it, and opens it with a cache of the given size.
func (f Folder) Open(ctx context.Context, name string, cacheBytes int64) (*Part, error) {
	if err := f.Check(ctx, name); err != nil {
		return nil, err
	}
	file, err := f.FS.Open(f.Path(name))
	if err != nil {
		return nil, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	cache := pebble.NewCache(cacheBytes)
	defer cache.Unref()
	var options sstable.ReaderOptions
	options.CacheOpts.CacheHandle = cache.NewHandle()
	p := &Part{path: f.Path(name), free: options.CacheOpts.CacheHandle.Close}
	if p.table, err = sstable.NewReader(ctx, readable, options); err != nil {
		p.free()
		return nil, errors.Join(err, readable.Close())
	}
	return p, nil
}

// Close waits for the reads that are under way. Later reads fail.
func (p *Part) Close() {
	p.open.Lock()
	defer p.open.Unlock()
	_ = p.table.Close() // nothing was written
	p.table = nil
	p.free()
}

// iterate lends visit an iterator, whose error it need not look at.
func (p *Part) iterate(visit func(sstable.Iterator)) error {
	p.open.RLock()
	defer p.open.RUnlock()
	if p.table == nil {
		return fmt.Errorf("the import's file %s is closed", p.path)
	}
	it, err := p.table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err == nil {
		visit(it)
		err = cmp.Or(it.Error(), it.Close())
	}
	if err == nil {
		return nil
	}
	// Pebble's error is not wrapped, or a caller would take it for damage to its own database.
	if err = fmt.Errorf("reading the import's file %s: %v", p.path, err); p.Failed != nil {
		p.Failed(err)
	}
	return err
}

func (p *Part) get(key []byte) (value []byte, err error) {
	err = p.iterate(func(it sstable.Iterator) {
		if record := it.SeekGE(key, 0); record != nil && bytes.Equal(record.K.UserKey, key) {
			value = bytes.Clone(record.InPlaceValue())
		}
	})
	return value, err
}

// Sender is for the shared part.
func (p *Part) Sender(address common.Address) (Sender, error) {
	value, err := p.get(senderKey(nil, address))
	if value == nil {
		return Sender{}, err
	}
	return Sender{Kind: Kind(value[0]), Nonce: binary.BigEndian.Uint64(value[1:])}, err
}

// Code returns nil unless the part has code with that hash.
func (p *Part) Code(hash common.Hash) ([]byte, error) { return p.get(codeKey(nil, hash)) }

// Value returns a key of the part's group, as hosts keep it.
func (p *Part) Value(key entry.Key) (common.Hash, error) {
	value, err := p.get(valueKey(nil, &key))
	return common.BytesToHash(value), err
}

// EachCode lends yield all the part's code, in the order of the hashes, until it returns false.
func (p *Part) EachCode(yield func(common.Hash, []byte) bool) error {
	return p.iterate(func(it sstable.Iterator) {
		record := it.SeekGE([]byte{codeSpace}, 0)
		for record != nil && record.K.UserKey[0] == codeSpace && yield(common.Hash(record.K.UserKey[1:]), record.InPlaceValue()) {
			record = it.Next()
		}
	})
}

// EachValue yields the keys that are not zero, by address, kind and slot, until yield returns false.
// It asks wanted once about each address, and passes over the others' keys without reading them.
func (p *Part) EachValue(wanted func(common.Address) bool, yield func(entry.Key, common.Hash) bool) error {
	return p.iterate(func(it sstable.Iterator) {
		var current *common.Address
		for record := it.SeekGE([]byte{valueSpace}, 0); record != nil; {
			key := parseValueKey(record.K.UserKey)
			if current == nil || key.Address != *current {
				if current = new(key.Address); !wanted(key.Address) {
					record = it.SeekGE(valueKey(nil, &entry.Key{Address: key.Address, Kind: entry.Code + 1}), 0)
					continue
				}
			}
			if !yield(key, common.BytesToHash(record.InPlaceValue())) {
				return
			}
			record = it.Next()
		}
	})
}
