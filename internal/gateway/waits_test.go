//go:build slow

package gateway_test

import (
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/lab/testnet"
)

// awaitStatus waits until some fields of weft_status are as wanted.
func (u *user) awaitStatus(t *testing.T, hash common.Hash, fields, want string) {
	t.Helper()
	if !testnet.Within(testnet.Patience, func() bool { return u.call("weft_status", hash).Get(fields).Raw == want }) {
		t.Fatalf("the status is %s, and %s should be %s", u.call("weft_status", hash), fields, want)
	}
}

func TestAnyGatewaySaysWhatATransactionWaitsFor(t *testing.T) {
	u := newUser(t)
	contract := u.unreadContract()
	var stuck, next common.Hash
	t.Run("while its group is paused", func(t *testing.T) {
		first := stuckCall(t, u, contract)
		second := u.next(&u.address, nil)
		stuck, next = crypto.Keccak256Hash(first), crypto.Keccak256Hash(second)
		u.equal("before it is sent", u.call("weft_status", stuck).Raw, `{"status":"unknown"}`)
		u.fails(4, "timed out", "eth_sendRawTransactionSync", first, 1, testnet.Object{"blockNumberMax": "0xffffffff"})
		u.fails(4, "timed out", "eth_sendRawTransactionSync", second, 1)

		group := u.call("weft_groupOf", contract).Raw
		u.awaitStatus(t, stuck, "[status,waits.0.for,waits.0.group,waits.0.saved,waits.0.blockNumberMax]", `["waiting","group",`+group+`,false,"0xffffffff"]`)
		u.awaitStatus(t, next, "[waits.0.for,waits.0.nonce]", `["nonce",`+u.call("eth_getTransactionCount", u.address, "latest").Raw+`]`)
	})
	for hash, step := range map[common.Hash]string{stuck: "wait for a group", next: "wait for a nonce"} {
		u.awaitStatus(t, hash, "[status,timeline.0.step]", `["committed","`+step+`"]`)
		u.equal("its position", u.call("weft_status", hash).Get("position"), u.call("eth_getTransactionReceipt", hash).Get("position"))
	}
	u.fails(-32602, "invalid argument 0", "weft_status", "0x01")
}

func TestHotKeysAreThoseOfOneContract(t *testing.T) {
	u := newUser(t)
	counter := u.deploy(program.New().Push(7).Op(vm.SLOAD).Push(1).Op(vm.ADD).Push(7).Op(vm.SSTORE).Push(8).Op(vm.SLOAD))
	want := `["storage","0x` + strings.Repeat("0", 63) + `7",1]`
	if !testnet.Within(testnet.Patience, func() bool {
		u.send(counter, nil)
		hot := u.call("weft_hotKeys", counter)
		return hot.Get("[keys.0.kind,keys.0.slot,keys.#]").Raw == want && hot.Get("attempts").Num == hot.Get("keys.0.writes").Num
	}) {
		t.Errorf("got %s", u.call("weft_hotKeys", counter))
	}
	u.equal("an account without traffic", u.call("weft_hotKeys", common.Address{1, 2, 3}).Raw, `{"attempts":0,"voids":0,"sampled":false,"keys":[]}`)
	u.fails(-32602, "invalid argument 0", "weft_hotKeys", "0x01")
}
