// Package segment is the format of history's objects. It does no I/O of its own.
//
// A segment holds a run of whole blocks, in four tables: the blocks, the code that each brought,
// a record of each entry, and an index. A merged index is the same file with only that last table, and the blocks' headers.
//
//	page, page, …   each compressed with zstd and checksummed, so that one is read without the rest
//	footer          each table's pages, with the key that they start at; the last batch, and the log's tenures up to it; the teams that changed
//	trailer         the footer's length, the format's number, and the CRC-32 of those
//
// A record stands alone: it has the entry's inputs as well as its receipt, so that the entry can be
// run again, to trace it or to restore a group, without any state and without any other entry.
package segment

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/compat"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/limits"
	"weft.dev/weft/internal/model/packing"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:tuple Block codes page footer
//msgp:vartuple recordFields
//msgp:ignore Record Ref Term Posting
//msgp:replace common.Hash with:[32]byte
//msgp:replace entry.Position with:uint64
//msgp:replace entry.Verdict with:uint8
//msgp:replace compat.Version with:uint8
//msgp:replace entry.Ancestry with:string

// A Block covers the positions from First to Last; Last is First-1 if there are none.
type Block struct {
	Number      uint64
	Time        uint64
	Ancestry    entry.Ancestry
	First, Last entry.Position
	Seq, Hash   uint64         // of its last batch
	Rules       compat.Version // likewise
	Parent      uint64         // the Hash of the block before
	// Batches has the Hash of each of its batches, since a snapshot may end with any. It is empty if version 1 sealed the block.
	Batches []uint64
	// Tenures has the log's up to its last batch. A segment stores them once, for all its blocks.
	Tenures entry.Tenures `msg:"-"`
	// Teams has the settings that its batches hold. A segment stores those once too, and only File.Teams gives them back.
	Teams []entry.TeamSettings `msg:"-"`
}

// A Record is an entry with what went into it and what a client sees of its outcome.
type Record struct {
	Entry   *entry.Entry
	Inputs  []common.Hash // for the claims that have a writer; the others' are their witnesses
	Verdict entry.Verdict
	GasUsed uint64
	Logs    []entry.Log
	Output  []byte
	Growth  entry.Growth // without its Created. It is what a recovery charges the entry's Payer for
	// ReasonBytes is not 0 if Output is left out, and is then its length. Another run gives it back, with ReasonSum as its ReceiptChecksum.
	// No rule bounds the reasons of a block's reverts, so with them nothing would bound a segment. See keepsReason.
	ReasonBytes uint32
	ReasonSum   uint64
	// Digest is the outcome's, if the entry's settlement was agreed and had it too, and otherwise 0.
	// So one later run that gives the same digest has the right writes, which a record does not keep.
	Digest uint64
}

// recordFields are those of a Record, with their generated encoding.
type recordFields Record

var recordTuple = packing.GrownTuple{Released: 7, Added: 3, Empty: "\x00\x00\x00"}

// MarshalMsg implements msgp.Marshaler.
func (r *Record) MarshalMsg(b []byte) ([]byte, error) {
	return recordTuple.Append(b, (*recordFields)(r), r.ReasonBytes != 0 || r.Digest != 0)
}

// UnmarshalMsg implements msgp.Unmarshaler.
func (r *Record) UnmarshalMsg(b []byte) ([]byte, error) {
	r.ReasonBytes, r.ReasonSum, r.Digest = 0, 0, 0
	return recordTuple.Read(b, (*recordFields)(r))
}

// Bytes bounds the record's size with its reason, and so what a run of it returns.
func (r *Record) Bytes() int { return (*recordFields)(r).Msgsize() + int(r.ReasonBytes) }

type codes struct{ Code [][]byte }

// A page of blocks, code or records holds those from number Key on. One of
// the index starts with the posting (Key, Value).
type page struct {
	Key, Value uint64
	Offset     int64
	Bytes      int
}

type footer struct {
	Blocks, Code, Records, Index []page
	Postings                     uint64
	// These are the last block's. So an index has them too, and they can be compared though a page is damaged.
	Seq, Hash uint64
	Tenures   entry.Tenures
	// Parent is the first block's. Version 1 did not store it, so it is zero there, and in an index that begins with an index of version 1.
	Parent uint64
	// Teams has the settings of all a segment's blocks, as entry.MergeTeams lists them. An index has none.
	Teams []entry.TeamSettings
}

// gasPerReasonByte bounds the run that gives a reason back, by the size that its reader is charged for.
const gasPerReasonByte = 1024

// keepsReason is true of at most 16 KiB.
func keepsReason(o *entry.Outcome) bool {
	return len(o.Output) <= max(limits.ShortReasonBytes, int(o.GasUsed/gasPerReasonByte))
}

// RecordOf returns the record of a run.
func RecordOf(w *entry.Work, o *entry.Outcome) *Record {
	r := &Record{Entry: w.Entry, Verdict: o.Verdict, GasUsed: o.GasUsed, Logs: o.Logs, Output: o.Output}
	if !keepsReason(o) {
		r.Output, r.ReasonBytes, r.ReasonSum = nil, uint32(len(o.Output)), o.ReceiptChecksum()
	}
	r.Growth = entry.Growth{Permanent: o.Growth.Permanent, Clearable: o.Growth.Clearable}
	for i := range w.Entry.Claims {
		if w.Entry.Claims[i].Writer != 0 {
			r.Inputs = append(r.Inputs, w.Inputs[i])
		}
	}
	return r
}

