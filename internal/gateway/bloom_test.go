package gateway_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"weft.dev/weft/lab/known"
)

func TestAHeadersBloomNeverDeniesALog(t *testing.T) {
	known.Bug(t, 30)
	u := newUser(t)
	coin := u.deployToken()
	block := u.call("eth_getBlockByHash", u.send(coin, transfer(1)).Get("blockHash").Str, false)
	if !types.BloomLookup(types.BytesToBloom(common.FromHex(block.Get("logsBloom").Str)), coin) {
		t.Errorf("block %s has a log of %s, and its bloom says that it has none", block.Get("number").Str, coin)
	}
}
