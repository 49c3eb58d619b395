//go:build slow

package mover_test

import (
	"cmp"
	"context"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"weft.dev/weft/internal/model/cluster"
)

// counterCode adds one to slot 0 and logs the sum. It also stores the call's second word under its first.
var counterCode = common.FromHex("5f54600101" + "805f55" + "6020355f3555" + "5f5fa100")

func word(n int) common.Hash { return common.BigToHash(big.NewInt(int64(n))) }

// A counter is a contract with the record of what clients were told about it.
type counter struct {
	address common.Address
	slots   int // that it has at genesis

	mu      sync.Mutex
	counts  []count
	longest time.Duration // wait for a receipt
}

type count struct {
	Position hexutil.Uint64
	Topics   []common.Hash
	Hash     common.Hash `json:"transactionHash"`
}

type receipt struct {
	Status hexutil.Uint64
	Logs   []count
}

func (c *counter) account() cluster.Account {
	storage := map[common.Hash]common.Hash{}
	for i := range c.slots {
		storage[word(i+1)] = word(i + 7)
	}
	return cluster.Account{Code: counterCode, Nonce: 1, Storage: storage}
}

// A client sends one transaction at a time.
type client struct {
	rpc   *rpc.Client
	sign  func(*types.LegacyTx) *types.Transaction
	from  common.Address
	nonce uint64
}

func newClient(to *rpc.Client) *client {
	key, _ := crypto.GenerateKey()
	signer := types.LatestSignerForChainID(big.NewInt(cluster.DevChainID))
	sign := func(tx *types.LegacyTx) *types.Transaction { return types.MustSignNewTx(key, signer, tx) }
	return &client{rpc: to, sign: sign, from: crypto.PubkeyToAddress(key.PublicKey)}
}

// send sends the same bytes until it has their receipt.
func (c *client) send(ctx context.Context, to *common.Address, data []byte) (r receipt, err error) {
	raw, _ := c.sign(&types.LegacyTx{Nonce: c.nonce, To: to, Gas: 1e6, Data: data}).MarshalBinary()
	c.nonce++
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		if err = c.rpc.CallContext(ctx, &r, "eth_sendRawTransactionSync", hexutil.Bytes(raw)); err == nil {
			return r, nil
		}
	}
	return r, err
}

// bump counts once. It also sets, changes or clears some slot, which a move may be copying.
func (c *counter) bump(ctx context.Context, by *client) error {
	sent := time.Now()
	r, err := by.send(ctx, &c.address, slices.Concat(word(1+rand.IntN(2*c.slots+1)).Bytes(), word(rand.IntN(3)).Bytes()))
	if err != nil || r.Status != 1 || len(r.Logs) != 1 {
		return fmt.Errorf("counting at %v: %+v, %v", c.address, r, err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.counts, c.longest = append(c.counts, r.Logs[0]), max(c.longest, time.Since(sent))
	return nil
}

// longestWait returns the longest wait since the last call.
func (c *counter) longestWait() (d time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	d, c.longest = c.longest, 0
	return d
}

// check compares the record with itself, and with the state, logs and receipts that are served now.
func (c *counter) check(t *testing.T, gateway *rpc.Client) {
	slices.SortFunc(c.counts, func(a, b count) int { return cmp.Compare(a.Position, b.Position) })
	var logs []count
	must(t, gateway.Call(&logs, "eth_getLogs", map[string]any{"fromBlock": "0x1", "address": c.address}))
	if len(logs) != len(c.counts) || len(logs) == 0 {
		t.Fatalf("%v has %d logs for %d receipts", c.address, len(logs), len(c.counts))
	}
	for i, told := range c.counts {
		if told.Topics[0] != word(i+1) || logs[i].Hash != told.Hash {
			t.Fatalf("count %d of %v: the receipt said %+v, and its log is %+v", i+1, c.address, told, logs[i])
		}
		if i%(len(logs)/300+1) != 0 {
			continue
		}
		var value common.Hash
		var again receipt
		must(t, gateway.Call(&value, "eth_getStorageAt", c.address, "0x0", map[string]any{"position": told.Position}))
		must(t, gateway.Call(&again, "eth_getTransactionReceipt", told.Hash))
		if value != word(i+1) || len(again.Logs) != 1 || again.Logs[0].Topics[0] != value {
			t.Fatalf("count %d of %v, at position %d: the state has %v, and the receipt is %+v", i+1, c.address, told.Position, value, again)
		}
	}
}
