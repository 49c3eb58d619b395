package submit_test

import (
	"context"
	"errors"
	"math/big"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/gateway/identity"
	"weft.dev/weft/internal/gateway/submit"
	"weft.dev/weft/internal/gateway/txpool"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/protocol"
	"weft.dev/weft/internal/platform/clocktest"
	"weft.dev/weft/internal/platform/node"
)

// twoNonces returns a new account's first two transactions.
func twoNonces() (raws [2][]byte) {
	key, _ := crypto.GenerateKey()
	for nonce := range raws {
		fields := &types.LegacyTx{Nonce: uint64(nonce), To: new(addressIn(0)), Gas: 100_000}
		raws[nonce], _ = types.MustSignNewTx(key, types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)), fields).MarshalBinary()
	}
	return raws
}

func sendAside(ctx context.Context, p *submit.Pipeline, raw []byte) <-chan error {
	answer := make(chan error, 1)
	p.Receive(ctx, raw, 0, entry.Deadline{}, func(_ txpool.Result, err error) { answer <- err })
	return answer
}

func isGap(err error) bool {
	refusal, ok := errors.AsType[*protocol.Refusal](err)
	return ok && refusal.Gap
}

func TestNoCopyAtAnotherGatewayRunsAfterARefusalForAGap(t *testing.T) {
	if clocktest.Run(t, TestNoCopyAtAnotherGatewayRunsAfterARefusalForAGap) {
		return
	}
	p, other, _ := startPair(t)
	ctx := identity.With(t.Context(), "team")
	for _, copier := range []string{"team", "stranger"} {
		raws := twoNonces()
		first := sendAside(ctx, p, raws[1])
		time.Sleep(3 * time.Second)
		copied := sendAside(identity.With(ctx, copier), other, raws[1])
		answer := <-first
		if _, err := p.Send(ctx, raws[0]); err != nil {
			t.Fatal(err)
		}
		if isRefused, hasRun := isGap(answer), <-copied == nil; isRefused == hasRun || hasRun != (copier == "stranger") {
			t.Errorf("the answer is %v, and the %s's copy has run: %v", answer, copier, hasRun)
		}
	}
}

// Each gateway has one of two rivals, and takes the other's resend for underpriced. If that withdrew the original, two resends that cross would end both.
func TestAResendThatIsUnderpricedElsewhereLeavesItsOriginal(t *testing.T) {
	if clocktest.Run(t, TestAResendThatIsUnderpricedElsewhereLeavesItsOriginal) {
		return
	}
	p, other, _ := startPair(t)
	key, _ := crypto.GenerateKey()
	sign := func(nonce uint64, price int64) []byte {
		fields := &types.LegacyTx{Nonce: nonce, To: new(addressIn(0)), Gas: 100_000, GasPrice: big.NewInt(price)}
		raw, _ := types.MustSignNewTx(key, types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)), fields).MarshalBinary()
		return raw
	}
	ctx, x, y := t.Context(), sign(1, 100), sign(1, 105)
	first := sendAside(ctx, p, x)
	sendAside(ctx, other, y)
	time.Sleep(time.Second)
	if _, err := other.Send(ctx, x); err == nil || !strings.Contains(err.Error(), "another gateway has a copy of it, and here: replacement transaction underpriced") {
		t.Errorf("the resend got %v", err)
	}
	if _, err := p.Send(ctx, sign(0, 1)); err != nil {
		t.Fatal(err)
	}
	if err := <-first; err != nil && !strings.Contains(err.Error(), "nonce too low") {
		t.Errorf("the original got %v", err)
	}
}

func TestAForwardedResendIsNotRefusedWhileItsOwnGatewayMayRunIt(t *testing.T) {
	if clocktest.Run(t, TestAForwardedResendIsNotRefusedWhileItsOwnGatewayMayRunIt) {
		return
	}
	p := startBeside(t, func(_ context.Context, env *node.Env) { // it is full
		protocol.Forward.Handle(env.Server, func(context.Context, *protocol.ForwardRequest) (*protocol.ForwardReply, error) {
			return &protocol.ForwardReply{Refusal: protocol.RefuseFull().Told()}, nil
		})
		protocol.CoreWait.Handle(env.Server, func(context.Context, *protocol.None) (*protocol.CoreWaitReply, error) {
			return new(protocol.CoreWaitReply), nil
		})
	})
	var waiting [][]byte
	for range 20 {
		waiting = append(waiting, twoNonces()[1])
		sendAside(t.Context(), p, waiting[len(waiting)-1])
	}
	p.Starve(t.Context())
	for _, raw := range waiting {
		if p.WouldForward(raw) {
			if _, err := p.Send(t.Context(), raw); err == nil || !strings.Contains(err.Error(), "this gateway has a copy") {
				t.Errorf("the answer is %v", err)
			}
		}
	}
	if p.Forwarded() == 0 {
		t.Fatal("none was forwarded")
	}
}

func TestAGapIsRefusedBesideAGatewayThatSaysLittleOrNothing(t *testing.T) {
	if clocktest.Run(t, TestAGapIsRefusedBesideAGatewayThatSaysLittleOrNothing) {
		return
	}
	for name, isSilent := range map[string]bool{"is silent": true, "knows nothing of gaps, as in release 4": false} {
		p := startBeside(t, func(_ context.Context, env *node.Env) {
			protocol.Copies.HandleInline(env.Server, func(_ context.Context, _ *protocol.CopiesRequest, reply func(*protocol.CopiesReply, error)) {
				if !isSilent {
					reply(new(protocol.CopiesReply), nil)
				}
			})
		})
		if _, err := sendWith(t.Context(), p, twoNonces()[1], 7*time.Second, entry.Deadline{}); !isGap(err) {
			t.Errorf("the other %s, and the answer is %v", name, err)
		}
	}
}

func TestAGapIsWaitedForWhileAnotherGatewayMayFillIt(t *testing.T) {
	if clocktest.Run(t, TestAGapIsWaitedForWhileAnotherGatewayMayFillIt) {
		return
	}
	until := time.Now().Add(25 * time.Second)
	p := startBeside(t, func(_ context.Context, env *node.Env) {
		protocol.Copies.Handle(env.Server, func(_ context.Context, request *protocol.CopiesRequest) (*protocol.CopiesReply, error) {
			reply := new(protocol.CopiesReply)
			for _, gap := range request.Gaps {
				reply.MayFill = append(reply.MayFill, gap.Nonce == 0 && time.Now().Before(until))
			}
			return reply, nil
		})
	})
	if _, err := p.Send(t.Context(), twoNonces()[1]); !isGap(err) || time.Since(until) < 0 || time.Since(until) > 2*time.Second {
		t.Errorf("%v after the other gateway's last yes, the answer is %v", time.Since(until), err)
	}
}
