package protocol

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
)

// History nodes answer these. For what is sealed they also answer the relays' Find, Locate, Block,
// Entries, Code and Sender, and the hosts' Await and Logs. What is not sealed yet is rpc.NotReady, and what the store
// has lost or the operator has dropped is rpc.Pruned.
var (
	// Sealed says how far the node's store reaches.
	Sealed = rpc.Define[None, SealedReply](130, "Sealed", sequencer, relay, host, history, operator)
	// Inputs returns what an entry ran on.
	Inputs = rpc.Define[AwaitRequest, InputsReply](131, "Inputs", gateway, operator)
	// ListSegments returns a page of the store's segments, in order.
	ListSegments = rpc.Define[SegmentsRequest, SegmentsReply](132, "ListSegments", history, operator)
	// ReadSegment returns part of one. Its name has the checksum.
	ReadSegment = rpc.Define[ChunkRequest, Chunk](133, "ReadSegment", history, operator)
	// RunEntries runs some for the node that seals.
	RunEntries = rpc.Define[RunRequest, RunReply](134, "RunEntries", history)
	// Replay runs a group's next sealed entries again, for a host whose store ends before the log begins.
	// The reply's Stored is the end of history.
	Replay = rpc.Define[ReplayRequest, OutcomesReply](135, "Replay", host)
	// ReadThrough has the node read some blocks' segments from its store, and compare them with their checksums.
	// Whoever is about to delete another copy of those blocks asks for that first.
	ReadThrough = rpc.Define[ReadThroughRequest, ReadThroughReply](139, "ReadThrough", sequencer, relay, host, operator)
	// DropHistory has the node give up the blocks before one, and delete their segments. The caller repeats it until it is done.
	DropHistory = rpc.Define[DropRequest, DropReply](138, "DropHistory", operator)
	// CompareBatch has a relay or a history node look up a batch's hash. It fails with rpc.Pruned if that node can't tell.
	CompareBatch = rpc.Define[Proof, CompareBatchReply](143, "CompareBatch", sequencer, relay, host, operator)
)

// A CompareBatchReply says whether the log is known to have another batch in that place. If not, it is known to have that batch.
type CompareBatchReply struct {
	OtherSide bool
}

// A DropRequest names the first block to keep.
type DropRequest struct {
	BeforeBlock uint64
}

// A DropReply says whether the segments are gone.
type DropReply struct {
	Done bool
}

// A SealedReply says how much of the log a history node's store has.
// It is a claim about the present, which nobody may rely on for more than a few seconds.
type SealedReply struct {
	// Confirmed says that the node has just found its store in place. If not, Block and Position are 0.
	Confirmed bool
	// Block and Position are the last before the store's first gap or damage, apart from what the operator has
	// dropped. Nothing after them may be pruned.
	Block    uint64
	Position entry.Position
	// Dropped says that the operator has given up some blocks, so that there may be gaps before Block.
	Dropped bool
	// NotedDrop is the block before which DropHistory has given history up, or 0. The other stores take that over.
	NotedDrop uint64 `msg:",omitempty"`
	// EndBlock is the last block in the store.
	EndBlock uint64
	// Unindexed is how many blocks before the end no index covers.
	Unindexed uint64
	// Able says that the node could seal what follows. The first such node in the list of nodes does.
	Able bool
}

// A ReadThroughRequest names the blocks from First to Last.
type ReadThroughRequest struct {
	First, Last uint64
	// MaxAgeMs lets the node skip a segment that it has read through so lately.
	MaxAgeMs int64
	// Dropped has the node also read the indexes of blocks that the operator has dropped, which may be all that is left of those.
	Dropped bool
	// LastHash, unless it is 0, is that of the last batch of block Last, which covers all before it.
	// The reading fails if the store has another block of that number, as after a fork.
	LastHash uint64
}

// A ReadThroughReply says up to which block the node has found all whole, or dropped by the operator.
// That is at least First, unless it is still reading an index. The caller asks again for the rest.
type ReadThroughReply struct {
	Through uint64
}

// An InputsReply has a value for each of the entry's claims.
type InputsReply struct {
	Entry  *entry.Entry
	Inputs []common.Hash
}

// A RunRequest holds entries that do not depend on one another.
type RunRequest struct {
	Runs []Run
}

