package protocol

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/version1"
	"weft.dev/weft/internal/platform/rpc"
)

//msgp:tuple Want WitnessRequest WitnessReply ReadRequest ReadReply AwaitRequest Slot

// Hosts answer these. One that lacks a position waits for it, about a second at
// most, and then says rpc.NotReady. What is older than its retention is rpc.Pruned.
// A key that the group does not host at the position in question is rpc.Moved.
var (
	// Witness returns a recent version of each key: unless told otherwise, the newest finished.
	Witness = rpc.Define[WitnessRequest, WitnessReply](60, "Witness", gateway, lane, operator)
	// Read returns keys exactly as of a position.
	Read = rpc.Define[ReadRequest, ReadReply](61, "Read", gateway, lane, operator)
	// Reads is several Reads in one message. A read that would fail, or hold up the others, gets no values.
	Reads = rpc.Define[ReadsRequest, ReadsReply](80, "Reads", gateway, operator)
	// Await returns an entry's outcome.
	Await = rpc.Define[AwaitRequest, entry.Outcome](62, "Await", host, gateway, lane, operator)
	// Logs returns events of the group's own contracts.
	Logs = rpc.Define[LogsRequest, LogsReply](63, "Logs", gateway, operator)
	// Outcomes returns stored outcomes in log order.
	Outcomes = rpc.Define[OutcomesRequest, OutcomesReply](64, "Outcomes", host, gateway, lane, operator)
	// Scan pages through the group's state as of a position.
	Scan = rpc.Define[ScanRequest, ScanReply](65, "Scan", sequencer, host, operator)
	// Digest sums up the group's state as of a position.
	Digest = rpc.Define[DigestRequest, DigestReply](66, "Digest", sequencer, host, gateway, lane, operator)
	// Slots returns a page of one contract's storage at once. Its values are recent, but of no one position, so they
	// are only good as guesses. A host has little time for this, and beyond that says rpc.NotReady.
	Slots = rpc.Define[SlotsRequest, SlotsReply](67, "Slots", gateway, lane, operator)
	// Owners says who has paid for some keys, once the host has stored a position.
	Owners = rpc.Define[ReadRequest, OwnersReply](77, "Owners", gateway)
	// Progress says at once how far a host has got with running its entries, also while it is behind the log.
	Progress = rpc.Define[None, ProgressReply](74, "Progress", gateway, operator)
	// Stock describes a host's store at once, also while the host is not ready.
	Stock = rpc.Define[StockRequest, StockReply](70, "Stock", host, operator)
	// Scrub has a host read its whole store anew. It answers at once, and the caller repeats it with the last reply until that is Whole.
	Scrub = rpc.Define[ScrubState, ScrubState](185, "Scrub", operator)
)

// A Want asks for a version of a key that is no older than After.
type Want struct {
	Key   entry.Key
	After entry.Position
}

// A WitnessRequest names keys of one group.
type WitnessRequest struct {
	Wants []Want
}

// A WitnessReply has a witness for each key, in order.
type WitnessReply struct {
	Witnesses []entry.Witness
	// Watermark is how far the host has the log. A witness that stops short of it has an unfinished writer next.
	Watermark entry.Position
}

// A ProgressReply has the positions up to which a host has run the light entries and begun the heavy ones, but for those
// that lack an input. They are entry.Forever if it has no work, and knows of no more of the log than it has.
// An entry that it has left to another replica does not count.
type ProgressReply struct {
	Light, Heavy entry.Position
	Taken        entry.Position // up to here it has the log; entry.Forever while it rests with nothing to do
	// The positions move in jumps, which may be seconds apart on a swamped host. These say how long ago a run of each kind ended, or are 0 if none has.
	LightAgoMs, HeavyAgoMs int64
}

// A ReadRequest names keys of one group and a saved position.
type ReadRequest struct {
	At   entry.Position
	Keys []entry.Key
}

// A ReadReply has a value for each key, in order.
type ReadReply struct {
	Values []common.Hash
}

// An OwnersReply has each key's owner, as of the request's At or later. That of a key which is zero means nothing.
type OwnersReply struct {
	Owners []uint16
}

