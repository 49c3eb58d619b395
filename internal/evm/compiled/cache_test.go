package compiled

import (
	"encoding/binary"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
)

func TestAFloodOfCodePushesOutOnlyWhatIsNotUsed(t *testing.T) {
	cache, used, idle := NewCache(), []byte{1}, []byte{2}
	kept := cache.add(crypto.Keccak256Hash(used), used)
	cache.add(crypto.Keccak256Hash(idle), idle)
	code := make([]byte, params.MaxCodeSize)
	for i := range uint64(3 * maxGenerationBytes / len(code)) {
		binary.BigEndian.PutUint64(code[1000:], i)
		cache.add(crypto.Keccak256Hash(code), code)
		if cache.find(crypto.Keccak256Hash(used)) != kept {
			t.Fatalf("code in use was dropped after %d others", i)
		}
	}
	if n := len(cache.young.byCode) + len(cache.old.byCode); n*len(code) > 2*maxGenerationBytes || cache.find(crypto.Keccak256Hash(idle)) != nil {
		t.Errorf("%d shapes are left, and the idle one is %v", n, cache.find(crypto.Keccak256Hash(idle)))
	}
}

func TestAFullShapesConstantsAllHaveAnOperand(t *testing.T) {
	if most := maxShapeBytes/constantBytes + maxHeight + 2*maxOpcodes; registerCount+most > int(^operand(0)) {
		t.Errorf("a shape can have %d constants", most)
	}
}
