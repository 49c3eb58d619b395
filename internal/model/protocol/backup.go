package protocol

import (
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/platform/rpc"
)

// The leader answers these, for a backup that can't read its ledger from history. See package ledger.
var (
	// ExportLedger gives all that a ledger needs, but for the table.
	ExportLedger = rpc.Define[None, LedgerExport](57, "ExportLedger", operator)
	// ExportTable gives a page of the table of nonces and code.
	ExportTable = rpc.Define[TableRequest, TablePage](58, "ExportTable", operator)
)

// SealThrough asks a history node not to wait for a full segment once it has this block. It answers at once.
var SealThrough = rpc.Define[BlockRequest, None](147, "SealThrough", operator)

// A LedgerExport is the sequencers' state at a head, which may be in the middle of a block.
type LedgerExport struct {
	Head       Head
	Pending    []PendingAttempt // each sender's in the order of their nonces
	Placements []entry.Placement
	Moves      []MoveState
}

// A PendingAttempt is the latest attempt at a nonce that the table does not count yet.
type PendingAttempt struct {
	Entry   *entry.Entry
	Verdict entry.Verdict // 0 until it is settled
}

// A TableRequest asks for the keys from one on.
type TableRequest struct {
	From common.Hash
}

// A TablePage is as of some moment in a block.
type TablePage struct {
	Block  uint64
	Nonces []AccountNonce
	Code   []common.Hash
	More   bool
	Next   common.Hash // where the next page begins
}

// An AccountNonce is an account's first nonce that is not settled, or ContractNonce.
type AccountNonce struct {
	Address      common.Address
	Nonce        uint64
	HasDelegated bool // see entry.Delegations
}

// Hosts answer these about their state, and relays about their archive.
var (
	// TakeSnapshot freezes a copy of the node's data, which stays for as long as it is read.
	TakeSnapshot = rpc.Define[None, Snapshot](120, "TakeSnapshot", sequencer, relay, host, operator)
	// ReadSnapshot returns part of a file. A snapshot that is gone is rpc.Pruned.
	ReadSnapshot = rpc.Define[ChunkRequest, Chunk](121, "ReadSnapshot", sequencer, relay, host, operator)
	// DropSnapshot frees a snapshot's disk early.
	DropSnapshot = rpc.Define[SnapshotID, None](122, "DropSnapshot", sequencer, relay, host, operator)
	// DoubtSnapshot says that a copy of the node's snapshot was damaged. The fault may be the caller's, so the node checks its own files.
	DoubtSnapshot = rpc.Define[None, None](123, "DoubtSnapshot", sequencer, relay, host, operator)
)

// Upload has a host store its state in a folder or a bucket, and says within about a second how far that is. The caller repeats
// the same request until it gets the snapshot. A host gives up an upload that nobody asks about, or that another request replaces.
var Upload = rpc.Define[UploadRequest, UploadProgress](125, "Upload", operator)

// An UploadRequest says where a host's state goes.
type UploadRequest struct {
	ID             uint64 // random
	Base           []byte // an upload.Snapshot in JSON: an earlier one of the group, or else one that only names the place
	BytesPerSecond int64  // of state
}

// An UploadProgress has a snapshot once the upload has ended.
type UploadProgress struct {
	Bytes    int64    // of state, so far
	Snapshot []byte   // like UploadRequest.Base
	Damaged  []uint64 // those of the base's layers that are of no more use
}

// NoteBackup tells a history node of a whole backup, for its health and its metrics.
var NoteBackup = rpc.Define[BackupNote, None](126, "NoteBackup", operator)

// A BackupNote describes the newest whole backup. Times are in Unix seconds.
type BackupNote struct {
	Time     int64 // when its oldest snapshot was begun
	Due      int64 // from when it counts as too old
	Position entry.Position
}

// ReadImport returns the bytes at an offset of the import's manifest or shared part, and none at the file's end. It uses only the request's
// Name and Offset, and gives no Sum, since the caller knows each file's hash. A sequencer may need it before there can be a leader.
var ReadImport = rpc.Define[ChunkRequest, Chunk](124, "ReadImport", sequencer, relay, history).WithoutLease()

// A SnapshotID is random, so that it never names two different snapshots.
type SnapshotID struct {
	ID uint64
}

// A Snapshot is a folder of files that never change.
type Snapshot struct {
	ID    uint64
	Files []SnapshotFile
}

// A SnapshotFile is one file of a snapshot.
type SnapshotFile struct {
	Name  string
	Bytes int64
}

// A ChunkRequest names bytes that exist.
type ChunkRequest struct {
	ID     uint64
	Name   string
	Offset int64
	Bytes  int
}

// A Chunk holds all the bytes that were asked for.
type Chunk struct {
	Data []byte
	Sum  uint64 // xxHash64
}

// With returns the newer of two notes.
func (n BackupNote) With(other BackupNote) BackupNote {
	if other.Time >= n.Time {
		return other
	}
	return n
}
