// Package limits bounds the size of every transaction, message and reply.
//
// The limits nest. Those of a transaction bound its attempt, its settlement and
// its outcome. Any one of these fits in a request or a page, and every request and
// page fits in a frame. Decoders have no limit but the frame's. So a receiver takes
// whatever a sender may make, and a list that may be longer travels in pieces.
// A test in package protocol builds the largest of each, and holds them to this.
//
// What an operator may change, such as the size of a JSON-RPC request, is in cluster.Limits.
package limits

import "time"

// The limits of one transaction. They decide outcomes, so they are among the
// log's rules, and docs/developers.md documents them.
const (
	// TxBytes bounds the signed transaction.
	TxBytes = 128 << 10
	// TxGas is the cap of EIP-7825.
	TxGas = 1 << 24
	// Codes bounds the different pieces of deployed code that a run looks at. Gas
	// alone would allow 150 MiB of it, which the log and each participant would have to hold.
	Codes = 2048
	// Voids bounds its void attempts. After that many only an exact one gets a position, and that can't be void.
	Voids = 8
	// OrdinaryLogs is how many logs any attempt may claim. InexactLogs bounds what a block's inexact attempts claim beyond that, all together.
	// An exact attempt emits all that it claims, so these two bound the gaps that wrong predictions leave among the indices of a block's logs.
	OrdinaryLogs = 8
	InexactLogs  = 16384
	// BlockLogs bounds what all the attempts of a block claim, from rules 3 on. Some indexers keep only 16 bits of a log's index.
	BlockLogs = 1<<16 - 1
	// BlockBytes likewise bounds the JSON of a block's receipts, of its logs and of its transactions, so that each fits in a reply.
	BlockBytes = 59 << 20
)

// What those limits imply. No transaction can reach any of these.
const (
	// Claims bounds an attempt's claims. Gas pays for about 20,000.
	Claims = 1 << 15
	// OutputBytes bounds what a run returns, which is at most its memory.
	OutputBytes = 3 << 20
	// LogBytes bounds the data of a transaction's events, at 8 gas a byte.
	LogBytes = TxGas / 8
)

// The limits of messages between nodes.
const (
	// FrameBytes bounds every request and reply.
	FrameBytes = 64 << 20
	// QueueBytes bounds what waits to be written to one connection, but for the last frame.
	QueueBytes = 64 << 20

	// PieceBytes is where a gateway cuts its requests to the sequencer, and where the leader cuts
	// its proposals and Raft messages. Only one that holds a single item is larger.
	PieceBytes = 1 << 20
	// CodePieceBytes is smaller, because other clients' transactions queue behind each piece of code.
	CodePieceBytes = 256 << 10
	// SubmitBytes bounds a request to the sequencer. It has room for the largest single item, and
	// little more: the leader's heartbeats wait behind each record on its way to a follower.
	SubmitBytes = 5 << 20
	// SubmitClaims bounds the claims in one request, which take far more memory than bytes. A request that is cut by PieceBytes has fewer.
	SubmitClaims = 2 * Claims
	// RecordBytes bounds a record of the Raft log before it is compressed.
	RecordBytes = 2 * SubmitBytes

	// PageBytes is where a page of entries, batches, results or events ends. Its last item may pass that.
	PageBytes = 2 << 20
	// OrphansBytes is the same for a page of orphans, which are asked for only a few times a second.
	OrphansBytes = 8 << 20
	// ListBytes bounds a reply that is not cut into pages.
	ListBytes = 48 << 20
)

// The limits of one read.
const (
	// Events and EventBytes bound an answer of eth_getLogs for more than one block. Each is more than one transaction has the gas to emit.
	Events     = 50_000
	EventBytes = 24 << 20
	// SearchTime is about how long a host searches for one page of events. The page then ends, however empty.
	SearchTime = 5 * time.Millisecond
	// A revert's reason of up to ShortReasonBytes is never left out of a block's receipts. BlockBytes counts on that.
	ShortReasonBytes = 1 << 10
	// TraceBytes bounds a trace, as JSON.
	TraceBytes = 16 << 20
)

// GenesisCodeBytes bounds the code of a contract that can be imported or moved. It leaves room in a move's request for the page's keys.
const GenesisCodeBytes = SubmitBytes - PieceBytes
