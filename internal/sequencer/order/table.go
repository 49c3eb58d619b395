package order

import "github.com/ethereum/go-ethereum/common"

// A Table holds the part of a machine that only ever grows: each sender's nonce, and the
// hash of all code. Get returns what was last Set for the key, or else 0. Where it keeps
// them is its own affair, so the machine is as pure on a disk as it is in memory.
type Table interface {
	Get(key common.Hash) uint64
	Set(key common.Hash, value uint64)
}

// memory is a new machine's table. Unlike any other, it is part of the machine's snapshots.
type memory map[common.Hash]uint64

func (m memory) Get(key common.Hash) uint64        { return m[key] }
func (m memory) Set(key common.Hash, value uint64) { m[key] = value }

// MoveTable gives a machine that has just been made or restored another table. From then on,
// whoever takes a Snapshot must save that table as it is at the same moment, and restore both.
func (m *Machine) MoveTable(to Table) {
	for key, value := range m.code.Table.(memory) {
		to.Set(key, value)
	}
	m.setTable(to)
}

func (m *Machine) setTable(t Table) { m.senders.nonces, m.code = nonces{t}, codeHashes{t} }

// NonceKeys lists the keys that hold the senders' nonces.
func NonceKeys(senders []common.Address) []common.Hash {
	keys := make([]common.Hash, len(senders))
	for i, sender := range senders {
		keys[i] = nonceKey(sender)
	}
	return keys
}

// nonces maps each sender to its first nonce that is not settled.
type nonces struct{ Table }

// nonceKey ends in twelve zero bytes. Nobody can find code whose hash does.
func nonceKey(a common.Address) (key common.Hash) {
	copy(key[:], a[:])
	return key
}

func (n nonces) get(a common.Address) uint64 {
	nonce, _ := n.getMarked(a)
	return nonce
}

// set is for an account that has never delegated.
func (n nonces) set(a common.Address, nonce uint64) { n.setMarked(a, nonce, false) }

// codeHashes is the set of all code that the log holds.
type codeHashes struct{ Table }

func (c codeHashes) has(hash common.Hash) bool { return c.Get(hash) != 0 }
func (c codeHashes) add(hash common.Hash)      { c.Set(hash, 1) }
