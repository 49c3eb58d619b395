package evm

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/entry"
)

type one struct{ code []byte }

func (o one) Get(k entry.Key) (common.Hash, bool) {
	if k.Kind == entry.Code {
		return crypto.Keccak256Hash(o.code), true
	}
	return common.Hash{}, true
}
func (o one) Code(common.Address, common.Hash) ([]byte, bool) { return o.code, true }

func TestStore(t *testing.T) {
	r := NewMachine(1).Run(Env{}, &Message{To: &common.Address{1}, Gas: 100000}, one{common.FromHex("6001600155")})
	if r.Err != nil || r.GasUsed != 43106 || len(r.Accesses) != 3 {
		t.Fatalf("%+v", r)
	}
}
