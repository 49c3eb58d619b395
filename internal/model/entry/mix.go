package entry

import (
	"crypto/rand"
	"encoding/binary"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

// EpochBlocks is how many consecutive blocks take their mixes from one hash chain. It is among the sequencers' rules.
const EpochBlocks = 4096

// A MixSeed is the secret that decides every block's mix: its header's mixHash, which contracts read as PREVRANDAO.
// A block's hash covers its mix, so nobody without the seed knows either before the block has begun.
//
// The last block of an epoch has the hash of the seed and the epoch's number. Every other block has the hash of the next
// block's mix. So a mix reveals the earlier mixes of its epoch, which keeps an Ancestry short, and reveals no later mix.
//
// Only sequencers, gateways and lanes may have the seed, and they may use it only to make blocks and to predict attempts.
// It must never reach a Head, a Batch or a run whose result a client sees.
type MixSeed [32]byte

// NewMixSeed draws a seed.
func NewMixSeed() (seed MixSeed) {
	rand.Read(seed[:])
	return seed
}

// Mix returns the mix of a block.
func (s MixSeed) Mix(block uint64) common.Hash {
	number := block / EpochBlocks
	slot := &recentEpochs[(number+uint64(s[0]))%uint64(len(recentEpochs))]
	known := slot.Load()
	if known == nil || known.seed != s || known.number != number {
		known = &epoch{seed: s, number: number}
		known.mixes[EpochBlocks-1] = crypto.Keccak256Hash(known.seed[:], binary.BigEndian.AppendUint64(nil, number))
		for i := EpochBlocks - 1; i > 0; i-- {
			known.mixes[i-1] = crypto.Keccak256Hash(known.mixes[i][:])
		}
		slot.Store(known)
	}
	return known.mixes[block%EpochBlocks]
}

// mixBefore returns the mix that precedes a block's in its hash chain.
// Zero precedes zero, so that the blocks of a simulation, whose mixes are zero, form one chain too.
func mixBefore(block uint64, mix common.Hash) common.Hash {
	if mix == (common.Hash{}) {
		return mix
	}
	slot := &recentMixes[block%uint64(len(recentMixes))]
	known := slot.Load()
	if known == nil || known.mix != mix {
		known = &mixLink{mix: mix}
		known.before = crypto.Keccak256Hash(known.mix[:]) // a slice of the argument would put that on the heap at every call
		slot.Store(known)
	}
	return known.before
}

type (
	epoch struct {
		seed   MixSeed
		number uint64
		mixes  [EpochBlocks]common.Hash
	}
	mixLink struct{ mix, before common.Hash }
)

// These caches change no result.
var (
	recentEpochs [16]atomic.Pointer[epoch]
	recentMixes  [4096]atomic.Pointer[mixLink]
)
