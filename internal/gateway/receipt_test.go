package gateway_test

import (
	"encoding/json"
	"testing"
)

func TestTheGatewayOfASendGivesTheSameReceiptAsTheLog(t *testing.T) {
	u := newUser(t)
	for _, code := range [][]byte{{0x5f, 0x5f, 0x5f, 0xa1}, {0x60, 0x01, 0x5f, 0xfd}} { // one logs, and one reverts with a byte
		hash := u.call("eth_sendRawTransaction", u.next(nil, code)).Str
		var own json.RawMessage
		u.equal("error", u.sends.Call(&own, "eth_getTransactionReceipt", hash), nil)
		u.equal("receipt", string(own), u.call("eth_getTransactionReceipt", hash).Raw)
	}
}

// BenchmarkSendAndGetReceipt is what most client libraries do.
func BenchmarkSendAndGetReceipt(b *testing.B) {
	u := newUser(b)
	for b.Loop() {
		var receipt json.RawMessage
		u.equal("error", u.sends.Call(&receipt, "eth_getTransactionReceipt", u.call("eth_sendRawTransaction", u.next(&u.address, nil)).Str), nil)
	}
}
