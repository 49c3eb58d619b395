// Package wellknown deploys the contracts that wallets and bundlers expect at the same address on every chain.
//
// It has none of their bytecode, and takes that from their makers' packages on npm. An address depends on the
// bytecode or on the signer, so the usual address proves that a package has held the right thing.
package wellknown

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"os"
	"regexp"
	"slices"

	"github.com/ethereum/go-ethereum/accounts/abi/bind/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/params"
)

// A contract says where to find the init code for the CREATE2 deployer of the genesis, or else a signed transaction.
type contract struct {
	name, address string
	npm, file     string // the file's name may have the chain's ID
	salt          string // empty for a signed transaction
}

var contracts = []contract{
	{"entrypoint-0.6", "0x5FF137D4b0FDCD49DcA30c7CF57E578a026d2789", "@account-abstraction/contracts@0.6.0", "artifacts/EntryPoint.json", "0x00"},
	{
		"entrypoint-0.7", "0x0000000071727De22E5E9d8BAf0edAc6f37da032", "@account-abstraction/contracts@0.7.0", "artifacts/EntryPoint.json",
		"0x90d8084deab30c2a37c45e8d47f49f2f7965183cb6990a98943ef94940681de3",
	},
	{
		"entrypoint-0.8", "0x4337084D9E255Ff0702461CF8895CE9E3b5Ff108", "@account-abstraction/contracts@0.8.0", "artifacts/EntryPoint.json",
		"0x0a59dbff790c23c976a548690c27297883cc66b4c67024f9117b0238995e35e9",
	},
	{
		"permit2", "0x000000000022D473030F116dDEE9F6B43aC78BA3", "@uniswap/uniswapx-sdk@3.1.0", "dist/types/src/contracts/factories/Permit2__factory.d.ts",
		"0xd3af2663da51c10215000000",
	},
	{"safe-factory", "0x914d7Fec6aaC8cd542e72Bca78B30650d45643d7", "@safe-global/safe-singleton-factory@2.0.0", "artifacts/CHAIN/deployment.json", ""},
}

// Names lists the contracts that Deploy knows.
func Names() (names []string) {
	for _, c := range contracts {
		names = append(names, c.name)
	}
	return names
}

// Deploy makes sure that a contract exists, and reports whether it had to be deployed. what is one of Names, or else the path of a file with a signed deployment.
func Deploy(ctx context.Context, client *ethclient.Client, what string) (address common.Address, isNew bool, _ error) {
	chain, err := client.ChainID(ctx)
	if err != nil {
		return address, false, err
	}
	address, deployment, err := find(ctx, what, chain)
	if err != nil {
		return address, false, err
	}
	if code, err := client.CodeAt(ctx, address, nil); err != nil || len(code) > 0 {
		return address, false, err
	}
	tx, err := deployment()
	if err == nil {
		err = client.SendTransaction(ctx, tx)
	}
	if err == nil {
		_, err = bind.WaitMined(ctx, client, tx.Hash())
	}
	if err != nil {
		return address, false, err
	}
	code, err := client.CodeAt(ctx, address, nil)
	if err == nil && len(code) == 0 {
		err = fmt.Errorf("transaction %v has left no code at %v", tx.Hash(), address)
	}
	return address, true, err
}

// find returns a contract's address, and a function that fetches its transaction.
func find(ctx context.Context, what string, chain *big.Int) (common.Address, func() (*types.Transaction, error), error) {
	if i := slices.Index(Names(), what); i >= 0 {
		return common.HexToAddress(contracts[i].address), func() (*types.Transaction, error) { return contracts[i].transaction(ctx, chain) }, nil
	}
	text, err := os.ReadFile(what)
	if err != nil {
		return common.Address{}, nil, fmt.Errorf("it is none of %v, and no file: %w", Names(), err)
	}
	tx, address, err := parseSigned(text, chain)
	return address, func() (*types.Transaction, error) { return tx, nil }, err
}

func (c *contract) transaction(ctx context.Context, chain *big.Int) (tx *types.Transaction, _ error) {
	text, err := c.fetch(ctx, chain)
	if err != nil {
		return nil, err
	}
	var address common.Address
	if c.salt == "" {
		tx, address, err = parseSigned(text, chain)
	} else {
		tx, address, err = byCreate2(longestHex(text), common.HexToHash(c.salt), chain)
	}
	if err == nil && address != common.HexToAddress(c.address) {
		err = fmt.Errorf("what %s holds would be deployed at %v, and not at %s", c.npm, address, c.address)
	}
	return tx, err
}

// byCreate2 signs with a new key. Gas is free, and the address does not depend on the sender.
func byCreate2(initCode []byte, salt common.Hash, chain *big.Int) (*types.Transaction, common.Address, error) {
	factory := params.DeterministicFactoryAddress
	key, err := crypto.GenerateKey()
	if err != nil {
		return nil, common.Address{}, err
	}
	tx, err := types.SignNewTx(key, types.LatestSignerForChainID(chain), &types.DynamicFeeTx{To: &factory, Gas: params.MaxTxGas, Data: append(salt[:], initCode...)})
	return tx, crypto.CreateAddress2(factory, salt, crypto.Keccak256(initCode)), err
}

func parseSigned(text []byte, chain *big.Int) (*types.Transaction, common.Address, error) {
	tx := new(types.Transaction)
	if err := tx.UnmarshalBinary(longestHex(text)); err != nil || tx.To() != nil {
		return nil, common.Address{}, errNoDeployment
	}
	sender, err := types.Sender(types.LatestSignerForChainID(chain), tx)
	return tx, crypto.CreateAddress(sender, tx.Nonce()), err
}

var errNoDeployment = errors.New("the file has no signed transaction that creates a contract")

var hexNumber = regexp.MustCompile(`0x[0-9a-fA-F]+`)

// longestHex finds the bytecode or the transaction in a file, whichever form its maker has chosen.
func longestHex(text []byte) []byte {
	var longest []byte
	for _, found := range hexNumber.FindAll(text, -1) {
		if len(found) > len(longest) {
			longest = found
		}
	}
	return common.FromHex(string(longest))
}
