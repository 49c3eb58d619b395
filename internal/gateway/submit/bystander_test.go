package submit

import (
	"context"
	"crypto/ecdsa"
	"errors"
	"math/big"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"weft.dev/weft/internal/evm"
	"weft.dev/weft/internal/host"
	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/entry"
)

// goAt is sendAt without the wait, or a second try.
func goAt(ctx context.Context, p *Pipeline, tx *evm.Tx) <-chan error {
	end := make(chan error, 1)
	p.newSend(ctx, tx, func(_ *evm.Tx, _ Result, err error) { end <- err }).stay(false)
	return end
}

func until(ctx context.Context, t *testing.T, what string, holds func() bool) {
	t.Helper()
	for ; !holds(); time.Sleep(5 * time.Millisecond) {
		if ctx.Err() != nil {
			t.Fatalf("never: %s", what)
		}
	}
}

func waitingForGroup1(p *Pipeline) (n int) {
	for _, c := range p.absences.counts() {
		if c.Group == 1 {
			n += c.Count
		}
	}
	return n
}

// shutLobby makes transactions look like the excess in a lobby that lets nobody in.
func shutLobby(p *Pipeline, most int, excess ...*evm.Tx) *lobby {
	p.lobbies.mu.Lock()
	defer p.lobbies.mu.Unlock()
	l := &lobby{keys: poolKeys}
	for _, tx := range excess {
		l.likeness = append(l.likeness, newLikeness(&tx.Message))
	}
	p.lobbies.open, p.lobbies.window, p.lobbies.most = []*lobby{l}, 0, most
	p.lobbies.any.Store(true)
	return l
}

func TestTheNonceAfterOneThatLostIsNotTurnedAway(t *testing.T) {
	ctx, _, pipelines := withGroupDown(t, 2)
	full, other, key := pipelines[0], pipelines[1], keyIn(0)
	goAt(ctx, full, callInto(1, key, 0))
	until(ctx, t, "it waits for the group", func() bool { return waitingForGroup1(full) == 1 })
	full.jobs.Add(full.maxWaiting)
	next := callInto(0, key, 1)
	if _, err := sendAt(ctx, full, next); !toldToTryAgain(err, "group 1") {
		t.Fatalf("while the nonce before it waits: %v", err)
	}
	runAt(ctx, t, other, callInto(0, key, 0))
	runAt(ctx, t, full, next)
	if n := waitingForGroup1(full); n != 0 {
		t.Errorf("%d are still kept among those who wait for the group", n)
	}
}

func TestARivalThatAvoidsAGroupDoesNotWaitForIt(t *testing.T) {
	ctx, _, pipelines := withGroupDown(t, 1)
	p, key := pipelines[0], keyIn(0)
	losers := []<-chan error{goAt(ctx, p, callInto(1, key, 0)), goAt(ctx, p, callInto(1, key, 0))}
	runAt(ctx, t, p, callInto(0, key, 0))
	for _, loser := range losers {
		if refusal, ok := errors.AsType[*Refusal](<-loser); !ok || !refusal.Used {
			t.Errorf("one that lost its nonce: %v", refusal)
		}
	}
}

func TestRivalsOfOneThatWaitsForAGroupCannotFillTheGateway(t *testing.T) {
	ctx, _, pipelines := withGroupDown(t, 1)
	p, key := pipelines[0], keyIn(0)
	goAt(ctx, p, callInto(1, key, 0))
	until(ctx, t, "it waits for the group", func() bool { return waitingForGroup1(p) == 1 })
	p.jobs.Add(p.maxWaiting)
	if _, err := sendAt(ctx, p, callInto(1, key, 0)); !toldToTryAgain(err, "group 1") {
		t.Errorf("a rival past the bound: %v", err)
	}
}

