//go:build slow

package e2e

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"math/big"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/ops/devnet"
	"weft.dev/weft/lab/contracts"
	"weft.dev/weft/lab/mispredict"
)

// oldestHash is how many blocks BLOCKHASH reaches back.
const oldestHash = 256

var (
	signer      = types.LatestSignerForChainID(big.NewInt(cluster.DevChainID))
	token, mint = contracts.Get("Token"), contracts.Get("Mint")
)

// A sent is a transaction's receipt, as its sender got it.
type sent struct {
	*types.Receipt
	from common.Address
}

// traffic is contended load that keeps every receipt. Buyers race through all the gateways for
// the items of one drop after another, and the first attempts of one buyer are all void. Others pay one account in
// tokens that lie in every group, or send plain transfers, which have no logs.
type traffic struct {
	t       *testing.T
	clients []*ethclient.Client
	drop    atomic.Pointer[common.Address]
	tokens  []common.Address // one in each group
	almanac common.Address   // its Transfer has the oldest hash that BLOCKHASH gives
	stop    func()
	held    atomic.Bool  // the senders rest
	voids   atomic.Int64 // that it has made on purpose

	mu       sync.Mutex
	receipts []sent
}

type account struct {
	*traffic
	key    *ecdsa.PrivateKey
	client *ethclient.Client
	nonce  uint64
}

func startTraffic(t *testing.T, network *devnet.Network) *traffic {
	groups := network.File.Groups
	l := &traffic{t: t, tokens: make([]common.Address, groups)}
	for _, url := range network.URLs() {
		l.clients = append(l.clients, dial(t, url))
	}
	deployer := l.newAccount(0)
	for slices.Contains(l.tokens, common.Address{}) {
		address, group := deployer.send(nil, token.Deploy(common.Address{}, [3]common.Address{})).ContractAddress, 0
		if err := l.clients[0].Client().Call(&group, "weft_groupOf", address); err != nil {
			t.Fatal(err)
		}
		l.tokens[group] = address
	}
	almanac := program.New().Push(oldestHash).Op(vm.NUMBER, vm.SUB, vm.BLOCKHASH, vm.PUSH0, vm.MSTORE)
	almanac.Op(vm.CALLER, vm.CALLER).Push(token.ABI.Events["Transfer"].ID).Push(32).Op(vm.PUSH0, vm.LOG3)
	l.almanac = deployer.send(nil, program.New().ReturnViaCodeCopy(almanac.Bytes()).Bytes()).ContractAddress
	newDrop := func(a *account) { l.drop.Store(&a.send(nil, mint.Deploy()).ContractAddress) }
	newDrop(deployer)

	ctx, cancel := context.WithCancel(context.Background())
	var senders sync.WaitGroup
	l.stop = func() { cancel(); senders.Wait() }
	t.Cleanup(l.stop)
	repeat := func(accounts int, every time.Duration, act func(a *account, i int)) {
		for i := range accounts {
			senders.Go(func() {
				for a := l.newAccount(i); ctx.Err() == nil; time.Sleep(time.Until(time.Now().Truncate(every).Add(every))) {
					if !l.held.Load() {
						act(a, i)
					}
				}
			})
		}
	}
	repeat(1, time.Second, func(a *account, _ int) { newDrop(a) })
	repeat(12, 150*time.Millisecond, func(a *account, _ int) { a.send(l.drop.Load(), mint.Call("mint", common.Big2)) })
	repeat(1, 250*time.Millisecond, func(a *account, _ int) {
		to, data := l.drop.Load(), mint.Call("mint", common.Big1)
		raw, _ := a.sign(to, data).MarshalBinary()
		if err := mispredict.Submit(t.Context(), network.ClusterFile, raw); err == nil {
			l.voids.Add(1)
		} else if t.Context().Err() == nil {
			t.Error(err)
		}
		a.send(to, data)
	})
	repeat(2*groups, 170*time.Millisecond, func(a *account, i int) {
		a.send(&l.tokens[i/2], token.Call("transfer", common.Address{1}, new(big.Int).SetUint64(a.nonce)))
	})
	repeat(2, 70*time.Millisecond, func(a *account, _ int) { a.send(&common.Address{0xfe, 1}, nil) })
	repeat(1, 130*time.Millisecond, func(a *account, _ int) { a.send(&l.almanac, nil) })
	return l
}

// tokensAfter returns the balance of an account that has been paid an amount. Token gives every account 10^27 to begin with.
func tokensAfter(paid int) *big.Int {
	start := new(big.Int).Exp(big.NewInt(10), big.NewInt(27), nil)
	return start.Add(start, big.NewInt(int64(paid)))
}

func dial(t *testing.T, url string) *ethclient.Client {
	client, err := ethclient.Dial(url)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	return client
}

func (l *traffic) newAccount(gateway int) *account {
	key, _ := crypto.GenerateKey()
	return &account{traffic: l, key: key, client: l.clients[gateway%len(l.clients)]}
}

func (a *account) sign(to *common.Address, data []byte) *types.Transaction {
	return types.MustSignNewTx(a.key, signer, &types.DynamicFeeTx{Nonce: a.nonce, To: to, Data: data, Gas: 3_000_000})
}

// send repeats a transaction until it has a receipt: its group may be paused.
func (a *account) send(to *common.Address, data []byte) *types.Receipt {
	tx := a.sign(to, data)
	for ctx := a.t.Context(); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if receipt, err := a.client.SendTransactionSync(ctx, tx, nil); err == nil {
			a.mu.Lock()
			defer a.mu.Unlock()
			a.nonce, a.receipts = a.nonce+1, append(a.receipts, sent{receipt, crypto.PubkeyToAddress(a.key.PublicKey)})
			return receipt
		}
	}
	return new(types.Receipt) // the test is over
}

// sofar returns the receipts in the chain's order.
func (l *traffic) sofar() []sent {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.SortedFunc(slices.Values(l.receipts), func(a, b sent) int {
		return cmp.Or(a.BlockNumber.Cmp(b.BlockNumber), cmp.Compare(a.TransactionIndex, b.TransactionIndex))
	})
}
