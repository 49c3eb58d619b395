package entry

import (
	"bytes"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"
)

// Bug 337. The first release let a genesis put a contract at any address, and the emitter's code would hide that contract.
func TestNoEarlierGenesisCouldChooseTheEmittersAddress(t *testing.T) {
	if want := crypto.Keccak256([]byte("weft emitter"))[:18]; !bytes.HasPrefix(Emitter[:], want) {
		t.Errorf("the emitter is at %s, which does not begin with %x", Emitter, want)
	}
}
