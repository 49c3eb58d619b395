package verify

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
)

// BlockHashes answers BLOCKHASH. It must be safe for concurrent use.
type BlockHashes func(number uint64) (common.Hash, error)

func noBlockHashes(uint64) (common.Hash, error) {
	return common.Hash{}, errors.New("a contract asked for a block's hash, and the oracle was given none")
}

// A Chain has the hash of every block from genesis. It computes them from the blocks' times and mixes alone.
type Chain struct {
	genesis uint64 // the number of the first hash's block
	hashes  []common.Hash
}

// NewChain returns the chain that has only block 0.
func NewChain() *Chain { return chainFrom(0) }

func chainFrom(genesis uint64) *Chain {
	if genesis > 0 { // it is another chain's block, whose hash is unknown
		return &Chain{genesis, []common.Hash{{}}}
	}
	return &Chain{0, []common.Hash{HashOfHeader(common.Hash{}, Block{})}}
}

// Reach notes that the log has come to a block, which must be the last one or the next.
func (c *Chain) Reach(block Block) error {
	switch last := c.genesis + uint64(len(c.hashes)-1); block.Number {
	case last:
	case last + 1:
		c.hashes = append(c.hashes, HashOfHeader(c.hashes[last-c.genesis], block))
	default:
		return fmt.Errorf("block %d follows block %d", block.Number, last)
	}
	return nil
}

// Hash is a BlockHashes, while nobody calls Reach.
func (c *Chain) Hash(number uint64) (common.Hash, error) {
	if number < c.genesis {
		return common.Hash{}, nil
	}
	if number-c.genesis >= uint64(len(c.hashes)) {
		return common.Hash{}, fmt.Errorf("block %d has not begun", number)
	}
	return c.hashes[number-c.genesis], nil
}

// HashOfHeader returns the hash that a Weft block must have.
func HashOfHeader(parent common.Hash, block Block) common.Hash {
	h := types.Header{
		ParentHash: parent, Number: new(big.Int).SetUint64(block.Number), Time: block.Time,
		GasLimit: blockGasLimit, Difficulty: common.Big0, BaseFee: common.Big0,
		UncleHash: types.EmptyUncleHash, WithdrawalsHash: &types.EmptyWithdrawalsHash, RequestsHash: &types.EmptyRequestsHash,
		BlobGasUsed: new(uint64), ExcessBlobGas: new(uint64), ParentBeaconRoot: &common.Hash{},
	}
	if block.Mix != (common.Hash{}) {
		h.MixDigest, h.Bloom = block.Mix, types.BytesToBloom(bytes.Repeat([]byte{0xff}, types.BloomByteLength))
	}
	if isGenesis := parent == (common.Hash{}) && block.Time == 0; isGenesis {
		h.TxHash, h.ReceiptHash = types.EmptyTxsHash, types.EmptyReceiptsHash
	}
	return h.Hash()
}

// ParseHeader reads a block as a node served it. It fails unless the block's hash is its header's.
func ParseHeader(served []byte) (*types.Header, error) {
	var header types.Header
	var named struct{ Hash common.Hash }
	if err := errors.Join(json.Unmarshal(served, &header), json.Unmarshal(served, &named)); err != nil {
		return nil, err
	}
	if hash := header.Hash(); hash != named.Hash {
		return nil, fmt.Errorf("block %d is called %v, but its header's hash is %v", header.Number, named.Hash, hash)
	}
	return &header, nil
}

// ServedHashes hashes the headers that any Ethereum node serves. It asks only for those that a contract needs.
func ServedHashes(ctx context.Context, node Caller) BlockHashes {
	var known sync.Map
	return func(number uint64) (common.Hash, error) {
		if hash, ok := known.Load(number); ok {
			return hash.(common.Hash), nil
		}
		var served json.RawMessage
		if err := node.CallContext(ctx, &served, "eth_getBlockByNumber", hexutil.Uint64(number), false); err != nil {
			return common.Hash{}, fmt.Errorf("fetching block %d: %w", number, err)
		}
		header, err := ParseHeader(served)
		if err != nil {
			return common.Hash{}, err
		}
		known.Store(number, header.Hash())
		return header.Hash(), nil
	}
}
