// Package version1 is the frozen copy of what the first release, 470fde3b, stored and derived: the shapes of its records on
// disk, and its headers, block hashes, system transactions and logIndex. The packages under it are the rules that turned
// its Raft records into batches. That release's data must open for ever, and its blocks and receipts never change.
//
// So nothing in this folder changes, and it imports nothing else of Weft. Its tests hold it to literal values and
// files that the release made. Package stored converts its types to the live ones.
package version1

// LogIndex returns the logIndex of the nth log, from 0, of the transaction at txIndex in its block.
func LogIndex(txIndex, n uint32) uint64 { return uint64(txIndex)<<16 | uint64(n) }