// Work returns what it takes to run the entry again.
func (r *Record) Work() *entry.Work {
	w := &entry.Work{Entry: r.Entry, Inputs: make([]common.Hash, len(r.Entry.Claims)), Doomed: r.Verdict == entry.Void}
	for i, stored := 0, r.Inputs; i < len(w.Inputs); i++ {
		if c := &r.Entry.Claims[i]; c.Writer == 0 {
			w.Inputs[i] = c.Value
		} else {
			w.Inputs[i], stored = stored[0], stored[1:]
		}
	}
	return w
}

// Receipt returns the part of the outcome that the record holds. That lacks its Output if ReasonBytes is set.
func (r *Record) Receipt() *entry.Outcome {
	return &entry.Outcome{Position: r.Entry.Position, Verdict: r.Verdict, GasUsed: r.GasUsed, Logs: r.Logs, Output: r.Output}
}

// ReceiptChecksum returns that of the whole outcome.
func (r *Record) ReceiptChecksum() uint64 {
	if r.ReasonBytes != 0 {
		return r.ReasonSum
	}
	return r.Receipt().ReceiptChecksum()
}

// The directories of a store.
const (
	Segments = "segments"
	Indexes  = "indexes"
	// Addresses has the objects of AddressIndex.
	Addresses = "addresses-5"
	// Addresses4 has those that version 4 made, which lack the recipients of failed payments. Only that version reads them.
	Addresses4 = "addresses"
)

// A Ref is what an object's name and size say of it, so that listing a store is enough to know what it holds.
type Ref struct {
	FirstBlock, LastBlock uint64
	First, Last           entry.Position
	// Level is 0 for a segment, and for a merged index one more than that of its parts.
	Level int
	// OnlyAddresses marks an AddressIndex, or a merge of some. Its Level is at least 1.
	OnlyAddresses bool
	// ID keeps two writers of the same blocks from writing the same object. A segment's is the xxHash64 of its bytes.
	ID uint64
	// Log is the name of the log that its last block was read from. After a recovery, two logs have blocks of the same numbers.
	Log   uint64
	Bytes int64
}

// Names sort by their last block, so that what is new comes at the end of a listing.
const nameFormat = "%012d-%012d-%d-%d-%d-%016x-%016x"

// Name returns the object's.
func (r Ref) Name() string {
	directory := Segments
	if r.OnlyAddresses {
		directory = Addresses
	} else if r.Level > 0 {
		directory = Indexes
	}
	return directory + "/" + fmt.Sprintf(nameFormat, r.LastBlock, r.FirstBlock, r.First, r.Last, r.Level, r.ID, r.Log)
}

// ParseRef inverts Name.
func ParseRef(name string, bytes int64) (r Ref, ok bool) {
	r.Bytes = bytes
	for _, directory := range []string{Segments, Indexes, Addresses} {
		r.OnlyAddresses = directory == Addresses
		if _, err := fmt.Sscanf(name, directory+"/"+nameFormat, &r.LastBlock, &r.FirstBlock, &r.First, &r.Last, &r.Level, &r.ID, &r.Log); err == nil {
			return r, r.Name() == name
		}
	}
	return Ref{}, false
}

// A Term is what the index is searched for: a kind and 48 bits of a hash. Different
// things may share a term, so whatever the index finds has to be compared.
type Term uint64

// A Posting says where a term occurs.
type Posting struct {
	Term  Term
	Value uint64
}

// Compare gives the index's order.
func (p Posting) Compare(other Posting) int {
	if p.Term != other.Term {
		return cmp.Compare(p.Term, other.Term)
	}
	return cmp.Compare(p.Value, other.Value)
}

func term(kind int, hash uint64) Term { return Term(uint64(kind)<<48 | hash>>16) }

// leadsToBlocks reports whether the term's values are numbers of blocks. The others' are positions.
func (t Term) leadsToBlocks() bool {
	return t>>48 == InBlock(common.Hash{})>>48 || t>>48 == Code(common.Hash{})>>48 || t>>48 == lastBatch(0)>>48 ||
		t>>48 == earlierBatch(0)>>48 || t == allBatches
}

// Transaction leads to the positions of a transaction's attempts.
func Transaction(hash common.Hash) Term { return term(0, binary.BigEndian.Uint64(hash[:])) }

// InBlock leads to the number of the block that has this hash, or a system transaction with it.
func InBlock(hash common.Hash) Term { return term(1, binary.BigEndian.Uint64(hash[:])) }

// lastBatch leads to the number of the block whose last batch has this hash.
func lastBatch(hash uint64) Term { return term(254, hash) }

// earlierBatch leads to the number of the block that has a batch with this hash before its last.
func earlierBatch(hash uint64) Term { return term(253, hash) }

// allBatches leads to the numbers of the blocks that have a posting for each batch. Version 1 made one only for the last.
const allBatches = Term(252 << 48)

// Code leads to the numbers of blocks that hold the code with this hash.
func Code(hash common.Hash) Term { return term(2, binary.BigEndian.Uint64(hash[:])) }

// Logger leads to the positions at which a contract logged.
func Logger(address common.Address) Term { return term(3, xxhash.Sum64(address[:])) }

// Participant leads to the positions of a group's entries.
func Participant(g entry.Group) Term { return term(4, uint64(g)<<16) }

// Sender leads to the positions of an account's transactions and valid authorizations, without its void attempts.
func Sender(address common.Address) Term { return term(255, xxhash.Sum64(address[:])) }

// Topic leads to the positions of logs with this as their i-th topic.
func Topic(i int, topic common.Hash) Term { return term(5+i, xxhash.Sum64(topic[:])) }