// A gateway that is paused with the log's answer in its socket acts on that when it wakes.
func TestADuplicateIsNotRefusedOnAnAnswerOlderThanItself(t *testing.T) {
	ctx, _, pipelines := withGroupDown(t, 2)
	paused, other, key := pipelines[0], pipelines[1], keyIn(0)
	tx, answered, woken := callInto(0, key, 1), make(chan struct{}), make(chan struct{})
	var once sync.Once
	paused.jobs.Add(paused.maxWaiting) // so that a gap is borne for less long
	runAt(ctx, t, paused, callInto(0, keyIn(0), 0))
	paused.freeNonce.put = func(senders []common.Address) ([]uint64, error) {
		defer once.Do(func() { close(answered); <-woken })
		return paused.askFreeNonces(senders)
	}
	goAt(ctx, paused, tx)
	<-answered
	runAt(ctx, t, other, callInto(0, key, 0))
	runAt(ctx, t, other, tx)
	time.Sleep(shortGapPatience)
	duplicate := goAt(ctx, paused, tx)
	close(woken)
	if err := <-duplicate; err != nil {
		t.Errorf("it had run, and its duplicate got: %v", err)
	}
}

// What another gateway hands over does not pass keepInLobby.
func TestExcessThatIsHandedOverCannotFillTheGateway(t *testing.T) {
	ctx, _, pipelines := withGroupDown(t, 1)
	p, first, second := pipelines[0], callInto(0, keyIn(0), 0), callInto(0, keyIn(0), 0)
	shutLobby(p, 1, first, second)
	p.jobs.Add(p.maxWaiting)
	goAt(ctx, p, first)
	until(ctx, t, "it is in the lobby", func() bool { return p.lobbies.backlog() == 1 })
	if _, err := sendAt(ctx, p, second); !toldToTryAgain(err, "overloaded") {
		t.Errorf("one too many: %v", err)
	}
}

func TestAnEarlierNonceDoesNotWaitForOneInALobby(t *testing.T) {
	ctx, _, pipelines := withGroupDown(t, 1)
	p, key := pipelines[0], keyIn(0)
	excess := callInto(0, key, 1)
	l := shutLobby(p, 10, excess)
	end := goAt(ctx, p, excess)
	until(ctx, t, "it is in the lobby", func() bool { return p.lobbies.backlog() == 1 })
	runAt(ctx, t, p, callInto(0, key, 0))
	if len(end) > 0 {
		t.Fatalf("the excess left the lobby with the nonce before it: %v", <-end)
	}
	p.lobbies.mu.Lock()
	p.lobbies.window = leastWindow
	p.lobbies.letIn(l)
	p.lobbies.mu.Unlock()
	if err := <-end; err != nil {
		t.Errorf("once it was let in: %v", err)
	}
}

func TestALobbyKeepsNothingOversized(t *testing.T) {
	ctx, _, pipelines := withGroupDown(t, 1)
	p, like := pipelines[0], callInto(0, keyIn(0), 0)
	shutLobby(p, 10, like)
	padded := &types.AccessListTx{To: like.To, AccessList: types.AccessList{{StorageKeys: make([]common.Hash, evm.MaxTxBytes/32)}}}
	raw, _ := types.MustSignNewTx(keyIn(0), types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)), padded).MarshalBinary()
	if p.keepInLobby(ctx, raw, func(*evm.Tx, Result, error) {}) {
		t.Errorf("it keeps %d bytes that can never run", len(raw))
	}
}

// Clients that have given up no longer count against any limit of the server.
func TestWhatWaitsForASilentLogIsBounded(t *testing.T) {
	ctx, _, pipelines := withGroupDown(t, 1)
	p, tx := pipelines[0], callInto(0, keyIn(0), 0)
	p.freeNonce.put = func([]common.Address) ([]uint64, error) { <-ctx.Done(); return nil, ctx.Err() }
	p.jobs.Add(p.maxWaiting + promptJobs)
	tx.Raw = make([]byte, evm.MaxTxBytes)
	for range maxJobBytes / evm.MaxTxBytes {
		goAt(ctx, p, tx)
	}
	if err := <-goAt(ctx, p, tx); !errors.Is(err, errLogSilent) {
		t.Errorf("with as much waiting as the gateway holds in all: %v", err)
	}
}

func TestResendsThatArePutOffAreBoundedInBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &Pipeline{}
		p.jobs.Store(1)
		left, leave := context.WithCancel(t.Context())
		leave()
		for held := 0; p.holdBack(left, evm.MaxTxBytes, func() {}); held += evm.MaxTxBytes {
			if held > maxJobBytes {
				t.Fatal("more is kept for clients that have left than the gateway holds in all")
			}
		}
		if time.Sleep(resendPause); p.heldBack.Load() != 0 {
			t.Errorf("%d are still counted", p.heldBack.Load())
		}
	})
}

// Whether it waits for a core, in a lobby or at the gate, a transaction for an overloaded contract holds up only later nonces, and those only while it may run.
func TestTheExcessHoldsUpNeitherItsRivalNorWhatFollowsThat(t *testing.T) {
	ctx, _, pipelines := withGroupDown(t, 2)
	p, other, creation := pipelines[0], pipelines[1], firstCall(nil, knot.Deploy())
	runAt(ctx, t, p, creation)
	hot := crypto.CreateAddress(creation.From, 0)
	stir := func(key *ecdsa.PrivateKey) *evm.Tx {
		fields := &types.LegacyTx{To: &hot, Gas: 1_000_000, Data: knot.Call("stir", big.NewInt(1))}
		raw, _ := types.MustSignNewTx(key, types.LatestSignerForChainID(big.NewInt(cluster.DevChainID)), fields).MarshalBinary()
		tx, _ := evm.Check(raw, cluster.DevChainID)
		return tx
	}
	for _, where := range []struct {
		name    string
		congest func()
		backlog func() int
	}{
		{"for a core", func() {
			p.heavy.note(&stir(keyIn(0)).Message, time.Second)
			for range cap(p.heavy.cores) {
				p.heavy.cores <- struct{}{}
			}
		}, func() int { return int(p.heavy.waiting.Load()) }},
		{"at the gate", func() {
			p.heavy.note(&stir(keyIn(0)).Message, 0)
			p.gate.enter(p.gate.ticket(entry.Claims{{Key: entry.Key{Address: hot, Slot: common.Hash{31: 1}}, Write: true}}, time.Hour), false)
		}, p.gate.backlog},
		{"in a lobby", func() { shutLobby(p, 10, stir(keyIn(0))) }, p.lobbies.backlog},
	} {
		where.congest()
		for _, rivalAt := range []*Pipeline{p, other} {
			key, before := keyIn(0), where.backlog()
			loser := goAt(ctx, p, stir(key))
			until(ctx, t, "it waits "+where.name, func() bool { return where.backlog() > before })
			runAt(ctx, t, rivalAt, callInto(0, key, 0))
			runAt(ctx, t, p, callInto(0, key, 1))
			if refusal, ok := errors.AsType[*Refusal](<-loser); !ok || !refusal.Used {
				t.Errorf("the one that lost its nonce %s: %v", where.name, refusal)
			}
		}
	}
	if n := p.gate.backlog(); n != 0 {
		t.Errorf("%d are left at the gate", n)
	}
}

func TestAGroupThatIsOnlySlowIsNoReasonToRefuse(t *testing.T) {
	ctx, c, pipelines := withGroupDown(t, 1)
	p := pipelines[0]
	p.hiccup = time.Hour
	p.jobs.Add(p.maxWaiting)
	end := goAt(ctx, p, callInto(1, keyIn(0), 0))
	until(ctx, t, "the group seems down", func() bool { return p.hosts.Down(1) != nil })
	time.Sleep(4 * retryPause)
	c.Start("host-1-0", host.Run)
	if err := <-end; err != nil {
		t.Errorf("the group came in time, but: %v", err)
	}
}
