package draft

import (
	"bytes"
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
	// The counter's account is sought among so many of a run's last keys.
	recentKeys = 8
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
	var tried []uint64
	for _, a := range *all {
		if a.tag == last.Tag {
			tried = append(tried, a.count)
		}
	}
	if last.IsAssumed {
		count, _ = countIn(&last.Known.Value)
	}
	words := tx.Data[min(4, len(tx.Data)):]
	candidates := countsIn(words[placeOfLastNamed(words, d.Run.Result.Accesses):], count)
	if len(tried) > 0 || len(candidates) == 0 {
		candidates = slices.DeleteFunc(countsIn(words, count), func(c uint64) bool { return slices.Contains(tried, c) })
		slices.Sort(candidates)
	}
	if len(candidates) == 0 || len(tried) >= triesPerCounter {
		return false
	}
	*all = append(*all, assumption{last.Tag, candidates[0]})
	return true
}

// countsIn returns, in their order, the numbers in some words that a counter might be about to reach.
func countsIn(words []byte, count uint64) (found []uint64) {
	for ; len(words) >= common.HashLength; words = words[common.HashLength:] {
		if expected, _ := countIn((*common.Hash)(words)); expected > count && expected-count <= mostBehind { // the word's other bytes may name the counter
			found = append(found, expected)
		}
	}
	return found
}

// placeOfLastNamed returns where some words name the contract that a run has used last of those that they name, or else their end.
// A batch has a count for each of its accounts, and that as a rule follows the account.
func placeOfLastNamed(words []byte, accesses []evm.Access) int {
	for i := len(accesses) - 1; i >= max(len(accesses)-recentKeys, 0); i-- {
		name := common.BytesToHash(accesses[i].Key.Address[:])
		if at := bytes.Index(words, name[:]); at >= 0 && at%common.HashLength == 0 {
			return at
		}
	}
	return len(words)
}