// A ReadsRequest has reads of one group, each at its own position.
type ReadsRequest struct {
	Reads []ReadRequest
	// Urge has the host find its writers' inputs by itself, as for a Read. Otherwise it waits for their settlements, which costs far less.
	Urge bool
}

// A ReadsReply has a reply for each read, in order.
type ReadsReply struct {
	Replies []ReadReply
	Late    []uint32 // the indices of those that have no values only because the host has stopped waiting
}

// A Part is what a caller wants of an outcome, besides its verdict, gas, state bytes and digest.
type Part uint8

const (
	ReceiptPart Part = iota // Logs, Output, Inputs and Outputs, and the Changes of a void outcome
	StatePart               // Changes and Code
	InputsPart
)

// Of returns that part of an outcome.
func (p Part) Of(whole *entry.Outcome) *entry.Outcome {
	o := &entry.Outcome{Position: whole.Position, Verdict: whole.Verdict, GasUsed: whole.GasUsed, Growth: whole.Growth, Digest: whole.Digest}
	switch p {
	case StatePart:
		o.Changes, o.Code = whole.Changes, whole.Code
	case InputsPart:
		o.Inputs = whole.Inputs
	default:
		if o.Logs, o.Output, o.Inputs, o.Outputs = whole.Logs, whole.Output, whole.Inputs, whole.Outputs; whole.Verdict == entry.Void {
			o.Changes = whole.Changes
		}
	}
	return o
}

// An AwaitRequest names a saved position.
type AwaitRequest struct {
	Position entry.Position
	Part     Part
	// Recompute asks a host that is no participant to run the entry from the log.
	Recompute bool
	// Suspected are participants that the caller has given up on.
	Suspected []entry.Group
}

// A Filter selects events as eth_getLogs does.
type Filter struct {
	Addresses []common.Address
	Topics    [][]common.Hash
}

// Matches reports whether the filter selects a log.
func (f *Filter) Matches(log *entry.Log) bool {
	if len(f.Addresses) > 0 && !slices.Contains(f.Addresses, log.Address) || len(f.Topics) > len(log.Topics) {
		return false
	}
	for i, choices := range f.Topics {
		if len(choices) > 0 && !slices.Contains(choices, log.Topics[i]) {
			return false
		}
	}
	return true
}

// Values counts the filter's addresses and topics.
func (f *Filter) Values() int {
	values := len(f.Addresses)
	for _, choices := range f.Topics {
		values += len(choices)
	}
	return values
}

// A LogsRequest covers the positions from First to Last.
type LogsRequest struct {
	First, Last entry.Position
	Filter      Filter
}

// A LogsReply holds a page of events in log order. It never parts those of one transaction.
type LogsReply struct {
	Events []Event
	Next   entry.Position // where the next page begins; 0 if this one is the last
	// WorkMicros is how long the search took, without its wait for a turn. The gateway charges that to its client.
	WorkMicros int64
}

// An Event is a log with its origin.
type Event struct {
	Record Record
	Index  uint32 // among the transaction's logs
	Log    entry.Log
}

// A Record says which transaction an outcome belongs to, and where.
type Record struct {
	Position  entry.Position
	Block     uint64
	BlockHash common.Hash
	Time      uint64
	Index     uint32
	Hash      common.Hash
	FirstLog  uint64 // see entry.Place
}

// LogIndex returns the index in the block of the transaction's nth log, counting from 0.
func (r *Record) LogIndex(n uint32) uint64 {
	if r.FirstLog == 0 && r.Index > 0 {
		return version1.LogIndex(r.Index, n)
	}
	return r.FirstLog + uint64(n)
}

// RecordOf returns the record of a transaction at a place.
func RecordOf(p *entry.Place, hash common.Hash) Record {
	return Record{Position: p.Position, Block: p.Block, BlockHash: p.Ancestry.Hash(), Time: p.Time, Index: p.Index, Hash: hash, FirstLog: p.FirstLog}
}

// A Result is an outcome as a host stores it.
type Result struct {
	Record  Record
	Outcome *entry.Outcome
	// Moved holds what a move did to keys that the group did not host, whatever the verdict.
	Moved []entry.Change `msg:",omitempty"`
	// Owners has the owner of each of Moved.
	Owners []uint16 `msg:",omitempty"`
	// Payer becomes the owner of the keys that Outcome fills. See entry.Entry.Owner.
	Payer uint16 `msg:",omitempty"`
	// Encoded, unless it is nil, is all of the above as a store keeps it. So a result is encoded once for all replicas.
	Encoded []byte `msg:"-"`
}

