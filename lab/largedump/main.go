// Largedump writes a state of any size as "geth dump" would, with its roots, for scripts/import.sh.
// go-ethereum's own code needs a contract's whole storage in memory for that.
package main

import (
	"bufio"
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"os"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/holiman/uint256"

	"weft.dev/weft/internal/platform/sorter"
)

// code adds one to the slot that its input names.
var code = common.FromHex("5f3554600101" + "5f355500")

func hashOf(n int) common.Hash { return crypto.Keccak256Hash(fmt.Append(nil, n)) }

// slotAt returns a slot like an element of a mapping, and a value like a token's balance.
func slotAt(i int) (slot common.Hash, value []byte) {
	return hashOf(i), append([]byte{1}, hashOf(^i).Bytes()[:11]...)
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// rootOf returns that of a trie with so many leaves.
func rootOf(count int, leaf func(i int) (preimage []byte, value any)) common.Hash {
	sorted, t := sorter.Sorter{RunBytes: 64 << 20}, trie.NewStackTrie(nil)
	for i := range count {
		preimage, value := leaf(i)
		encoded, err := rlp.EncodeToBytes(value)
		check(cmp.Or(err, sorted.Add(crypto.Keccak256(preimage), encoded)))
	}
	check(sorted.Drain(context.Background(), func(key, value []byte) error { return t.Update(key, common.CopyBytes(value)) }))
	return t.Hash()
}

func main() {
	slots := flag.Int("slots", 1_000_000, "in the first account, which is the only contract")
	accounts := flag.Int("accounts", 50_000, "in all")
	flag.Parse()

	contract := &types.StateAccount{Nonce: 1, Balance: new(uint256.Int), CodeHash: crypto.Keccak256(code)}
	contract.Root = rootOf(*slots, func(i int) ([]byte, any) { slot, value := slotAt(i); return slot[:], value })
	accountAt := func(i int) (address []byte, a *types.StateAccount) {
		if a = contract; i > 0 {
			a = &types.StateAccount{Nonce: uint64(i % 50), Balance: uint256.NewInt(uint64(i)), Root: types.EmptyRootHash, CodeHash: types.EmptyCodeHash[:]}
		}
		return hashOf(i).Bytes()[:common.AddressLength], a
	}
	out := bufio.NewWriterSize(os.Stdout, 1<<20)
	fmt.Fprintf(out, `{"root":"%s"}`+"\n", rootOf(*accounts, func(i int) ([]byte, any) { return accountAt(i) }))
	for i := range *accounts {
		address, a := accountAt(i)
		fmt.Fprintf(out, `{"balance":"%s","nonce":%d,"root":"%s","codeHash":"%#x",`, a.Balance.Dec(), a.Nonce, a.Root, a.CodeHash)
		if a == contract {
			fmt.Fprintf(out, `"code":"%#x","storage":{`, code)
			for j, comma := 0, ""; j < *slots; j, comma = j+1, "," {
				slot, value := slotAt(j)
				fmt.Fprintf(out, `%s"%#x":"%x"`, comma, slot[:], value)
			}
			fmt.Fprint(out, "},")
		}
		fmt.Fprintf(out, `"address":"%#x","key":"%#x"}`+"\n", address, crypto.Keccak256(address))
	}
	check(out.Flush())
}
