package calls

import (
	"encoding/json"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/entry"
)

// The test changes the code after it has been read, which only a second hashing would notice.
func TestOverriddenCodeIsHashedOnce(t *testing.T) {
	var overrides StateOverrides
	if err := json.Unmarshal([]byte(`{"0x0000000000000000000000000000000000000000": {"code": "0x5b"}}`), &overrides); err != nil {
		t.Fatal(err)
	}
	state := Overridden{Overrides: overrides}
	code, _ := state.Code(common.Address{}, common.Hash{})
	want := crypto.Keccak256Hash(code)
	code[0]++
	if got, _ := state.Get(entry.Key{Kind: entry.Code}); got != want {
		t.Errorf("the hash is %v, not %v", got, want)
	}
}
