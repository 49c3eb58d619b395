//go:build slow

package gateway_test

import (
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/holiman/uint256"
)

// The call's own block has the hashes of only 257 before it.
func TestBlockhashFollowsAnOverriddenNumber(t *testing.T) {
	u := newUser(t)
	teller := u.deploy(program.New().Op(vm.PUSH0, vm.CALLDATALOAD, vm.BLOCKHASH, vm.PUSH0, vm.MSTORE).Return(0, 32))
	for number(u.call("eth_blockNumber")) < 263 {
		u.call("eth_getBlockByHash", u.send(&u.address, nil).Get("blockHash").Str, false)
	}
	base := number(u.call("eth_blockNumber"))
	for _, c := range []struct{ number, asked uint64 }{{2, 1}, {2, 0}, {base - 5, base - 5 - 256}, {base - 1, base - 2}, {base + 1, base}} {
		call := object{"to": teller, "input": common.Hash(uint256.NewInt(c.asked).Bytes32())}
		at, override := hexutil.Uint64(base), object{"number": hexutil.Uint64(c.number)}
		want := u.call("eth_getBlockByNumber", hexutil.Uint64(c.asked), false).Get("hash").Str
		u.equal("in a call", u.call("eth_call", call, at, object{}, override), want)
		traced := u.call("debug_traceCall", call, at, object{"blockOverrides": override}).Get("returnValue").Str
		u.equal("in a trace", strings.TrimPrefix(traced, "0x"), want[2:])
	}
}

func TestAnOverriddenNumberLeavesPrevrandaoAlone(t *testing.T) {
	u := newUser(t)
	teller := u.deploy(program.New().Op(vm.PREVRANDAO, vm.PUSH0, vm.MSTORE).Return(0, 32))
	for number(u.call("eth_blockNumber")) < 3 {
		u.send(&u.address, nil)
	}
	base := hexutil.Uint64(number(u.call("eth_blockNumber")))
	want := u.call("eth_getBlockByNumber", base, false).Get("mixHash").Str
	call := object{"to": teller}
	for _, other := range []hexutil.Uint64{base - 1, base + 1} {
		u.equal("the mix", u.call("eth_call", call, base, object{}, object{"number": other}), want)
	}
}
