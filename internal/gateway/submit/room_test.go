package submit

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"weft.dev/weft/internal/evm"
)

func toldToTryAgain(err error, why string) bool {
	refusal, ok := errors.AsType[*Refusal](err)
	return ok && refusal.Retry && strings.Contains(refusal.Message, why)
}

func TestAGatewayWithoutRoomRefusesNoDuplicate(t *testing.T) {
	ctx, _, pipelines := withGroupDown(t, 2)
	full, other, key := pipelines[0], pipelines[1], keyIn(0)
	full.jobs.Add(full.maxWaiting + 1)
	loser := callInto(1, key, 0)
	for range 2 { // the second time from memory
		if _, err := sendAt(ctx, full, loser); !toldToTryAgain(err, "group 1") {
			t.Fatalf("a transaction for the group that is down: %v", err)
		}
	}
	if _, err := sendAt(ctx, other, callInto(0, key, 0)); err != nil {
		t.Fatalf("its rival: %v", err)
	}
	if _, err := sendAt(ctx, full, loser); err == nil || !strings.Contains(err.Error(), "nonce too low") {
		t.Errorf("the one that lost its nonce: %v", err)
	}

	next := callInto(0, key, 1)
	full.refusals.note(next, tooManyWaitFor(1)) // as if its prediction had led there
	original, err := sendAt(ctx, other, next)
	if err != nil {
		t.Fatal(err)
	}
	if again, err := sendAt(ctx, full, next); err != nil || again.Place.Position != original.Place.Position {
		t.Errorf("the duplicate is at %d, the original at %d: %v", again.Place.Position, original.Place.Position, err)
	}
	full.jobs.Add(promptJobs)
	if _, err := sendAt(ctx, full, next); errors.As(err, new(*Refusal)) {
		t.Errorf("with no room at all, the duplicate is refused: %v", err)
	}
}

func TestNoncesBehindARefusedOneDoNotKeepTheirRoom(t *testing.T) {
	ctx, _, pipelines := withGroupDown(t, 1)
	p := pipelines[0]
	p.Go(ctx, callInto(1, keyIn(0), 0), func(Result, error) {}) // while that waits, a gap is borne for a minute
	for len(p.absences.counts()) == 0 && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	p.jobs.Add(p.maxWaiting)
	_, err := sendAt(ctx, p, callInto(0, keyIn(0), 1))
	if refusal, ok := errors.AsType[*Refusal](err); !ok || !refusal.Gap {
		t.Errorf("a nonce after a gap: %v", err)
	}
}

func TestTheExcessInALobbyGetsRightAnswers(t *testing.T) {
	ctx, _, pipelines := withGroupDown(t, 1)
	p := pipelines[0]
	// lobbyFor makes a transaction look like excess, in a lobby that stays open.
	lobbyFor := func(tx *evm.Tx) *lobby {
		p.lobbies.mu.Lock()
		defer p.lobbies.mu.Unlock()
		l := &lobby{keys: poolKeys, likeness: []*likeness{newLikeness(&tx.Message)}}
		p.lobbies.open, p.lobbies.window = []*lobby{l}, leastWindow
		p.lobbies.any.Store(true)
		return l
	}
	tx := callInto(0, keyIn(0), 0)
	lobbyFor(tx)
	forged := append([]byte(nil), tx.Raw...)
	copy(forged[len(forged)-31:], make([]byte, 31))
	forged[len(forged)-32] = 0xff // too high for an s
	if _, err := receive(ctx, p, forged); !errors.As(err, new(Invalid)) {
		t.Errorf("a bad signature: %v", err)
	}
	original, err := receive(ctx, p, tx.Raw)
	if err != nil {
		t.Fatal(err)
	}

	p.lobbies.mu.Lock()
	p.lobbies.most = 0
	p.lobbies.mu.Unlock()
	lobbyFor(tx)
	if again, err := receive(ctx, p, tx.Raw); err != nil || again.Place.Position != original.Place.Position {
		t.Errorf("the duplicate is at %d, the original at %d: %v", again.Place.Position, original.Place.Position, err)
	}
	fresh := callInto(0, keyIn(0), 0)
	lobbyFor(fresh)
	if _, err := receive(ctx, p, fresh.Raw); !toldToTryAgain(err, "overloaded") {
		t.Errorf("one too many: %v", err)
	}
	if free, err := p.freeNonce.await(fresh.From); free != 0 || err != nil {
		t.Errorf("the refused one took its nonce: %v", err)
	}
}

func TestAResendIsPutOffOnlyWhileRoomIsShortAndNeverPastItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, started := &Pipeline{maxWaiting: 100}, make(chan time.Time, 1)
		start := func() { started <- time.Now() }
		if p.holdBack(t.Context(), 100, start) {
			t.Fatal("it was put off with room to spare")
		}
		p.jobs.Store(101)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		sent := time.Now()
		if !p.holdBack(ctx, 100, start) {
			t.Fatal("it was not put off")
		}
		if waited := (<-started).Sub(sent); waited == 0 || ctx.Err() != nil || p.heldBack.Load() != 0 {
			t.Errorf("it waited for %v of its second, and %d are still counted", waited, p.heldBack.Load())
		}
	})
}

func TestWhoHasOnlyStumbledGoesBeforeTheBacklogOfAnOutage(t *testing.T) {
	due := func(outage bool, age time.Duration) time.Time {
		j := &job{timeline: Timeline{Arrived: time.Now().Add(-age)}}
		return (&sender{outage: outage, jobs: []*job{j}}).due(j)
	}
	if !due(false, time.Second).Before(due(true, 10*time.Minute)) || !due(true, time.Minute).Before(due(true, time.Second)) {
		t.Error("the order is not: who stumbled, then the outage's oldest")
	}
}

func TestNoncesUpToTheHighestThatWasTurnedAwayCountAsResent(t *testing.T) {
	var r refusals
	key := keyIn(0)
	r.noteNonce(callInto(0, key, 5))
	r.noteNonce(callInto(0, key, 2))
	for nonce, want := range map[uint64]bool{0: true, 5: true, 6: false} {
		if got := r.covers(callInto(0, key, 0).From, nonce); got != want {
			t.Errorf("nonce %d counts as resent: %v", nonce, got)
		}
	}
	if r.covers(callInto(0, keyIn(0), 0).From, 0) {
		t.Error("so does another sender's first")
	}
}

// Resends of an outage's backlog pass the lobbies. Those of an overload must not, or each would be predicted.
func TestWhatIsTurnedAwayForOverloadDoesNotCountAsAnOutagesBacklog(t *testing.T) {
	ctx, _, pipelines := withGroupDown(t, 1)
	p := pipelines[0]
	for why, want := range map[*noRoom]bool{errOverloaded: false, tooManyWaitFor(1): true} {
		tx, ended := callInto(0, keyIn(0), 0), make(chan error)
		p.newSend(ctx, tx, func(_ *evm.Tx, _ Result, err error) { ended <- err }).turnAway(why)
		if err := <-ended; !toldToTryAgain(err, why.why) || p.refusals.covers(tx.From, tx.Nonce) != want {
			t.Errorf("%v: remembered is not %v", err, want)
		}
	}
}
