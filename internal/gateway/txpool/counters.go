package txpool

import (
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"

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

// assumptions only grow, so a worker may read them. The last for a key holds.
type assumptions []assumption

// countIn returns the number in a word's last bytes, and whether there is nothing before them.
func countIn(word *common.Hash) (count uint64, isAll bool) {
	return binary.BigEndian.Uint64(word[24:]), [24]byte(word[:24]) == [24]byte{}
}

// raise changes a key's value to the assumed one, and reports whether it has.
func (all assumptions) raise(tag uint64, value *common.Hash) bool {
	for _, a := range slices.Backward(all) {
		if count, isAll := countIn(value); a.tag == tag && isAll && count < a.count {
			binary.BigEndian.PutUint64(value[24:], a.count)
			return true
		}
	}
	return false
}

// assumeCount adds an assumption and reports true, if the job's run may have failed at a counter.
func (j *job) assumeCount() bool {
	s, d := &j.search, j.prepared
	if d.run.Result.Err == nil || !d.run.IsWhole() || len(d.reads) == 0 || s.assumesNothing || len(s.assumptions) >= mostTries {
		return false
	}
	last, access := &d.reads[len(d.reads)-1], &d.run.Result.Accesses[len(d.reads)-1]
	count, isAll := countIn(&access.Before)
	if !isAll || access.Key.Kind != entry.Storage || !last.known.Seen {
		return false
	}
	tries := 0
	for _, a := range s.assumptions {
		if a.tag == last.tag {
			tries++
		}
	}
	behind := uint64(mostBehind + 1)
	for data := j.tx.Data[min(4, len(j.tx.Data)):]; len(data) >= common.HashLength; data = data[common.HashLength:] {
		if expected, _ := countIn((*common.Hash)(data)); expected > count { // the word's other bytes may name the counter
			behind = min(behind, expected-count)
		}
	}
	if behind > mostBehind || tries >= triesPerCounter {
		return false
	}
	s.assumptions = append(s.assumptions, assumption{last.tag, count + behind})
	return true
}
