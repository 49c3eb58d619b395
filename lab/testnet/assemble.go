package testnet

import (
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/core/vm"
)

// These are parts for Assemble.
type (
	Label string // a JUMPDEST
	Mark  string // a place, without an opcode
	To    string // pushes the offset of either
)

// Assemble takes opcodes, labels, raw bytes, and numbers, which it pushes.
func Assemble(parts ...any) (code []byte) {
	places, uses := map[string]int{}, map[int]string{}
	for _, part := range parts {
		switch p := part.(type) {
		case vm.OpCode:
			code = append(code, byte(p))
		case int:
			value := big.NewInt(int64(p)).Bytes()
			code = append(append(code, byte(vm.PUSH0)+byte(len(value))), value...)
		case []byte:
			code = append(code, p...)
		case Label:
			places[string(p)], code = len(code), append(code, byte(vm.JUMPDEST))
		case Mark:
			places[string(p)] = len(code)
		case To:
			uses[len(code)+1], code = string(p), append(code, byte(vm.PUSH2), 0, 0)
		default:
			panic(fmt.Sprintf("can't assemble a %T", part))
		}
	}
	for at, name := range uses {
		code[at], code[at+1] = byte(places[name]>>8), byte(places[name])
	}
	return code
}

// Creation returns the init code that deploys some code.
func Creation(code []byte) []byte {
	return Assemble(len(code), vm.DUP1, To("code"), 0, vm.CODECOPY, 0, vm.RETURN, Mark("code"), code)
}
