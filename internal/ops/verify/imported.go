package verify

import (
	"context"
	"iter"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/genesis"
	"weft.dev/weft/internal/model/placement"
)

// importCacheBytes is shared by all the parts.
const importCacheBytes = 256 << 20

// imported is a state that stays on the disk. A world on top of it holds only what the log has changed.
// A read that fails returns zero, so ask err before believing any result.
type imported struct {
	groups      []*genesis.Part
	shared      *genesis.Part
	authorities *sync.Map // the oracle's. An account that had delegated enters when it is first read
	failure     atomic.Pointer[error]
}

// openImport puts the import beside a cluster file, if it has one, under a new oracle's state.
func (o *Oracle) openImport(ctx context.Context, file *cluster.File) (release func(), _ error) {
	var parts []*genesis.Part
	release = func() {
		for _, part := range parts {
			part.Close()
		}
	}
	if file.Import == "" {
		return release, nil
	}
	im := &imported{authorities: o.db.authorities}
	for _, name := range genesis.Parts(file.Groups) {
		part, err := genesis.Beside(file).Open(ctx, name, importCacheBytes/int64(file.Groups+1))
		if err != nil {
			release()
			return nil, err
		}
		part.Failed = func(err error) { im.failure.CompareAndSwap(nil, &err) }
		parts = append(parts, part)
	}
	im.groups, im.shared, o.world.imported = parts[:file.Groups], parts[file.Groups], im
	return release, nil
}

func (im *imported) err() error {
	if im == nil || im.failure.Load() == nil {
		return nil
	}
	return *im.failure.Load()
}

func (im *imported) value(key entry.Key) common.Hash {
	value, _ := im.groups[placement.ByHash(key.Address, len(im.groups))].Value(key)
	return value
}

// hasSent reports whether an account had used a nonce before the import.
func (im *imported) hasSent(address common.Address) bool {
	if im == nil {
		return false
	}
	sender, _ := im.shared.Sender(address)
	return sender.Nonce > 0
}

func (im *imported) account(address common.Address) account {
	sender, _ := im.shared.Sender(address)
	a := account{nonce: sender.Nonce, codeHash: types.EmptyCodeHash}
	a.balance.SetBytes(im.value(entry.Key{Address: address, Kind: entry.Balance}).Bytes())
	switch code := im.value(entry.Key{Address: address, Kind: entry.Code}); {
	case entry.IsPointer(code):
		a.codeHash = crypto.Keccak256Hash(entry.PointerCode(code))
		im.authorities.Store(address, nil)
	case entry.IsCodeHash(code):
		a.codeHash, a.nonce = code, im.value(entry.Key{Address: address, Kind: entry.Nonce}).Big().Uint64()
	case a.nonce == 0 && a.balance.IsZero():
		return account{}
	}
	return a
}

func (im *imported) code(address common.Address, hash common.Hash) []byte {
	if code, _ := im.shared.Code(hash); code != nil {
		return code
	}
	if pointer := entry.PointerCode(im.value(entry.Key{Address: address, Kind: entry.Code})); crypto.Keccak256Hash(pointer) == hash {
		return pointer
	}
	return nil
}

// unchanged returns, for each group, sorted streams of the imported keys that it now hosts, and that the replay has not written.
// The oracle must have been flushed.
func (a *auditor) unchanged(at entry.Position) map[entry.Group][]iter.Seq[fact] {
	w, streams := a.oracle.world, map[entry.Group][]iter.Seq[fact]{}
	if w.imported == nil {
		return nil
	}
	isWritten := func(key entry.Key) (found bool) {
		if key.Kind == entry.Storage {
			_, found = w.slots.find(slotKey{key.Address, key.Slot})
		} else {
			_, found = w.accounts.find(key.Address)
		}
		return found
	}
	for _, part := range w.imported.groups {
		hosts := map[entry.Group]bool{} // more than one, after a move
		_ = part.EachValue(func(address common.Address) bool { hosts[a.hostOf(address, at)] = true; return false }, nil)
		for g := range hosts {
			streams[g] = append(streams[g], func(yield func(fact) bool) {
				_ = part.EachValue(func(address common.Address) bool { return a.hostOf(address, at) == g },
					func(key entry.Key, value common.Hash) bool { return isWritten(key) || yield(fact{key, value}) })
			})
		}
	}
	return streams
}

// merge joins one or more sorted streams.
func merge(streams []iter.Seq[fact]) iter.Seq[fact] {
	if len(streams) == 1 {
		return streams[0]
	}
	return func(yield func(fact) bool) {
		next, stop := iter.Pull(merge(streams[len(streams)/2:]))
		defer stop()
		other, more := next()
		for f := range merge(streams[:len(streams)/2]) {
			for ; more && CompareKeys(other.key, f.key) < 0; other, more = next() {
				if !yield(other) {
					return
				}
			}
			if !yield(f) {
				return
			}
		}
		for more && yield(other) {
			other, more = next()
		}
	}
}
