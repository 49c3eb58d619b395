package order

import (
	"github.com/ethereum/go-ethereum/common"
)

// A Table holds the part of a machine that only ever grows: each sender's nonce, and the
// hash of all code. Get returns what was last Set for the key, or else 0. Where it keeps
// them is its own affair, so the machine is as pure on a disk as it is in memory.
type Table interface {
	Get(key common.Hash) uint64
	Set(key common.Hash, value uint64)
}

// nonces maps each sender to its first nonce that is not settled.
type nonces struct{ Table }

// nonceKey ends in twelve zero bytes. Nobody can find code whose hash does.
func nonceKey(a common.Address) (key common.Hash) {
	copy(key[:], a[:])
	return key
}

func (n nonces) get(a common.Address) uint64        { return n.Get(nonceKey(a)) }
func (n nonces) set(a common.Address, nonce uint64) { n.Set(nonceKey(a), nonce) }

// codeHashes is the set of all code that the log holds.
type codeHashes struct{ Table }

func (c codeHashes) has(hash common.Hash) bool { return c.Get(hash) != 0 }
func (c codeHashes) add(hash common.Hash)      { c.Set(hash, 1) }
