// Command bridge makes a withdrawal on Weft, and has it paid out on another chain: once, and only if it is real.
//
//	go run ./cmd/weft dev                       # in one terminal
//	anvil --port 9545                           # in another
//	cd e2e && npm install                       # for forge, solc and OpenZeppelin's contracts
//	FOUNDRY_PROFILE=bridge npx forge build
//	go run ../examples/bridge
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math/big"
	"os"
	"path/filepath"

	"github.com/ethereum/go-ethereum/accounts/abi"
	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"

	"weft.dev/weft/proofs"
)

// devKey is that of the first funded account, on a dev network and on anvil.
var devKey = must(crypto.HexToECDSA("ac0974bec39a17e36ba4a6b4d238ff944bacb478cbed5efcae784d7bf4f2ff80"))

var (
	weftURL  = flag.String("rpc", "http://127.0.0.1:8545", "a gateway")
	otherURL = flag.String("other", "http://127.0.0.1:9545", "the chain that pays")
	built    = flag.String("built", "build/bridge/Bridge.sol", "the folder in which forge has put Bridge.sol's contracts")
)

func main() {
	flag.Parse()
	log.SetFlags(0)
	weft, other := connect(*weftURL), connect(*otherURL)
	exit := weft.deploy("Exit", 0)

	// A real bridge gets the signer's address from the operator, and not from a gateway.
	var first proofs.Checkpoint
	weft.askHistory(&first, "weft_getCheckpoint", "0x1")
	verifier := proofs.Verifier{ChainID: uint64(first.ChainID), Signer: first.Signer}
	vault := other.deploy("Vault", 1_000_000, new(big.Int).SetUint64(verifier.ChainID), verifier.Signer, exit.Address())

	alice := crypto.PubkeyToAddress(must(crypto.GenerateKey()).PublicKey)
	withdraw := func(at contract, amount int64) common.Hash {
		return weft.receipt(must(at.Transact(weft.paying(amount), "withdraw", alice))).TxHash
	}
	prove := func(hash common.Hash) (proof *proofs.ReceiptProof) {
		weft.askHistory(&proof, "weft_getReceiptProof", hash)
		return proof
	}
	claim := func(what string, proof *proofs.ReceiptProof) {
		inGo := "holds"
		if _, _, err := verifier.Receipt(proof); err != nil {
			inGo = "fails"
		}
		var answer string
		if tx, err := vault.Transact(other.paying(0), "pay", proof.ForContract(), new(big.Int)); err != nil {
			answer = "says " + vault.nameOf(err)
		} else {
			answer = fmt.Sprintf("pays, for %d gas", other.receipt(tx).GasUsed)
		}
		fmt.Printf("%s: the proof %s, and the vault %s. Alice has %v wei.\n", what, inGo, answer, must(other.BalanceAt(context.Background(), alice, nil)))
	}

	withdrawal := withdraw(exit, 100)

	raised := prove(withdrawal)
	leaf := raised.ReceiptProof[len(raised.ReceiptProof)-1]
	leaf[len(leaf)-1] = 200 // a receipt ends with its last log's data
	claim("A raised amount", raised)

	selfSigned := prove(withdrawal)
	selfSigned.Checkpoint.Signature = must(crypto.Sign(selfSigned.Checkpoint.Digest().Bytes(), devKey))
	selfSigned.Checkpoint.Signature[crypto.RecoveryIDOffset] += 27
	claim("Another signer", selfSigned)

	moved, cut := prove(withdrawal), prove(withdrawal)
	moved.TransactionIndex++
	claim("Another index", moved)
	cut.ReceiptProof = cut.ReceiptProof[:len(cut.ReceiptProof)-1]
	claim("A path that is cut short", cut)

	// The vault knows what it has paid by the transaction's hash. So a receipt must not pass as another transaction's.
	var block struct{ Transactions []common.Hash }
	mixed := prove(withdrawal)
	weft.askHistory(&block, "eth_getBlockByHash", mixed.Checkpoint.Hash, false)
	mixed.TransactionProof = prove(block.Transactions[0]).TransactionProof
	claim("Another transaction's path", mixed)

	claim("Another contract's event", prove(withdraw(weft.deploy("Exit", 0), 100)))
	claim("The withdrawal", prove(withdrawal))
	claim("The same again", prove(withdrawal))

	weft.signer.GasPrice = new(big.Int) // which makes it a legacy transaction
	claim("A second withdrawal", prove(withdraw(exit, 5)))
}

type chain struct {
	*ethclient.Client
	signer *bind.TransactOpts
}

func connect(url string) chain {
	client := must(ethclient.Dial(url))
	chainID, err := client.ChainID(context.Background())
	if err != nil {
		log.Fatalf("No chain answers at %s. The top of examples/bridge/main.go says what to start.\n%v", url, err)
	}
	return chain{client, bind.NewKeyedTransactor(devKey, chainID)}
}

// askHistory tries a few times, since a gateway waits only some seconds for a history that is behind.
func (c chain) askHistory(result any, method string, arguments ...any) {
	var err error
	for range 10 {
		if err = c.Client.Client().Call(result, method, arguments...); err == nil {
			return
		}
	}
	log.Fatal(err)
}

func (c chain) paying(wei int64) *bind.TransactOpts {
	signer := *c.signer
	signer.Value = big.NewInt(wei)
	return &signer
}

func (c chain) receipt(tx *types.Transaction) *types.Receipt {
	return must(bind.WaitMined(context.Background(), c, tx.Hash()))
}

type contract struct {
	*bind.BoundContract
	abi abi.ABI
}

func (c chain) deploy(name string, wei int64, args ...any) contract {
	var artifact struct {
		ABI      abi.ABI
		Bytecode struct{ Object string }
	}
	check(json.Unmarshal(must(os.ReadFile(filepath.Join(*built, name+".json"))), &artifact))
	_, tx, err := bind.DeployContract(c.paying(wei), common.FromHex(artifact.Bytecode.Object), c, must(artifact.ABI.Pack("", args...)))
	return contract{bind.NewBoundContract(c.receipt(must(tx, err)).ContractAddress, artifact.ABI, c, c, c), artifact.ABI}
}

// nameOf returns the name of the error with which a call has reverted.
func (c contract) nameOf(err error) string {
	data, _ := ethclient.RevertErrorData(err)
	for name, known := range c.abi.Errors {
		if bytes.HasPrefix(data, known.ID[:4]) {
			return name
		}
	}
	return err.Error()
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
