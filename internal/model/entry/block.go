package entry

import (
	"bytes"
	"encoding/binary"
	"math/big"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/internal/model/version1"
)

// BlockInterval is the stretch of the leader's clock that one block covers. It is among
// the sequencer's rules: with another, the same records would give other blocks.
const BlockInterval = 100 * time.Millisecond

// BlocksPerSecond is the most that a log makes, but for one at each jump of a clock.
const BlocksPerSecond = uint64(time.Second / BlockInterval)

// BlockGasLimit is what GASLIMIT and block headers report. Nothing enforces it.
const BlockGasLimit = version1.BlockGasLimit

// AncestryDepth is how far back an Ancestry reaches: BLOCKHASH's 256 blocks, and one
// more, so that a block's ancestry also serves a call in the block before it.
const AncestryDepth = 257

// An Ancestry yields a block's header, and the hashes of the block and of its recent ancestors.
//
// A header is fixed when its block begins, so that a receipt need not wait for the block's end. Only its parent's hash, its
// number, its time and its mix vary, and a mix reveals those before it in its epoch (see MixSeed). So one old hash, the times since
// and one mix for each epoch determine all the later hashes, and that is what an Ancestry holds. It takes about
// 90 bytes where the hashes would take 8 KiB, so every entry can carry its own, and BLOCKHASH needs nothing but the entry.
//
// The encoding is the old block's hash and number, and then the times as runs of (seconds since the time before, blocks with
// that time, repetitions). All those numbers are varints. Under rules 1 that is all. Under rules 2 the hash chains of mixes follow,
// each as 16 bits for its length and its last mix, and then their count, in 16 bits with chainsMark. The empty Ancestry is block 0's.
type Ancestry string

const (
	// chainsMark is a bit of an Ancestry's last byte, which no varint ends with.
	chainsMark = 1 << 15
	chainBytes = 2 + common.HashLength
)

// A lineage is a decoded Ancestry.
type lineage struct {
	base   common.Hash
	number uint64   // of the base
	times  []uint64 // of the blocks after it
	// chains cover the last blocks of times, oldest first. The blocks before those are of rules 1.
	chains []mixChain
}

// A mixChain is a run of blocks in which each mix is the mixBefore of the next. It ends with an epoch, or where a recovery changed the seed.
type mixChain struct {
	blocks int // at least 1
	last   common.Hash
}

// A stamp is what a header holds besides its parent's hash.
type stamp struct {
	number, time uint64
	mix          common.Hash
	hasEmitter   bool // and a mix: the block is not of rules 1
}

// fullBloom says of every log that the block may have it. A header is fixed before its block's logs are known, so no other bloom is always true.
var fullBloom = types.BytesToBloom(bytes.Repeat([]byte{0xff}, types.BloomByteLength))

func (s *stamp) header(parent common.Hash) *types.Header {
	h := version1.Header(parent, s.number, s.time)
	if s.hasEmitter {
		h.MixDigest, h.Bloom = s.mix, fullBloom
	}
	return h
}

// HeaderAfter returns the header that Next would give. It spares whoever makes many in a row the walk that an Ancestry takes for each.
func HeaderAfter(parent common.Hash, number, time uint64, mix common.Hash) *types.Header {
	return (&stamp{number, time, mix, true}).header(parent)
}

// GenesisAncestry returns that of the block before a log's first. Unless that is block 0 it was another chain's, and its hash is
// unknown. It is then zero, as BLOCKHASH is for any block that is out of reach.
func GenesisAncestry(number uint64) Ancestry {
	if number == 0 {
		return ""
	}
	return (&lineage{number: number}).encode()
}

// genesisHeader differs from block 0's only in its number.
func genesisHeader(number uint64) *types.Header {
	h := new(stamp).header(common.Hash{})
	h.Number = new(big.Int).SetUint64(number)
	return h
}

// Next returns the ancestry of the following block, which has the given time and mix, and is of rules 2.
func (a Ancestry) Next(time uint64, mix common.Hash) Ancestry {
	l := a.decode()
	if len(l.times) == AncestryDepth {
		l.dropOldest()
	}
	l.times = append(l.times, time)
	if n := len(l.chains); n > 0 && l.chains[n-1].last == mixBefore(l.tip(), mix) {
		l.chains[n-1] = mixChain{l.chains[n-1].blocks + 1, mix}
	} else {
		l.chains = append(l.chains, mixChain{1, mix})
	}
	return l.encode()
}

// dropOldest makes the block after the base the base.
func (l *lineage) dropOldest() {
	oldest := l.stamps(make([]stamp, 0, AncestryDepth))[0]
	l.base, l.number, l.times = hashAfter(l.base, &oldest), oldest.number, l.times[1:]
	if oldest.hasEmitter {
		if l.chains[0].blocks--; l.chains[0].blocks == 0 {
			l.chains = l.chains[1:]
		}
	}
}

// Parent returns the ancestry of the block before, which the genesis does not have. It reaches one block less far back.
func (a Ancestry) Parent() Ancestry {
	l := a.decode()
	if len(l.times) <= 1 {
		return GenesisAncestry(l.number)
	}
	if n := len(l.chains); n > 0 && l.chains[n-1].blocks == 1 {
		l.chains = l.chains[:n-1]
	} else if n > 0 {
		l.chains[n-1] = mixChain{l.chains[n-1].blocks - 1, mixBefore(l.tip(), l.chains[n-1].last)}
	}
	l.times = l.times[:len(l.times)-1]
	return l.encode()
}

