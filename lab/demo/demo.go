// Package demo opens a small exchange on a development network and trades on it,
// as any client could, so that a newcomer has something to watch.
package demo

import (
	"context"
	"crypto/ecdsa"
	"fmt"
	"math/big"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/platform/wait"
	"weft.dev/weft/lab/contracts"
)

const (
	// Groups is enough that most of the traffic avoids any one of them.
	Groups = 12
	// Rate is a load that any laptop bears, in transactions a second.
	Rate = 200

	tokenCount = 12
	swapShare  = 0.3
	// patience is how long a trader waits for a receipt, which bounds the number in flight.
	patience = time.Minute
)

// An Exchange is the demo's contracts. Their addresses are the same on every
// network, and every account starts with plenty of every token.
type Exchange struct {
	Router common.Address
	Tokens []common.Address
	Pools  []common.Address // Pools[i] trades Tokens[2i] for Tokens[2i+1]

	client        *rpc.Client
	token, router *contracts.Artifact
}

type trader struct {
	key   *ecdsa.PrivateKey
	nonce uint64
}

// Open deploys, through a gateway's URL, whatever an earlier Open has not.
func Open(ctx context.Context, url string) (*Exchange, error) {
	client, err := rpc.DialContext(ctx, "ws"+strings.TrimPrefix(url, "http")) // one socket, however many wait
	if err != nil {
		return nil, err
	}
	return open(ctx, client)
}

func open(ctx context.Context, client *rpc.Client) (*Exchange, error) {
	x := &Exchange{client: client, token: contracts.Get("Token"), router: contracts.Get("Router")}
	founder := &trader{key: crypto.ToECDSAUnsafe(crypto.Keccak256([]byte("weft demo")))}
	address := crypto.PubkeyToAddress(founder.key.PublicKey)
	var creations [][]byte
	plan := func(code []byte) common.Address {
		creations = append(creations, code)
		return crypto.CreateAddress(address, uint64(len(creations)-1))
	}
	x.Router = plan(x.router.Deploy())
	for range tokenCount / 2 {
		token := x.token.Deploy(plan(contracts.Get("Fees").Deploy()), [3]common.Address{x.Router})
		a, b := plan(token), plan(token)
		x.Tokens, x.Pools = append(x.Tokens, a, b), append(x.Pools, plan(contracts.Get("Pool").Deploy(a, b)))
	}
	if err := client.CallContext(ctx, (*hexutil.Uint64)(&founder.nonce), "eth_getTransactionCount", address, "latest"); err != nil {
		return nil, err
	}
	for founder.nonce < uint64(len(creations)) {
		if err := x.send(ctx, founder, nil, creations[founder.nonce]); err != nil {
			return nil, fmt.Errorf("deploying the exchange: %w", err)
		}
	}
	return x, nil
}

// Trade sends about rate transfers and swaps a second, until the context ends, and hangs up.
// Each trader has one in flight at most, so that none waits behind another's delay.
func (x *Exchange) Trade(ctx context.Context, rate float64) {
	defer x.client.Close()
	idle := make(chan *trader, 256)
	var trading sync.WaitGroup
	defer trading.Wait()
	for range wait.Every(ctx, time.Duration(float64(time.Second)/rate)) {
		trading.Go(func() {
			var t *trader
			select {
			case t = <-idle:
			default:
				key, _ := crypto.GenerateKey() // the system's randomness does not fail
				t = &trader{key: key}
			}
			if to, data := x.draw(); x.send(ctx, t, &to, data) != nil {
				return // its nonce is in doubt, so it retires
			}
			select {
			case idle <- t:
			default:
			}
		})
	}
}

// draw makes up a call. The first tokens are the busiest.
func (x *Exchange) draw() (to common.Address, data []byte) {
	i, amount := min(rand.IntN(tokenCount), rand.IntN(2*tokenCount)), big.NewInt(1e15+rand.Int64N(1e18))
	if rand.Float64() >= swapShare {
		return x.Tokens[i], x.token.Call("transfer", common.BigToAddress(big.NewInt(1e6+rand.Int64N(1000))), amount)
	}
	path := []common.Address{x.Tokens[i], x.Tokens[i^1]}
	return x.Router, x.router.Call("swap", x.Pools[i/2:][:1], path, amount, big.NewInt(1), []common.Address{})
}

// send waits for a transaction's receipt.
func (x *Exchange) send(ctx context.Context, from *trader, to *common.Address, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	signer := types.NewEIP155Signer(big.NewInt(cluster.DevChainID))
	raw, err := types.MustSignNewTx(from.key, signer, &types.LegacyTx{Nonce: from.nonce, To: to, Gas: 3_000_000, Data: data}).MarshalBinary()
	if err != nil {
		return err
	}
	var receipt struct{ Status hexutil.Uint64 }
	if err := x.client.CallContext(ctx, &receipt, "eth_sendRawTransactionSync", hexutil.Bytes(raw)); err != nil {
		return err
	}
	if uint64(receipt.Status) != types.ReceiptStatusSuccessful {
		return fmt.Errorf("transaction %v reverted", crypto.Keccak256Hash(raw))
	}
	from.nonce++
	return nil
}
