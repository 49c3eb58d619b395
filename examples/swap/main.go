// Command swap deploys two tokens and a pool on three different groups, and swaps through them.
//
//	go run ./cmd/weft dev        # in one terminal
//	go run ./examples/swap       # in another
//
// It is an ordinary go-ethereum client. Only its reports use methods of Weft's own.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"

	"weft.dev/weft/lab/contracts"
)

func main() {
	url := flag.String("rpc", "http://127.0.0.1:8545", "a gateway")
	flag.Parse()
	log.SetFlags(0)
	u := connect(*url)

	router := u.deploy("Router")
	fees := u.deploy("Fees")
	venues := [3]common.Address{router.Address()}
	gold := u.deployApart("gold", "Token", fees.Address(), venues)
	silver := u.deployApart("silver", "Token", fees.Address(), venues)
	pool := u.deployApart("pool", "Pool", gold.Address(), silver.Address())
	fmt.Printf("%-7s %s  group %d\n", "router", router.Address(), u.groupOf(router.Address()))
	fmt.Printf("%-7s %s  group %d\n", "fees", fees.Address(), u.groupOf(fees.Address()))

	swap := func(leastOut int64) {
		goldBefore, silverBefore, start := u.balance(gold), u.balance(silver), time.Now()
		pools, path := []common.Address{pool.Address()}, []common.Address{gold.Address(), silver.Address()}
		tx := must(router.Transact(u.signer, "swap", pools, path, big.NewInt(1_000_000), big.NewInt(leastOut), []common.Address{}))
		verdict := "committed"
		if u.receipt(tx).Status != types.ReceiptStatusSuccessful {
			verdict = "reverted"
		}
		fmt.Printf("\nSwap 1000000 gold for at least %d silver: %s in %v\n", leastOut, verdict, time.Since(start).Round(time.Millisecond))
		fmt.Printf("  gold %+d, silver %+d\n", goldBefore.Sub(u.balance(gold), goldBefore), silverBefore.Sub(u.balance(silver), silverBefore))
		fmt.Printf("  run by groups %v as %s\n", u.participants(tx), tx.Hash())
	}
	u.signer.GasLimit = 500_000 // an estimate would stop the second swap from being sent
	swap(990_000)
	swap(1_000_000) // fails at its last line, and nothing of it remains in any group
}

// A user has a new key. Gas is free, and these tokens give everyone an opening balance.
type user struct {
	*ethclient.Client
	signer *bind.TransactOpts
	taken  map[int]bool // groups
}

func connect(url string) *user {
	client := must(ethclient.Dial(url))
	chainID, err := client.ChainID(context.Background())
	if err != nil {
		log.Fatalf("No network answers at %s. Start one with: go run ./cmd/weft dev\n%v", url, err)
	}
	return &user{client, bind.NewKeyedTransactor(must(crypto.GenerateKey()), chainID), map[int]bool{}}
}

func (u *user) deploy(contract string, args ...any) *bind.BoundContract {
	artifact := contracts.Get(contract)
	_, tx, err := bind.DeployContract(u.signer, artifact.Deploy(args...), u, nil)
	return bind.NewBoundContract(u.receipt(must(tx, err)).ContractAddress, artifact.ABI, u, u, u)
}

// deployApart deploys until the address, whose hash chooses the group, falls in a new one.
func (u *user) deployApart(name, contract string, args ...any) *bind.BoundContract {
	for range 100 {
		deployed := u.deploy(contract, args...)
		if group := u.groupOf(deployed.Address()); !u.taken[group] {
			u.taken[group] = true
			fmt.Printf("%-7s %s  group %d\n", name, deployed.Address(), group)
			return deployed
		}
	}
	log.Fatal("This example needs a network of at least three groups.")
	return nil
}

func (u *user) receipt(tx *types.Transaction) *types.Receipt {
	return must(bind.WaitMined(context.Background(), u, tx.Hash()))
}

func (u *user) balance(token *bind.BoundContract) *big.Int {
	var results []any
	check(token.Call(nil, &results, "balanceOf", u.signer.From))
	return results[0].(*big.Int)
}

func (u *user) groupOf(address common.Address) (group int) {
	check(u.Client.Client().Call(&group, "weft_groupOf", address))
	return group
}

func (u *user) participants(tx *types.Transaction) []int {
	var attempts []struct{ Groups []int }
	check(u.Client.Client().Call(&attempts, "weft_attempts", tx.Hash()))
	return attempts[len(attempts)-1].Groups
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
