package evm

import (
	"reflect"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/entry"
)

func TestGrowth(t *testing.T) {
	one, a, b := common.Hash{1}, entry.Key{Address: common.Address{0xa}}, entry.Key{Address: common.Address{0xb}}
	r := &Result{Code: [][]byte{make([]byte, 1000)}, Accesses: []Access{
		{Key: a, After: one}, {Key: b, Before: one}, {Key: a, After: one}, {Key: a, Before: one, After: common.Hash{2}}, {Key: b},
		{Key: entry.Key{Address: a.Address, Kind: entry.Code}, After: one},
		{Key: entry.Key{Address: a.Address, Kind: entry.Nonce}, After: one},
		{Key: entry.Key{Address: b.Address, Kind: entry.Balance}, After: one},
	}}
	want := entry.Growth{
		Permanent: 1200,
		Clearable: []entry.ContractBytes{{Contract: a.Address, Bytes: 200}, {Contract: b.Address, Bytes: -100}, {Contract: entry.Pooled, Bytes: 100}},
		Created:   []common.Address{a.Address},
	}
	if got := r.Growth(); !reflect.DeepEqual(got, want) || got.Bytes() != 1400 {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
