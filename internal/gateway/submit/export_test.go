package submit

import (
	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/protocol"
)

// Refuse goes on as if the pool had told a transaction to try again.
func (p *Pipeline) Refuse(hash common.Hash) {
	p.giveAnswer(&call{result: txpool.Result{Tx: &evm.Tx{Hash: hash}}, err: &protocol.Refusal{Retry: true}, done: func(txpool.Result, error) {}})
}

var NewWithShards = newPipeline
