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

// Stall keeps all the loops from their work until the channel is closed.
func (p *Pipeline) Stall(until <-chan struct{}) {
	for _, s := range p.shards {
		stalled := make(chan struct{})
		s.world.Post(func() {
			close(stalled)
			<-until
		})
		<-stalled
	}
}

// Crowd has a client's next requests wait behind many events of its own.
func (p *Pipeline) Crowd(client string) {
	for _, s := range p.shards {
		for range 100 * longestTurn / eachArrival {
			s.intake.add(client, func() {})
		}
	}
}

var NewWithShards = newPipeline
