package submit

import (
	"context"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/rpc"
	"weft.dev/weft/internal/platform/wait"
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

// Starve has the gateway find itself short of cores until the context ends.
func (p *Pipeline) Starve(ctx context.Context) {
	go func() {
		for range wait.Every(ctx, time.Millisecond) {
			p.forwarder.Checked(time.Second)
		}
	}()
	time.Sleep(2 * time.Second)
}

// Forwarded counts the sends that it has passed on.
func (p *Pipeline) Forwarded() int { return int(p.forwarder.Forwarded.Load()) }

// WouldForward reports whether it would now pass on this one.
func (p *Pipeline) WouldForward(raw []byte) bool { return p.forwarder.Wants(crypto.Keccak256Hash(raw)) }

// Wake has the gateway find that it has just been paused for so long.
func (p *Pipeline) Wake(after time.Duration) { p.pauses.Pulse(time.Now().Add(-after)) }

// TakeForwarded is as if another gateway had passed it a send.
func (p *Pipeline) TakeForwarded(ctx context.Context, raw []byte) (*protocol.ForwardReply, error) {
	return rpc.Wait(ctx, func(done func(*protocol.ForwardReply, error)) {
		p.serveForwarded(ctx, &protocol.ForwardRequest{Raw: raw}, done)
	})
}
