//go:build slow

package console_test

import (
	"fmt"
	"math/big"
	"slices"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/roles/rolestest"
)

// markupToken has two decimals, and a symbol with HTML and a mark that reverses text. A call without input reports that 1,234.5 went to the payee.
func markupToken(payee common.Address) []byte {
	const symbol = "\u202e<img src=x><b>"
	word := func(n int) []byte { return common.BigToHash(big.NewInt(int64(n))).Bytes() }
	code := program.New()
	for selector, answer := range map[int][]byte{0x313ce567: word(2), 0x95d89b41: slices.Concat(word(32), word(len(symbol)), common.RightPadBytes([]byte(symbol), 32))} {
		returns := program.New().ReturnData(answer).Bytes()
		code.Push(0).Op(vm.CALLDATALOAD).Push(224).Op(vm.SHR).Push(selector).Op(vm.XOR)
		code.Push(len(returns)+3).Op(vm.PC, vm.ADD, vm.JUMPI).Append(returns).Op(vm.JUMPDEST)
	}
	code.Mstore(word(123450), 0).Push(payee).Op(vm.CALLER).Push(crypto.Keccak256([]byte("Transfer(address,address,uint256)"))).Push(32).Push(0).Op(vm.LOG3)
	return program.New().ReturnViaCodeCopy(code.Bytes()).Bytes()
}

func TestTheExplorerInABrowser(t *testing.T) {
	b := newBrowser(t)
	url := rolestest.Start(t, cluster.Shape{Gateways: 1, Groups: 2, History: 1}).File.URLs()[0]
	client, err := rpc.Dial(url)
	if err != nil {
		t.Fatal(err)
	}
	key, _ := crypto.GenerateKey()
	var nonce uint64
	send := func(to *common.Address, data []byte) (receipt *types.Receipt) {
		tx := &types.DynamicFeeTx{ChainID: big.NewInt(cluster.DevChainID), Nonce: nonce, To: to, Data: data, Gas: 1_000_000}
		raw, _ := types.MustSignNewTx(key, types.LatestSignerForChainID(tx.ChainID), tx).MarshalBinary()
		if err := client.Call(&receipt, "eth_sendRawTransactionSync", hexutil.Bytes(raw)); err != nil {
			t.Fatal(err)
		}
		nonce++
		return receipt
	}
	payee := common.Address{0xab}
	deployed := send(nil, markupToken(payee))
	var last *types.Receipt
	for range 30 {
		last = send(&deployed.ContractAddress, nil)
	}
	// hasRows presses a list's button until the list has ended.
	hasRows := func(list string, count int) {
		t.Helper()
		b.until(fmt.Sprintf(`(list => (list.querySelector('button')?.click(), /That is all|There are none/.test(list.innerText) && list.querySelectorAll('tbody tr').length === %d))
			(document.querySelector(%q))`, count, list))
	}
	click := func(selector string) { b.until("document.querySelector('" + selector + "').click() ?? true") }

	b.do(chromedp.Navigate(url))
	b.search(crypto.PubkeyToAddress(key.PublicKey).Hex())
	hasRows("#transactions", 31)
	b.sees("#transactions tbody tr:last-child", deployed.TxHash.Hex()[:8], "creation", "committed")

	b.search(payee.Hex())
	hasRows("#transactions", 0)
	hasRows("#transfers", 30)
	b.sees("#transfers tbody tr", last.TxHash.Hex()[:8], "1,234.5")
	b.until("document.querySelector('#transfers bdi').textContent === '<img src=x><b>' && !document.querySelector('#transfers img, #transfers b')")

	click(`#transfers a[href^="#block"]`)
	b.sees("#lookup", last.BlockHash.Hex(), "UTC")
	b.sees("#transactions tbody tr", last.TxHash.Hex()[:8])
	click(`#transactions a[href^="#tx"]`)
	b.sees("#lookup", last.TxHash.Hex(), "Transfer")

	b.search(deployed.BlockHash.Hex())
	b.sees("#lookup", "Block ", deployed.BlockHash.Hex())
	b.search("0")
	b.sees("#lookup", "Block 0", "There are none")
}
