package submit

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/gateway/dryrun"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/placement"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/sequencer"
)

// withGroupDown starts gateways on a network of two groups, of which group 1 stays down.
func withGroupDown(t *testing.T, gateways int) (context.Context, *nodetest.Cluster, []*Pipeline) {
	c := nodetest.New(t, cluster.Shape{Groups: 2, Gateways: gateways})
	c.StartAll(cluster.Sequencer, sequencer.Run)
	c.Start("host-0-0", host.Run)
	started := make(chan *Pipeline, gateways)
	c.StartAll(cluster.Gateway, func(ctx context.Context, env *node.Env) error {
		started <- New(ctx, env, dryrun.New(env.Network, env.Cluster.ChainID))
		<-ctx.Done()
		return nil
	})
	pipelines := make([]*Pipeline, gateways)
	for i := range pipelines {
		pipelines[i] = <-started
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx, c, pipelines
}

func keyIn(g entry.Group) *ecdsa.PrivateKey {
	for {
		if key, _ := crypto.GenerateKey(); placement.ByHash(crypto.PubkeyToAddress(key.PublicKey), 2) == g {
			return key
		}
	}
}

// callInto returns a transaction to a new address in a group.
func callInto(g entry.Group, key *ecdsa.PrivateKey, nonce uint64) *evm.Tx {
	signer, to := types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)), crypto.PubkeyToAddress(keyIn(g).PublicKey)
	raw, _ := types.MustSignNewTx(key, signer, &types.LegacyTx{Nonce: nonce, To: &to, Gas: 21000}).MarshalBinary()
	tx, _ := evm.Check(raw, cluster.DevChainID)
	return tx
}

func TestATransactionWhoseNonceIsTakenWhileItWaitsHoldsUpNoLaterOne(t *testing.T) {
	ctx, _, pipelines := withGroupDown(t, 2)
	home, other, key := pipelines[0], pipelines[1], keyIn(0)
	// Each stays where it is sent, as it does when it finds that gateway quiet.
	send := func(p *Pipeline, tx *evm.Tx) <-chan error {
		end := make(chan error, 1)
		p.newSend(ctx, tx, func(_ *evm.Tx, _ Result, err error) { end <- err }).stay(false)
		return end
	}
	loser := send(home, callInto(1, key, 0))
	for !slices.ContainsFunc(home.absences.counts(), func(c protocol.GroupCount) bool { return c.Group == 1 }) && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	if err := <-send(other, callInto(0, key, 0)); err != nil {
		t.Fatalf("the rival: %v", err)
	}
	if err := <-send(home, callInto(0, key, 1)); err != nil {
		t.Fatalf("the next nonce: %v", err)
	}
	if refusal, ok := errors.AsType[*Refusal](<-loser); !ok || !refusal.Used {
		t.Errorf("the one that lost its nonce: %v", refusal)
	}
}

func TestAGroupThatAnswersOnlyPingsCannotTakeEveryTurn(t *testing.T) {
	ctx, c, pipelines := withGroupDown(t, 1)
	p := pipelines[0]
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
	for p.hosts.Down(1) != nil || p.env.Network.GroupSuspected(1) {
		time.Sleep(10 * time.Millisecond)
	}
	for range promptTurns + mostLateTurns {
		p.Go(ctx, callInto(1, keyIn(1), 0), func(Result, error) {})
	}
	if _, err := p.Send(ctx, callInto(0, keyIn(0), 0)); err != nil {
		t.Fatalf("a transaction that needs only group 0: %v", err)
	}
}

func TestTransactionsBehindOneThatWaitsForAGroupCannotFillTheGateway(t *testing.T) {
	ctx, _, pipelines := withGroupDown(t, 1)
	p := pipelines[0]
	// account returns the transactions of a new account, which touch only one group.
	account := func(g entry.Group) func(nonce uint64) *evm.Tx {
		key := keyIn(g)
		return func(nonce uint64) *evm.Tx { return callInto(g, key, nonce) }
	}
	delayed := account(1)
	p.Go(ctx, delayed(0), func(Result, error) {})
	for len(p.absences.counts()) == 0 && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}

	p.jobs.Add(p.maxWaiting) // as if so many had queued behind such senders
	for name, tx := range map[string]*evm.Tx{"a later nonce": delayed(1), "another sender": account(1)(0)} {
		_, err := p.Send(ctx, tx)
		if refusal, ok := errors.AsType[*Refusal](err); !ok || !refusal.Retry || !strings.Contains(refusal.Message, "group 1") {
			t.Errorf("%s: %v", name, err)
		}
	}
	for { // on a busy machine, group 0 may seem down for a moment
		_, err := p.Send(ctx, account(0)(0))
		if err == nil {
			return
		} else if !strings.Contains(err.Error(), "group 0") {
			t.Fatalf("a transaction that needs only group 0: %v", err)
		}
	}
}
