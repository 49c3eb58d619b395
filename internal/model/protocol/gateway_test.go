package protocol

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tinylib/msgp/msgp"
)

// Release 4 reads a map, and skips the fields that it does not know.
func TestAQuestionAboutCopiesHasItsHashesWhereRelease4LooksForThem(t *testing.T) {
	hash := common.Hash{1}
	encoded, _ := (&CopiesRequest{Hashes: []common.Hash{hash}, Withdrawals: []Withdrawal{{IsSet: true, Client: "team"}}, Gaps: []Gap{{Nonce: 1}}}).MarshalMsg(nil)
	fields, _, err := msgp.ReadMapStrIntfBytes(encoded, nil)
	if hashes, _ := fields["Hashes"].([]any); err != nil || len(hashes) != 1 || common.BytesToHash(hashes[0].([]byte)) != hash {
		t.Errorf("it reads as %v (%v)", fields, err)
	}
}
