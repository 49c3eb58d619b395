package version1

import (
	"encoding/binary"
	"math/big"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

// BlockInterval is the stretch of the leader's clock that one block covers. It is among
// the sequencer's rules: with another, the same records would give other blocks.
const BlockInterval = 100 * time.Millisecond

// BlockGasLimit is what GASLIMIT and block headers report. Nothing enforces it.
const BlockGasLimit = 1 << 40

// AncestryDepth is how far back an Ancestry reaches: BLOCKHASH's 256 blocks, and one
// more, so that a block's ancestry also serves a call in the block before it.
const AncestryDepth = 257

// An Ancestry yields a block's header, and the hashes of the block and of its recent ancestors.
//
// A header is fixed when its block begins, so that a receipt need not wait for the block's
// end. Only its parent's hash, its number and its time vary. So one old hash and the times
// since then determine all the later hashes, and that is what an Ancestry holds. It takes about
// 50 bytes where the hashes would take 8 KiB, so every entry can carry its own, and
// BLOCKHASH needs nothing but the entry.
//
// The encoding is the old block's hash and number, and then the times as runs of (seconds since
// the time before, blocks with that time, repetitions). The empty Ancestry is block 0's.
type Ancestry string

// A lineage is a decoded Ancestry.
type lineage struct {
	base   common.Hash
	number uint64   // of the base
	times  []uint64 // of the blocks after it
}

// GenesisHash is the hash of block 0.
var GenesisHash = Header(common.Hash{}, 0, 0).Hash()

// Header returns the header of a block. Block 0 has a zero parent and time.
func Header(parent common.Hash, number, time uint64) *types.Header {
	h := &types.Header{
		ParentHash: parent, Number: new(big.Int).SetUint64(number), Time: time, GasLimit: BlockGasLimit,
		UncleHash: types.EmptyUncleHash, Difficulty: new(big.Int), BaseFee: new(big.Int),
		WithdrawalsHash: new(types.EmptyWithdrawalsHash), RequestsHash: new(types.EmptyRequestsHash),
		BlobGasUsed: new(uint64), ExcessBlobGas: new(uint64), ParentBeaconRoot: new(common.Hash),
	}
	if number == 0 { // the only block without a transaction; the roots of the others stay zero
		h.TxHash, h.ReceiptHash = types.EmptyTxsHash, types.EmptyReceiptsHash
	}
	return h
}

// Next returns the ancestry of the following block, which has the given time.
func (a Ancestry) Next(time uint64) Ancestry {
	l := a.decode()
	if len(l.times) == AncestryDepth {
		l = lineage{l.hashOf(l.number + 1), l.number + 1, l.times[1:]}
	}
	l.times = append(l.times, time)
	return l.encode()
}

// Parent returns the ancestry of the block before, which block 0 does not have. It reaches one block less far back.
func (a Ancestry) Parent() Ancestry {
	l := a.decode()
	if len(l.times) <= 1 {
		return ""
	}
	l.times = l.times[:len(l.times)-1]
	return l.encode()
}

// Time returns the block's.
func (a Ancestry) Time() uint64 {
	if l := a.decode(); len(l.times) > 0 {
		return l.times[len(l.times)-1]
	}
	return 0
}

// Header returns the block's header.
func (a Ancestry) Header() *types.Header {
	l := a.decode()
	if len(l.times) == 0 {
		return Header(common.Hash{}, 0, 0)
	}
	return Header(l.hashOf(l.tip()-1), l.tip(), l.times[len(l.times)-1])
}

// Hash returns the block's hash. For a recent block it costs a few nanoseconds.
func (a Ancestry) Hash() common.Hash {
	if len(a) < common.HashLength+1 {
		return GenesisHash
	}
	// Young chains share a base, and differ in their last byte.
	slot := &recentTips[a[0]^a[len(a)-1]^a[len(a)-2]<<4]
	if known := slot.Load(); known != nil && known.ancestry == a {
		return known.hash
	}
	l := a.decode()
	hash := l.hashOf(l.tip())
	slot.Store(&tip{a, hash})
	return hash
}

// Hashes returns the hashes of consecutive blocks, which end with the block's own, and the first one's number.
func (a Ancestry) Hashes() (first uint64, hashes []common.Hash) {
	l := a.decode()
	hashes = append(make([]common.Hash, 0, len(l.times)+1), l.base)
	for i, time := range l.times {
		hashes = append(hashes, HashAfter(hashes[i], l.number+uint64(i)+1, time))
	}
	return l.number, hashes
}

func (l *lineage) tip() uint64 { return l.number + uint64(len(l.times)) }

// hashOf takes a number from the base's to the tip's.
func (l *lineage) hashOf(number uint64) common.Hash {
	hash := l.base
	for i, time := range l.times[:number-l.number] {
		hash = HashAfter(hash, l.number+uint64(i)+1, time)
	}
	return hash
}

type (
	tip struct {
		ancestry Ancestry
		hash     common.Hash
	}
	link struct {
		parent, hash common.Hash
		number, time uint64
	}
)

// These caches change no result. With them a process hashes each header about once.
var (
	recentTips  [256]atomic.Pointer[tip]
	recentLinks [4096]atomic.Pointer[link]
)

// HashAfter returns the hash of Header(parent, number, time). For a recent block it costs a few nanoseconds.
func HashAfter(parent common.Hash, number, time uint64) common.Hash {
	slot := &recentLinks[number%uint64(len(recentLinks))]
	known := slot.Load()
	if known == nil || known.parent != parent || known.number != number || known.time != time {
		known = &link{parent, Header(parent, number, time).Hash(), number, time}
		slot.Store(known)
	}
	return known.hash
}

func (l *lineage) encode() Ancestry {
	type run struct{ step, blocks, repeats uint64 }
	var runs []run
	for i, before := 0, uint64(0); i < len(l.times); before = l.times[i-1] {
		next := run{step: l.times[i] - before, repeats: 1}
		for time := l.times[i]; i < len(l.times) && l.times[i] == time; i++ {
			next.blocks++
		}
		if last := len(runs) - 1; last >= 0 && runs[last].step == next.step && runs[last].blocks == next.blocks {
			runs[last].repeats++
		} else {
			runs = append(runs, next)
		}
	}
	b := binary.AppendUvarint(append(make([]byte, 0, 64), l.base[:]...), l.number)
	for _, r := range runs {
		b = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(b, r.step), r.blocks), r.repeats)
	}
	return Ancestry(b)
}

// decode makes something bounded of any bytes.
func (a Ancestry) decode() lineage {
	if len(a) < common.HashLength+1 {
		return lineage{base: GenesisHash}
	}
	b := []byte(a)
	l, b := lineage{base: common.Hash(b), times: make([]uint64, 0, AncestryDepth+1)}, b[common.HashLength:]
	take := func() uint64 {
		n, size := binary.Uvarint(b)
		b = b[max(size, min(len(b), 1)):]
		return n
	}
	l.number = take()
	for time := uint64(0); len(b) > 0; {
		step, blocks, repeats := take(), take(), take()
		for range min(repeats, AncestryDepth) {
			time += step
			for range min(blocks, uint64(AncestryDepth-len(l.times))) {
				l.times = append(l.times, time)
			}
		}
	}
	return l
}
