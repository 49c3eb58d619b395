//go:build slow

package console_test

import (
	"crypto/ecdsa"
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
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/ops/roles"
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

// A wallet sends from a new key.
type wallet struct {
	t      *testing.T
	client *rpc.Client
	key    *ecdsa.PrivateKey
	nonce  uint64
}

func newWallet(t *testing.T, url string) *wallet {
	client, err := rpc.Dial(url)
	if err != nil {
		t.Fatal(err)
	}
	key, _ := crypto.GenerateKey()
	return &wallet{t: t, client: client, key: key}
}

func (w *wallet) sign(to *common.Address, data []byte) hexutil.Bytes {
	tx := &types.DynamicFeeTx{ChainID: big.NewInt(cluster.DevChainID), Nonce: w.nonce, To: to, Data: data, Gas: 1_000_000}
	raw, _ := types.MustSignNewTx(w.key, types.LatestSignerForChainID(tx.ChainID), tx).MarshalBinary()
	w.nonce++
	return raw
}

func (w *wallet) send(to *common.Address, data []byte) (receipt *types.Receipt) {
	if err := w.client.Call(&receipt, "eth_sendRawTransactionSync", w.sign(to, data)); err != nil {
		w.t.Fatal(err)
	}
	return receipt
}

// sendAndLeave waits for no answer.
func (w *wallet) sendAndLeave(to *common.Address) common.Hash {
	raw := w.sign(to, nil)
	go w.client.CallContext(w.t.Context(), nil, "eth_sendRawTransactionSync", raw)
	return crypto.Keccak256Hash(raw)
}

func TestTheExplorerInABrowser(t *testing.T) {
	b := newBrowser(t)
	url := rolestest.Start(t, cluster.Shape{Gateways: 1, Groups: 2, History: 1}).File.URLs()[0]
	w := newWallet(t, url)
	key, send := w.key, w.send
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

	click(`a[href="#blocks"]`)
	b.until("(list => (list.querySelector('button')?.click(), list.innerText.includes('That is all')))(document.getElementById('blocks'))")
	b.sees("#blocks", deployed.BlockHash.Hex()[:8], last.BlockHash.Hex()[:8])

	b.search(deployed.ContractAddress.Hex()[2:])
	hasRows("#reported", 30)
	click(`#reported a[href^="#tx"]`)
	b.sees("#lookup", last.TxHash.Hex(), "UTC")
	b.until("document.title.startsWith('tx 0x') && (history.back() ?? true)")
	b.until("document.querySelectorAll('#reported tbody tr').length === 30")
	b.do(chromedp.EmulateViewport(390, 800))
	const fits = "[document.documentElement, ...document.querySelectorAll('#lookup section')].every(e => e.scrollWidth <= e.clientWidth)"
	b.until(fits)

	refusal := slices.Concat(crypto.Keccak256([]byte("ERC20InsufficientBalance(address,uint256,uint256)"))[:4], common.LeftPadBytes(payee[:], 32), common.MaxHash[:], make([]byte, 32))
	for reason, data := range map[string][]byte{"ERC20InsufficientBalance(0xab0000…0000, 115,792,": refusal, "execution reverted: 0xc0ffee": {0xc0, 0xff, 0xee}} {
		failed := send(nil, program.New().Mstore(data, 0).Push(len(data)).Op(vm.PUSH0, vm.REVERT).Bytes())
		b.search(failed.TxHash.Hex())
		b.sees("#lookup", reason, "made no contract")
		b.until(fits + " && !document.body.innerText.includes('Creates')")
	}
	b.search(last.TxHash.Hex()[:8])
	b.sees("#lookup", "whole hash")
	b.until("outcomePill({status: '0x0', expired: true}).textContent === 'expired'")

	for range 25 { // bug 706: a whole page without a transfer
		send(&deployed.ContractAddress, hexutil.MustDecode("0x313ce567"))
	}
	b.search(deployed.ContractAddress.Hex())
	b.sees("#reported", "none in 25 transactions")
	hasRows("#reported", 1+30)

	for link, shown := range map[string]string{ // as wallets make them
		"/tx/" + last.TxHash.Hex(): last.TxHash.Hex(), "/address/" + payee.Hex(): "1,234.5",
		"/block/" + last.BlockNumber.String(): last.BlockHash.Hex(), "/block/" + deployed.BlockHash.Hex(): deployed.BlockHash.Hex(),
	} {
		b.do(chromedp.Navigate("about:blank"), chromedp.Navigate(url+link))
		b.sees("#lookup", shown)
	}
}

func TestWhatFailsToLoadIsNotShownAsAFact(t *testing.T) {
	b := newBrowser(t)
	c := rolestest.Start(t, cluster.Shape{Sequencers: 1, Gateways: 2, Groups: 2, History: 1})
	w, payee := newWallet(t, c.File.URLs()[0]), common.Address{0xab}
	token := w.send(nil, markupToken(payee)).ContractAddress
	paid := w.send(&token, nil)
	group := placement.ByHash(token, 2)
	host := fmt.Sprintf("host-%d-0", group)
	b.do(chromedp.Navigate(c.File.URLs()[0] + "#address/" + payee.Hex()))
	b.sees("#transfers", "1,234.5")

	c.Stop(host)
	b.do(chromedp.Navigate(c.File.URLs()[1] + "#address/" + payee.Hex())) // this gateway has never read the token
	b.sees("#transfers", "123,450 base units: its decimals can’t be read")
	b.until(fmt.Sprintf("location.hash = '#group/%d'", group))
	b.until(`/Size\s+unknown[^]*Lag\s+unknown/.test(document.getElementById('lookup').innerText)`)
	waiting := newWallet(t, c.File.URLs()[1]).sendAndLeave(&token)
	b.sees("#lookup", "1 transaction")
	b.search(waiting.Hex())
	b.sees("#lookup", "not finished", fmt.Sprintf("group %d, which is down", group))
	c.Start(host, roles.Run)
	b.sees("#lookup", "committed", "wait for a group")

	c.Stop("sequencer-0")
	newWallet(t, c.File.URLs()[1]).sendAndLeave(&token)
	b.search("")
	b.sees("#problems", "No sequencer leads")
	b.sees("#waiting", "the log")
	b.sees("#map", "no log")
	b.until("!/is down: 0|a core/.test(document.body.innerText)")
	b.search(paid.TxHash.Hex())
	b.sees("#lookup", "Could not load", "Try again")
	c.Start("sequencer-0", roles.Run)
	b.sees("#lookup", "committed")
}
