// Package version1 holds what the first release, 470fde3b, derived at every read: headers, block hashes, system
// transactions and logIndex. Blocks and receipts of that release never change, so this package is frozen:
// it imports nothing else of Weft, and its tests hold it to literal values that the release gave.
package version1

// LogIndex returns the logIndex of the nth log, from 0, of the transaction at txIndex in its block.
func LogIndex(txIndex, n uint32) uint64 { return uint64(txIndex)<<16 | uint64(n) }
