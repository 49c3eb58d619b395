//go:build slow

package gateway_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
)

func TestAnAccessListHasNoPrecompile(t *testing.T) {
	u := newUser(t)
	code := program.New().Call(nil, common.Address{19: 4}, 0, 0, 0, 0, 0).Push(2).Op(vm.BALANCE).Push(3).Op(vm.EXTCODEHASH)
	call := object{"to": u.deploy(code), "accessList": []object{{"address": common.Address{19: 1}, "storageKeys": []any{common.Hash{}}}}}
	u.equal("the list", u.call("eth_createAccessList", call).Get("accessList").Raw, "[]")
}

func TestAnAccessListCoversTheRunThatUsesIt(t *testing.T) {
	u := newUser(t)
	// It reads slot 0 without a list, and slot 1 once a list has taken some of its gas.
	settles := u.deploy(program.New().Push(78_000).Op(vm.GAS, vm.LT, vm.SLOAD))
	u.equal("the slots", u.call("eth_createAccessList", object{"to": settles, "gas": "0x186a0"}).Get("accessList.#.storageKeys.#"), "[2]")
	never := u.deploy(program.New().Op(vm.GAS, vm.SLOAD))
	u.equal("the slots of a run that always differs", u.call("eth_createAccessList", object{"to": never}).Get("accessList.#.storageKeys.#"), "[15]")
}
