package submit

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"math/big"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/cluster"
	"weft.dev/weft/internal/dryrun"
	"weft.dev/weft/internal/entry"
	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/node"
	"weft.dev/weft/internal/node/nodetest"
	"weft.dev/weft/internal/placement"
	"weft.dev/weft/internal/sequencer"
)

func TestTransactionsBehindOneThatWaitsForAGroupCannotFillTheGateway(t *testing.T) {
	c := nodetest.New(t, cluster.Shape{Groups: 2, Gateways: 1})
	c.StartAll(cluster.Sequencer, sequencer.Run)
	c.Start("host-0-0", host.Run) // group 1 stays down
	pipelines := make(chan *Pipeline)
	c.StartAll(cluster.Gateway, func(ctx context.Context, env *node.Env) error {
		pipelines <- New(ctx, env, dryrun.New(env.Network, env.Cluster.ChainID))
		<-ctx.Done()
		return nil
	})
	p := <-pipelines
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()

	keyIn := func(g entry.Group) *ecdsa.PrivateKey {
		for {
			if key, _ := crypto.GenerateKey(); placement.ByHash(crypto.PubkeyToAddress(key.PublicKey), 2) == g {
				return key
			}
		}
	}
	// account returns the transactions of a new account, which touch only one group.
	account := func(g entry.Group) func(nonce uint64) *evm.Tx {
		key, address := keyIn(g), crypto.PubkeyToAddress(keyIn(g).PublicKey)
		return func(nonce uint64) *evm.Tx {
			signer := types.LatestSignerForChainID(big.NewInt(cluster.DevChainID))
			raw, _ := types.MustSignNewTx(key, signer, &types.LegacyTx{Nonce: nonce, To: &address, Gas: 21000}).MarshalBinary()
			tx, _ := evm.Check(raw, cluster.DevChainID)
			return tx
		}
	}
	delayed := account(1)
	p.Go(ctx, delayed(0), func(Result, error) {})
	for len(p.absences.counts()) == 0 && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}

	p.jobs.Add(maxGroupJobs) // as if so many had queued behind such senders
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
