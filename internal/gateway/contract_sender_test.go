//go:build slow

package gateway_test

import (
	"math/big"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/ops/launch"
)

// The tests' genesis has a contract, with funds, at this key's address.
var (
	contractKey    = crypto.ToECDSAUnsafe(crypto.Keccak256([]byte("a contract with a key")))
	keyedContract  = crypto.PubkeyToAddress(contractKey.PublicKey)
	genesisOfTests = map[common.Address]cluster.Account{keyedContract: {Code: []byte{0}, Nonce: 1, Balance: cluster.Ether(1)}}
)

func TestAContractMayNotSend(t *testing.T) {
	u := newUser(t)
	u.key = contractKey
	for nonce := range uint64(2) {
		u.fails(5, "sender not an eoa", "eth_sendRawTransactionSync", u.signed(&types.DynamicFeeTx{Nonce: nonce, To: &common.Address{2}, Gas: 30_000, Value: big.NewInt(1)}))
	}
	u.equal("balance", u.call("eth_getBalance", keyedContract, "latest"), cluster.Ether(1))
}

func TestASenderIsCheckedWithoutItsGroup(t *testing.T) {
	u, groups := newUser(t), network().File.Groups
	to := common.Address{2}
	for placement.ByHash(to, groups) == placement.ByHash(u.address, groups) {
		to[1]++
	}
	u.send(&to, nil)
	breakUntilCleanup(t, launch.Pause, launch.Resume, launch.Group(placement.ByHash(u.address, groups)))
	u.equal("status", u.call("eth_sendRawTransactionSync", u.next(&to, nil), time.Minute.Milliseconds()).Get("status"), "0x1")
}

// Libraries ask for the nonce first.
func TestANewAccountsNonceNeedsNoGroup(t *testing.T) {
	u, groups := newUser(t), network().File.Groups
	to := common.Address{2}
	for placement.ByHash(to, groups) == placement.ByHash(u.address, groups) {
		to[1]++
	}
	breakUntilCleanup(t, launch.Pause, launch.Resume, launch.Group(placement.ByHash(u.address, groups)))
	for _, tag := range []string{"latest", "pending"} {
		u.equal(tag, u.call("eth_getTransactionCount", u.address, tag), "0x0")
	}
	u.equal("filled", u.call("eth_fillTransaction", object{"from": u.address, "to": to}).Get("tx.nonce"), "0x0")
	u.equal("status", u.send(&to, nil).Get("status"), "0x1")
}

func TestEveryKindOfContractHasItsNonce(t *testing.T) {
	u := newUser(t)
	empty, parent := u.create(nil), u.create(common.FromHex("5f5f5ff05f5f5ff5")) // that one creates two more, all without code
	for address, want := range map[common.Address]string{
		keyedContract: "0x1", *u.deployToken(): "0x1", *empty: "0x1", *parent: "0x3", crypto.CreateAddress(*parent, 1): "0x1",
		crypto.CreateAddress(*parent, 2): "0x0",
	} {
		u.equal("the nonce", u.call("eth_getTransactionCount", address, "latest"), want)
	}
}

// Such a read is of the open block's end, which other traffic moves past the head that the read began with.
func TestANewAccountsFinalizedNonceNeedsNoGroup(t *testing.T) {
	u, other, groups := newUser(t), newUser(t), network().File.Groups
	to := common.Address{2}
	for placement.ByHash(to, groups) == placement.ByHash(u.address, groups) {
		to[1]++
	}
	other.send(&to, nil)
	breakUntilCleanup(t, launch.Pause, launch.Resume, launch.Group(placement.ByHash(u.address, groups)))
	var traffic sync.WaitGroup
	t.Cleanup(traffic.Wait)
	traffic.Go(func() {
		for err := error(nil); err == nil; {
			_, err = other.try("eth_sendRawTransactionSync", other.next(&to, nil))
		}
	})
	for range 10 {
		u.equal("the nonce", u.call("eth_getTransactionCount", u.address, "finalized"), "0x0")
	}
}
