package protocol

import (
	"weft.dev/weft/internal/platform/rpc"
)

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
