package submit_test

import (
	"context"
	"errors"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/dryrun"
	"weft.dev/weft/internal/gateway/submit"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/sequencer"
)

// What the pool decides is tested in package txpool. These tests are of what takes real sockets and nodes.

// start runs one gateway on a network of two groups, of which group 1 is left to the test.
func start(t *testing.T) (context.Context, *nodetest.Cluster, *submit.Pipeline) {
	c := nodetest.New(t, cluster.Shape{Groups: 2, Gateways: 1})
	c.StartAll(cluster.Sequencer, sequencer.Run)
	c.Start("host-0-0", host.Run)
	started := make(chan *submit.Pipeline, 1)
	c.Start("gateway-0", func(ctx context.Context, env *node.Env) error {
		started <- submit.New(ctx, env, dryrun.New(env.Network, env.Cluster.ChainID), nil)
		<-ctx.Done()
		return nil
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx, c, <-started
}

// callInto returns a new account's transaction to an address in a group.
func callInto(g entry.Group, data []byte) []byte {
	key, _ := crypto.GenerateKey()
	to := crypto.PubkeyToAddress(key.PublicKey)
	for to[0]++; placement.ByHash(to, 2) != g; {
		to = crypto.CreateAddress(to, 0)
	}
	signer := types.LatestSignerForChainID(big.NewInt(cluster.DevChainID))
	raw, _ := types.MustSignNewTx(key, signer, &types.LegacyTx{To: &to, Gas: 10_000_000, Data: data}).MarshalBinary()
	return raw
}

func TestAGroupThatAnswersOnlyPingsHoldsUpNoOther(t *testing.T) {
	const crowd = 5000 // more than the pool has under way at once
	ctx, c, p := start(t)
	c.Start("host-1-0", func(ctx context.Context, env *node.Env) error {
		protocol.Witness.Handle(env.Server, func(_ context.Context, request *protocol.WitnessRequest) (*protocol.WitnessReply, error) {
			if len(request.Wants) > 0 { // as if its disk hung
				<-ctx.Done()
			}
			return &protocol.WitnessReply{}, ctx.Err()
		})
		<-ctx.Done()
		return nil
	})
	ended := make(chan error, crowd)
	for range crowd {
		p.Receive(ctx, callInto(1, nil), func(_ txpool.Result, err error) { ended <- err })
	}
	if _, err := p.Send(ctx, callInto(0, nil)); err != nil {
		t.Fatalf("a transaction that needs only group 0: %v", err)
	}
	for status, _ := p.Status(); len(status.Waiting) != 1 || status.Waiting[0] != (protocol.GroupCount{Group: 1, Count: crowd}); status, _ = p.Status() {
		if time.Sleep(10 * time.Millisecond); ctx.Err() != nil {
			t.Fatalf("the status does not say what the rest wait for: %+v", status)
		}
	}

	c.Stop("host-1-0")
	c.Start("host-1-0", host.Run)
	for range crowd {
		if err := <-ended; err != nil {
			t.Fatalf("the group is well again, but: %v", err)
		}
	}
}

func TestNothingOversizedIsKept(t *testing.T) {
	ctx, _, p := start(t)
	var err error
	p.Receive(ctx, callInto(1, make([]byte, evm.MaxTxBytes)), func(_ txpool.Result, e error) { err = e })
	if !errors.As(err, new(txpool.Invalid)) {
		t.Errorf("bytes that can never run were not turned away at once: %v", err)
	}
}