// ResultOf returns what group g stores of an entry's whole outcome.
func ResultOf(e *entry.Entry, o *entry.Outcome, g entry.Group) Result {
	kept, moved, owners := e.Keep(o, g)
	return Result{Record: RecordOf(&e.Place, e.Hash), Outcome: kept, Moved: moved, Owners: owners, Payer: e.Owner()}
}

// An OutcomesRequest asks for what follows After. If Last is not 0, the host
// first waits until it has run everything up to there, and stops there.
type OutcomesRequest struct {
	After, Last entry.Position
	// Packed asks for the reply's Packed in place of its Results.
	Packed bool
}

// An OutcomesReply holds all the group's results after the request's After, up to Through.
type OutcomesReply struct {
	Results []Result
	Through entry.Position
	Stored  entry.Position // the end of the host's executed prefix
	Reached Proof          // covers the results, if their source knows of one
	// Packed has the results as a store keeps them, without their code. Package host/store has its layout.
	Packed []byte

	Unchecked bool `msg:",omitempty"` // as in StockReply
}

// A ScanRequest asks for the keys from Start on, ordered by address, kind and slot.
type ScanRequest struct {
	At     entry.Position
	Start  entry.Key
	Owners bool // asks for the reply's Owners
}

// A ScanReply holds a page of the keys that are not zero.
type ScanReply struct {
	Keys   []entry.Key
	Values []common.Hash
	Owners []uint16   // each key's, as of the request's At or later
	Next   *entry.Key // nil at the end
}

// MaxSlots bounds a page of slots.
const MaxSlots = 4096

// A SlotsRequest asks for up to Limit of a contract's slots, from Start on.
type SlotsRequest struct {
	Address common.Address
	Start   common.Hash
	Limit   int
}

// A SlotsReply holds slots in order. Those between them are zero. The first page also has the contract's code.
type SlotsReply struct {
	Slots    []Slot
	Next     common.Hash // where the next page starts; zero at the end
	CodeHash common.Hash
	Code     []byte // may be missing
}

// A Slot is a word of storage.
type Slot struct{ Key, Value common.Hash }

// A DigestRequest names a saved position.
type DigestRequest struct {
	At entry.Position
}

// A DigestReply is equal on hosts whose states are.
type DigestReply struct {
	Digest uint64
}

// A StockRequest asks for the tally at a position, or at the store's end if that is earlier.
type StockRequest struct {
	At entry.Position
}

// A StockReply says what a replica could give to another.
type StockReply struct {
	Oldest, Stored entry.Position
	Results        uint64 // up to Stored
	DiskBytes      uint64
	Disputed       bool // its replicas disagree, and none has a majority
	Stranded       bool // the log no longer reaches back to Stored
	Lags           bool // it follows the log, but is a second or more behind
	Damaged        bool // so it gives no snapshot
	LacksRoom      bool // its disk is within its reserve, and it is no new host that has yet to catch up
	Unchecked      bool // some of its results may rest on one run
	Abstains       bool // it has copied such results, so Tally may only repeat another host's

	At    entry.Position // as asked, but within Oldest and Stored
	Tally Tally
}

// A ScrubState says how a reading of a host's store stands. The zero value asks for a new one.
type ScrubState struct {
	Pass   uint64
	Whole  bool
	Damage string // what has been found, if anything
}

// A Tally sums up a group's history to a position. Replicas that ever differed have different tallies.
type Tally struct {
	Results  uint64 // how many
	State    uint64 // the state's digest
	Outcomes uint64 // the sum of their digests
}

// SumOf returns the checksum of a result with this record and payer, whose whole outcome has this digest.
func SumOf(r *Record, payer uint16, digest uint64) uint64 {
	place := entry.Place{Position: r.Position, Block: r.Block, Time: r.Time, Index: r.Index, FirstLog: r.FirstLog}
	return entry.SumOfResult(&r.Hash, &r.BlockHash, &place, payer, digest)
}
