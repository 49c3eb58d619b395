package protocol

import (
	"bytes"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tinylib/msgp/msgp"

	"weft.dev/weft/internal/platform/rpc"
)

// Earlier builds of this wire version send no ages, and skip a field that they don't know.
func TestRefusedCopiesAreExchangedWithAGatewayThatKnowsNoAges(t *testing.T) {
	held, refused := common.Hash{1}, common.Hash{2}
	field := func(name string, hash common.Hash) []byte {
		return msgp.AppendBytes(msgp.AppendArrayHeader(msgp.AppendString(nil, name), 1), hash[:])
	}
	fields := append(field("Held", held), field("Refused", refused)...)

	var theirs CopiesReply
	if err := rpc.Decode(append(msgp.AppendMapHeader(nil, 2), fields...), &theirs); err != nil {
		t.Fatal(err)
	}
	if len(theirs.Refused) != 1 || theirs.Refused[0] != refused || theirs.AgeOf(0) != 0 {
		t.Errorf("their reply reads as %+v", theirs)
	}

	ours := CopiesReply{Held: []common.Hash{held}, Refused: []common.Hash{refused}, Ages: []time.Duration{time.Second}}
	if encoded, err := ours.MarshalMsg(nil); err != nil || !bytes.Contains(encoded, fields) || ours.AgeOf(0) != time.Second {
		t.Errorf("our reply is %x (%v), and must have the fields %x", encoded, err, fields)
	}
}
