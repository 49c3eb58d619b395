package submit_test

import (
	"context"
	"errors"
	"math/big"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/attempt/remote"
	"weft.dev/weft/internal/gateway/dryrun"
	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/submit"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
	"weft.dev/weft/internal/platform/node/nodetest"
	"weft.dev/weft/internal/sequencer"
)

// startBeside returns a gateway, in a network whose other gateway is whatever begin makes of it.
func startBeside(t *testing.T, begin func(context.Context, *node.Env)) *submit.Pipeline {
	c := nodetest.New(t, cluster.Shape{Groups: 2, Gateways: 2})
	c.StartAll(cluster.Sequencer, remote.WithReruns(sequencer.Run))
	c.StartAll(cluster.Host, host.Run)
	c.Start("gateway-1", func(ctx context.Context, env *node.Env) error {
		begin(ctx, env)
		<-ctx.Done()
		return nil
	})
	p := startGateway(c)
	time.Sleep(5 * time.Second)
	return p
}

func startPair(t *testing.T) (p, other *submit.Pipeline, otherEnv *node.Env) {
	started := make(chan bool, 1)
	p = startBeside(t, func(ctx context.Context, env *node.Env) {
		other, otherEnv = submit.New(ctx, env, dryrun.New(env.Network, env.Cluster.ChainID), nil), env
		env.SetReady()
		started <- true
	})
	<-started
	return p, other, otherEnv
}

// forwardedCall returns a new account's transaction that the gateway passes on.
func forwardedCall(t *testing.T, p *submit.Pipeline, nonce uint64) []byte {
	signer := types.LatestSignerForChainID(big.NewInt(cluster.DevChainID))
	for range 100 {
		key, _ := crypto.GenerateKey()
		if raw, _ := types.MustSignNewTx(key, signer, &types.LegacyTx{Nonce: nonce, To: new(addressIn(0)), Gas: 100_000}).MarshalBinary(); p.WouldForward(raw) {
			return raw
		}
	}
	t.Fatal("the gateway forwards nothing")
	return nil
}

func sendWith(ctx context.Context, p *submit.Pipeline, raw []byte, patience time.Duration, runBy entry.Deadline) (result txpool.Result, err error) {
	done := make(chan struct{})
	p.Receive(ctx, raw, patience, runBy, func(r txpool.Result, e error) {
		result, err = r, e
		close(done)
	})
	<-done
	return result, err
}

func TestAGatewayForwardsOnlyWhileItIsShortOfCoresAndAnotherIsNot(t *testing.T) {
	if clocktest.Run(t, TestAGatewayForwardsOnlyWhileItIsShortOfCoresAndAnotherIsNot) {
		return
	}
	p, other, otherEnv := startPair(t)
	const calls = 40
	forwards := func(when string, least, most int) {
		t.Helper()
		before := p.Forwarded()
		for range calls {
			raw := call(addressIn(0), nil)
			result, err := p.Send(t.Context(), raw)
			if err != nil || !result.IsNew || result.Outcome.Verdict != entry.Committed || result.Tx.Hash != crypto.Keccak256Hash(raw) {
				t.Fatalf("%s: %+v, %v", when, result, err)
			}
			if again, err := other.Send(t.Context(), raw); err != nil || again.IsNew || again.Tx.From != result.Tx.From || again.Place.Position != result.Place.Position {
				t.Fatalf("%s: its resend got %+v, %v", when, again, err)
			}
		}
		if n := p.Forwarded() - before; n < least || n > most {
			t.Errorf("%s, it forwarded %d of %d", when, n, calls)
		}
	}
	forwards("at first", 0, 0)
	starving, feed := context.WithCancel(t.Context())
	p.Starve(starving)
	forwards("while it was short of cores", calls/2, calls)

	otherEnv.SetNotReady("it is stopping")
	time.Sleep(time.Second)
	forwards("while the other was not ready", 0, 0)
	otherEnv.SetReady()
	alsoStarving, feedOther := context.WithCancel(t.Context())
	other.Starve(alsoStarving)
	forwards("while both were short", 0, 0)

	feedOther()
	time.Sleep(2 * time.Second)
	forwards("once the other was well", calls/2, calls)
	feed()
	time.Sleep(2 * time.Second)
	forwards("once both were", 0, 0)
}

