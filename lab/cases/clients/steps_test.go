//go:build slow

// Package clients_test tries what one untrusted client can do to the others, mostly on a network with weft init's limits.
package clients_test

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"weft.dev/weft/lab/testnet"
)

// The last bytes of two clients' IP addresses.
const attackerHost, bystanderHost = 66, 2

// deploy needs a key. The new contract has this code.
func deploy(c *testnet.Client, code []byte) common.Address {
	c.T.Helper()
	receipt := c.MustSend(testnet.Private.Sign(testnet.NewKey(), 0, nil, 3_000_000, testnet.Creation(code)))
	if receipt.Status != 1 {
		c.T.Fatalf("deploying: %+v", receipt)
	}
	return *receipt.ContractAddress
}

// plainCall is the smallest transaction: that of a new wallet, to an empty account.
func plainCall() hexutil.Bytes {
	return testnet.Private.Sign(testnet.NewKey(), 0, &common.Address{0xee}, 21_000, nil)
}
