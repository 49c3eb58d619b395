package entry

import "github.com/ethereum/go-ethereum/common"

//msgp:ignore Work

// Work is an entry with all that its outcome depends on.
type Work struct {
	Entry  *Entry
	Inputs []common.Hash // for each claim, the key's value just before the entry
	Code   [][]byte      // code that came with the inputs
	Doomed bool          // the sender's previous attempt was void
}