// HasEmitter reports whether the block is of rules 2 or later: it has a mix, a full bloom, the Emitter and a log in its opening transaction.
func (a Ancestry) HasEmitter() bool {
	return len(a) > common.HashLength+chainBytes+2 && a[len(a)-1]&(chainsMark>>8) != 0
}

// Mix returns the block's mix, which is zero under rules 1. It decodes nothing, since every run asks for it.
func (a Ancestry) Mix() (mix common.Hash) {
	if a.HasEmitter() {
		copy(mix[:], a[len(a)-2-common.HashLength:])
	}
	return mix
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
		return genesisHeader(l.number)
	}
	stamps, parent := l.stamps(make([]stamp, 0, AncestryDepth)), l.base
	for i := range len(stamps) - 1 {
		parent = hashAfter(parent, &stamps[i])
	}
	return stamps[len(stamps)-1].header(parent)
}

// Hash returns the block's hash. For a recent block it costs a few nanoseconds.
func (a Ancestry) Hash() common.Hash {
	if len(a) < common.HashLength+1 {
		return version1.GenesisHash
	}
	// Young chains share a base, and differ in their last bytes.
	slot := &recentTips[a[0]^a[len(a)-1]^a[len(a)-2]<<4^a[len(a)-3]]
	if known := slot.Load(); known != nil && known.ancestry == a {
		return known.hash
	}
	_, hashes := a.Hashes()
	slot.Store(&tip{a, hashes[len(hashes)-1]})
	return hashes[len(hashes)-1]
}

// Hashes returns the hashes of consecutive blocks, which end with the block's own, and the first one's number.
func (a Ancestry) Hashes() (first uint64, hashes []common.Hash) {
	l := a.decode()
	hashes = append(make([]common.Hash, 0, len(l.times)+1), l.base)
	stamps := l.stamps(make([]stamp, 0, AncestryDepth))
	for i := range stamps {
		hashes = append(hashes, hashAfter(hashes[i], &stamps[i]))
	}
	return l.number, hashes
}

// An Ancestor is a block, as an Ancestry knows it.
type Ancestor struct {
	Number, Time uint64
	Hash         common.Hash
	HasEmitter   bool
}

// Blocks returns up to AncestryDepth consecutive blocks, which end with the block itself. The genesis is never among them.
func (a Ancestry) Blocks() []Ancestor {
	l := a.decode()
	blocks, hash := make([]Ancestor, len(l.times)), l.base
	for i, s := range l.stamps(nil) {
		hash = hashAfter(hash, &s)
		blocks[i] = Ancestor{s.number, s.time, hash, s.hasEmitter}
	}
	return blocks
}

func (l *lineage) tip() uint64 { return l.number + uint64(len(l.times)) }

// stamps returns those of the blocks after the base, in the memory of an empty slice.
func (l *lineage) stamps(all []stamp) []stamp {
	for i, time := range l.times {
		all = append(all, stamp{number: l.number + uint64(i) + 1, time: time})
	}
	end := len(all)
	for _, chain := range slices.Backward(l.chains) {
		covered := all[end-chain.blocks : end]
		for i, mix := len(covered)-1, chain.last; i >= 0; i-- {
			if covered[i].mix, covered[i].hasEmitter = mix, true; i > 0 {
				mix = mixBefore(covered[i].number, mix)
			}
		}
		end -= chain.blocks
	}
	return all
}

type (
	tip struct {
		ancestry Ancestry
		hash     common.Hash
	}
	link struct {
		parent, hash common.Hash
		stamp        stamp
	}
)

// These caches change no result. With them a process hashes each header about once.
var (
	recentTips  [256]atomic.Pointer[tip]
	recentLinks [4096]atomic.Pointer[link]
)

func hashAfter(parent common.Hash, s *stamp) common.Hash {
	slot := &recentLinks[s.number%uint64(len(recentLinks))]
	known := slot.Load()
	if known == nil || known.parent != parent || known.stamp != *s {
		known = &link{parent, s.header(parent).Hash(), *s}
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
	b := binary.AppendUvarint(append(make([]byte, 0, 128), l.base[:]...), l.number)
	for _, r := range runs {
		b = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(b, r.step), r.blocks), r.repeats)
	}
	for _, chain := range l.chains {
		b = append(binary.LittleEndian.AppendUint16(b, uint16(chain.blocks)), chain.last[:]...)
	}
	if len(l.chains) > 0 {
		b = binary.LittleEndian.AppendUint16(b, uint16(len(l.chains))|chainsMark)
	}
	return Ancestry(b)
}

// decode makes something bounded of any bytes.
func (a Ancestry) decode() lineage {
	if len(a) < common.HashLength+1 {
		return lineage{base: version1.GenesisHash}
	}
	b := []byte(a)
	l, b := lineage{base: common.Hash(b), times: make([]uint64, 0, AncestryDepth+1)}, b[common.HashLength:]
	var chains []byte
	if a.HasEmitter() {
		end := len(b) - 2
		count := min(int(binary.LittleEndian.Uint16(b[end:])&^chainsMark), end/chainBytes)
		b, chains = b[:end-count*chainBytes], b[end-count*chainBytes:end]
	}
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
	uncovered := len(l.times)
	for chain := range slices.Chunk(chains, chainBytes) {
		if blocks := min(int(binary.LittleEndian.Uint16(chain)), uncovered); blocks > 0 {
			l.chains, uncovered = append(l.chains, mixChain{blocks, common.Hash(chain[2:])}), uncovered-blocks
		}
	}
	return l
}
