package logstore

import (
	"encoding/binary"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/entry"
)

func TestSievesHoldEveryHashFromTheirStartAndFewOthers(t *testing.T) {
	t.Parallel()
	const last, kept = 3*sieveCapacity + 10, sieveCapacity
	hashOf := func(p entry.Position) common.Hash {
		return crypto.Keccak256Hash(binary.BigEndian.AppendUint64(nil, uint64(p)))
	}
	s, e := sieves{from: 1}, new(entry.Entry)
	for p := entry.Position(1); p <= last; p++ {
		e.Position, e.Hash = p, hashOf(p)
		s.add(e, max(p, kept)-kept)
	}
	if s.from == 1 || s.from > last-kept {
		t.Fatalf("they start at %d of %d", s.from, last)
	}
	strangers := 0
	for p := s.from; p <= last; p += 7 {
		if !s.mayHold(hashOf(p)) {
			t.Fatalf("position %d is missing", p)
		}
		if s.mayHold(hashOf(last + p)) {
			strangers++
		}
	}
	if asked := int(last-s.from) / 7; strangers > asked/50 {
		t.Errorf("%d strangers of %d were taken for members", strangers, asked)
	}
}
