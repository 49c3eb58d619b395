package entry

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tinylib/msgp/msgp"
)

var someClaims = Claims{
	{Key: Key{Address: common.Address{1}, Kind: Code}, Witness: Witness{common.Hash{9}, Forever}, Group: 300},
	{Key: Key{Address: common.Address{1}, Slot: common.Hash{31: 7}}, Write: true, Witness: Witness{AsOf: 5}, Group: 300, Writer: 8},
	{Key: Key{Address: common.Address{2}, Kind: Logs}},
}

func roundTrip(t *testing.T, sent Claims) {
	data, _ := sent.MarshalMsg(nil)
	var got Claims
	if _, err := got.UnmarshalMsg(data); err != nil || !slices.Equal(sent, got) {
		t.Fatalf("%v\nsent %v\n got %v", err, sent, got)
	}
	if len(data) > sent.Msgsize() {
		t.Fatalf("%d bytes, but Msgsize is %d", len(data), sent.Msgsize())
	}
}

func TestClaimsSurviveEncoding(t *testing.T) { roundTrip(t, someClaims) }

// FuzzClaims starts inside the outer header, which would stop most mutations.
func FuzzClaims(f *testing.F) {
	data, _ := someClaims.MarshalMsg(nil)
	f.Add(data[msgp.BytesPrefixSize:])
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0x0f})
	f.Fuzz(func(t *testing.T, body []byte) {
		var claims Claims
		if _, err := claims.UnmarshalMsg(msgp.AppendBytes(nil, body)); err == nil {
			roundTrip(t, claims)
		}
	})
}
