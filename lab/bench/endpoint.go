package bench

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/ops/verify"
	"weft.dev/weft/lab/bench/pipe"
	"weft.dev/weft/lab/workload"
)

// endpoint is the network under load, as a client sees it.
type endpoint struct {
	*pipe.Client
	attacker *pipe.Client // an attack has its own connections, as it would come from someone else
	chainID  uint64
	signer   types.Signer
	gasPrice *big.Int
	weft     bool // it has groups and positions
	sync     bool // wait in eth_sendRawTransactionSync, instead of watching blocks

	blockReceipts bool // see Config
}

// dial connects for as long as the context lasts.
func dial(ctx context.Context, config *Config) (*endpoint, error) {
	client, err := pipe.Dial(ctx, config.network(), config.RPC, config.Sockets)
	if err != nil {
		return nil, err
	}
	client.Balance = config.Balance
	var chainID hexutil.Uint64
	if err := client.CallContext(ctx, &chainID, "eth_chainId"); err != nil {
		return nil, fmt.Errorf("eth_chainId: %w", err)
	}
	e := &endpoint{
		Client: client, chainID: uint64(chainID), gasPrice: config.Load.GasPrice, blockReceipts: config.BlockReceipts,
		signer: types.NewEIP155Signer(new(big.Int).SetUint64(uint64(chainID))),
	}
	_, err = e.groupOf(ctx, common.Address{})
	e.weft = err == nil
	e.sync = e.weft || config.Sync
	if config.Load.Attack.Kind == "" {
		return e, nil
	}
	if e.attacker, err = pipe.Dial(ctx, config.network(), config.RPC, config.Sockets); err != nil {
		return nil, err
	}
	return e, nil
}

func (e *endpoint) groupOf(ctx context.Context, address common.Address) (group int, err error) {
	err = e.CallContext(ctx, &group, "weft_groupOf", address)
	return group, err
}

func (e *endpoint) nonce(ctx context.Context, address common.Address) (uint64, error) {
	var nonce hexutil.Uint64
	err := e.CallContext(ctx, &nonce, "eth_getTransactionCount", address, "latest")
	return uint64(nonce), err
}

func (e *endpoint) balance(ctx context.Context, address common.Address) (*big.Int, error) {
	balance := new(hexutil.Big)
	err := e.CallContext(ctx, balance, "eth_getBalance", address, "latest")
	return balance.ToInt(), err
}

// stateAt returns the block argument that reads the state at a position.
func (e *endpoint) stateAt(position uint64) any {
	if e.weft {
		return verify.AtPosition(position)
	}
	return hexutil.Uint64(position >> indexBits)
}

// lastRead returns the last position whose effects a read with stateAt(position) sees.
func (e *endpoint) lastRead(position uint64) uint64 {
	if e.weft {
		return position
	}
	return position | (1<<indexBits - 1)
}

// paramsRoom is for the brackets and quotes around a transaction, and for a time-out after it.
const paramsRoom = 16

func (e *endpoint) sign(batch []*workload.Drawn) []*flight {
	flights := make([]*flight, len(batch))
	for i, raw := range workload.SignAll(batch, e.chainID, e.gasPrice) {
		d, params := batch[i], append(make([]byte, 0, 2*len(raw)+paramsRoom), `["0x`...)
		flights[i] = &flight{
			index: d.Index, previous: d.Previous, at: d.At, attack: d.Attack, only: d.Only, sender: binary.LittleEndian.Uint32(d.From.Address[:]),
			hash: crypto.Keccak256Hash(raw), params: append(hex.AppendEncode(params, raw), `"]`...),
		}
	}
	return flights
}

// The codes of EIP-7966.
const (
	codeUnknown  = 4
	codeNonceGap = 6
)

// codeOf returns the code of a server's refusal. Any other error leaves the outcome unknown.
func codeOf(err error) int {
	if refusal, ok := errors.AsType[*pipe.Error](err); ok {
		return refusal.Code
	}
	return codeUnknown
}