func TestAForwardedSendEndsAsItWouldHaveAtHome(t *testing.T) {
	if clocktest.Run(t, TestAForwardedSendEndsAsItWouldHaveAtHome) {
		return
	}
	p, _, _ := startPair(t)
	p.Starve(t.Context())
	_, err := sendWith(t.Context(), p, forwardedCall(t, p, 0), 0, entry.Deadline{Time: 1})
	if refusal, ok := errors.AsType[*protocol.Refusal](err); !ok || !refusal.Expired {
		t.Errorf("past its deadline: %v", err)
	}
	raw := forwardedCall(t, p, 3)
	result, err := sendWith(t.Context(), p, raw, 0, entry.Deadline{})
	if refusal, ok := errors.AsType[*protocol.Refusal](err); !ok || !refusal.Gap || result.Tx.Hash != crypto.Keccak256Hash(raw) {
		t.Errorf("after a gap: %v", err)
	}
	if _, err := sendWith(t.Context(), p, forwardedCall(t, p, 3), time.Second, entry.Deadline{}); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("with little patience: %v", err)
	}
	leaving, leave := context.WithCancel(t.Context())
	time.AfterFunc(time.Second, leave)
	if _, err := p.Send(leaving, forwardedCall(t, p, 3)); !errors.Is(err, context.Canceled) {
		t.Errorf("when its client left: %v", err)
	}
	if time.Sleep(time.Minute); p.Forwarded() != 4 { // the last one's refusal comes meanwhile, and must be no second answer
		t.Errorf("it forwarded %d", p.Forwarded())
	}
}

func TestASendThatIsTakenBackRunsAndIsNeverRefused(t *testing.T) {
	if clocktest.Run(t, TestASendThatIsTakenBackRunsAndIsNeverRefused) {
		return
	}
	var taken atomic.Pointer[protocol.ForwardRequest]
	p := startBeside(t, func(_ context.Context, env *node.Env) { // it freezes as soon as it has a send
		protocol.Forward.HandleInline(env.Server, func(_ context.Context, request *protocol.ForwardRequest, _ func(*protocol.ForwardReply, error)) {
			taken.Store(request)
		})
		protocol.CoreWait.Handle(env.Server, func(ctx context.Context, _ *protocol.None) (*protocol.CoreWaitReply, error) {
			for taken.Load() != nil && ctx.Err() == nil {
				time.Sleep(10 * time.Millisecond)
			}
			return new(protocol.CoreWaitReply), nil
		})
	})
	p.Starve(t.Context())
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	if _, err := p.Send(ctx, forwardedCall(t, p, 0)); err != nil || taken.Swap(nil) == nil {
		t.Fatalf("it was not forwarded, or did not run: %v", err)
	}

	time.Sleep(2 * time.Second)
	want := protocol.ForwardRequest{Raw: forwardedCall(t, p, 3), Client: "team", Key: 7, Patience: 90 * time.Second, RunBy: entry.Deadline{Block: 1 << 40}}
	ctx = identity.WithGrant(identity.With(ctx, want.Client), &identity.Grant{Key: want.Key})
	_, err := sendWith(ctx, p, want.Raw, want.Patience, want.RunBy)
	if _, isRefused := errors.AsType[*protocol.Refusal](err); isRefused || err == nil || errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("after a gap, the answer is %v", err)
	}
	if got := taken.Load(); !reflect.DeepEqual(got, &want) {
		t.Errorf("the other gateway got %+v", got)
	}
}

func TestAForwardedSendThatLayThroughAPauseDoesNotRunAfterItsCopyWasRefused(t *testing.T) {
	if clocktest.Run(t, TestAForwardedSendThatLayThroughAPauseDoesNotRunAfterItsCopyWasRefused) {
		return
	}
	p, other, _ := startPair(t)
	refused, wanted := call(addressIn(0), nil), call(addressIn(0), nil)
	p.Refuse(crypto.Keccak256Hash(refused))
	time.Sleep(time.Second)
	other.Wake(3 * time.Second)
	if reply, err := other.TakeForwarded(t.Context(), refused); err == nil || !strings.Contains(err.Error(), txpool.ErrRefusedElsewhere.Error()) {
		t.Errorf("the one that was refused got %+v, %v", reply, err)
	}
	if reply, err := other.TakeForwarded(t.Context(), wanted); err != nil || reply.Outcome == nil {
		t.Errorf("another got %+v, %v", reply, err)
	}
}
