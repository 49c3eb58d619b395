package draft

import (
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/model/entry"
)

// Smart accounts, forwarders and bridges count their calls, and a call names the count that it expects. While the calls before it are on
// their way, its run here stops at that counter. The lane would have to find all its other keys, and each round trip there stops its sender.
//
// So a run that fails just after reading a small number is repeated on a slightly higher number from the call's own data.
// That only finds keys and checks signatures for the lane, which predicts the call. No such run's claims reach the log.
const (
	// A counter is taken to be behind by mostBehind at most.
	mostBehind = 256
	// A search tries so many values for one key, and for all keys together.
	triesPerCounter, mostTries = 3, 12
)

// An assumption is a value that a job's runs take a key to have, for as long as the key is known to have a lower one.
type assumption struct {
	tag, count uint64
}

// Assumptions only grow, so a worker may read them. The last for a key holds.
type Assumptions []assumption

// countIn returns the number in a word's last bytes, and whether there is nothing before them.
func countIn(word *common.Hash) (count uint64, isAll bool) {
	return binary.BigEndian.Uint64(word[24:]), [24]byte(word[:24]) == [24]byte{}
}

// raise changes a key's value to the assumed one, and reports whether it has.
func (all Assumptions) raise(tag uint64, value *common.Hash) bool {
	for _, a := range slices.Backward(all) {
		if count, isAll := countIn(value); a.tag == tag && isAll && count < a.count {
			binary.BigEndian.PutUint64(value[24:], a.count)
			return true
		}
	}
	return false
}

// AssumeCount adds an assumption and reports true, if a transaction's run may have failed at a counter.
func (all *Assumptions) AssumeCount(tx *evm.Tx, d *Draft) bool {
	if d.Run.Result.Err == nil || !d.Run.IsWhole() || len(d.Reads) == 0 || len(*all) >= mostTries {
		return false
	}
	last, access := &d.Reads[len(d.Reads)-1], &d.Run.Result.Accesses[len(d.Reads)-1]
	count, isAll := countIn(&access.Before)
	if !isAll || access.Key.Kind != entry.Storage || !last.Known.Seen {
		return false
	}
	tries := 0
	for _, a := range *all {
		if a.tag == last.Tag {
			tries++
		}
	}
	behind := uint64(mostBehind + 1)
	for data := tx.Data[min(4, len(tx.Data)):]; len(data) >= common.HashLength; data = data[common.HashLength:] {
		if expected, _ := countIn((*common.Hash)(data)); expected > count { // the word's other bytes may name the counter
			behind = min(behind, expected-count)
		}
	}
	if behind > mostBehind || tries >= triesPerCounter {
		return false
	}
	*all = append(*all, assumption{last.Tag, count + behind})
	return true
}