// A Run is an entry with a value for each of its claims.
type Run struct {
	Entry  *entry.Entry
	Inputs []common.Hash
	Doomed bool
}

// A RunReply has a page of the outcomes, from the first on.
type RunReply struct {
	Outcomes []*entry.Outcome
}

// A ReplayRequest asks for a page of a group's results after a position.
type ReplayRequest struct {
	Group entry.Group
	After entry.Position
}

// A SegmentsRequest asks for those that end after a block.
type SegmentsRequest struct {
	AfterBlock uint64
	// Indexes asks instead for the objects that a search reads: merged indexes, and the segments that are in none.
	Indexes bool
	// EndBlock and EndHash name the last block in the caller's store, or are zero.
	EndBlock uint64
	EndHash  common.Hash
	EndBatch uint64 // the hash of its last batch
}

// A SegmentsReply names segments.
type SegmentsReply struct {
	Segments []SnapshotFile
	// Disputes name the receipts of version 1 that must be given to no client. A store that takes any segments needs these too.
	Disputes []string `msg:",omitempty"`
	// EndBlock and EndHash name the last block in the node's store, or are zero.
	EndBlock uint64
	EndHash  common.Hash
	EndBatch uint64 // the hash of its last batch
	// OtherSide says that the node has another block in the place of the caller's last. It then offers nothing.
	OtherSide bool
}

// FindActivity asks a history node for a page of some addresses' transactions.
// If the page would begin at a position that is not sealed yet, the answer is rpc.NotReady, and the writer seals early.
var FindActivity = rpc.Define[FindActivityRequest, FindActivityReply](148, "FindActivity", gateway, operator)

// A Relation says how a transaction must concern an address to be found.
type Relation uint8

const (
	// Touches means that the address sent the transaction or was its recipient, or that the transaction claimed one of its keys.
	// So it holds for every account in the transaction's calls but the precompiles, and for accounts that were only looked at, if only in the prediction.
	Touches Relation = iota
	// MovesTokens means that IsTransferOf holds for one of its logs.
	MovesTokens
	// MayCreate means that it claimed to write the address's code, and committed.
	MayCreate
)

// MostActivityAddresses bounds those of one request.
const MostActivityAddresses = 64

// A FindActivityRequest asks for the transactions from First to Last that have a relation to any of the addresses.
type FindActivityRequest struct {
	Addresses   []common.Address
	Relation    Relation
	First, Last entry.Position
	NewestFirst bool
	Limit       int    // of a page's transactions
	LastBlock   uint64 // one that the log has begun, and that does not end before Last
}

// Pass takes the positions up to p, in the order of the search, out of the request's range.
func (r *FindActivityRequest) Pass(p entry.Position) {
	if r.NewestFirst {
		r.Last = p - 1
	} else {
		r.First = p + 1
	}
}

// IsDone reports whether the range has no position left.
func (r *FindActivityRequest) IsDone() bool { return max(r.First, 1) > r.Last }

// A FindActivityReply covers at least one position, and may have no transaction.
type FindActivityReply struct {
	Transactions []Summary        // with their signed bytes
	Receipts     []*entry.Outcome // for each of those
	Through      entry.Position   // the last that was searched
	WorkMicros   int64
}

var (
	transferTopic = crypto.Keccak256Hash([]byte("Transfer(address,address,uint256)"))
	// These are ERC-1155's, whose first indexed field is the operator.
	multiTransferTopics = []common.Hash{
		crypto.Keccak256Hash([]byte("TransferSingle(address,address,address,uint256,uint256)")),
		crypto.Keccak256Hash([]byte("TransferBatch(address,address,address,uint256[],uint256[])")),
	}
)

// IsTransferOf reports whether a log says that tokens of ERC-20, ERC-721 or ERC-1155 have gone from an address, or to it.
func IsTransferOf(address common.Address, log *entry.Log) bool {
	var parties []common.Hash
	switch topics := log.Topics; {
	case len(topics) >= 3 && topics[0] == transferTopic:
		parties = topics[1:3]
	case len(topics) == 4 && slices.Contains(multiTransferTopics, topics[0]):
		parties = topics[2:]
	}
	return slices.Contains(parties, common.BytesToHash(address[:]))
}
