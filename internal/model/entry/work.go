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

// Changes returns an outcome's Changes, given each claim's last value.
func (w *Work) Changes(after []common.Hash, isVoid bool) []Change {
	claims, count := w.Entry.Claims, 0
	for i := range claims {
		if claims[i].Write || isVoid {
			count++
		}
	}
	changes := make([]Change, count)
	for i := len(claims) - 1; count > 0; i-- {
		if c := &claims[i]; c.Write || isVoid {
			count--
			to := &changes[count]
			to.Key, to.Group, to.Before, to.After = c.Key, c.Group, w.Inputs[i], after[i]
		}
	}
	return changes
}
