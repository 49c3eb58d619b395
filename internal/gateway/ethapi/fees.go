package ethapi

import (
	"context"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/math"

	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/jsonrpc"
	"weft.dev/weft/internal/gateway/share"
)

// go-ethereum's bounds on eth_feeHistory.
const (
	maxFeeBlocks   = 1024
	maxPercentiles = 100
)

// smallFeeBytes is more than wallets ask for before a send. They need not wait for their client's costly reads.
const smallFeeBytes = 8 << 10

// Gas is free.
func (Eth) GasPrice() hexutil.Uint64             { return 0 }
func (Eth) BaseFee() hexutil.Uint64              { return 0 }
func (Eth) MaxPriorityFeePerGas() hexutil.Uint64 { return 0 }

// BlobBaseFee is what the opcode gives.
func (Eth) BlobBaseFee() hexutil.Uint64 { return 1 }

type feeHistory struct {
	OldestBlock  hexutil.Uint64     `json:"oldestBlock"`
	BaseFee      []hexutil.Uint64   `json:"baseFeePerGas"`
	GasUsedRatio []float64          `json:"gasUsedRatio"` // zero: blocks do not fill
	Reward       [][]hexutil.Uint64 `json:"reward,omitempty"`
}

func (e Eth) FeeHistory(ctx context.Context, count math.HexOrDecimal64, newest BlockRef, percentiles *[]float64) (*feeHistory, error) {
	head, last, err := e.NumberOf(ctx, newest)
	if err != nil {
		return nil, err
	}
	if last > head.Block {
		return nil, errNoBlock
	}
	if err := e.Chain.AwaitEnd(ctx, head, last); err != nil {
		return nil, err
	}
	n := min(uint64(count), last+1-e.Chain.Earliest(), maxFeeBlocks)
	history := &feeHistory{OldestBlock: hexutil.Uint64(last + 1 - n), BaseFee: make([]hexutil.Uint64, n+1), GasUsedRatio: make([]float64, n)}
	if percentiles != nil && len(*percentiles) > 0 {
		if len(*percentiles) > maxPercentiles {
			return nil, jsonrpc.Errorf(jsonrpc.InvalidParams, "more than %d reward percentiles", maxPercentiles)
		}
		if p := *percentiles; !slices.IsSorted(p) || p[0] < 0 || p[len(p)-1] > 100 {
			return nil, jsonrpc.Errorf(jsonrpc.InvalidParams, "invalid reward percentile: they must rise from 0 to 100")
		}
		if bytes := int(n) * len(*percentiles) * len(`"0x0",`); bytes > smallFeeBytes {
			if err := e.Work.Pay(ctx, identity.Of(ctx), time.Duration(bytes)*share.ReplyByteCost); err != nil {
				return nil, err
			}
		}
		history.Reward = slices.Repeat([][]hexutil.Uint64{make([]hexutil.Uint64, len(*percentiles))}, int(n))
	}
	return history, nil
}
